package dev.waybill.testing.lake;

import static dev.waybill.testing.lake.IcebergFixture.SCHEMA;
import static dev.waybill.testing.lake.IcebergFixture.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.iceberg.ObjectStoreFileIo;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.SnapshotSet;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestCatalogReadTest {
  private static final Map<String, String> TOKEN = Map.of("WAYBILL_CATALOG_LAKE_TOKEN", "issued");

  @TempDir Path directory;
  private IcebergFixture fixture;
  private HttpServer server;
  private String url;
  private volatile String validToken = "issued";

  @BeforeEach
  void startServer() throws IOException {
    fixture = new IcebergFixture(directory.resolve("t"), PartitionSpec.builderFor(SCHEMA), 2);
    fixture.appendRows(null, 1, "a");
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            this::handleRequest);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort() + "/?warehouse=main";
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"WAYBILL_CATALOG_LAKE_TOKEN,issued", "WAYBILL_CATALOG_LAKE_CREDENTIAL,client:secret"})
  void authenticatesAndFindsTablesInAnyLetterCase(String variable, String secret) {
    SnapshotSet tables = openTables(Map.of(variable, secret), Map.of());

    assertThat(readRows(tables.findTable("lake.sales.orders").orElseThrow()))
        .containsExactly("[1, a, null]");
    assertThat(tables.findTable("lake.sales.missing")).isEmpty();
    assertThat(tables.listExternalTableNames()).containsExactly("lake.Sales.Orders");
  }

  @ParameterizedTest
  @ValueSource(strings = {"WAYBILL_CATALOG_LAKE_TOKEN", "WAYBILL_CATALOG_LAKE_CREDENTIAL"})
  void reportsAWrongSecretWithoutRepeatingIt(String variable) {
    assertThatThrownBy(() ->
            openTables(Map.of(variable, "client:mistyped"), Map.of())
                .findTable("lake.sales.orders"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED)
        .hasMessageContaining("catalog lake")
        .hasMessageNotContaining("mistyped");
  }

  @Test
  void requestsAnotherTokenAfterItsExpiry() {
    var catalogs =
        new IcebergCatalogs(
            Map.of("lake", url), Map.of("WAYBILL_CATALOG_LAKE_CREDENTIAL", "client:secret"));
    assertThat(catalogs.listTableNames()).hasSize(1);

    validToken = "renewed";

    assertThat(catalogs.resolveSnapshot("lake.sales.orders", new FileIndex())).isPresent();
  }

  @Test
  void sendsSecretsOnlyToTheConfiguredUrl() {
    assertThat(openTables(TOKEN, Map.of("lake.*", url)).findTable("lake.sales.orders")).isPresent();
    assertThatThrownBy(() ->
            openTables(TOKEN, Map.of("lake.*", url + "&prefix=main"))
                .findTable("lake.sales.orders"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    assertThatThrownBy(() ->
            new TableAccessPolicy(List.of(directory.toString()))
                .checkTable("lake.*", url, Rights.ADMINISTRATOR))
        .hasMessageContaining("--table-root");
    assertThatThrownBy(
            () -> IcebergCatalogs.validateCatalogs(Map.of("lake", url + "&token=issued")))
        .hasMessageContaining("WAYBILL_CATALOG_LAKE_TOKEN");
  }

  @Test
  void refusesTheNamesOfTheDefaultSchema() {
    for (String name : List.of("main", "Public")) {
      assertThatThrownBy(() -> IcebergCatalogs.validateCatalogs(Map.of(name, "http://127.0.0.1")))
          .hasMessageContaining("reserved");
    }
  }

  @Test
  void opensAMetadataPathWithAnEmptySegmentWhereItIsAuthorized(@TempDir Path root)
      throws IOException {
    Files.createDirectory(root.resolve("table"));
    Files.writeString(root.resolve("secret.avro"), "outside");

    try (var io = new ObjectStoreFileIo(root + "/table/a/", root + "/table/")) {
      assertThat(io.newInputFile(root + "/table/a//../secret.avro").exists()).isFalse();
    }
  }

  private SnapshotSet openTables(Map<String, String> environment, Map<String, String> extraTables) {
    return new FileCatalog(
            List.of(), new FileIndex(), new IcebergCatalogs(Map.of("lake", url), environment))
        .openSnapshotSet(extraTables);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String request =
        exchange
            .getRequestURI()
            .toString()
            .replaceAll("[?&](snapshots|pageToken)=\\w*", "")
            .replace('&', '?');
    if (request.equals("/v1/oauth/tokens")) {
      boolean isValid =
          new String(exchange.getRequestBody().readAllBytes(), UTF_8)
              .contains("client_secret=secret");
      sendJson(
          exchange,
          isValid ? 200 : 401,
          isValid
              ? "{'access_token': '%s', 'token_type': 'bearer'}".formatted(validToken)
              : "{'error': 'invalid_client'}");
      return;
    }
    TableMetadata metadata = fixture.table.operations().current();
    String body =
        switch (request) {
          case "/v1/config?warehouse=main" ->
              "{'defaults': {}, 'overrides': {'prefix': 'main', 'io-impl': 'absent.FileIO'}}";
          case "/v1/main/namespaces" -> "{'namespaces': [['Sales']]}";
          case "/v1/main/namespaces?parent=Sales" -> "{'namespaces': []}";
          case "/v1/main/namespaces/Sales/tables" ->
              "{'identifiers': [{'namespace': ['Sales'], 'name': 'Orders'}]}";
          case "/v1/main/namespaces/Sales/tables/Orders" ->
              "{'metadata-location': '%s', 'metadata': %s}"
                  .formatted(metadata.metadataFileLocation(), TableMetadataParser.toJson(metadata));
          default -> null;
        };
    int status =
        !("Bearer " + validToken).equals(exchange.getRequestHeaders().getFirst("Authorization"))
            ? 401
            : body == null ? 404 : 200;
    sendJson(
        exchange,
        status,
        status == 200
            ? body
            : "{'error': {'message': 'refused', 'type': 'Error', 'code': " + status + "}}");
  }

  private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(json.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
