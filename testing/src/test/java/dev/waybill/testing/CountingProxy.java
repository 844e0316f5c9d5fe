package dev.waybill.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Forwards TCP connections to a server of the test, and counts the bytes of both directions. */
public final class CountingProxy implements AutoCloseable {
  private final ServerSocket server;
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicLong byteCount = new AtomicLong();

  public CountingProxy(URI target) throws IOException {
    server = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
    var _ =
        executor.submit(() -> {
          while (true) {
            Socket client = server.accept();
            var upstream = new Socket(target.getHost(), target.getPort());
            sockets.add(client);
            sockets.add(upstream);
            var _ = executor.submit(() -> forwardBytes(client, upstream));
            var _ = executor.submit(() -> forwardBytes(upstream, client));
          }
        });
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  /** Returns the bytes since the previous call. */
  public long takeByteCount() {
    return byteCount.getAndSet(0);
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    executor.close();
  }

  private void forwardBytes(Socket source, Socket target) {
    byte[] buffer = new byte[64 << 10];
    try (source;
        target) {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        byteCount.addAndGet(length);
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // Either side has closed the connection.
    }
  }
}
