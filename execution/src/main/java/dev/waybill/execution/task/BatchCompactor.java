package dev.waybill.execution.task;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchBuilder;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.RowWidths;
import dev.waybill.execution.Operator;
import java.util.List;

/** Combines small batches, in order, so that later operators amortize their cost per batch. */
final class BatchCompactor implements Operator {
  /** Copying a batch of this size costs about as much as passing it through a pipeline. */
  private static final int MIN_FORWARDED_ROW_COUNT = 96;

  private static final int TARGET_ROW_COUNT = Batch.MAX_ROW_COUNT / 2;
  private static final long MAX_RETAINED_BYTES = 1 << 20;

  private final List<Type> types;
  private final BatchSink output;
  private BatchBuilder pendingRows;

  BatchCompactor(List<Type> types, BatchSink output) {
    this.types = types;
    this.output = output;
    this.pendingRows = new BatchBuilder(types);
  }

  @Override
  public void addBatch(Batch batch) {
    if (batch.rowCount() >= MIN_FORWARDED_ROW_COUNT
        || batch.rowCount() * RowWidths.measureMaxRowBytes(batch) > MAX_RETAINED_BYTES) {
      flushRows();
      output.addBatch(batch);
      return;
    }
    pendingRows.addBatch(batch);
    if (pendingRows.getRetainedBytes() > MAX_RETAINED_BYTES) {
      flushRows();
      pendingRows = new BatchBuilder(types);
    } else if (pendingRows.getRowCount() >= TARGET_ROW_COUNT) {
      flushRows();
    }
  }

  @Override
  public void finishSlice(boolean mustFlush) {
    if (mustFlush) {
      flushRows();
    }
  }

  private void flushRows() {
    if (pendingRows.getRowCount() > 0) {
      output.addBatch(pendingRows.build());
      pendingRows.reset();
    }
  }
}
