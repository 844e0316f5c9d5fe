package dev.waybill.sql.frontend.binder;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.PartitionField;
import dev.waybill.common.type.PartitionField.Transform;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.plan.expression.Column;
import dev.waybill.sql.frontend.parser.FileClauses;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.BucketOptionContext;
import dev.waybill.sql.frontend.parser.SqlParser.CreateContext;
import dev.waybill.sql.frontend.parser.SqlParser.FunctionTableContext;
import dev.waybill.sql.frontend.parser.StatementParser;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.frontend.parser.ViewDefinition;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * Tables with a location. The catalog stores one as a view of {@code read_files}, so it owns no
 * files, and its readers and writers need the rights on that location.
 */
final class ExternalTables {
  /** The text of another view starts with a token. */
  private static final String MARKER = "/* external table */ ";

  private ExternalTables() {}

  /** Returns the query of the table that {@code syntax} defines. */
  static RootQueryBinder.BoundView bindDefinition(RootQueryBinder root, CreateContext syntax) {
    BindingState state = root.getQueryBinder().getState();
    FileClauses clauses = FileClauses.of(syntax);
    if (syntax.query() != null) {
      throw SqlException.createUnsupported(
          syntax, "CREATE TABLE AS with a location, instead of CREATE TABLE and INSERT,");
    } else if (syntax.tableOption().stream().anyMatch(BucketOptionContext.class::isInstance)) {
      throw SqlException.createUnsupported(
          syntax, "CLUSTERED BY with a location, whose files Spark would expect in buckets,");
    } else if (syntax.columnDefinitions() == null && syntax.likeClause() == null) {
      return createView(
          state,
          clauses,
          root.createQuery(new PathBinder(root.getQueryBinder(), clauses).bindFiles()).fields());
    } else if (Set.of("iceberg", "delta").contains(clauses.format())) {
      throw SqlException.createUnsupported(
          syntax, "Creating a table in the format %s at a LOCATION".formatted(clauses.format()));
    }
    TableDefinition table = TableDefinitionBinder.bindExternalTable(state, syntax);
    if (table.partitioning().stream().anyMatch(field -> field.transform() != Transform.IDENTITY)) {
      throw SqlException.createInvalid(
          syntax, "A table with a location is partitioned by columns, not by transforms");
    }
    var _ =
        new FileOptions(clauses)
            .describeScan(Lists.map(table.fields(), Field::name), /* hasTypes= */ true);
    String schema =
        table.fields().stream()
            .map(field ->
                root.quoteName(field.name())
                    + " "
                    + state.getDialect().formatType(new Column(0, field.type())))
            .collect(Collectors.joining(", "));
    return createView(
        state,
        clauses
            .withOption(FileOptions.SCHEMA, schema)
            .withOption(FileOptions.PARTITION_COUNT, "" + table.partitioning().size()),
        table.fields());
  }

  /** Returns the view {@code name} if it is an external table. */
  static Optional<ViewDefinition> findView(BindingState state, String name) {
    return Optional.ofNullable(state.findViewText(name))
        .map(ViewDefinition::decodeText)
        .filter(view -> view.queryText().startsWith(MARKER));
  }

  static FileClauses getClauses(ViewDefinition view) {
    return Syntax.findNodes(
            StatementParser.parseStatement(view.queryText(), view.dialect()),
            FunctionTableContext.class)
        .stream()
        .flatMap(call -> FileClauses.findPath(call).stream())
        .findFirst()
        .orElseThrow();
  }

  /** Returns the declared columns and partitions of {@code view}, if it has them. */
  static Optional<TableDefinition> findDefinition(BindingState state, ViewDefinition view) {
    var options = new FileOptions(getClauses(view));
    return options
        .findValue(FileOptions.SCHEMA)
        .map(schema -> state.bindInView(view, () -> PathBinder.parseFields(state, schema)))
        .map(fields ->
            new TableDefinition(
                fields,
                List.of(),
                Lists.map(
                    fields.subList(
                        fields.size() - options.getCount(FileOptions.PARTITION_COUNT),
                        fields.size()),
                    field -> new PartitionField(field.name(), Transform.IDENTITY, 0)),
                /* isSparkFileTable= */ true,
                List.of(),
                options.getFlag(FileClauses.IS_HIVE_TABLE, false),
                List.of()));
  }

  private static RootQueryBinder.BoundView createView(
      BindingState state, FileClauses clauses, List<Field> fields) {
    return new RootQueryBinder.BoundView(
        formatQuery(state.getOptions(), clauses), fields, Map.of());
  }

  static String formatQuery(DialectOptions dialect, FileClauses clauses) {
    var text = new StringJoiner(", ", MARKER + "SELECT * FROM read_files(", ")");
    text.add(quoteText(dialect, clauses.path()))
        .add("format => " + quoteText(dialect, clauses.format()));
    clauses
        .options()
        .forEach((name, value) -> text.add("'" + name + "' => " + quoteText(dialect, value)));
    return text.toString();
  }

  static String quoteText(DialectOptions dialect, String text) {
    return dialect.language() == DialectOptions.Language.SPARK
        ? "'"
            + text.replace("\\", "\\\\")
                .replace("'", "\\'")
                .replace("\r", "\\r")
                .replace("${", "\\u0024{")
            + "'"
        : "E'" + text.replace("\\", "\\\\").replace("'", "\\'").replace("\r", "\\r") + "'";
  }
}
