package dev.waybill.common.vector;

/** Receives batches on the producer's thread. */
@FunctionalInterface
public interface BatchSink {
  /**
   * Consumes between 1 and {@link Batch#MAX_ROW_COUNT} rows. The producer may overwrite the arrays
   * of {@code batch} after the call, so the sink copies what it retains and modifies nothing.
   */
  void addBatch(Batch batch);
}
