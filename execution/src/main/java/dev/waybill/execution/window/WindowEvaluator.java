package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;

/** Computes one window call. It receives the blocks of each input in order, starting at index 0. */
interface WindowEvaluator extends AutoCloseable {
  /** Returns the result of each row of {@code block}, valid until the next call. */
  Vector evaluateBlock(WindowBlock block);

  /** Returns whether the evaluator reads {@link WindowBlock#getPeerGroups}. */
  boolean readsPeerGroups();

  @Override
  default void close() {}
}
