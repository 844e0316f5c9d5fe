package dev.waybill.connect.command;

import com.google.common.base.Joiner;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.PartitionField;
import dev.waybill.common.type.Type;
import dev.waybill.connect.relation.Translation;
import dev.waybill.connect.relation.ViewResolver;
import dev.waybill.connect.result.LocalTable;
import dev.waybill.connect.session.StatementRunner;
import dev.waybill.connect.type.DataTypes;
import dev.waybill.connect.type.Refusals;
import dev.waybill.connect.type.SqlText;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.function.spark.SparkTypes;
import dev.waybill.sql.frontend.parser.TableReferences;
import dev.waybill.sql.rewrite.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/** Describes the tables and schemas that the principal may read, as {@code spark.catalog} does. */
record CatalogReader(StatementRunner runner) {
  static final String CATALOG_NAME = "spark_catalog";

  private static final String DEFAULT_DATABASE = "default";
  private static final Type NAMESPACE = new ListType(Type.VARCHAR);

  String getCurrentDatabase() {
    return Translation.getCurrentDatabase(DialectOptions.of(runner.getSession().getSettings()));
  }

  boolean hasTable(String quotedName) {
    try {
      var _ = runner.describeQuery("SELECT 1 FROM " + quotedName);
      return true;
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  boolean hasDatabase(String name) {
    return listDatabaseNames().contains(normalizeDatabase(name));
  }

  void checkDatabase(String name) {
    if (!hasDatabase(name)) {
      throw Refusals.createInvalid(
          "SCHEMA_NOT_FOUND", "The schema %s does not exist".formatted(name));
    }
  }

  static LocalTable listCatalogs(String pattern) {
    return new LocalTable(
        createFields("name description"),
        Stream.of(CATALOG_NAME)
            .filter(createMatcher(pattern))
            .map(name -> createRow(name, null))
            .toList());
  }

  LocalTable listDatabases(String pattern) {
    return describeDatabases(Lists.filter(listDatabaseNames(), createMatcher(pattern)));
  }

  LocalTable getDatabase(String name) {
    checkDatabase(name);
    return describeDatabases(List.of(normalizeDatabase(name)));
  }

  /** Lists the tables of {@code database}, followed by the temporary views. */
  LocalTable listTables(String database, String pattern) {
    boolean isGlobal = TemporaryViews.GLOBAL_PREFIX.equalsIgnoreCase(database + ".");
    if (!isGlobal && !normalizeDatabase(database).equals(getCurrentDatabase())) {
      checkDatabase(database);
    }
    Stream<List<@Nullable Object>> tables =
        runner.getService().listTables().stream()
            .filter(table -> getDatabaseName(table.name()).equals(normalizeDatabase(database)))
            .map(CatalogReader::describeTable);
    Stream<List<@Nullable Object>> views =
        runner.getSession().getRecord().getViewIdsMap().keySet().stream()
            .filter(key -> isGlobal || !key.startsWith(TemporaryViews.GLOBAL_PREFIX))
            .sorted()
            .map(CatalogReader::describeView);
    return describeTables(
        Stream.concat(tables, views)
            .filter(row -> createMatcher(pattern).test(String.valueOf(row.getFirst())))
            .toList());
  }

  /** Returns the columns of Spark's SHOW TABLES. */
  LocalTable showTables(String database, String pattern) {
    return new LocalTable(
        List.of(
            new Field("namespace", Type.VARCHAR),
            new Field("tableName", Type.VARCHAR),
            new Field("isTemporary", Type.BOOLEAN)),
        Lists.map(
            listTables(database, pattern).rows(),
            row ->
                createRow(
                    Joiner.on('.').join((List<?>) row.get(2)), row.getFirst(), row.getLast())));
  }

  LocalTable getTable(String name) {
    List<String> parts = SqlText.splitName(name);
    if (new TemporaryViews(runner).hasView(name)) {
      return describeTables(List.of(describeView(ViewResolver.getKey(parts))));
    }
    var _ = runner.describeQuery("SELECT 1 FROM " + SqlText.quoteTableName(name));
    String catalogName =
        TableReferences.qualifyName(
            ViewResolver.getKey(parts), DialectOptions.of(runner.getSession().getSettings()));
    boolean isView = runner.getService().listTables().contains(new TableInfo(catalogName, true));
    return describeTables(List.of(describeTable(new TableInfo(catalogName, isView))));
  }

  LocalTable listColumns(String name) {
    var translation = Translation.forAnalysis(runner);
    Relation.Builder table = Relation.newBuilder();
    table.getReadBuilder().getNamedTableBuilder().setUnparsedIdentifier(name);
    List<DataType.StructField> columns =
        translation
            .describeFrame(translation.translateRelation(table.build()))
            .getStruct()
            .getFieldsList();
    String catalogName =
        TableReferences.qualifyName(
            ViewResolver.getKey(SqlText.splitName(name)), translation.getOptions());
    Set<String> partitionNames =
        new TemporaryViews(runner).hasView(name)
            ? Set.of()
            : runner.getService().findPartitioning(catalogName).stream()
                .flatMap(found -> found.fields().stream())
                .map(PartitionField::columnName)
                .collect(Collectors.toSet());
    return new LocalTable(
        createFields("name description dataType isNullable isPartition isBucket isCluster"),
        Lists.map(
            columns,
            column ->
                createRow(
                    column.getName(),
                    null,
                    SparkTypes.formatType(DataTypes.decodeType(column.getDataType())),
                    column.getNullable(),
                    partitionNames.contains(column.getName()),
                    false,
                    false)));
  }

  private List<String> listDatabaseNames() {
    return runner.fetchRows("SELECT schema_name FROM information_schema.schemata").stream()
        .map(row -> normalizeDatabase(String.valueOf(row.getFirst().value())))
        .distinct()
        .sorted()
        .toList();
  }

  private static String normalizeDatabase(String name) {
    String key =
        ViewResolver.getKey(SqlText.splitName(name)).replaceFirst("^" + CATALOG_NAME + "\\.", "");
    return key.equals(DialectOptions.DEFAULT_SCHEMA) ? DEFAULT_DATABASE : key;
  }

  private static String getDatabaseName(String tableName) {
    return tableName.contains(".")
        ? tableName.substring(0, tableName.lastIndexOf('.'))
        : DEFAULT_DATABASE;
  }

  private static String getUnqualifiedName(String tableName) {
    return tableName.substring(tableName.lastIndexOf('.') + 1);
  }

  private static LocalTable describeDatabases(List<String> names) {
    return new LocalTable(
        createFields("name catalog description locationUri"),
        Lists.map(
            names,
            name ->
                createRow(
                    name,
                    CATALOG_NAME,
                    name.equals(DEFAULT_DATABASE) ? "default database" : "",
                    "")));
  }

  private static LocalTable describeTables(List<List<@Nullable Object>> rows) {
    return new LocalTable(
        createFields("name catalog namespace description tableType isTemporary"), rows);
  }

  private static List<@Nullable Object> describeTable(TableInfo table) {
    return createRow(
        getUnqualifiedName(table.name()),
        CATALOG_NAME,
        List.of(getDatabaseName(table.name())),
        null,
        table.isView() ? "VIEW" : "MANAGED",
        false);
  }

  private static List<@Nullable Object> describeView(String key) {
    return createRow(
        getUnqualifiedName(key),
        null,
        key.contains(".") ? List.of(getDatabaseName(key)) : List.of(),
        null,
        "TEMPORARY",
        true);
  }

  private static List<@Nullable Object> createRow(@Nullable Object... values) {
    return Arrays.asList(values);
  }

  /** The client reads the columns by position. */
  private static List<Field> createFields(String names) {
    return Stream.of(names.split(" ", -1))
        .map(name ->
            new Field(
                name,
                name.equals("namespace")
                    ? NAMESPACE
                    : name.startsWith("is") ? Type.BOOLEAN : Type.VARCHAR))
        .toList();
  }

  /** A pattern has alternatives separated by {@code |}, in which {@code *} matches any text. */
  private static Predicate<String> createMatcher(String pattern) {
    return Pattern.compile(
            pattern.isEmpty() ? ".*" : pattern.strip().replace("*", ".*"), Pattern.CASE_INSENSITIVE)
        .asMatchPredicate();
  }
}
