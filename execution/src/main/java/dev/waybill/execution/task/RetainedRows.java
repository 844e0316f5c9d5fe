package dev.waybill.execution.task;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.memory.MemoryReservation;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchBuilder;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.common.vector.Selections;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** A queue of the rows for which a Python function has not yet returned a result. */
final class RetainedRows implements BatchSink, AutoCloseable {
  /** Covers the rows of one message, which progress requires. */
  private static final long GUARANTEED_BYTES = 16 << 20;

  private final List<Type> types;
  private final MemoryReservation reservation;
  private final BatchSelector selector;
  private final Deque<BatchBuilder> batches = new ArrayDeque<>();

  /** The number of rows of the first batch that have been removed. */
  private int removedCount;

  RetainedRows(List<Type> types, MemoryPool pool) {
    this.types = types;
    reservation = pool.createReservation();
    selector = new BatchSelector(types);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  long getBytes() {
    return reservation.getBytes();
  }

  @Override
  public void addBatch(Batch batch) {
    if (batch.rowCount() == 0) {
      return;
    }
    var copy = new BatchBuilder(types);
    copy.addBatch(batch);
    batches.add(copy);
    long totalBytes = getBytes() + copy.getRetainedBytes();
    if (totalBytes <= GUARANTEED_BYTES) {
      reservation.forceResize(totalBytes);
    } else if (!reservation.tryResize(totalBytes)) {
      throw new WaybillException(
          ErrorCode.OUT_OF_MEMORY,
          "A Python function has read rows of %d bytes without returning their results"
              .formatted(totalBytes));
    }
  }

  /** Removes at least one row and at most {@code maxCount}. They are valid until the next call. */
  Batch removeRows(int maxCount) {
    BatchBuilder first = batches.element();
    Batch rows = first.build();
    int count = Math.min(maxCount, rows.rowCount() - removedCount);
    Batch removed =
        removedCount == 0
            ? new Batch(count, rows.columns())
            : selector.selectRows(rows, Selections.getAllRows(), removedCount, count);
    removedCount += count;
    if (removedCount == rows.rowCount()) {
      batches.remove();
      removedCount = 0;
      reservation.forceResize(getBytes() - first.getRetainedBytes());
    }
    return removed;
  }

  @Override
  public void close() {
    reservation.close();
  }
}
