package dev.waybill.sql.frontend.binder;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.frontend.parser.FileClauses;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.storage.metastore.MetastoreTable;
import dev.waybill.storage.metastore.MetastoreTable.Partition;
import dev.waybill.storage.metastore.MetastoreTable.Storage;
import dev.waybill.storage.scan.HivePartitions;
import dev.waybill.storage.table.HiveTable;
import dev.waybill.storage.table.PathTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads a {@link HiveTable} like the external table that its entry describes. */
final class HiveTables {
  private static final int MAX_IRREGULAR_PARTITION_COUNT = 1000;
  private static final String SPARK_SCHEMA = "spark.sql.sources.schema";

  private HiveTables() {}

  /** Returns the stored text of the view that stands for {@code table}. It requires no request. */
  static String createViewText(BindingState state, String name, HiveTable table) {
    MetastoreTable entry = table.getEntry();
    if (entry.kind().endsWith("VIEW")) {
      throw FileOptions.createRefusal("The view %s of a metastore".formatted(name));
    } else if (Boolean.parseBoolean(entry.parameters().get("transactional"))) {
      throw FileOptions.createRefusal("The transactional Hive table " + name);
    } else if (entry.parameters().containsKey("storage_handler")) {
      throw FileOptions.createRefusal(
          "The storage handler %s of %s"
              .formatted(entry.parameters().get("storage_handler"), name));
    } else if (Boolean.parseBoolean(entry.parameters().get("projection.enabled"))) {
      throw FileOptions.createRefusal("The partition projection of " + name);
    }
    FileClauses clauses = describeFiles(entry, entry.storage(), table.getLocation());
    List<String> columns = listColumns(entry);
    if (!columns.isEmpty() && !clauses.format().equals("delta")) {
      clauses =
          clauses
              .withOption(FileOptions.SCHEMA, String.join(", ", columns))
              .withOption(FileOptions.PARTITION_COUNT, "" + entry.partitionColumns().size());
    }
    // This validates the names of the options, which the text does not escape.
    var _ = new FileOptions(clauses);
    // Spark registers partitions only if it says so.
    if (!entry.partitionColumns().isEmpty()
        && !clauses.format().equals("delta")
        && (!entry.parameters().containsKey(MetastoreTable.SPARK_PROVIDER)
            || "catalog".equals(entry.parameters().get("spark.sql.partitionProvider")))) {
      clauses = clauses.withOption(PathTable.METASTORE_TABLE, name);
    }
    DialectOptions spark = PathBinder.createSparkOptions(state);
    return new ViewDefinition(ExternalTables.formatQuery(spark, clauses), spark, null, Map.of())
        .encodeText();
  }

  /** Returns {@code conventional}, the scan of the table's location, with the other partitions. */
  static Relation addIrregularPartitions(
      QueryBinder queries, String name, Relation conventional, FileClauses tableClauses) {
    BindingState state = queries.getState();
    HiveTable table =
        state
            .findHiveTable(name)
            .orElseThrow(
                () -> new WaybillException(ErrorCode.TABLE_NOT_FOUND, name + " is no Hive table"));
    List<Partition> partitions = table.listIrregularPartitions();
    if (partitions.isEmpty()) {
      return conventional;
    } else if (partitions.size() > MAX_IRREGULAR_PARTITION_COUNT
        || !tableClauses.options().containsKey(FileOptions.SCHEMA)) {
      throw FileOptions.createRefusal(
          "The table %s, with %d partitions that have another format or a location other than KEY=VALUE below its own, instead of at most %d and declared columns,"
              .formatted(name, partitions.size(), MAX_IRREGULAR_PARTITION_COUNT));
    }
    MetastoreTable entry = table.getEntry();
    List<String> columns = listColumns(entry);
    int storedCount = columns.size() - entry.partitionColumns().size();
    List<PlanNode> inputs =
        new ArrayList<>(List.of(conventional.projectValues(state.getColumnFactory())));
    List<Column> outputs = state.getColumnFactory().createColumns(inputs.getFirst().outputs());
    for (Partition partition : partitions) {
      Storage storage =
          partition.storage().serde().isEmpty() ? entry.storage() : partition.storage();
      Relation rows =
          new PathBinder(
                  queries,
                  describeFiles(entry, storage, partition.storage().location())
                      .withOption(
                          FileOptions.SCHEMA, String.join(", ", columns.subList(0, storedCount)))
                      .withOption(FileOptions.PARTITION_COUNT, "0"))
              .bindFiles();
      List<NamedColumn> values = new ArrayList<>(rows.columns());
      for (String text : partition.values()) {
        values.add(
            NamedColumn.of(
                "",
                PathBinder.createSparkDialect(state)
                    .createCast(
                        Literal.of(
                            Type.VARCHAR, text.equals(HivePartitions.NULL_VALUE) ? null : text),
                        outputs.get(values.size()).type())));
      }
      inputs.add(
          new Relation(rows.plan(), values, List.of()).projectValues(state.getColumnFactory()));
    }
    return Relation.of(state.checkDepth(new Union(inputs, outputs)), conventional.getNames());
  }

  private static FileClauses describeFiles(MetastoreTable entry, Storage storage, String location) {
    if (!new PathTable(location, Map.of()).isAbsolute()
        || !new PathTable(location, Map.of()).listPatternSegments().isEmpty()) {
      throw FileOptions.createRefusal(
          "The location '%s' of %s, which is relative or has a wildcard character,"
              .formatted(location, entry.name()));
    }
    Map<String, String> properties = new TreeMap<>();
    storage.serdeParameters().forEach((key, value) -> properties.put(Syntax.foldCase(key), value));
    String provider = entry.parameters().get(MetastoreTable.SPARK_PROVIDER);
    if (provider != null) {
      properties.keySet().removeAll(Set.of("path", "serialization.format"));
      String format = Syntax.foldCase(provider);
      // The other formats describe themselves, so their options are those of writers.
      return new FileClauses(
          location, format, format.matches("csv|json|text") ? properties : Map.of());
    }
    entry.parameters().forEach((key, value) -> properties.put(Syntax.foldCase(key), value));
    return FileClauses.ofHiveTable(location, storage.inputFormat(), storage.serde(), properties);
  }

  /** Returns the definitions of the columns, with the partition columns last. */
  private static List<String> listColumns(MetastoreTable entry) {
    Map<String, String> parameters = entry.parameters();
    String schema = parameters.getOrDefault(SPARK_SCHEMA, "");
    for (int index = 0; parameters.containsKey(SPARK_SCHEMA + ".part." + index); index++) {
      schema += parameters.get(SPARK_SCHEMA + ".part." + index);
    }
    // Hive does not update Spark's copy of the schema.
    if (!schema.isEmpty() && parameters.containsKey(MetastoreTable.SPARK_PROVIDER)) {
      return listSparkFields(JsonParser.parseString(schema).getAsJsonObject());
    }
    return entry.columns().isEmpty()
        ? List.of()
        : Stream.concat(entry.columns().stream(), entry.partitionColumns().stream())
            .map(column -> quoteName(column.name()) + " " + convertHiveType(column.type()))
            .toList();
  }

  /** Hive does not quote the names of struct fields, and stores a CHAR with its padding. */
  private static String convertHiveType(String type) {
    return type.replaceAll("(?i)\\bchar\\(\\d+\\)", "string")
        .replaceAll("(?<=[<,])\\s*([^<>,:`]+):", "`$1`:");
  }

  private static List<String> listSparkFields(JsonObject struct) {
    return struct.getAsJsonArray("fields").asList().stream()
        .map(JsonElement::getAsJsonObject)
        .map(field ->
            quoteName(field.get("name").getAsString()) + " " + convertSparkType(field.get("type")))
        .toList();
  }

  private static String convertSparkType(JsonElement type) {
    if (!(type instanceof JsonObject nested)) {
      return convertHiveType(type.getAsString());
    }
    return switch (nested.get("type").getAsString()) {
      case "array" -> "array<%s>".formatted(convertSparkType(nested.get("elementType")));
      case "map" ->
          "map<%s, %s>"
              .formatted(
                  convertSparkType(nested.get("keyType")),
                  convertSparkType(nested.get("valueType")));
      case "struct" -> "struct<%s>".formatted(String.join(", ", listSparkFields(nested)));
      default -> throw FileOptions.createRefusal("A column of a user-defined type");
    };
  }

  private static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
