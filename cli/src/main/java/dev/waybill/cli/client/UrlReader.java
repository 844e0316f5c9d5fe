package dev.waybill.cli.client;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Reads ranges of {@code file}, whose key is a presigned URL, without repeating a request. */
record UrlReader(ObjectInfo file) implements ObjectReader {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(3);
  private static final long READ_TIMEOUT_SECONDS = 30;
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(CONNECTION_TIMEOUT)
          .build();

  @Override
  public void readFully(long position, byte[] target, int targetOffset, int length) {
    String range = position + "-" + (position + length - 1);
    HttpResponse<byte[]> response =
        BackgroundReads.awaitResult(
            CLIENT
                .sendAsync(
                    HttpRequest.newBuilder(URI.create(file.key()))
                        .header("Range", "bytes=" + range)
                        .build(),
                    HttpResponse.BodyHandlers.ofByteArray())
                .orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    Optional<String> expectedRange = Optional.of("bytes %s/%d".formatted(range, file.size()));
    if (!response.headers().firstValue("Content-Range").equals(expectedRange)
        || response.body().length != length) {
      throw new WaybillException(
          ErrorCode.IO_ERROR,
          "The store answered a request for bytes %s with status %d and %d bytes"
              .formatted(range, response.statusCode(), response.body().length));
    }
    System.arraycopy(response.body(), 0, target, targetOffset, length);
  }
}
