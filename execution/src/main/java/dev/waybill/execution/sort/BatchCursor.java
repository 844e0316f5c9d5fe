package dev.waybill.execution.sort;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import org.jspecify.annotations.Nullable;

/** A source of batches that its consumer pulls. */
@FunctionalInterface
public interface BatchCursor {
  /** Returns the next non-empty batch, valid until the next call, or null after the last. */
  @Nullable Batch nextBatch();

  /** Pushes at most {@code rowLimit} of the remaining rows to {@code sink}. */
  default void transferRows(long rowLimit, BatchSink sink) {
    long remainingCount = rowLimit;
    while (remainingCount > 0) {
      Batch batch = nextBatch();
      if (batch == null) {
        return;
      }
      sink.addBatch(new Batch((int) Math.min(batch.rowCount(), remainingCount), batch.columns()));
      remainingCount -= batch.rowCount();
    }
  }
}
