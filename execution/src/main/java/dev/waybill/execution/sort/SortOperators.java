package dev.waybill.execution.sort;

import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.function.order.RowOrder;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.Sort;

/** Creates the operators that order rows. */
public final class SortOperators {
  /** Above this limit, repeatedly sorting the candidates costs more than discarding rows saves. */
  private static final long MAX_TOP_N_LIMIT = 1 << 20;

  private SortOperators() {}

  /** Creates a sort of which only the first {@code rowLimit} rows are required. */
  public static Operator createSort(
      Sort node, long rowLimit, TaskContext context, BatchSink output) {
    RowOrder order =
        RowOrder.of(node.input().outputs(), node.keys())
            .appendAscending(node.tieBreakers())
            .appendRawBits();
    return rowLimit <= MAX_TOP_N_LIMIT
        ? new TopNOperator(context, order, rowLimit, output)
        : new SortOperator(context, order, rowLimit, output);
  }

  public static Operator createGroupTopN(GroupTopN node, TaskContext context, BatchSink output) {
    return new GroupTopNOperator(node, context, output);
  }

  public static Operator createRangeIndex(
      RangeIndex node, RangeBoundaries boundaries, BatchSink output) {
    return new RangeIndexOperator(node, boundaries, output);
  }
}
