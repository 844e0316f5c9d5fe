package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.SortKey;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds a key to a large join of points with intervals of any length and ordered type: the sampled
 * range that contains the point. An interval is repeated for each range that it overlaps. With
 * equal keys, only the frequent ones are divided.
 */
final class IntervalJoinPartitioner {
  private IntervalJoinPartitioner() {}

  /** A value of the left input that must lie between two of the right input. */
  private record Containment(Expression point, Expression start, Expression end) {}

  /**
   * Returns null unless {@code join}, whose keys are columns, is one of points and intervals. It is
   * returned unchanged if no key is oversized.
   */
  static @Nullable PlanNode partitionJoin(Join join, OptimizerContext context) {
    for (Join oriented :
        join.type() == JoinType.INNER ? List.of(join, Joins.swapInputs(join)) : List.of(join)) {
      Containment containment = findContainment(oriented);
      if (containment != null) {
        boolean needsRanges =
            join.keys().isEmpty()
                || (context.hasManyPairsPerRow(join)
                    && (context.hasOversizedGroup(join.left(), Joins.getLeftKeys(join))
                        || context.hasOversizedGroup(join.right(), Joins.getRightKeys(join))));
        return needsRanges ? addRangeKey(oriented, containment, context) : join;
      }
    }
    return null;
  }

  private static @Nullable Containment findContainment(Join join) {
    Map<Expression, Expression> starts = new LinkedHashMap<>();
    Map<Expression, Expression> ends = new HashMap<>();
    for (Expression condition : Expressions.splitConjuncts(join.residual())) {
      Call inequality =
          Joins.matchInequality(condition, join.left().outputs(), join.right().outputs());
      if (inequality != null) {
        (((ComparisonOperator) inequality.function()).isLowerBound() ? starts : ends)
            .putIfAbsent(inequality.arguments().getFirst(), inequality.arguments().getLast());
      }
    }
    starts.keySet().retainAll(ends.keySet());
    return starts.entrySet().stream()
        .map(start ->
            new Containment(
                start.getKey(), start.getValue(), Objects.requireNonNull(ends.get(start.getKey()))))
        .findFirst()
        .orElse(null);
  }

  private static PlanNode addRangeKey(
      Join join, Containment containment, OptimizerContext context) {
    ColumnAllocator allocator = context.allocator();
    Column point = allocator.createColumn(containment.point().type());
    PlanNode points =
        PlanNodes.appendColumns(
            context.definitions().sharePlan(join.left()), Map.of(point, containment.point()));
    Estimate estimate = context.estimator().estimateNode(points);
    int rangeCount = RangeSampler.chooseRangeCount(estimate, context);
    List<SortKey> pointKeys = createOrder(Joins.getLeftKeys(join), point);
    PlanNode sample =
        context
            .definitions()
            .definePlan(
                RangeSampler.sampleKeys(points, pointKeys, rangeCount, estimate, allocator),
                List.of());
    int keyCount = join.keys().size();
    var left =
        new RangeIndex(
            points,
            pointKeys,
            allocator.copyPlan(sample),
            rangeCount,
            allocator.createColumn(Type.BIGINT),
            keyCount);

    PlanNode intervals =
        new Filter(
            join.right(),
            Expressions.createComparison(
                ComparisonOperator.LESS_OR_EQUAL, containment.start(), containment.end()));
    List<Column> indexes = allocator.createColumns(List.of(Type.BIGINT, Type.BIGINT));
    for (int side = 0; side < indexes.size(); side++) {
      Column bound = allocator.createColumn(point.type());
      intervals =
          new RangeIndex(
              PlanNodes.appendColumns(
                  intervals, Map.of(bound, side == 0 ? containment.start() : containment.end())),
              createOrder(Joins.getRightKeys(join), bound),
              allocator.copyPlan(sample),
              rangeCount,
              indexes.get(side),
              keyCount);
    }
    Column range = allocator.createColumn(Type.BIGINT);
    Expression count =
        resolveCall(
            CoreFunction.ADD,
            resolveCall(CoreFunction.SUBTRACT, indexes.getLast(), indexes.getFirst()),
            Literal.of(Type.BIGINT, 1L));
    return Joins.addKey(
        join,
        left,
        left.output(),
        PlanNodes.repeatRows(intervals, indexes.getFirst(), count, range, allocator),
        range);
  }

  private static List<SortKey> createOrder(List<Column> keys, Column value) {
    return PlanNodes.appendTieBreakers(List.of(), Lists.union(keys, List.of(value)));
  }
}
