package dev.waybill.function.kernel;

import dev.waybill.common.vector.Vector;

/**
 * Computes one function over dense vectors. An instance owns its buffers and is not thread-safe.
 */
@FunctionalInterface
public interface Kernel {
  /** The result is valid until the next call, and may share arrays with {@code arguments}. */
  Vector apply(Vector[] arguments, int rowCount);
}
