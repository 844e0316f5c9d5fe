package dev.waybill.testing.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.waybill.storage.iceberg.ObjectStoreFileIo;
import dev.waybill.storage.metastore.MetastoreTable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** The table operations of AWS Glue's JSON API, with verified signatures and pages of two items. */
final class TestGlueServer implements AutoCloseable {
  private static final Gson GSON = new Gson();
  private static final int PAGE_SIZE = 2;

  /** What happens to an UpdateTable request. */
  enum Fault {
    LOSE_REQUEST,
    LOSE_RESPONSE,
    CHANGE_VERSION,
    DENY
  }

  final Queue<Fault> faults = new ConcurrentLinkedQueue<>();

  private final HttpServer server;
  private final Map<String, JsonObject> tables = new TreeMap<>();
  private final Map<String, List<MetastoreTable.Partition>> partitions = new HashMap<>();

  TestGlueServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serveRequest).getFilters().add(new SignatureFilter());
    server.start();
  }

  String getUrl() {
    return "glue://eu-west-1?catalog-id=123&endpoint=http://127.0.0.1:"
        + server.getAddress().getPort();
  }

  /** Adds {@code table} to the database db. */
  synchronized void addTable(MetastoreTable table, List<MetastoreTable.Partition> tablePartitions) {
    tables.put(
        table.name(),
        GSON.toJsonTree(
                Map.of(
                    "Name", table.name(),
                    "Description", "kept",
                    "VersionId", "0",
                    "TableType", table.kind(),
                    "Parameters", table.parameters(),
                    "PartitionKeys", describeColumns(table.partitionColumns()),
                    "StorageDescriptor", describeStorage(table.storage(), table.columns())))
            .getAsJsonObject());
    partitions.put(table.name(), tablePartitions);
  }

  /**
   * Adds an empty table with the column v, which has the name of its directory {@code location}.
   */
  void addIcebergTable(Path location) {
    String metadataLocation = location + "/metadata/00000-a.metadata.json";
    TableMetadataParser.write(
        TableMetadata.newTableMetadata(
            CommitFixture.SCHEMA, PartitionSpec.unpartitioned(), location.toString(), Map.of()),
        new ObjectStoreFileIo().newOutputFile(metadataLocation));
    addTable(describeIcebergTable(location.getFileName().toString(), metadataLocation), List.of());
  }

  static MetastoreTable describeIcebergTable(String name, String metadataLocation) {
    return new MetastoreTable(
        "db",
        name,
        "EXTERNAL_TABLE",
        Map.of("table_type", "ICEBERG", "metadata_location", metadataLocation),
        List.of(),
        List.of(),
        new MetastoreTable.Storage("", "", "", Map.of()),
        "");
  }

  synchronized JsonObject getTable(String name) {
    return tables.get(name).deepCopy();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private synchronized void serveRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonObject request =
          GSON.fromJson(
              new String(exchange.getRequestBody().readAllBytes(), UTF_8), JsonObject.class);
      Map<String, ?> response =
          executeOperation(exchange.getRequestHeaders().getFirst("X-Amz-Target"), request);
      byte[] body = GSON.toJson(response).getBytes(UTF_8);
      exchange.sendResponseHeaders(response.containsKey("__type") ? 400 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Map<String, ?> executeOperation(String operation, JsonObject request) {
    if (!getText(request, "CatalogId").equals("123")) {
      return createError("AccessDeniedException");
    } else if (operation.equals("AWSGlue.GetDatabases")) {
      return createPage(
          "DatabaseList",
          Stream.of("a", "b", "db").map(name -> Map.of("Name", name)).toList(),
          request);
    } else if (!getText(request, "DatabaseName").equals("db")) {
      return createError("EntityNotFoundException");
    }
    return switch (operation) {
      case "AWSGlue.GetTables" -> createPage("TableList", List.copyOf(tables.values()), request);
      case "AWSGlue.GetTable" ->
          tables.containsKey(getText(request, "Name"))
              ? Map.of("Table", tables.get(getText(request, "Name")))
              : createError("EntityNotFoundException");
      case "AWSGlue.GetPartitions" ->
          createPage(
              "Partitions",
              partitions.get(getText(request, "TableName")).stream()
                  .map(partition ->
                      Map.of(
                          "Values",
                          partition.values(),
                          "StorageDescriptor",
                          describeStorage(partition.storage(), List.of())))
                  .toList(),
              request);
      case "AWSGlue.UpdateTable" -> updateTable(request, faults.poll());
      default -> createError("InvalidInputException");
    };
  }

  private Map<String, ?> updateTable(JsonObject request, Fault fault) {
    JsonObject input = request.getAsJsonObject("TableInput");
    JsonObject current = tables.get(getText(input, "Name"));
    String nextVersion = Long.toString(current.get("VersionId").getAsLong() + 1);
    if (fault == Fault.LOSE_REQUEST || fault == Fault.DENY) {
      return createError(
          fault == Fault.DENY ? "AccessDeniedException" : "OperationTimeoutException");
    } else if (fault == Fault.CHANGE_VERSION) {
      current.addProperty("VersionId", nextVersion);
      current.getAsJsonObject("Parameters").addProperty("other_writer", nextVersion);
    }
    if (request.has("VersionId") && !request.get("VersionId").equals(current.get("VersionId"))) {
      return createError("ConcurrentModificationException");
    }
    input.addProperty("VersionId", nextVersion);
    tables.put(getText(input, "Name"), input);
    return fault == Fault.LOSE_RESPONSE ? createError("OperationTimeoutException") : Map.of();
  }

  private static Map<String, ?> createPage(String member, List<?> items, JsonObject request) {
    int start = request.has("NextToken") ? request.get("NextToken").getAsInt() : 0;
    return start + PAGE_SIZE < items.size()
        ? Map.of(
            member, items.subList(start, start + PAGE_SIZE), "NextToken", "" + (start + PAGE_SIZE))
        : Map.of(member, items.subList(start, items.size()));
  }

  private static Map<String, ?> createError(String type) {
    return Map.of("__type", type, "Message", type);
  }

  private static String getText(JsonObject object, String member) {
    return object.has(member) ? object.get(member).getAsString() : "";
  }

  private static List<?> describeColumns(List<MetastoreTable.Column> columns) {
    return columns.stream()
        .map(column -> Map.of("Name", column.name(), "Type", column.type()))
        .toList();
  }

  private static Map<String, ?> describeStorage(
      MetastoreTable.Storage storage, List<MetastoreTable.Column> columns) {
    return Map.of(
        "Columns", describeColumns(columns),
        "Location", storage.location(),
        "InputFormat", storage.inputFormat(),
        "SerdeInfo",
            Map.of(
                "SerializationLibrary", storage.serde(), "Parameters", storage.serdeParameters()));
  }
}
