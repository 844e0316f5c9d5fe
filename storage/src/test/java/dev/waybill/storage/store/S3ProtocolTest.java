package dev.waybill.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.waybill.common.type.Type;
import dev.waybill.storage.ScanFixture;
import dev.waybill.storage.table.DataFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviors of deployed S3 servers that MinIO does not have. */
class S3ProtocolTest {
  private static final byte[] FILE = ScanFixture.encodeColumn("a", Type.BIGINT, 1L);

  private final Properties originalProperties = (Properties) System.getProperties().clone();
  private final AtomicInteger requestCount = new AtomicInteger();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    System.setProperty("aws.endpointUrlS3", "http://127.0.0.1:" + server.getAddress().getPort());
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    System.setProperty("aws.disableEc2Metadata", "true");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
    // The endpoint outlives the server, so that a late request cannot go to another one.
    System.clearProperty(S3Clients.ATTEMPT_TIMEOUT_PROPERTY);
    System.getProperties().putAll(originalProperties);
  }

  @Test
  void followsARegionRedirect() {
    serve(exchange -> {
      String signature =
          exchange.getRequestURI().getQuery() + exchange.getRequestHeaders().get("Authorization");
      if (signature.contains("/eu-west-1/")) {
        sendFile(exchange);
      } else {
        requestCount.incrementAndGet();
        exchange.getResponseHeaders().add("x-amz-bucket-region", "eu-west-1");
        sendText(exchange, 301, "<Error><Code>PermanentRedirect</Code></Error>");
      }
    });

    assertThat(readFile()).isEqualTo(FILE);
    requestCount.set(0);
    assertThat(readFile()).isEqualTo(FILE);
    assertThat(requestCount).as("further redirects").hasValue(0);
  }

  @Test
  void signsAnObjectOnceAndNamesItsVersionInEachRead() {
    Set<String> requests = ConcurrentHashMap.newKeySet();
    serve(exchange -> {
      requests.add(exchange.getRequestURI() + " " + exchange.getRequestHeaders().get("If-Match"));
      sendFile(exchange);
    });

    assertThat(List.of(readFile(), readFile())).containsOnly(FILE);
    assertThat(requests).singleElement().asString().contains("X-Amz-SignedHeaders=host&", "tag");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 403})
  void writesWithPresignedUrlsUntilOneIsRefused(int presignedStatus) {
    var signedCount = new AtomicInteger();
    serve(exchange -> {
      boolean isPresigned = !exchange.getRequestHeaders().containsKey("Authorization");
      (isPresigned ? requestCount : signedCount).incrementAndGet();
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("ETag", "\"tag\"");
      exchange.sendResponseHeaders(isPresigned ? presignedStatus : 200, -1);
      exchange.close();
    });

    for (String key : List.of("first", "second")) {
      try (ObjectWriter writer = ObjectStores.open("s3://bucket").createUnverifiedObject(key)) {
        writer.write(FILE, 0, FILE.length);
        assertThat(writer.commit()).isEqualTo(new ObjectInfo(key, FILE.length, "tag"));
      }
    }

    assertThat(requestCount).hasValue(presignedStatus == 200 ? 2 : 1);
    assertThat(signedCount).hasValue(presignedStatus == 200 ? 0 : 2);
  }

  @Test
  void repeatsAnAttemptWhoseResponseTrickles() {
    System.setProperty(S3Clients.ATTEMPT_TIMEOUT_PROPERTY, "1s");
    serve(exchange -> {
      if (requestCount.incrementAndGet() > 2) {
        sendFile(exchange);
        return;
      }
      exchange.sendResponseHeaders(206, FILE.length);
      for (byte value : FILE) {
        exchange.getResponseBody().write(value);
        exchange.getResponseBody().flush();
        LockSupport.parkNanos(200_000_000);
      }
    });

    assertThat(readFile()).isEqualTo(FILE);
    assertThat(requestCount).hasValueGreaterThan(2);
  }

  @Test
  void sendsFourRequestsForAThrottledRange() {
    serve(exchange -> {
      requestCount.incrementAndGet();
      sendText(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
    });

    ObjectReader source =
        ObjectStores.open("s3://bucket").openReader(new ObjectInfo("key", FILE.length, "tag"));

    try (ObjectReader reader = new ReadAhead(null, new ReadCounters()).wrapReader(source)) {
      reader.prefetchRanges(List.of(new ObjectReader.ByteRange(0, FILE.length)));
      while (!source.isThrottled() && requestCount.get() < 2) {
        LockSupport.parkNanos(1_000_000);
      }
      assertThatThrownBy(() -> reader.readFully(0, new byte[1], 0, 1))
          .hasMessageContaining("Slow Down");
    }
    assertThat(requestCount).hasValue(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "list", "write"})
  void repeatsAThrottledRequestWhileTheBucketAcceptsOthers(String operation) {
    serve(exchange -> {
      exchange.getRequestBody().readAllBytes();
      int requestIndex = requestCount.getAndIncrement();
      if (requestIndex >= 1 && requestIndex <= S3Clients.MAX_ATTEMPT_COUNT) {
        sendText(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
      } else if (exchange.getRequestMethod().equals("PUT")) {
        sendText(exchange, 200, "");
      } else if (String.valueOf(exchange.getRequestURI().getQuery()).contains("list-type")) {
        sendPage(exchange, List.of("a"), false);
      } else {
        sendFile(exchange);
      }
    });
    var store = (PagedStore) ObjectStores.open("s3://bucket");
    assertThat(readFile()).isEqualTo(FILE);

    switch (operation) {
      case "read" -> assertThat(readFile()).isEqualTo(FILE);
      case "list" -> assertThat(store.listPage("", "").objects()).hasSize(1);
      default -> store.putObject("key", FILE);
    }

    assertThat(requestCount).hasValue(S3Clients.MAX_ATTEMPT_COUNT + 2);
  }

  @Test
  void repeatsAThrottledFirstRequest() {
    serve(exchange -> {
      exchange.getRequestBody().readAllBytes();
      boolean isThrottled = requestCount.incrementAndGet() <= S3Clients.MAX_ATTEMPT_COUNT;
      sendText(
          exchange,
          isThrottled ? 503 : 200,
          isThrottled ? "<Error><Code>SlowDown</Code></Error>" : "");
    });

    ObjectStores.open("s3://bucket").putObject("key", FILE);

    assertThat(requestCount).hasValue(S3Clients.MAX_ATTEMPT_COUNT + 1);
  }

  @Test
  void keepsTheNewestVersionAfterALateResponse() {
    var firstArrival = new CompletableFuture<Boolean>();
    var firstResponse = new CompletableFuture<Boolean>();
    Set<String> deletions = ConcurrentHashMap.newKeySet();
    serve(exchange -> {
      exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestMethod().equals("DELETE")) {
        deletions.add(exchange.getRequestURI().getQuery());
      } else {
        exchange.getResponseHeaders().add("x-amz-version-id", "v" + requestCount.incrementAndGet());
        if (firstArrival.complete(true)) {
          firstResponse.join();
        }
      }
      sendText(exchange, 200, "");
    });
    ObjectStore store = ObjectStores.open("s3://bucket");

    var lateWrite = CompletableFuture.runAsync(() -> store.rewriteObject("lease", FILE));
    firstArrival.join();
    store.rewriteObject("lease", FILE);
    firstResponse.complete(true);
    lateWrite.join();
    assertThat(deletions).isEmpty();

    store.rewriteObject("lease", FILE);
    assertThat(deletions).containsOnly("versionId=v1", "versionId=v2");
  }

  @Test
  void repeatsThrottledAndTruncatedReads() {
    serve(exchange -> {
      switch (requestCount.incrementAndGet()) {
        case 1 -> {
          exchange.sendResponseHeaders(206, FILE.length);
          exchange.getResponseBody().write(Arrays.copyOf(FILE, 10));
          exchange.close();
        }
        case 2 -> sendText(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
        case 3 -> sendFile(exchange);
        default -> sendText(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
      }
    });

    assertThat(readFile()).isEqualTo(FILE);
    assertThatThrownBy(S3ProtocolTest::readFile).hasMessageContaining("modified or deleted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/d t/b", "t/b t/d"})
  void listsATableFromAnUnorderedServer(String firstPageKeys) {
    serve(exchange -> {
      String query = String.valueOf(exchange.getRequestURI().getQuery()) + "&";
      if (!query.contains("list-type")) {
        if (exchange.getRequestURI().getPath().matches("/bucket/t/.")) {
          sendFile(exchange);
        } else {
          exchange.sendResponseHeaders(404, -1);
          exchange.close();
        }
      } else if (!query.contains("prefix=t/&")) {
        sendPage(exchange, List.of(), false);
      } else if (query.contains("continuation-token")) {
        sendPage(exchange, List.of("t/c", "t/a"), false);
      } else {
        sendPage(exchange, List.of(firstPageKeys.split(" ")), true);
      }
    });

    assertThat(ScanFixture.loadTable("s3://bucket/t").files())
        .extracting(DataFile::path)
        .containsExactly("a", "b", "c", "d");
    assertThat(ObjectStores.open("s3://bucket/t").listObjects(""))
        .extracting(ObjectInfo::key)
        .containsExactly("a", "b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 501})
  void listsLaterKeysOnAServerThatRefusesAStartKey(int status) {
    serve(exchange -> {
      if (String.valueOf(exchange.getRequestURI().getQuery()).contains("start-after")) {
        sendText(exchange, status, "<Error><Code>NotImplemented</Code></Error>");
      } else {
        sendPage(exchange, List.of("log/3", "log/1", "log/2"), false);
      }
    });

    assertThat(((DatedStore) ObjectStores.open("s3://bucket")).listDatedObjects("log", "log/1"))
        .map(object -> object.key())
        .containsExactlyInAnyOrder("log/2", "log/3");
  }

  /** Unless the upload was applied, it was aborted, and the object is another writer's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOnlyItsOwnUploadAfterAFailedResponse(boolean isApplied) {
    var metadata = new CompletableFuture<Headers>();
    serve(exchange -> {
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("ETag", "\"tag\"");
      if (exchange.getRequestMethod().equals("HEAD")) {
        metadata
            .join()
            .forEach((name, values) -> {
              if (name.startsWith("X-amz-meta-")) {
                exchange.getResponseHeaders().put(name, isApplied ? values : List.of("other"));
              }
            });
        exchange.sendResponseHeaders(200, -1);
        exchange.close();
      } else if (!exchange.getRequestMethod().equals("POST")) {
        sendText(exchange, 200, "");
      } else if (metadata.complete(exchange.getRequestHeaders())) {
        sendText(exchange, 200, "<Result><UploadId>upload</UploadId></Result>");
      } else if (requestCount.incrementAndGet() == 1) {
        sendText(exchange, 500, "<Error><Code>InternalError</Code></Error>");
      } else {
        sendText(exchange, 404, "<Error><Code>NoSuchUpload</Code></Error>");
      }
    });

    try (ObjectWriter writer =
        ((FencingStore) ObjectStores.open("s3://bucket")).createAbortableObject("key", _ -> {})) {
      writer.write(FILE, 0, FILE.length);
      if (isApplied) {
        assertThat(writer.commit()).isEqualTo(new ObjectInfo("key", FILE.length, "tag"));
      } else {
        assertThatThrownBy(writer::commit).hasMessageContaining("Cannot commit s3://bucket/key");
      }
    }
  }

  /** The SDK's default credentials chain loads these classes by name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sts.internal.StsWebIdentityCredentialsProviderFactory",
        "sts.internal.StsProfileCredentialsProviderFactory",
        "sso.auth.SsoProfileCredentialsProviderFactory",
        "ssooidc.SsoOidcProfileTokenProviderFactory"
      })
  void includesTheModulesOfTemporaryCredentials(String className) throws ClassNotFoundException {
    assertThat(Class.forName("software.amazon.awssdk.services." + className)).isPublic();
  }

  private void serve(HttpHandler handler) {
    server.createContext("/", handler);
  }

  private static byte[] readFile() {
    byte[] content = new byte[FILE.length];
    try (ObjectReader reader =
        ObjectStores.open("s3://bucket").openReader(new ObjectInfo("key", FILE.length, "tag"))) {
      reader.readFully(0, content, 0, content.length);
    }
    return content;
  }

  private static void sendPage(HttpExchange exchange, List<String> keys, boolean isTruncated)
      throws IOException {
    String contents =
        keys.stream()
            .map(key ->
                "<Contents><Key>%s</Key><Size>%d</Size><ETag>tag</ETag></Contents>"
                    .formatted(key, FILE.length))
            .collect(Collectors.joining());
    sendText(
        exchange,
        200,
        "<ListBucketResult><IsTruncated>%b</IsTruncated>%s%s</ListBucketResult>"
            .formatted(
                isTruncated,
                isTruncated ? "<NextContinuationToken>next</NextContinuationToken>" : "",
                contents));
  }

  private static void sendFile(HttpExchange exchange) throws IOException {
    sendBytes(exchange, 206, FILE);
  }

  private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
    sendBytes(exchange, status, text.getBytes(UTF_8));
  }

  private static void sendBytes(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
