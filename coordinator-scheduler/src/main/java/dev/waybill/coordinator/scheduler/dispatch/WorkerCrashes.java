package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.FailureHistory;
import dev.waybill.coordinator.scheduler.stage.FailureKind;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.state.CrashReports;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blames a task for the end of its worker, if the worker has left a crash report. */
final class WorkerCrashes {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerCrashes.class);
  private static final long REPLACEMENT_TIMEOUT_MILLIS = 15_000;

  /**
   * A task whose stage launches nothing until a worker that crashed while running it is replaced.
   */
  private record BlockedRetry(
      StageExecution stage, FailureHistory history, WaybillException error, long deadlineMillis) {}

  private final List<BlockedRetry> blockedRetries = new ArrayList<>();
  private final SchedulerContext context;
  private final WorkerRegistry workers;

  WorkerCrashes(SchedulerContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
  }

  void onTick() {
    for (BlockedRetry retry : List.copyOf(blockedRetries)) {
      boolean allowsRetry =
          retry.history().allowsRetry(FailureKind.WORKER_CRASH, workers.getWorkers().size());
      if (allowsRetry || context.getTickMillis() >= retry.deadlineMillis()) {
        blockedRetries.remove(retry);
        retry.stage().addLaunchBlocks(-1);
        if (!allowsRetry) {
          retry.stage().failQuery(retry.error());
        }
      }
    }
  }

  /**
   * Looks up the report of the removed {@code worker}, whose process ended with {@code attempts}.
   */
  void onWorkerExited(WorkerState worker, List<Attempt> attempts) {
    String reportId = worker.getCrashReportId();
    if (reportId.isEmpty()) {
      return;
    }
    int workerCount = workers.getWorkers().size();
    context.runInBackground(
        context.environment.lookupPool(),
        () -> CrashReports.takeReport(context.environment.store(), reportId),
        hasReport -> {
          if (hasReport) {
            attempts.forEach(attempt -> recordCrash(attempt, workerCount));
          }
        },
        error ->
            LOGGER.warn(
                "Cannot read the crash report of worker {}: {}",
                worker.getId(),
                error.getMessage()));
  }

  private void recordCrash(Attempt attempt, int workerCount) {
    StageExecution stage = attempt.stage();
    if (stage.outputs.hasOutput(attempt.getTaskIndex())) {
      return;
    }
    FailureHistory history = stage.tasks.getFailureHistory(attempt.getTaskIndex());
    int crashCount = history.recordFailure(FailureKind.WORKER_CRASH, workerCount);
    if (history.allowsRetry(FailureKind.WORKER_CRASH, workerCount)) {
      return;
    }
    var error =
        new WaybillException(
            ErrorCode.TASK_CRASHED_WORKERS,
            "%s failed %d times: its worker process crashed, most recently worker %d on %s"
                .formatted(
                    stage.describeTask(attempt.getTaskIndex()),
                    crashCount,
                    attempt.worker().getId(),
                    attempt.worker().entry.host()));
    if (crashCount >= FailureKind.WORKER_CRASH.maxFailureCount) {
      stage.failQuery(error);
    } else {
      stage.addLaunchBlocks(1);
      blockedRetries.add(
          new BlockedRetry(
              stage, history, error, context.getTickMillis() + REPLACEMENT_TIMEOUT_MILLIS));
    }
  }
}
