package dev.waybill.execution.aggregate;

import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.ShuffleRead;

/** Creates aggregation operators. */
public final class AggregateOperators {
  private AggregateOperators() {}

  public static Operator create(Aggregate node, TaskContext context, BatchSink output) {
    return create(node, context, output, /* precedesNetwork= */ false);
  }

  /** If {@code precedesNetwork}, the rows of {@code output} are sent to other hosts. */
  public static Operator create(
      Aggregate node, TaskContext context, BatchSink output, boolean precedesNetwork) {
    // A shuffle read delivers whole groups in cache-sized slices, so they are merged completely.
    boolean mayRepeatGroups =
        node.step() == Aggregate.Step.PARTIAL
            || (node.step() == Aggregate.Step.INTERMEDIATE
                && !(node.input() instanceof ShuffleRead));
    return mayRepeatGroups
        ? new PartialAggregationOperator(node, context, output, precedesNetwork)
        : new HashAggregationOperator(node, context, output, 0);
  }
}
