package dev.waybill.execution.sort;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.function.order.RowOrder;

/** Emits the first {@code rowLimit} rows of each slice in order. */
final class SortOperator implements Operator {
  private final ExternalSorter sorter;
  private final long rowLimit;
  private final BatchSink output;

  SortOperator(TaskContext context, RowOrder order, long rowLimit, BatchSink output) {
    sorter = new ExternalSorter(context, order, rowLimit);
    this.rowLimit = rowLimit;
    this.output = output;
  }

  @Override
  public void addBatch(Batch batch) {
    sorter.addBatch(batch);
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    sorter.finishInput().transferRows(rowLimit, output);
    sorter.reset();
  }

  @Override
  public void close() {
    sorter.close();
  }
}
