package dev.waybill.sql.frontend.binder;

import com.google.common.base.Strings;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.sql.frontend.parser.SqlParser.NameContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.storage.table.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The tables of {@code information_schema}, as constants that hold what the user may read. */
record InformationSchema(BindingState state, NameContext reference) {
  private static final String CATALOG_NAME = "waybill";
  private static final String DEFAULT_SCHEMA = "main";
  private static final String POSITION_COLUMN = "ordinal_position";

  Optional<Relation> findTable(String name) {
    return switch (name.replaceFirst("^" + CATALOG_NAME + "\\.", "")) {
      case "information_schema.schemata" ->
          Optional.of(
              createRelation(
                  streamSchemaNames(state).map(schema -> createTexts(CATALOG_NAME, schema)),
                  "catalog_name",
                  "schema_name"));
      case "information_schema.tables" ->
          Optional.of(
              createRelation(
                  streamObjectNames(state)
                      .map(table ->
                          createRow(
                              table,
                              createTexts(
                                  state.findViewText(table) == null ? "BASE TABLE" : "VIEW"))),
                  "table_catalog",
                  "table_schema",
                  "table_name",
                  "table_type"));
      case "information_schema.columns" ->
          Optional.of(
              createRelation(
                  state.isDescribing()
                      ? Stream.empty()
                      : streamObjectNames(state).flatMap(this::describeColumns),
                  "table_catalog",
                  "table_schema",
                  "table_name",
                  "column_name",
                  POSITION_COLUMN,
                  "data_type",
                  "comment",
                  "table_comment"));
      default -> Optional.empty();
    };
  }

  static Stream<String> streamSchemaNames(BindingState state) {
    return Stream.of(
            Stream.of(DEFAULT_SCHEMA),
            state.listSchemaNames().stream(),
            streamObjectNames(state).map(InformationSchema::getSchemaName))
        .flatMap(names -> names)
        .distinct()
        .sorted();
  }

  private static Stream<String> streamObjectNames(BindingState state) {
    return state.listObjectNames().stream().filter(name -> !state.isTemporary(name));
  }

  private Stream<List<Literal>> describeColumns(String name) {
    List<NamedColumn> columns;
    Optional<TableHistory> history;
    try {
      BindingState describing = state.createDescribingState();
      history =
          state.findViewText(name) == null
              ? describing.findTable(Syntax.foldCase(name)).flatMap(MetadataTables::findHistory)
              : Optional.empty();
      columns =
          new FromBinder(new QueryBinder(describing))
              .findCatalogObject(Syntax.foldCase(name), reference)
              .map(Relation::columns)
              .orElse(List.of());
    } catch (WaybillException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      // An invalid view or an unreadable table has no columns. DESCRIBE reports the cause.
      return Stream.empty();
    }
    List<List<Literal>> rows = new ArrayList<>();
    for (NamedColumn column : columns) {
      rows.add(
          createRow(
              name,
              List.of(
                  Literal.of(Type.VARCHAR, column.name()),
                  Literal.of(Type.BIGINT, rows.size() + 1L),
                  Literal.of(Type.VARCHAR, column.describeType(state.getDialect())),
                  Literal.of(
                      Type.VARCHAR,
                      Strings.emptyToNull(ShowBinder.getComment(history, column.name()))),
                  Literal.of(
                      Type.VARCHAR,
                      history.map(found -> found.properties().get("comment")).orElse(null)))));
    }
    return rows.stream();
  }

  private Relation createRelation(Stream<List<Literal>> rows, String... columnNames) {
    return Relation.of(
        new ConstantRows(
            rows.toList(),
            Stream.of(columnNames)
                .map(name ->
                    state
                        .getColumnFactory()
                        .createColumn(name.equals(POSITION_COLUMN) ? Type.BIGINT : Type.VARCHAR))
                .toList()),
        List.of(columnNames));
  }

  private static List<Literal> createRow(String name, List<Literal> values) {
    return Stream.concat(
            createTexts(CATALOG_NAME, getSchemaName(name), name.substring(name.indexOf('.') + 1))
                .stream(),
            values.stream())
        .toList();
  }

  private static String getSchemaName(String name) {
    return name.contains(".") ? name.substring(0, name.indexOf('.')) : DEFAULT_SCHEMA;
  }

  private static List<Literal> createTexts(String... texts) {
    return Stream.of(texts).map(text -> Literal.of(Type.VARCHAR, text)).toList();
  }
}
