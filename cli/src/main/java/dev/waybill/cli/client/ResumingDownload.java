package dev.waybill.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/**
 * A response body that continues at its offset, on whichever coordinator leads, when a connection
 * fails. The caller reads no more than the body's known size. Failures are WaybillExceptions, so an
 * IOException in a copy always concerns the local file.
 */
final class ResumingDownload extends InputStream {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private final LeaderConnection connection;
  private final String path;
  private InputStream body = InputStream.nullInputStream();
  private long position;

  ResumingDownload(LeaderConnection connection, String path, long position) {
    this.position = position;
    this.connection = connection;
    this.path = path;
  }

  @Override
  public int read() throws IOException {
    return Byte.toUnsignedInt(readNBytes(1)[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    try {
      return readBody(target, offset, length);
    } catch (IOException _) {
      return connection.openResponse(
          new LeaderConnection.Request("GET", path + "?offset=" + position, null, READ_TIMEOUT),
          response -> {
            close();
            body = response;
            return readBody(target, offset, length);
          });
    }
  }

  @Override
  public void close() throws IOException {
    body.close();
  }

  private int readBody(byte[] target, int offset, int length) throws IOException {
    int count = length == 0 ? 0 : body.read(target, offset, length);
    if (count < 0) {
      throw new IOException("The response ended at offset " + position);
    }
    position += count;
    return count;
  }
}
