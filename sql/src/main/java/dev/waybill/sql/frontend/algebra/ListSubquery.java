package dev.waybill.sql.frontend.algebra;

import static dev.waybill.function.FunctionRegistry.resolveCall;
import static dev.waybill.sql.frontend.algebra.LogicalPlans.concatenate;

import dev.waybill.common.type.Type;
import dev.waybill.function.Closures;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.function.scalar.ListAggregates;
import dev.waybill.plan.expression.Closure;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Unnest;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A subquery that only unnests one list, filters and projects. Each outer row evaluates it by list
 * functions, without the join and shuffle of a general decorrelation.
 *
 * @param parameters the columns that stand for an element and its index
 * @param values the expression of each output, over {@code parameters} and outer columns
 * @param conditions the filters in order of evaluation, over the same columns
 */
record ListSubquery(
    Expression list,
    List<Column> parameters,
    Map<Column, Expression> values,
    List<Expression> conditions) {
  /** Returns empty if {@code node} has another form. */
  static Optional<ListSubquery> analyzePlan(PlanNode node) {
    return switch (node) {
      case Project project ->
          analyzePlan(project.input())
              .map(input ->
                  new ListSubquery(
                      input.list,
                      input.parameters,
                      applyProject(project, input.values),
                      input.conditions));
      case Filter filter ->
          analyzePlan(filter.input())
              .map(input -> input.addConditions(List.of(filter.condition())));
      case Unnest unnest
          when unnest.lists().size() == 1
              && unnest.lists().getFirst().type().isNested()
              && !unnest.isOuter()
              && unnest.ordinality() != null ->
          findRowValues(unnest.input())
              .map(row -> {
                List<Column> parameters =
                    List.of(
                        unnest.elements().getFirst(), Objects.requireNonNull(unnest.ordinality()));
                Map<Column, Expression> values =
                    Lists.zipToMap(
                        unnest.outputs(),
                        Lists.map(unnest.outputs(), output -> Expressions.substitute(output, row)));
                return new ListSubquery(
                    Expressions.substitute(unnest.lists().getFirst(), row),
                    parameters,
                    values,
                    List.of());
              });
      default -> Optional.empty();
    };
  }

  /**
   * Returns the inner lateral join of {@code outer} and {@code node}, if the operators of {@code
   * node} process each row by itself and so can run on the outer rows. They may unnest any number
   * of lists.
   */
  static Optional<PlanNode> applyOperators(PlanNode outer, PlanNode node) {
    if (node.equals(LogicalPlans.SINGLE_ROW)) {
      return Optional.of(outer);
    }
    return switch (node) {
      case Project project ->
          applyOperators(outer, project.input())
              .map(input ->
                  PlanNodes.createProject(
                      input,
                      concatenate(outer.outputs(), project.outputs()),
                      PlanNodes.getAssignments(project)));
      case Filter filter ->
          applyOperators(outer, filter.input()).map(input -> new Filter(input, filter.condition()));
      case Unnest unnest ->
          applyOperators(outer, unnest.input())
              .map(input ->
                  unnest.withInput(input, concatenate(outer.outputs(), unnest.retained())));
      default -> Optional.empty();
    };
  }

  /** {@code outputConditions} reference outputs of the subquery and outer columns. */
  ListSubquery addConditions(List<Expression> outputConditions) {
    return new ListSubquery(
        list,
        parameters,
        values,
        concatenate(
            conditions,
            Lists.map(outputConditions, condition -> Expressions.substitute(condition, values))));
  }

  /** Returns the left lateral join of {@code outer} and this subquery. */
  PlanNode joinLeft(PlanNode outer, ColumnFactory columnFactory) {
    Column element = parameters.getFirst();
    Column index = parameters.getLast();
    var projection = new ProjectionBuilder(outer, columnFactory);
    boolean isFiltered = !conditions.isEmpty();
    List<Column> lists =
        projection.addColumns(
            isFiltered ? List.of(collectValues(element), collectValues(index)) : List.of(list));
    List<Column> columns = columnFactory.createColumns(parameters);
    var unnest =
        new Unnest(
            projection.build(),
            outer.outputs(),
            lists,
            columns.subList(0, lists.size()),
            isFiltered ? null : columns.getLast(),
            /* isOuter= */ true,
            /* hasEqualLengths= */ true);
    Expression isMatched = Expressions.createNot(Expressions.createIsNull(index));
    Map<Column, Expression> renaming = Lists.zipToMap(parameters, columns);
    return LogicalPlans.appendColumns(
        unnest,
        Lists.map(
            values.values(),
            value ->
                Expressions.substitute(
                    parameters.contains(value) ? value : Decorrelator.applyGuard(isMatched, value),
                    renaming)),
        List.copyOf(values.keySet()));
  }

  /** Returns the result of EXISTS or, with a {@code condition} on the outputs, of ANY. */
  Expression testRows(@Nullable Expression condition) {
    return ListAggregates.testAny(
        collectValues(
            condition == null ? Literal.TRUE : Expressions.substitute(condition, values)));
  }

  /** Returns empty if a call has several arguments or needs another order than that of the list. */
  Optional<List<Expression>> aggregateRows(List<AggregateCall> calls) {
    return calls.stream().allMatch(this::canAggregate)
        ? Optional.of(Lists.map(calls, this::aggregateRows))
        : Optional.empty();
  }

  private Expression aggregateRows(AggregateCall call) {
    Expression argument =
        call.inputs().isEmpty()
            ? Literal.TRUE
            : Expressions.substitute(call.inputs().getFirst(), values);
    return ListAggregates.aggregateElements(
        addConditions(Expressions.splitConjuncts(call.filter())).collectValues(argument),
        AggregateFunctions.resolve(call.function(), List.of(argument.type())),
        call.isDistinct());
  }

  private boolean canAggregate(AggregateCall call) {
    AggregateFunction function = Aggregates.getFunction(call);
    boolean hasListOrder =
        !call.orderBy().isEmpty()
            && !call.orderBy().getFirst().isDescending()
            && parameters.getLast().equals(values.get(call.orderBy().getFirst().column()));
    return call.inputs().size() <= 1
        && (function.isOrderSensitive()
            ? hasListOrder && !function.requiresValueOrder()
            : function.isDecomposable())
        && (!call.isDistinct() || function.ignoresNulls());
  }

  /** Returns the list of {@code value} for the elements that satisfy the conditions. */
  private Expression collectValues(Expression value) {
    Expression condition = combineConditions();
    if (!conditions.isEmpty() && Expressions.findColumns(value).contains(parameters.getLast())) {
      // A filter would change the indexes, so it follows the transformation.
      Expression rows =
          transformElements(
              list, Decorrelator.applyGuard(condition, resolveCall(CoreFunction.ROW, value)));
      return Closures.applyToElements(
          Closure.Kind.LIST_TRANSFORM,
          Closures.applyToElements(
              Closure.Kind.LIST_FILTER,
              rows,
              row -> Expressions.createNot(Expressions.createIsNull(row))),
          row -> resolveCall(CoreFunction.STRUCT_FIELD, row, Literal.of(Type.INTEGER, 0L)));
    }
    return transformElements(
        conditions.isEmpty()
            ? list
            : Closures.createCall(Closure.Kind.LIST_FILTER, List.of(list), parameters, condition),
        value);
  }

  /**
   * Unlike a filter, a lambda evaluates AND in order, so the conjuncts that cannot fail must guard
   * the others.
   */
  private Expression combineConditions() {
    List<Expression> conjuncts = Expressions.splitConjuncts(Expressions.createAnd(conditions));
    List<Expression> fallibleConjuncts = Lists.filter(conjuncts, Guards::canFail);
    Expression guard =
        Expressions.createAnd(
            Lists.filter(conjuncts, conjunct -> !fallibleConjuncts.contains(conjunct)));
    return fallibleConjuncts.isEmpty()
        ? guard
        : Decorrelator.applyGuard(guard, Expressions.createAnd(fallibleConjuncts));
  }

  private Expression transformElements(Expression elements, Expression value) {
    return value.equals(parameters.getFirst())
        ? elements
        : Closures.createCall(Closure.Kind.LIST_TRANSFORM, List.of(elements), parameters, value);
  }

  private static Optional<Map<Column, Expression>> findRowValues(PlanNode node) {
    if (node instanceof Project project) {
      return findRowValues(project.input()).map(values -> applyProject(project, values));
    }
    return node.equals(LogicalPlans.SINGLE_ROW) ? Optional.of(Map.of()) : Optional.empty();
  }

  private static Map<Column, Expression> applyProject(
      Project project, Map<Column, Expression> values) {
    return Lists.zipToMap(
        project.outputs(),
        Lists.map(
            project.expressions(),
            expression -> SqlLimits.checkExpression(Expressions.substitute(expression, values))));
  }
}
