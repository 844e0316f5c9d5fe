package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.common.thread.TaskState;
import dev.waybill.protocol.message.TaskReport;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Estimates how fast each worker runs tasks, relative to the mean. It compares only tasks that do
 * the same work on every worker.
 */
public final class WorkerSpeeds {
  /** The weight of a task falls to 1/e after its worker has run others for this long per slot. */
  private static final double DECAY_NANOS = 30e9;

  /** The task time per slot from which an estimate is used. */
  private static final double MIN_EVIDENCE_NANOS = 3e9;

  /** A task that takes longer than this multiple of the mean probably has a frequent key. */
  private static final double MAX_TASK_RATIO = 8;

  /** A new speed moves buckets, so smaller changes are left to task stealing. */
  private static final double MIN_CHANGE_RATIO = 1.3;

  private static final long REVISION_INTERVAL_MILLIS = 5000;

  /**
   * A replacement is slow while it compiles its code, which must not move buckets away and back.
   */
  private static final double WARM_UP_NANOS = 30e9;

  private static final class Estimate {
    double ignoredNanos;
    double expectedNanos;
    double actualNanos;
    double speed = 1;
  }

  private final Map<WorkerState, Estimate> estimates = new WeakHashMap<>();
  private long nextRevisionMillis;

  /** Returns a task's time without its waits for other workers and for the store. */
  public static double getBusyNanos(TaskReport.Success success) {
    return success.getSlotMicrosCount() == 0
        ? (double) success.getElapsedNanos()
        : 1000.0
            * (double)
                (success.getSlotMicros(TaskState.CPU.ordinal())
                    + success.getSlotMicros(TaskState.CPU_WAIT.ordinal())
                    + success.getSlotMicros(TaskState.DISK.ordinal()));
  }

  /** Records a task that took {@code actualNanos}, and {@code expectedNanos} on the mean worker. */
  public void recordTask(WorkerState worker, double expectedNanos, double actualNanos) {
    Estimate estimate = estimates.computeIfAbsent(worker, _ -> new Estimate());
    if (worker.isReplacement && estimate.ignoredNanos < WARM_UP_NANOS * worker.entry.slotCount()) {
      estimate.ignoredNanos += actualNanos;
      return;
    }
    double nanos = Math.min(actualNanos, MAX_TASK_RATIO * expectedNanos);
    double decay = Math.exp(-nanos / DECAY_NANOS / worker.entry.slotCount());
    estimate.expectedNanos = decay * estimate.expectedNanos + expectedNanos;
    estimate.actualNanos = decay * estimate.actualNanos + nanos;
  }

  /** Returns the worker's slots, scaled by its speed. It changes only in {@link #reviseSpeeds}. */
  public double getCapacity(WorkerState worker) {
    Estimate estimate = estimates.get(worker);
    return worker.entry.slotCount() * (estimate == null ? 1 : estimate.speed);
  }

  void reviseSpeeds(long nowMillis) {
    if (nowMillis < nextRevisionMillis) {
      return;
    }
    nextRevisionMillis = nowMillis + REVISION_INTERVAL_MILLIS;
    estimates.forEach((worker, estimate) -> {
      double speed = estimate.expectedNanos / estimate.actualNanos;
      if (estimate.actualNanos >= MIN_EVIDENCE_NANOS * worker.entry.slotCount()
          && Math.max(speed / estimate.speed, estimate.speed / speed) >= MIN_CHANGE_RATIO) {
        estimate.speed = speed;
      }
    });
  }
}
