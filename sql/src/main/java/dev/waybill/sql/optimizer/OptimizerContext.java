package dev.waybill.sql.optimizer;

import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;

/** What the cost-based rules of one query share. */
record OptimizerContext(ColumnAllocator allocator, Estimator estimator, CostModel costModel) {
  /** Returns whether the stage planner is expected to shuffle both inputs of {@code join}. */
  boolean isShuffleJoin(Join join) {
    boolean hasKeys = !Joins.findEqualities(join).isEmpty();
    return !costModel
        .chooseJoinStrategy(
            join.type(), hasKeys, describeInput(join.left()), describeInput(join.right()))
        .isBroadcast();
  }

  CostModel.JoinInput describeInput(PlanNode input) {
    return CostModel.JoinInput.of(estimator.estimateNode(input), /* isPartitioned= */ false);
  }
}
