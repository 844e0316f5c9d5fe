package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the matches of a join on equalities and one inequality without enumerating the pairs,
 * as a correlated {@code count(*) ... WHERE earlier.time < t.time} requires. The rows of both
 * inputs are sorted together, and each grouped row reads the running aggregate of the other input.
 */
final class InequalityAggregator {
  private final Aggregate aggregate;
  private final Join join;

  /** The aggregate's input columns as expressions over the join. */
  private final Map<Column, Expression> assignments;

  private final ColumnAllocator allocator;

  /** The left input of {@code join} provides the keys, and its right input the arguments. */
  private InequalityAggregator(Aggregate aggregate, Join join, ColumnAllocator allocator) {
    this.aggregate = aggregate;
    this.join = join;
    this.allocator = allocator;
    assignments = PlanNodes.getAssignments(PlanNodes.ensureProject(aggregate.input()));
  }

  static PlanNode replaceJoins(PlanNode root, OptimizerContext context) {
    return PlanNodes.rewriteBottomUp(
        root,
        node -> node instanceof Aggregate aggregate ? rewriteAggregate(aggregate, context) : node);
  }

  static PlanNode rewriteAggregate(Aggregate aggregate, OptimizerContext context) {
    Project project = PlanNodes.ensureProject(aggregate.input());
    if (project.input() instanceof Join join
        && !PlanFailures.canFail(join)
        && !PlanFailures.canFail(project)
        && !PlanFailures.canFail(aggregate)) {
      for (Join oriented :
          join.type() == JoinType.INNER ? List.of(join, Joins.swapInputs(join)) : List.of(join)) {
        var rule = new InequalityAggregator(aggregate, oriented, context.allocator());
        Call inequality = rule.findInequality();
        if (inequality != null && rule.supportsCalls() && context.hasManyPairsPerRow(join)) {
          return rule.replaceJoin(inequality);
        }
      }
    }
    return aggregate;
  }

  /** Returns the only condition that is no equality, with the right input's operand first. */
  private @Nullable Call findInequality() {
    List<Column> left = join.left().outputs();
    List<Column> right = join.right().outputs();
    List<Expression> others =
        Lists.filter(
            Joins.getConditions(join),
            condition -> Joins.matchEquality(condition, left, right) == null);
    return others.size() == 1 ? Joins.matchInequality(others.getFirst(), right, left) : null;
  }

  private boolean supportsCalls() {
    List<Column> right = join.right().outputs();
    return (join.type() == JoinType.INNER || join.type() == JoinType.LEFT)
        && Aggregates.isDecomposable(aggregate.calls())
        && join.left().outputs().containsAll(findSources(aggregate.keys()))
        && right.containsAll(findSources(Aggregates.findArgumentColumns(aggregate.calls())))
        && aggregate.calls().stream()
            .allMatch(call ->
                findMergeFunction(call) != null
                    && !Aggregates.getFunction(call).isOrderSensitive()
                    // The row that a left join adds for an unmatched one must have no effect.
                    && (join.type() == JoinType.INNER
                        || (Aggregates.getFunction(call).ignoresNulls()
                            && ExpressionProperties.propagatesNulls(
                                getSource(call.inputs().getFirst()), right))));
  }

  private Set<Column> findSources(List<Column> columns) {
    return Expressions.findColumns(Lists.map(columns, this::getSource));
  }

  private Expression getSource(Column column) {
    return Objects.requireNonNull(assignments.get(column));
  }

  /** Any function combines the results of a group that has one left row. */
  private @Nullable AggregateHandle findMergeFunction(AggregateCall call) {
    return PlanSimplifier.isUniqueKey(Lists.map(aggregate.keys(), this::getSource), join.left())
        ? AggregateHandle.MAX
        : DistinctAggregateSplitter.getMergeFunction(call);
  }

  private PlanNode replaceJoin(Call inequality) {
    Map<Column, Expression> leftValues = new LinkedHashMap<>();
    Map<Column, Expression> rightValues = new LinkedHashMap<>();
    List<Expression> rightConditions = new ArrayList<>();
    List<Joins.Equality> comparisons = new ArrayList<>(Joins.findEqualities(join));
    comparisons.add(
        new Joins.Equality(
            inequality.arguments().getLast(),
            inequality.arguments().getFirst(),
            /* isNullSafe= */ false));
    for (Joins.Equality comparison : comparisons) {
      Column column = allocator.createColumn(comparison.left().type());
      leftValues.put(column, comparison.left());
      rightValues.put(column, comparison.right());
      if (!comparison.isNullSafe()) {
        rightConditions.add(Expressions.createNot(Expressions.createIsNull(comparison.right())));
      }
    }
    List<Column> compared = List.copyOf(leftValues.keySet());
    Column isRight = allocator.createColumn(Type.BOOLEAN);
    leftValues.put(isRight, Literal.FALSE);
    rightValues.put(isRight, Literal.TRUE);
    aggregate.keys().forEach(key -> leftValues.put(key, getSource(key)));
    Map<Column, Column> arguments = new HashMap<>();
    for (Column argument : Aggregates.findArgumentColumns(aggregate.calls())) {
      arguments.put(argument, allocator.createColumn(argument.type()));
      rightValues.put(arguments.get(argument), getSource(argument));
    }
    List<Column> columns = Lists.union(leftValues.keySet(), rightValues.keySet());
    var rows =
        new Union(
            List.of(
                projectValues(join.left(), leftValues, columns),
                projectValues(
                    PlanNodes.createFilter(join.right(), rightConditions), rightValues, columns)),
            columns);

    var operator = (ComparisonOperator) inequality.function();
    boolean isStrict =
        operator == ComparisonOperator.LESS || operator == ComparisonOperator.GREATER;
    // A left row with a NULL value precedes all right rows, and so has no match.
    List<SortKey> order =
        List.of(
            new SortKey(compared.getLast(), operator.isLowerBound(), /* isNullsFirst= */ true),
            new SortKey(isRight, !isStrict, /* isNullsFirst= */ false));
    List<WindowCall> calls =
        new ArrayList<>(
            Lists.map(
                aggregate.calls(),
                call ->
                    Windows.createCall(
                        call.function(),
                        Lists.map(call.inputs(), arguments::get),
                        call.filter() == null ? isRight : arguments.get(call.filter()),
                        WindowFrame.DEFAULT,
                        allocator)));
    List<Expression> conditions = new ArrayList<>(List.of(Expressions.createNot(isRight)));
    if (join.type() == JoinType.INNER) {
      conditions.add(
          Expressions.createComparison(
              ComparisonOperator.GREATER,
              ensureMatchCount(calls, isRight),
              Literal.of(Type.BIGINT, 0L)));
    }
    var window =
        new Window(
            rows,
            List.copyOf(compared.subList(0, compared.size() - 1)),
            order,
            List.of(),
            List.copyOf(calls));
    return mergeResults(PlanNodes.createFilter(window, conditions), calls);
  }

  /** Returns the output of the call that counts the right rows, which it adds if there is none. */
  private Column ensureMatchCount(List<WindowCall> calls, Column isRight) {
    for (WindowCall call : calls) {
      if (call.function() == AggregateHandle.COUNT
          && call.arguments().isEmpty()
          && isRight.equals(call.filter())) {
        return call.output();
      }
    }
    calls.add(
        Windows.createCall(
            AggregateHandle.COUNT, List.of(), isRight, WindowFrame.DEFAULT, allocator));
    return calls.getLast().output();
  }

  private PlanNode projectValues(
      PlanNode input, Map<Column, Expression> values, List<Column> columns) {
    return new Project(
        input,
        Lists.map(columns, column -> values.getOrDefault(column, Literal.of(column.type(), null))),
        allocator.createColumns(Column.getTypes(columns)));
  }

  private PlanNode mergeResults(PlanNode input, List<WindowCall> windowCalls) {
    List<AggregateCall> merges = new ArrayList<>();
    Map<Column, Expression> results = new HashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      merges.add(
          Aggregates.createResultMerge(
              Objects.requireNonNull(findMergeFunction(call)),
              windowCalls.get(merges.size()).output(),
              allocator));
      results.put(
          call.outputs().getFirst(),
          Aggregates.convertMergedResult(call, merges.getLast().outputs().getFirst()));
    }
    return PlanNodes.createProject(
        new Aggregate(input, Aggregate.Step.SINGLE, aggregate.keys(), List.copyOf(merges)),
        aggregate.outputs(),
        results);
  }
}
