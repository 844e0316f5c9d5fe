package dev.waybill.coordinator.scheduler;

import dev.waybill.protocol.AttemptId;

/**
 * An attempt that is queued or running on a worker.
 *
 * @param weight the share of the worker that it occupies; see {@link WorkerPool#SLOT_WEIGHT}
 */
record Attempt(AttemptId id, StageState stage, WorkerState worker, long weight, long launchMillis) {
  int getTaskIndex() {
    return id.taskIndex();
  }

  boolean isExclusive() {
    return weight == WorkerPool.EXCLUSIVE_WEIGHT;
  }
}
