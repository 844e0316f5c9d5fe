package dev.waybill.execution.window;

import dev.waybill.common.vector.Batch;
import dev.waybill.function.aggregate.Accumulator;

/** Collects merges between the groups of an accumulator, and applies them in order as a batch. */
final class MergeQueue {
  private final Accumulator accumulator;
  private final int[] targetIds = new int[Batch.MAX_ROW_COUNT];
  private final int[] sourceIds = new int[Batch.MAX_ROW_COUNT];
  private int count;

  MergeQueue(Accumulator accumulator) {
    this.accumulator = accumulator;
  }

  void addMerge(int targetId, int sourceId) {
    targetIds[count] = targetId;
    sourceIds[count] = sourceId;
    if (++count == targetIds.length) {
      applyMerges();
    }
  }

  void applyMerges() {
    accumulator.mergeGroups(targetIds, sourceIds, count);
    count = 0;
  }
}
