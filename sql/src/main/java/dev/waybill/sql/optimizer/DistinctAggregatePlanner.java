package dev.waybill.sql.optimizer;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;

/**
 * Chooses how to compute each aggregate with DISTINCT calls.
 *
 * <p>{@link DistinctAggregateSplitter} is the general method. If the calls would make it expand the
 * rows, the alternatives are, in order: one shuffle by evenly spread group keys; {@link
 * DistinctMarker}; and {@link DistinctAggregateSeparator}.
 */
record DistinctAggregatePlanner(OptimizerContext context, QuerySettings settings) {
  PlanNode planAggregates(PlanNode root) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Aggregate aggregate
                    && aggregate.calls().stream().anyMatch(AggregateCall::isDistinct)
                ? planAggregate(aggregate)
                : node);
  }

  private PlanNode planAggregate(Aggregate aggregate) {
    ColumnAllocator allocator = context.allocator();
    if (DistinctAggregateSplitter.requiresExpansion(aggregate)) {
      if (settings.get(QuerySettings.SHARED_PARTITIONING) && hasManySmallGroups(aggregate)) {
        return aggregate;
      }
      Aggregate marked =
          settings.get(QuerySettings.DISTINCT_MARKING)
              ? DistinctMarker.markRows(aggregate, context)
              : null;
      if (marked != null) {
        return DistinctAggregateSplitter.splitIfPossible(marked, allocator, /* hasMarks= */ true);
      }
    }
    return DistinctAggregateSeparator.isBeneficial(aggregate, context.estimator())
        ? planAggregates(DistinctAggregateSeparator.separateCalls(aggregate, allocator))
        : DistinctAggregateSplitter.splitIfPossible(aggregate, allocator, /* hasMarks= */ false);
  }

  /** Returns whether the keys balance the tasks, and a partial aggregate would remove few rows. */
  private boolean hasManySmallGroups(Aggregate aggregate) {
    Estimate input = context.estimator().estimateNode(aggregate.input());
    CostModel costModel = context.costModel();
    return (costModel.isEvenlySpread(input, aggregate.keys())
            || costModel.hasOnlySmallGroups(input, aggregate.keys()))
        && aggregate.calls().stream()
            .anyMatch(call ->
                call.isDistinct()
                    && !costModel.reducesLocally(
                        input, Lists.union(aggregate.keys(), call.inputs())));
  }
}
