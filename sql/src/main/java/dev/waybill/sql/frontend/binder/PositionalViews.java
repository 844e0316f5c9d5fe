package dev.waybill.sql.frontend.binder;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlParser.DerivedTableContext;
import dev.waybill.sql.frontend.parser.SqlParser.NestedQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.QueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.SelectContext;
import dev.waybill.sql.frontend.parser.SqlParser.StarItemContext;
import dev.waybill.sql.frontend.parser.SqlParser.TableQueryContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSchema;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Binds a view with a column list over {@code *} that was stored before log format 4. Its text is
 * {@code SELECT * FROM (query) AS v(names)}, without the columns that {@code *} had at its
 * creation.
 */
final class PositionalViews {
  private PositionalViews() {}

  /** Returns the subquery and its column list, if {@code view} has exactly the stored form. */
  static Optional<DerivedTableContext> findColumnList(QueryContext view) {
    return view.intersection(0).queryTerm(0) instanceof SelectContext select
            && select.from() != null
            && select.from().joinedTable(0).table() instanceof DerivedTableContext table
            && table.tableAlias() != null
            && table.tableAlias().columnNames() != null
            && selectsStar(table.query())
            && Syntax.getSourceText(view)
                .equals(
                    "SELECT * FROM (%s) AS v%s"
                        .formatted(
                            Syntax.getSourceText(table.query()),
                            table.tableAlias().columnNames().getText()))
        ? Optional.of(table)
        : Optional.empty();
  }

  private static boolean selectsStar(QueryContext query) {
    return switch (query.intersection(0).queryTerm(0)) {
      case NestedQueryContext nested -> selectsStar(nested.query());
      case SelectContext select ->
          select.selectClause() == null
              || !select.selectClause().getRuleContexts(StarItemContext.class).isEmpty();
      case TableQueryContext _ -> true;
      default -> false;
    };
  }

  /** Applies the names of {@code syntax} by index, unless an added column can have shifted them. */
  static Relation bindColumnList(QueryBinder queries, DerivedTableContext syntax) {
    Relation source =
        queries.bindQuery(syntax.query(), Scope.createEmpty(null)).withNames("", List.of());
    List<String> names = Syntax.getColumnNames(syntax.tableAlias().columnNames());
    int columnCount = source.columns().size();
    if (columnCount > names.size()) {
      List<String> candidates = findInsertedColumns(source, queries.getState());
      if (!candidates.isEmpty()) {
        throw SqlException.createInvalid(
            syntax,
            "The column list of this view, which an earlier release created, has %d names for %d columns. If %s was added since, the names have shifted; create the view again"
                .formatted(names.size(), columnCount, String.join(" or ", candidates)));
      }
    }
    return SqlException.attachPosition(syntax, () -> source.withNames("v", names));
  }

  /**
   * Returns the last stored column of each table and the last field of each struct, if {@code
   * source} has a column after it.
   */
  private static List<String> findInsertedColumns(Relation source, BindingState state) {
    IdentityHashMap<Expression, String> namesByLastColumn = new IdentityHashMap<>();
    for (Scan scan : source.plan().findNodes(Scan.class)) {
      TableSchema schema =
          Objects.requireNonNull(state.getScannedTables().get(scan.tableName())).schema();
      // The first column of a table cannot have been added.
      IntStream.range(1, schema.fields().size())
          .filter(index -> !schema.isPartitionField(index))
          .max()
          .ifPresent(index ->
              namesByLastColumn.put(
                  scan.outputs().get(index),
                  scan.tableName() + "." + schema.getField(index).name()));
    }
    Map<Expression, Expression> definitions = new HashMap<>();
    for (Project project : source.plan().findNodes(Project.class)) {
      definitions.putAll(Lists.zipToMap(project.outputs(), project.expressions()));
    }
    return Lists.filter(source.columns(), NamedColumn::isReadable).reversed().stream()
        .skip(1)
        .map(NamedColumn::getValue)
        .map(
            value -> value instanceof Column column ? state.getLineage().findOrigin(column) : value)
        .map(value ->
            findLastFieldName(definitions.getOrDefault(value, value))
                .orElse(namesByLastColumn.get(value)))
        .filter(Objects::nonNull)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns nothing unless {@code value} is the last of several fields of a struct. */
  private static Optional<String> findLastFieldName(Expression value) {
    return Optional.of(value)
        .filter(_ -> Expressions.isCall(value, CoreFunction.STRUCT_FIELD))
        .map(call -> NestedValueBinder.listFields(call.arguments().getFirst()))
        .filter(fields -> fields.size() > 1 && fields.getLast().getValue().equals(value))
        .map(fields -> "the field " + fields.getLast().name());
  }
}
