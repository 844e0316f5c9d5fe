package dev.waybill.execution;

import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** A batch whose columns are read and decoded only on request. It is borrowed, like any batch. */
public interface LazyBatch {
  int getRowCount();

  /** Returns all rows of a column. */
  Vector readColumn(int columnIndex);

  /**
   * Returns two rows, a lower and an upper bound of the signed words of a 64-bit column. Returns
   * null if there are no bounds, or if a row may be NULL.
   */
  @Nullable LongVector getBounds(int columnIndex);

  /** Receives lazy batches on the producer's thread. */
  @FunctionalInterface
  interface Sink {
    void addLazyBatch(LazyBatch batch);
  }
}
