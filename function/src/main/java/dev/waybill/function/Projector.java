package dev.waybill.function;

import dev.waybill.common.vector.Batch;

/** Computes several expressions, and each common subexpression once. Not thread-safe. */
public interface Projector {
  /** The result is valid until the next call, and may share arrays with {@code batch}. */
  Batch projectBatch(Batch batch);
}
