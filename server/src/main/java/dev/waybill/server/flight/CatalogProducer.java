package dev.waybill.server.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.coordinator.StatementService;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.server.api.TableQueries;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.BasicFlightSqlProducer;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Answers the metadata commands of Flight SQL. There are no catalogs, and no keys. */
abstract class CatalogProducer extends BasicFlightSqlProducer {
  final StatementService service;
  final BufferAllocator allocator;

  CatalogProducer(StatementService service, BufferAllocator allocator) {
    this.service = service;
    this.allocator = allocator;
  }

  @Override
  protected <T extends Message> List<FlightEndpoint> determineEndpoints(
      T request, FlightDescriptor descriptor, Schema schema) {
    return List.of(new FlightEndpoint(new Ticket(Any.pack(request).toByteArray())));
  }

  @Override
  public void getStreamSqlInfo(
      FlightSql.CommandGetSqlInfo command, CallContext context, ServerStreamListener listener) {
    List<Integer> items =
        command.getInfoList().stream().filter(ServerInfo::hasItem).distinct().toList();
    if (items.isEmpty() && command.getInfoCount() > 0) {
      sendRows(Schemas.GET_SQL_INFO_SCHEMA, List.of(), listener);
    } else {
      ServerInfo.sendItems(items, listener);
    }
  }

  @Override
  public void getStreamTypeInfo(
      FlightSql.CommandGetXdbcTypeInfo command,
      CallContext context,
      ServerStreamListener listener) {
    sendRows(
        Schemas.GET_TYPE_INFO_SCHEMA,
        TypeInfo.TYPES.stream()
            .filter(type ->
                !command.hasDataType() || command.getDataType() == type.dataType().getNumber())
            .map(TypeInfo::toRow)
            .toList(),
        listener);
  }

  @Override
  public void getStreamCatalogs(CallContext context, ServerStreamListener listener) {
    sendRows(Schemas.GET_CATALOGS_SCHEMA, List.of(), listener);
  }

  @Override
  public void getStreamSchemas(
      FlightSql.CommandGetDbSchemas command, CallContext context, ServerStreamListener listener) {
    sendRows(
        Schemas.GET_SCHEMAS_SCHEMA,
        service.listTables().stream()
            .map(CatalogProducer::getSchemaName)
            .distinct()
            .sorted()
            .filter(name ->
                command.getCatalog().isEmpty()
                    && (!command.hasDbSchemaFilterPattern()
                        || matchesPattern(name, command.getDbSchemaFilterPattern())))
            .map(name -> Map.of("db_schema_name", name))
            .toList(),
        listener);
  }

  @Override
  public void getStreamTables(
      FlightSql.CommandGetTables command, CallContext context, ServerStreamListener listener) {
    sendRows(
        command.getIncludeSchema()
            ? Schemas.GET_TABLES_SCHEMA
            : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA,
        service.listTables().stream()
            .filter(table -> isRequested(table, command))
            .sorted(
                Comparator.comparing(CatalogProducer::getSchemaName)
                    .thenComparing(CatalogProducer::getSimpleName))
            .map(table -> describeTable(table, command.getIncludeSchema()))
            .toList(),
        listener);
  }

  @Override
  public void getStreamTableTypes(CallContext context, ServerStreamListener listener) {
    sendRows(
        Schemas.GET_TABLE_TYPES_SCHEMA,
        Stream.of("TABLE", "VIEW").map(type -> Map.of("table_type", type)).toList(),
        listener);
  }

  @Override
  public void getStreamPrimaryKeys(
      FlightSql.CommandGetPrimaryKeys command, CallContext context, ServerStreamListener listener) {
    sendRows(Schemas.GET_PRIMARY_KEYS_SCHEMA, List.of(), listener);
  }

  @Override
  public void getStreamExportedKeys(
      FlightSql.CommandGetExportedKeys command,
      CallContext context,
      ServerStreamListener listener) {
    sendRows(Schemas.GET_EXPORTED_KEYS_SCHEMA, List.of(), listener);
  }

  @Override
  public void getStreamImportedKeys(
      FlightSql.CommandGetImportedKeys command,
      CallContext context,
      ServerStreamListener listener) {
    sendRows(Schemas.GET_IMPORTED_KEYS_SCHEMA, List.of(), listener);
  }

  @Override
  public void getStreamCrossReference(
      FlightSql.CommandGetCrossReference command,
      CallContext context,
      ServerStreamListener listener) {
    sendRows(Schemas.GET_CROSS_REFERENCE_SCHEMA, List.of(), listener);
  }

  private static boolean isRequested(TableInfo table, FlightSql.CommandGetTables command) {
    return command.getCatalog().isEmpty()
        && (!command.hasDbSchemaFilterPattern()
            || matchesPattern(getSchemaName(table), command.getDbSchemaFilterPattern()))
        && (!command.hasTableNameFilterPattern()
            || matchesPattern(getSimpleName(table), command.getTableNameFilterPattern()))
        && (command.getTableTypesCount() == 0
            || command.getTableTypesList().contains(getTableType(table)));
  }

  private Map<String, Object> describeTable(TableInfo table, boolean includesSchema) {
    Map<String, Object> row =
        new HashMap<>(
            Map.of(
                "db_schema_name",
                getSchemaName(table),
                "table_name",
                getSimpleName(table),
                "table_type",
                getTableType(table)));
    if (includesSchema) {
      row.put("table_schema", FlightSchemas.createSchema(readFields(table)).serializeAsMessage());
    }
    return row;
  }

  private List<Field> readFields(TableInfo table) {
    try {
      return service.checkQuery(
          QueryRequest.of(TableQueries.createSelectAll(table), QuerySettings.DEFAULTS));
    } catch (WaybillException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      // One unreadable table does not block the metadata of the others.
      return List.of();
    }
  }

  private void sendRows(
      Schema schema, List<? extends Map<String, ?>> rows, ServerStreamListener listener) {
    try (var root = VectorSchemaRoot.create(schema, allocator)) {
      root.allocateNew();
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        for (Map.Entry<String, ?> cell : rows.get(rowIndex).entrySet()) {
          setValue(root.getVector(cell.getKey()), rowIndex, cell.getValue());
        }
      }
      root.setRowCount(rows.size());
      listener.start(root);
      listener.putNext();
      listener.completed();
    }
  }

  private static void setValue(FieldVector vector, int rowIndex, Object value) {
    switch (value) {
      case Integer number -> ((IntVector) vector).setSafe(rowIndex, number);
      case Boolean flag -> ((BitVector) vector).setSafe(rowIndex, flag ? 1 : 0);
      case byte[] bytes -> ((BaseVariableWidthVector) vector).setSafe(rowIndex, bytes);
      default -> setValue(vector, rowIndex, value.toString().getBytes(UTF_8));
    }
  }

  /** Evaluates a Flight SQL filter, in which % and _ are wildcards and a backslash escapes. */
  private static boolean matchesPattern(String name, String pattern) {
    return name.matches(
        Pattern.compile("(?s)%+|\\\\?(.)")
            .matcher(pattern)
            .results()
            .map(token ->
                switch (token.group().charAt(0)) {
                  case '%' -> ".*";
                  case '_' -> ".";
                  default -> Pattern.quote(token.group(1));
                })
            .collect(Collectors.joining("", "(?is)", "")));
  }

  private static String getSchemaName(TableInfo table) {
    return table.name().substring(0, Math.max(0, table.name().indexOf('.')));
  }

  private static String getSimpleName(TableInfo table) {
    return table.name().substring(table.name().indexOf('.') + 1);
  }

  private static String getTableType(TableInfo table) {
    return table.isView() ? "VIEW" : "TABLE";
  }
}
