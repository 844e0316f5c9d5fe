package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.algebra.LogicalPlans;
import dev.waybill.sql.frontend.parser.SqlParser.AliasedExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnpivotColumnsContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnpivotQueryContext;
import dev.waybill.sql.frontend.parser.SqlParser.UnpivotTableContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * Lowers UNPIVOT to an {@link Expand} with one projection per listed column or group of columns.
 */
final class UnpivotBinder {
  private final BindingState state;
  private final Scope scope;
  private final ExpressionBinder binder;

  /** The content of the name column and of the value columns in one output row. */
  private record Entry(String name, List<Expression> values) {}

  UnpivotBinder(QueryBinder queries, Scope outerScope, Relation input) {
    state = queries.getState();
    scope = new Scope(outerScope, input);
    binder = new ExpressionBinder(queries, scope);
  }

  Relation bindUnpivot(UnpivotQueryContext syntax) {
    return syntax.INTO() == null
        ? bindColumns(syntax.unpivotColumns(), "name", List.of("value"), false)
        : bindColumns(
            syntax.unpivotColumns(),
            Syntax.getIdentifier(syntax.nameColumn),
            Lists.map(syntax.valueColumns, Syntax::getIdentifier),
            false);
  }

  Relation bindUnpivot(UnpivotTableContext syntax) {
    return bindColumns(
        syntax.unpivotColumns(),
        Syntax.getIdentifier(syntax.nameColumn),
        syntax.valueColumn != null
            ? List.of(Syntax.getIdentifier(syntax.valueColumn))
            : Syntax.getColumnNames(syntax.columnNames()),
        syntax.INCLUDE() != null);
  }

  private Relation bindColumns(
      UnpivotColumnsContext syntax,
      String nameColumn,
      List<String> valueNames,
      boolean includesNulls) {
    List<NamedColumn> inputColumns =
        Lists.filter(scope.getInput().columns(), column -> !column.requiresQualifier());
    List<Entry> entries = bindEntries(syntax, inputColumns);
    if (entries.isEmpty()
        || entries.stream().anyMatch(entry -> entry.values().size() != valueNames.size())) {
      throw createInvalid(
          syntax,
          "UNPIVOT requires items with %d columns each, one per value column"
              .formatted(valueNames.size()));
    }
    List<List<Expression>> rows =
        SetOperationBinder.coerceRows(
            Lists.map(entries, Entry::values),
            "The items of UNPIVOT",
            state.getDialect()::resolveCommonType,
            state.getDialect());
    NanosecondColumns choices =
        NanosecondColumns.findColumns(Lists.map(entries, Entry::values), rows);
    Set<Column> usedColumns = Expressions.findColumns(rows.stream().flatMap(List::stream).toList());
    List<NamedColumn> retained =
        Lists.filter(
            inputColumns,
            column ->
                Collections.disjoint(Expressions.findColumns(column.getValue()), usedColumns)
                    && entries.stream()
                        .noneMatch(entry ->
                            entry.name().equalsIgnoreCase(column.name())
                                && entry.values().contains(column.getValue())));
    var builder = new PlanBuilder(state, scope);
    List<Column> retainedValues =
        builder.computeColumns(Lists.map(retained, NamedColumn::getValue));
    List<List<Expression>> projections = new ArrayList<>();
    for (Entry entry : entries) {
      projections.add(
          concatenate(
              LogicalPlans.<Expression>concatenate(
                  retainedValues, List.of(Literal.of(Type.VARCHAR, entry.name()))),
              builder.computeColumns(choices.encodeRow(rows.get(projections.size())))));
    }
    List<Column> outputs = state.getColumnFactory().createColumns(projections.getFirst());
    state.getLineage().addAliases(outputs, retainedValues);
    for (int index = 0; index < outputs.size(); index++) {
      Column output = outputs.get(index);
      int valueIndex = index - retained.size() - 1;
      List<Expression> sources =
          index < retained.size()
              ? List.of(retained.get(index).getValue())
              : valueIndex < 0
                  ? List.of()
                  : Lists.map(entries, entry -> entry.values().get(valueIndex));
      state
          .getNullability()
          .recordValue(output, () -> state.getNullability().mergeValues(sources, output.type()));
    }
    List<Column> requiredValues =
        includesNulls ? List.of() : outputs.subList(retained.size() + 1, outputs.size());
    PlanNode plan =
        PlanNodes.createFilter(
            new Expand(builder.getPlan(), projections, outputs),
            state
                .getQueryRules()
                .createUnpivotConjuncts(
                    Lists.map(requiredValues, value -> resolveCall("is_not_null", value))));
    List<String> names =
        Stream.of(Lists.map(retained, NamedColumn::name), List.of(nameColumn), valueNames)
            .flatMap(List::stream)
            .toList();
    return choices
        .decodeRelation(Relation.of(state.checkDepth(plan), names), retained.size() + 1)
        .withNames("", List.of());
  }

  private List<Entry> bindEntries(UnpivotColumnsContext syntax, List<NamedColumn> inputColumns) {
    if (syntax.aliasedExpressions() != null) {
      return Lists.map(syntax.aliasedExpressions().aliasedExpression(), this::bindEntry);
    }
    List<NamedColumn> columns = new ArrayList<>(inputColumns);
    if (syntax.exclude() != null) {
      syntax
          .exclude()
          .name()
          .forEach(name ->
              columns.removeAll(
                  SelectList.findMatches(inputColumns, Syntax.getNameParts(name), name)));
    }
    return Lists.map(
        columns,
        column -> new Entry(AddedColumns.getDeclaredName(column), List.of(column.getValue())));
  }

  private Entry bindEntry(AliasedExpressionContext item) {
    List<? extends ParserRuleContext> fields = Syntax.getRowFields(item.expression());
    return new Entry(
        PivotBinder.findAlias(item)
            .orElseGet(() ->
                String.join(
                    "_",
                    Lists.<ParserRuleContext, String>map(
                        List.copyOf(fields), this::getColumnName))),
        Lists.map(fields, binder::bindExpression));
  }

  private String getColumnName(ParserRuleContext expression) {
    List<ColumnReferenceContext> references =
        Syntax.findNodes(expression, ColumnReferenceContext.class);
    if (references.size() != 1) {
      throw createInvalid(
          expression, "An UNPIVOT expression requires an alias unless it has exactly one column");
    }
    List<String> parts = Syntax.getNameParts(references.getFirst().name());
    return scope
        .findInputColumn(parts)
        .map(column -> state.getQueryRules().nameReference(column.name(), parts.getLast()))
        .orElse(parts.getLast());
  }
}
