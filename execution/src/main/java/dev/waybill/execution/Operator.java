package dev.waybill.execution;

import dev.waybill.common.vector.BatchSink;

/**
 * One step of a task's pipeline. It receives its input through {@link #addBatch} and pushes its
 * output to the {@link BatchSink} that it was constructed with.
 *
 * <p>For each slice the executor pushes the input and then calls {@link #finishSlice}, upstream
 * operators first; an operator never finishes or closes its output. Any call to the output may
 * throw to end the slice early, as a satisfied LIMIT does. The executor then only closes the
 * operator.
 */
public interface Operator extends BatchSink, AutoCloseable {
  /**
   * Emits the remaining rows of the slice and prepares for the next one, keeping its arrays.
   *
   * @param mustFlush if false, an operator whose output is merged by a later stage (a partial
   *     aggregate or a top-N) may defer rows to a later slice. It is true for the last slice
   */
  default void finishSlice(boolean mustFlush) {}

  /** Releases reservations and spill files. */
  @Override
  default void close() {}
}
