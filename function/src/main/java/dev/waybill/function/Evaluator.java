package dev.waybill.function;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;

/** Computes one expression. Not thread-safe. */
public interface Evaluator {
  /** The result is valid until the next call, and may share arrays with {@code batch}. */
  Vector evaluate(Batch batch);
}
