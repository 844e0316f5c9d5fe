package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;

/** An aggregate of the multiset of {@link ValueCodes codes} in a moving frame. */
interface FrameSummary {
  /** Receives the constant second argument, if the call has one. */
  default void setParameter(Vector parameter) {}

  /** Records that the number of occurrences of {@code code} changed by {@code delta}, 1 or -1. */
  void updateCount(int code, int delta);

  void appendResult(VectorBuilder output);
}
