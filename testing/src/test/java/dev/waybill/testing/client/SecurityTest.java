package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.server.TlsFiles;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestData;
import dev.waybill.testing.TestPorts;
import dev.waybill.testing.TestTools;
import dev.waybill.testing.connect.PySpark;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a coordinator and a worker in the foreground with TLS, as a deployment does. */
class SecurityTest {
  private static final int HTTP_PORT = TestPorts.allocatePort();
  private static final int CONTROL_PORT = TestPorts.allocatePort();
  private static final int FLIGHT_PORT = TestPorts.allocatePort();
  private static final String URL = "https://127.0.0.1:" + HTTP_PORT;

  @TempDir static Path directory;
  private static final List<CommandProcess> processes = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws IOException {
    String manual =
        Files.readString(TestTools.getCheckoutDirectory().resolve("docs/deployment.md"));
    int start = manual.indexOf("umask 077");
    String script =
        manual
            .substring(start, manual.indexOf("\n\n", start))
            .replaceAll("DNS:\\S+", "IP:127.0.0.1")
            .replace("openssl", TestTools.requireProgram("openssl").toString());
    try (var openssl =
        new CommandProcess(new ProcessBuilder("sh", "-ec", script).directory(directory.toFile()))) {
      openssl.waitForExit().assertSuccess();
    }
    Files.writeString(
        directory.resolve("common.properties"),
        """
        store=$/store
        worker-secret-file=$/worker.secret
        memory=512m
        """
            .replace("$", directory.toString()));
    processes.add(
        startServer(
            "coordinator",
            "--data",
            TestData.NIGHTLY.getDataDirectory(),
            "--client-secret-file",
            directory.resolve("client.secret"),
            "--http-port",
            HTTP_PORT,
            "--control-port",
            CONTROL_PORT,
            "--flight-port",
            FLIGHT_PORT));
    processes.add(startWorker());
    processes.add(startWorker());
    Polling.waitUntil(
        "two workers register",
        () -> sendRequest("/metrics", readSecret("client")).contains("waybill_workers 2"));
  }

  @AfterAll
  static void stopCluster() {
    processes.forEach(CommandProcess::close);
  }

  @Test
  void runsTheBatchOverTls(@TempDir Path outputDirectory) {
    runClient(
            "run",
            "--output",
            outputDirectory,
            "--set=scan.coalesce=false",
            TestData.NIGHTLY.getQueryDirectory())
        .assertSuccess();

    TestData.NIGHTLY.assertCorrectResults(outputDirectory);
  }

  @Test
  void servesFlightSqlOverTlsOnlyWithTheClientSecret() throws Exception {
    String url =
        "jdbc:arrow-flight-sql://127.0.0.1:%d?useEncryption=true&tlsRootCerts=%s"
            .formatted(FLIGHT_PORT, directory.resolve("certificate.pem"));

    try (var connection = DriverManager.getConnection(url, "analyst", readSecret("client"))) {
      assertThat(connection.getMetaData().getDatabaseProductName()).isEqualTo("Waybill");
    }
    assertThatThrownBy(() -> DriverManager.getConnection(url, "analyst", readSecret("worker")))
        .hasStackTraceContaining("UNAUTHENTICATED");
  }

  @Test
  void servesSparkConnectOverTls() {
    String output =
        PySpark.runPython(
            Map.of(
                "SPARK_REMOTE",
                    "sc://127.0.0.1:%d/;use_ssl=true;token=%s"
                        .formatted(FLIGHT_PORT, readSecret("client")),
                "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH",
                    directory.resolve("certificate.pem").toString()),
            "-c",
            "from pyspark.sql import SparkSession; print(SparkSession.builder.getOrCreate().range(7).count())");

    assertThat(output).isEqualTo("7\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "/app.js", "/metrics", "/v1/queries", "/v1/tables", "/v1/cluster"})
  void servesHttpOnlyWithTheClientSecret(String path) {
    assertThat(sendRequest(path, null)).startsWith("401");
    assertThat(sendRequest(path, readSecret("worker"))).startsWith("401");
    assertThat(sendRequest(path, readSecret("client"))).startsWith("200");
  }

  @Test
  void givesWorkersAKeyThatClientsDoNotTrust() throws IOException {
    assertThat(TestTools.getCheckoutDirectory().resolve("deploy/worker.properties"))
        .content()
        .contains("/worker-key.pem");
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(
            new TlsFiles(
                    directory.resolve("worker-certificate.pem"),
                    directory.resolve("worker-key.pem"))
                .createServerContext()));
    server.start();
    try {
      URI uri = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
      assertThat(sendRequest(HttpRequest.newBuilder(uri), null)).contains("PKIX path");
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator", "worker"})
  void keepsTheDirectoriesOfASystemdUnitPrivate(String role) {
    Properties unit =
        LocalFiles.readProperties(
            TestTools.getCheckoutDirectory().resolve("deploy/waybill-" + role + ".service"));

    assertThat(unit).containsEntry("UMask", "0077");
    assertThat(unit.stringPropertyNames())
        .filteredOn(key -> key.endsWith("Directory"))
        .isNotEmpty()
        .allSatisfy(key -> assertThat(unit).containsEntry(key + "Mode", "0700"));
  }

  @Test
  void revealsOnlyABooleanToProbes() {
    assertThat(sendRequest("/health", null)).isEqualTo("200 {\"is_healthy\":true}");
    assertThat(sendRequest("/ready", null)).isEqualTo("200 {\"is_ready\":true}");
  }

  @Test
  void refusesAWorkerWithTheClientSecret() {
    try (CommandProcess worker =
        startWorker("--worker-secret-file", directory.resolve("client.secret"))) {
      Polling.waitUntil(
          "the worker reports the refusal", () -> worker.getErrorOutput().contains("secret"));

      assertThat(sendRequest("/metrics", readSecret("client"))).contains("waybill_workers 2");
      assertThat(worker.getErrorOutput() + processes.getFirst().getErrorOutput())
          .doesNotContain(readSecret("client"), readSecret("worker"));
    }
  }

  @Test
  void readsOnlyRegisteredLocations() {
    Path outside = TestData.TPCH.getDataDirectory().resolve("nation");
    Path relativePath = TestData.NIGHTLY.getDataDirectory().relativize(outside);

    assertThat(runClient("sql", "-c", "SELECT * FROM \"" + relativePath + "\"").errorOutput())
        .contains("TABLE_NOT_FOUND");
    assertThat(runClient("sql", "-c", "SELECT * FROM \"" + outside + "\"").errorOutput())
        .contains("TABLE_NOT_FOUND");
    assertThat(
            runClient(
                    "sql",
                    "--table",
                    "t=" + TestData.NIGHTLY.getDataDirectory().resolve(relativePath),
                    "-c",
                    "SELECT * FROM t")
                .errorOutput())
        .contains("is outside");
  }

  @Test
  void refusesUnknownRequestFields() {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(URL + "/v1/queries"))
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"sql\": \"SELECT 1\", \"requestId\": \"a\"}"));

    assertThat(sendRequest(request, readSecret("client")))
        .startsWith("400")
        .contains("request_id", "requestId");
  }

  @Test
  void refusesUnknownConfigurationKeys() throws IOException {
    try (CommandProcess worker =
        startWorker(
            "--config",
            Files.writeString(directory.resolve("misspelled.properties"), "tls-kye=key.pem"))) {
      assertThat(worker.waitForExit().errorOutput()).contains("Unknown key 'tls-kye'");
    }
  }

  @Test
  void refusesANonLoopbackAddressWithoutTls() {
    CommandProcess.Result result =
        CommandProcess.run(
            "worker",
            "--bind=0.0.0.0",
            "--store",
            directory.resolve("store"),
            "--directory",
            directory.resolve("unused"),
            "--worker-secret-file",
            directory.resolve("worker.secret"),
            "--coordinator=127.0.0.1:" + CONTROL_PORT);

    assertThat(result.errorOutput()).contains("requires --tls-certificate");
  }

  @Test
  void createsSecretsThatOnlyTheOwnerCanRead() throws IOException {
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("client.secret"))))
        .isEqualTo("rw-------");
  }

  private static CommandProcess startServer(String role, Object... options) {
    Properties example =
        LocalFiles.readProperties(
            TestTools.getCheckoutDirectory().resolve("deploy", role + ".properties"));
    List<String> tlsOptions =
        Stream.of("tls-certificate", "tls-key")
            .map(key ->
                "--"
                    + key
                    + "="
                    + example.getProperty(key).replace("/etc/waybill", directory.toString()))
            .toList();
    return CommandProcess.start(
        role, "--config", directory.resolve("common.properties"), tlsOptions, List.of(options));
  }

  private static CommandProcess startWorker(Object... options) {
    return startServer(
        "worker",
        Stream.concat(
                Stream.of(
                    "--port=0",
                    "--threads=2",
                    "--coordinator=127.0.0.1:" + CONTROL_PORT,
                    "--directory=" + directory.resolve(UUID.randomUUID().toString())),
                Stream.of(options))
            .toArray());
  }

  private static CommandProcess.Result runClient(String command, Object... options) {
    return CommandProcess.run(
        command,
        "--coordinator",
        URL,
        "--secret-file",
        directory.resolve("client.secret"),
        "--tls-trust",
        directory.resolve("certificate.pem"),
        List.of(options));
  }

  private static String readSecret(String role) {
    return LocalFiles.readSecret(directory.resolve(role + ".secret"));
  }

  /** Returns the status and the body, or the description of a connection failure. */
  private static String sendRequest(String path, String secret) {
    return sendRequest(HttpRequest.newBuilder(URI.create(URL + path)), secret);
  }

  private static String sendRequest(HttpRequest.Builder request, String secret) {
    if (secret != null) {
      request.header("Authorization", "Bearer " + secret);
    }
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(TlsFiles.createClientContext(directory.resolve("certificate.pem")))
            .build()) {
      return client
          .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
          .handle((response, failure) ->
              failure == null ? response.statusCode() + " " + response.body() : failure.toString())
          .join();
    }
  }
}
