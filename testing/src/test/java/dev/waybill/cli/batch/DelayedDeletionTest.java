package dev.waybill.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.type.Field;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.MinioServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An output on MinIO, behind a gateway that delays the first deletion of a result. */
class DelayedDeletionTest {
  private static final String KEY = "report.parquet";

  /** An HTTP request, and the ETag in its If-Match header. */
  private record Deletion(String request, String condition) {}

  private final AtomicReference<Deletion> delayedDeletion = new AtomicReference<>();

  @TempDir Path directory;
  private MinioServer minio;
  private HttpServer gateway;
  private FencingStore store;

  @BeforeEach
  void startServers() throws Exception {
    minio = MinioServer.start(directory);
    gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext("/", this::forwardExchange);
    gateway.start();
    System.setProperty("aws.endpointUrlS3", "http://127.0.0.1:" + gateway.getAddress().getPort());
    store = (FencingStore) ObjectStores.open(minio.getUri("out"));
  }

  @AfterEach
  void stopServers() {
    if (minio != null) {
      gateway.stop(0);
      minio.close();
    }
  }

  @Test
  void writesAKeyOnlyAfterItsUnansweredDeletionHasExpired() throws IOException {
    try (var writer = new S3OutputWriter(store, Duration.ofSeconds(3))) {
      writer.writeFile(KEY, file -> LocalFiles.writeTextAtomically(file, "old"));
      writer.moveToPrevious(KEY);
      writer.writeFile(KEY, file -> LocalFiles.writeTextAtomically(file, "new"));
    }

    assertThat(sendToStore(delayedDeletion.get().request())).contains("Request has expired");
    assertThat(store.findObject(KEY)).isPresent();
  }

  @Test
  void conditionsADeletionOnAVersionThatEqualRowsDoNotRepeat() {
    Path result = directory.resolve("result.parquet");
    try (var database = new DuckDb(1)) {
      database.writeParquet("SELECT 7 AS v", result);
    }
    var batch = new OutputManifest.Batch(null, Map.of(KEY, ""), Map.of());
    store.putObject(
        OutputManifest.FILE_NAME,
        ApiJson.formatIndented(new OutputManifest(2, List.of(batch)))
            .getBytes(StandardCharsets.UTF_8));
    Supplier<String> resultWriter =
        () -> {
          try (var output = new OutputDirectory(store.getUri())) {
            output.writeResult(
                "report",
                file -> LocalFiles.runAction("write", file, _ -> Files.copy(result, file)));
          }
          return "\"" + store.getObjectInfo(KEY).version() + "\"";
        };
    String firstTag = resultWriter.get();
    try (var writer = new S3OutputWriter(store, Duration.ofSeconds(3))) {
      writer.deleteFile(KEY);
    }

    assertThat(delayedDeletion.get().condition())
        .isEqualTo(firstTag)
        .isNotEqualTo(resultWriter.get());
    assertThat(ParquetFiles.readFields(store.resolveUri(KEY)))
        .map(Field::name)
        .containsExactly("v");
  }

  private void forwardExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      var request =
          new StringBuilder(
              exchange.getRequestMethod() + " " + exchange.getRequestURI() + " HTTP/1.0\r\n");
      exchange
          .getRequestHeaders()
          .forEach((name, values) -> {
            if (!List.of("Connection", "Expect").contains(name)) {
              request.append(name + ": " + values.getFirst() + "\r\n");
            }
          });
      request.append(
          "\r\n"
              + new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.ISO_8859_1));
      if (exchange.getRequestMethod().equals("DELETE")
          && exchange.getRequestURI().getPath().endsWith("/out/" + KEY)
          && delayedDeletion.compareAndSet(
              null,
              new Deletion(
                  request.toString(), exchange.getRequestHeaders().getFirst("If-Match")))) {
        exchange.sendResponseHeaders(504, -1);
        return;
      }
      String[] response = sendToStore(request.toString()).split("\r\n\r\n", 2);
      response[0]
          .lines()
          .skip(1)
          .map(line -> line.split(": ", 2))
          .forEach(header -> exchange.getResponseHeaders().add(header[0], header[1]));
      exchange.sendResponseHeaders(
          Integer.parseInt(response[0].split(" ", 3)[1]),
          response[1].isEmpty() ? -1 : response[1].length());
      exchange.getResponseBody().write(response[1].getBytes(StandardCharsets.ISO_8859_1));
    }
  }

  /** An HTTP client would replace the Host header, which the signature covers. */
  private String sendToStore(String request) throws IOException {
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(minio.getEndpoint()).getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
