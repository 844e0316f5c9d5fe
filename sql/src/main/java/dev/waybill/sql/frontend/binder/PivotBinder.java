package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;
import static dev.waybill.sql.frontend.parser.SqlException.createInvalid;
import static dev.waybill.sql.frontend.parser.SqlException.createUnsupported;

import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.frontend.algebra.Decorrelator;
import dev.waybill.sql.frontend.binder.DeferredValue.AggregateValue;
import dev.waybill.sql.frontend.nullability.NullabilityTracker;
import dev.waybill.sql.frontend.parser.SqlException;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.frontend.parser.SqlParser.AliasedExpressionContext;
import dev.waybill.sql.frontend.parser.SqlParser.AliasedExpressionsContext;
import dev.waybill.sql.frontend.parser.SqlParser.ColumnReferenceContext;
import dev.waybill.sql.frontend.parser.SqlParser.PivotColumnContext;
import dev.waybill.sql.frontend.parser.SqlParser.PivotGroupsContext;
import dev.waybill.sql.frontend.parser.Syntax;
import dev.waybill.sql.rewrite.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Lowers PIVOT to an aggregation with one filtered aggregate per combination of listed values. */
final class PivotBinder {
  private static final AggregateValue ROW_COUNT =
      new AggregateValue(AggregateHandle.COUNT, List.of(), false, null, List.of());

  private final BindingState state;
  private final ColumnFactory columnFactory;
  private final Scope scope;
  private final ParserRuleContext position;
  private final ExpressionBinder binder;
  private final Set<Column> usedColumns = new HashSet<>();
  private final List<ColumnReferenceContext> references = new ArrayList<>();

  /** How a cell differs from the aggregate of its rows. */
  enum CellMode {
    FILTERED,
    /** A cell without rows is NULL, even for a count. */
    NULL_IF_EMPTY,
    /** {@code first} and {@code last} ignore NULL, and the value for a CHAR column is padded. */
    SKIPS_NULLS
  }

  /** One combination of pivot values. */
  private record Cell(List<String> nameParts, List<Expression> conditions) {}

  PivotBinder(QueryBinder queries, Scope outerScope, Relation input, ParserRuleContext position) {
    this.position = position;
    state = queries.getState();
    columnFactory = state.getColumnFactory();
    scope = new Scope(outerScope, input);
    binder = new ExpressionBinder(queries, scope);
  }

  static SqlException createUnlistedValuesError(ParserRuleContext syntax) {
    return createUnsupported(syntax, "PIVOT without a list of values, such as IN ('a', 'b'),");
  }

  static Optional<String> findAlias(AliasedExpressionContext item) {
    return Optional.ofNullable(item.label() != null ? item.label() : item.identifier())
        .map(Syntax::getIdentifier);
  }

  /**
   * Without {@code aggregates}, the cells count rows. Without {@code groups}, all unused columns
   * are keys.
   */
  Relation bindPivot(
      List<PivotColumnContext> pivotColumns,
      @Nullable AliasedExpressionsContext aggregates,
      @Nullable PivotGroupsContext groups) {
    List<Cell> cells = List.of(new Cell(List.of(), List.of()));
    for (PivotColumnContext pivotColumn : pivotColumns) {
      cells = multiplyCells(cells, pivotColumn);
    }
    List<NamedColumn> measures = bindMeasures(aggregates, pivotColumns.isEmpty());
    Map<Column, AggregateValue> calls = scope.getDeferredValues(AggregateValue.class);
    for (AggregateValue call : calls.values()) {
      usedColumns.addAll(
          Expressions.findColumns(
              concatenate(call.arguments(), Expressions.splitConjuncts(call.filter()))));
    }
    usedColumns.addAll(Expressions.findColumns(scope.getResolvedValues()));
    if (aggregates != null) {
      addReferences(aggregates);
    }
    List<NamedColumn> keys =
        groups != null
            ? Lists.map(
                groups.name(),
                name ->
                    NamedColumn.of(Syntax.getNameParts(name).getLast(), binder.bindColumn(name)))
            : Lists.filter(
                scope.getInput().columns(),
                column -> !column.requiresQualifier() && !isUsed(column));
    List<NamedColumn> columns = new ArrayList<>(keys);
    CellMode mode =
        state
            .getQueryRules()
            .selectPivotCellMode(Lists.map(measures, measure -> measure.getValue().type()));
    for (Cell cell : cells) {
      Expression hasValue =
          mode == CellMode.NULL_IF_EMPTY
              ? resolveCall(
                  ">",
                  deferCall(filterCall(ROW_COUNT, cell, mode), Type.BIGINT),
                  Literal.of(Type.BIGINT, 0L))
              : Literal.TRUE;
      Map<Column, Column> filteredCalls = new HashMap<>();
      calls.forEach((placeholder, call) ->
          filteredCalls.put(
              placeholder, deferCall(filterCall(call, cell, mode), placeholder.type())));
      for (NamedColumn measure : measures) {
        columns.add(
            NamedColumn.of(
                String.join(
                    "_",
                    measure.name().isEmpty()
                        ? cell.nameParts()
                        : concatenate(cell.nameParts(), List.of(measure.name()))),
                Decorrelator.applyGuard(
                    hasValue, Expressions.substitute(measure.getValue(), filteredCalls))));
      }
    }
    var builder = new PlanBuilder(state, scope);
    List<Expression> keyValues = Lists.map(keys, NamedColumn::getValue);
    new AggregationPlanner(state, scope, builder, keyValues, List.of(keyValues)).addAggregation();
    PlanNode plan = builder.projectExpressions(Lists.map(columns, NamedColumn::getValue));
    NullabilityTracker tracker = state.getNullability();
    for (int index = 0; index < columns.size(); index++) {
      boolean isKey = index < keys.size();
      Expression source =
          (isKey ? keys.get(index) : measures.get((index - keys.size()) % measures.size()))
              .getValue();
      tracker.recordValue(
          plan.outputs().get(index),
          () -> tracker.getValue(source).addNulls(!isKey && mode == CellMode.NULL_IF_EMPTY));
    }
    return Relation.of(plan, Lists.map(columns, NamedColumn::name)).withNames("", List.of());
  }

  private void addReferences(ParserRuleContext syntax) {
    references.addAll(Syntax.findNodes(syntax, ColumnReferenceContext.class));
  }

  /** An untyped NULL is a constant, which only its name identifies. */
  private boolean isUsed(NamedColumn column) {
    Set<Column> inputs = Expressions.findColumns(column.getValue());
    return inputs.isEmpty()
        ? references.stream()
            .anyMatch(reference -> column.matchesName(Syntax.getNameParts(reference.name())))
        : !Collections.disjoint(inputs, usedColumns);
  }

  private List<Cell> multiplyCells(List<Cell> cells, PivotColumnContext syntax) {
    if (syntax.aliasedExpressions() == null) {
      throw createUnlistedValuesError(syntax);
    }
    List<Expression> operands =
        Lists.map(Syntax.getRowFields(syntax.value()), binder.withUngroupedInput()::bindExpression);
    SetOperationBinder.checkComparable(operands, "PIVOT", state.getQueryRules());
    usedColumns.addAll(Expressions.findColumns(operands));
    addReferences(syntax.value());
    List<Cell> factors =
        Lists.map(
            syntax.aliasedExpressions().aliasedExpression(), item -> bindCell(operands, item));
    SqlLimits.checkLimit(
        "number of PIVOT columns",
        (long) cells.size() * factors.size(),
        SqlLimits.MAX_PIVOT_COLUMN_COUNT);
    return cells.stream()
        .flatMap(cell ->
            factors.stream()
                .map(factor ->
                    new Cell(
                        concatenate(cell.nameParts(), factor.nameParts()),
                        concatenate(cell.conditions(), factor.conditions()))))
        .toList();
  }

  private Cell bindCell(List<Expression> operands, AliasedExpressionContext item) {
    List<Expression> values =
        operands.size() == 1 && operands.getFirst().type() instanceof StructType
            ? List.of(bindPivotValue(item.expression()))
            : Lists.map(Syntax.getRowFields(item.expression()), this::bindPivotValue);
    if (values.size() != operands.size()) {
      throw createInvalid(
          item,
          "The PIVOT value has %d fields; expected %d".formatted(values.size(), operands.size()));
    }
    List<Expression> typedValues =
        IntStream.range(0, values.size())
            .mapToObj(index ->
                state
                    .getQueryRules()
                    .convertPivotValue(values.get(index), operands.get(index).type()))
            .toList();
    List<String> texts =
        values.stream()
            .map(value ->
                Constants.evaluateConstant(
                    state.getDialect(),
                    state.getDialect().createCast(value, Type.VARCHAR),
                    Type.VARCHAR,
                    "A PIVOT value"))
            .map(text -> text.isNull() ? "NULL" : text.text())
            .toList();
    return new Cell(
        findAlias(item).map(List::of).orElse(state.getQueryRules().namePivotValue(texts)),
        IntStream.range(0, values.size())
            .mapToObj(index ->
                resolveCall(
                    CoreFunction.IS_NOT_DISTINCT_FROM, operands.get(index), typedValues.get(index)))
            .toList());
  }

  /** As in DuckDB, a name stands for its text. */
  private Expression bindPivotValue(ParserRuleContext syntax) {
    return Syntax.unwrapExpression(syntax) instanceof ColumnReferenceContext reference
        ? Literal.of(Type.VARCHAR, String.join(".", Syntax.getNameParts(reference.name())))
        : binder.bindExpression(syntax);
  }

  /** A measure has an empty name if the pivot values alone name its columns. */
  private List<NamedColumn> bindMeasures(
      @Nullable AliasedExpressionsContext syntax, boolean requiresName) {
    if (syntax == null) {
      return List.of(
          NamedColumn.of(requiresName ? "count_star()" : "", deferCall(ROW_COUNT, Type.BIGINT)));
    }
    List<AliasedExpressionContext> items = syntax.aliasedExpression();
    return Lists.map(
        items,
        item -> {
          Expression value = binder.bindExpression(item.expression());
          if (Expressions.findColumns(value).stream()
              .noneMatch(column -> scope.getDeferredValue(column) instanceof AggregateValue)) {
            throw createInvalid(item, "An expression of PIVOT requires an aggregate function");
          }
          state.getNullability().recordAlias(value, item.expression());
          return NamedColumn.of(
              findAlias(item)
                  .orElseGet(() ->
                      requiresName || items.size() > 1
                          ? state.getQueryRules().nameExpression(item.expression(), scope)
                          : ""),
              value);
        });
  }

  private AggregateValue filterCall(AggregateValue call, Cell cell, CellMode mode) {
    List<Expression> conditions = new ArrayList<>(cell.conditions());
    if (mode == CellMode.SKIPS_NULLS) {
      conditions.replaceAll(state.getCharColumns()::padComparison);
    }
    if (mode == CellMode.SKIPS_NULLS
        && (call.function() == AggregateHandle.FIRST || call.function() == AggregateHandle.LAST)) {
      conditions.add(resolveCall("is_not_null", call.arguments()));
    }
    return new AggregateValue(
        call.function(),
        call.arguments(),
        call.isDistinct(),
        Expressions.createAnd(concatenate(conditions, Expressions.splitConjuncts(call.filter()))),
        call.orderBy());
  }

  private Column deferCall(AggregateValue call, Type type) {
    return scope.deferValue(call, call, columnFactory.createColumn(type), position);
  }
}
