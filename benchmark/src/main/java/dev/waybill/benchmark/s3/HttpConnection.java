package dev.waybill.benchmark.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.util.HashMap;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Blocking HTTP/1.1 for one thread. The model shares the cores of the measured workers, so bodies
 * never enter the heap, and files are sent by the kernel.
 */
final class HttpConnection implements Closeable {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final Queue<ByteBuffer> FREE_BUFFERS = new ConcurrentLinkedQueue<>();

  final SocketChannel socket;
  private final ByteBuffer buffer;

  HttpConnection(SocketChannel socket) throws IOException {
    this.socket = socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    buffer =
        Objects.requireNonNullElseGet(
                FREE_BUFFERS.poll(), () -> ByteBuffer.allocateDirect(BUFFER_BYTES))
            .limit(0);
  }

  HttpHead readHead() throws IOException {
    var head = new HttpHead(readLine(), new HashMap<>());
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(":", 2);
      head.headers().put(parts[0].toLowerCase(Locale.ROOT), parts[1].strip());
    }
    return head;
  }

  /** Removes the framing of an aws-chunked body. */
  void copyBody(HttpHead head, WritableByteChannel target) throws IOException {
    if (!head.headers().containsKey("x-amz-decoded-content-length")) {
      copyBytes(target, head.getContentLength());
      return;
    }
    for (long length = readChunkLength(); length > 0; length = readChunkLength()) {
      copyBytes(target, length);
      var _ = readLine();
    }
    while (!readLine().isEmpty()) {
      // Trailers are ignored.
    }
  }

  void discardBody(HttpHead head) throws IOException {
    copyBody(head, Channels.newChannel(OutputStream.nullOutputStream()));
  }

  void copyBytes(WritableByteChannel target, long length) throws IOException {
    for (long remainingBytes = length; remainingBytes > 0; ) {
      fillBuffer();
      int count =
          target.write(
              buffer.slice(buffer.position(), (int) Math.min(remainingBytes, buffer.remaining())));
      buffer.position(buffer.position() + count);
      remainingBytes -= count;
    }
  }

  void sendError(HttpHead request, int status, String code) throws IOException {
    boolean hasBody = !request.getMethod().equals("HEAD");
    sendText(status, "", hasBody ? "<Error><Code>" + code + "</Code></Error>" : "");
  }

  /** Each of {@code headerLines} ends with CRLF. */
  void sendText(int status, String headerLines, String body) throws IOException {
    writeText(formatResponse(status, body.getBytes(UTF_8).length, headerLines) + body);
  }

  static String formatResponse(int status, long contentLength, String headerLines) {
    return "HTTP/1.1 %d Status\r\nContent-Length: %d\r\n%s\r\n"
        .formatted(status, contentLength, headerLines);
  }

  void writeText(String text) throws IOException {
    socket.write(UTF_8.encode(text));
  }

  @Override
  public void close() throws IOException {
    socket.close();
    FREE_BUFFERS.add(buffer);
  }

  private long readChunkLength() throws IOException {
    return Long.parseLong(readLine().split(";", 2)[0], 16);
  }

  private String readLine() throws IOException {
    var line = new ByteArrayOutputStream();
    for (byte next = fillBuffer().get(); next != '\n'; next = fillBuffer().get()) {
      line.write(next);
    }
    return line.toString(ISO_8859_1).stripTrailing();
  }

  private ByteBuffer fillBuffer() throws IOException {
    if (!buffer.hasRemaining()) {
      if (socket.read(buffer.clear()) < 0) {
        throw new EOFException("The peer has closed the connection");
      }
      buffer.flip();
    }
    return buffer;
  }
}
