package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.node.Aggregate;

/** Creates aggregation operators. */
public final class AggregateOperators {
  private AggregateOperators() {}

  public static Operator create(Aggregate node, TaskContext context, BatchSink output) {
    return node.step().producesState()
        ? new PartialAggregationOperator(node, context, output)
        : new HashAggregationOperator(node, context, output, 0);
  }
}
