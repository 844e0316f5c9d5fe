package dev.waybill.coordinator.scheduler;

import dev.waybill.coordinator.cluster.WorkerInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The workers that may receive tasks, ordered by load. */
final class WorkerPool {
  /** The load of the tasks of one launch, which occupy one slot. */
  static final long SLOT_WEIGHT = 1L << 20;

  /** The load of an attempt that runs alone on its worker. */
  static final long EXCLUSIVE_WEIGHT = 1L << 40;

  private final TreeSet<WorkerState> eligibleWorkers =
      new TreeSet<>(
          Comparator.comparingLong(
                  (WorkerState worker) -> (worker.load + SLOT_WEIGHT) / worker.entry.slotCount())
              .thenComparingInt(WorkerState::getId));

  /** Selects the active workers or, if there is none, the excluded ones. */
  void refreshEligibility(Collection<WorkerState> workers, long nowMillis) {
    boolean hasActiveWorker =
        workers.stream()
            .anyMatch(worker -> worker.getStatus(nowMillis) == WorkerInfo.Status.ACTIVE);
    WorkerInfo.Status eligibleStatus =
        hasActiveWorker ? WorkerInfo.Status.ACTIVE : WorkerInfo.Status.EXCLUDED;
    eligibleWorkers.removeIf(worker -> worker.getStatus(nowMillis) != eligibleStatus);
    for (WorkerState worker : workers) {
      if (worker.getStatus(nowMillis) == eligibleStatus) {
        eligibleWorkers.add(worker);
      }
    }
  }

  void addLoad(WorkerState worker, long weight) {
    boolean isEligible = eligibleWorkers.remove(worker);
    worker.load += weight;
    if (isEligible) {
      eligibleWorkers.add(worker);
    }
  }

  /** Returns the least loaded worker, which is {@code avoidedWorker} only if there is no other. */
  @Nullable WorkerState findLeastLoaded(@Nullable WorkerState avoidedWorker) {
    if (eligibleWorkers.isEmpty()) {
      return null;
    }
    WorkerState first = eligibleWorkers.first();
    return first == avoidedWorker && eligibleWorkers.size() > 1
        ? eligibleWorkers.higher(first)
        : first;
  }

  @Nullable WorkerState findMostLoaded() {
    return eligibleWorkers.isEmpty() ? null : eligibleWorkers.last();
  }

  static boolean hasIdleSlot(WorkerState worker) {
    return worker.attempts.size() < worker.entry.slotCount() && worker.load < EXCLUSIVE_WEIGHT;
  }

  /**
   * Returns whether {@code worker} can take another launch. It queues one for every two slots, so
   * that a slot starts its next task without a round trip to the coordinator.
   */
  static boolean hasQueueCapacity(WorkerState worker) {
    return getQueuedWeight(worker) + SLOT_WEIGHT
        <= Math.ceilDiv(worker.entry.slotCount(), 2) * SLOT_WEIGHT;
  }

  /** Returns the load beyond the worker's slots, which is negative if slots are idle. */
  static long getQueuedWeight(WorkerState worker) {
    return worker.load - worker.entry.slotCount() * SLOT_WEIGHT;
  }
}
