package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.common.thread.TaskState;
import dev.waybill.coordinator.planning.CacheLayout;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.StageCounters;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.worker.WorkerSpeeds;
import dev.waybill.protocol.message.TaskReport;
import java.util.Map;
import java.util.WeakHashMap;

/** Compares the time of each successful attempt with that of its stage's earlier tasks. */
final class SpeedSampler {
  private static final int MIN_COMPARED_TASK_COUNT = 4;

  private static final class StageTotals {
    long taskCount;
    double nanos;
    double size;
  }

  private final WorkerSpeeds speeds;
  private final Map<StageExecution, StageTotals> totalsByStage = new WeakHashMap<>();

  SpeedSampler(WorkerSpeeds speeds) {
    this.speeds = speeds;
  }

  void recordSuccess(Attempt attempt, TaskReport.Success success) {
    double nanos = getBusyNanos(success);
    double size = getSize(attempt, success);
    if (nanos <= 0 || size == 0) {
      return;
    }
    StageTotals totals = totalsByStage.computeIfAbsent(attempt.stage(), _ -> new StageTotals());
    if (totals.taskCount++ >= MIN_COMPARED_TASK_COUNT) {
      speeds.recordTask(attempt.worker(), totals.nanos / totals.size * size, nanos);
    }
    totals.nanos += nanos;
    totals.size += size;
  }

  /** Returns the work of a task in a unit of its stage, or 0 if it only copies buckets. */
  private static double getSize(Attempt attempt, TaskReport.Success success) {
    if (attempt.stage().layout instanceof CacheLayout(var output, var isCopy)) {
      return isCopy ? 0 : output.ranges().get(attempt.getTaskIndex()).range().getBucketCount();
    }
    // Buckets are equal, but the first task of a shared fetch reports the bytes of all.
    return attempt.stage().plan.readsBuckets()
        ? 1
        : Math.max(1, StageCounters.getInputBytes(success));
  }

  /** The waits for other workers and for the store do not depend on the worker's speed. */
  private static double getBusyNanos(TaskReport.Success success) {
    return success.getSlotMicrosCount() == 0
        ? (double) success.getElapsedNanos()
        : 1000.0
            * (double)
                (success.getSlotMicros(TaskState.CPU.ordinal())
                    + success.getSlotMicros(TaskState.CPU_WAIT.ordinal())
                    + success.getSlotMicros(TaskState.DISK.ordinal()));
  }
}
