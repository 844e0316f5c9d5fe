package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.BucketFills;
import dev.waybill.coordinator.scheduler.execution.DiskArbiter;
import dev.waybill.coordinator.scheduler.health.ConnectivityMonitor;
import dev.waybill.coordinator.scheduler.health.FailingWorkers;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.ColumnCastException;
import dev.waybill.coordinator.scheduler.stage.DiskExceededException;
import dev.waybill.coordinator.scheduler.stage.FailureHistory;
import dev.waybill.coordinator.scheduler.stage.FailureKind;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.metadata.StageId;
import dev.waybill.protocol.TaskMessages;
import dev.waybill.protocol.message.Heartbeat;
import dev.waybill.protocol.message.TaskReport;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the end of an attempt: accepts its output, retries its task or fails its query. */
public final class TaskOutcomeHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskOutcomeHandler.class);

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final TaskLauncher launcher;
  private final TaskDispatcher dispatcher;
  private final ConnectivityMonitor connectivity;
  private final SuspectSources suspectSources;
  private final DiskArbiter diskArbiter;
  private final BucketFills fills;
  private final FailingWorkers failingWorkers;
  private final WorkerCrashes crashes;

  public TaskOutcomeHandler(
      SchedulerContext context,
      WorkerRegistry workers,
      TaskLauncher launcher,
      TaskDispatcher dispatcher,
      ConnectivityMonitor connectivity,
      SuspectSources suspectSources,
      DiskArbiter diskArbiter,
      BucketFills fills) {
    this.context = context;
    this.workers = workers;
    this.launcher = launcher;
    this.dispatcher = dispatcher;
    this.connectivity = connectivity;
    this.suspectSources = suspectSources;
    this.diskArbiter = diskArbiter;
    this.fills = fills;
    failingWorkers = new FailingWorkers(context, workers);
    crashes = new WorkerCrashes(context, workers);
  }

  public void onTick() {
    failingWorkers.onTick();
    crashes.onTick();
  }

  /** Ignores a report about an attempt that {@code worker} is not currently assigned. */
  public void handleReport(WorkerState worker, TaskReport report) {
    Attempt attempt = findAttempt(worker, report);
    if (attempt == null) {
      return;
    }
    if (report.hasSuccess()) {
      launcher.recordProgress(attempt, report.getSuccess());
      dispatcher.onAttemptSucceeded(attempt, report.getSuccess());
      attempt.stage().acceptAttempt(attempt, report.getSuccess());
      return;
    }
    if (report.getIsPreempted()) {
      context.addToCounter(Metric.TASKS_PREEMPTED, 1);
      cancelAttempts(List.of(attempt));
      return;
    }
    endFailedAttempt(attempt);
    if (report.hasFetchFailure()) {
      attempt.stage().markUnusedFiles();
      handleFetchFailure(attempt, report.getFetchFailure());
    } else if (report.getFailure().hasCast()) {
      attempt
          .stage()
          .failQuery(ColumnCastException.decodeFailure(report.getFailure(), attempt.stage()));
    } else if (report.getFailure().getErrorCode().equals(ErrorCode.BUCKET_LOST.name())) {
      fills.handleMiss(
          attempt,
          Set.copyOf(report.getFailure().getMissingGroupKeysList()),
          delayMillis -> dispatcher.scheduleRetry(attempt, delayMillis, false));
    } else if (report.hasFailure()) {
      handleError(
          attempt,
          ErrorCode.valueOf(report.getFailure().getErrorCode()),
          report.getFailure().getMessage());
    } else {
      Objects.requireNonNull(worker.findChannel())
          .invalidateMetadata(
              attempt.stage().id, attempt.stage().inputs.stream().map(input -> input.id).toList());
      retryWithoutPenalty(attempt);
    }
  }

  /** Records the counters of an attempt that is still running. */
  public void handleProgress(WorkerState worker, TaskReport report) {
    Attempt attempt = findAttempt(worker, report);
    if (attempt != null) {
      launcher.recordProgress(attempt, report.getSuccess());
    }
  }

  /** Acts on the sources for which the attempts of {@code reader} are waiting. */
  public void handleWaits(WorkerState reader, Heartbeat heartbeat) {
    for (int sourceId : heartbeat.getUnreachableSourceIdsList()) {
      WorkerState source = workers.findWorker(sourceId);
      // A source that is reconnecting to the leader has its own, shorter timeout.
      if (source != null && source.getMembership() != WorkerState.Membership.DETACHED) {
        connectivity.recordFetchFailure(reader, source);
      }
    }
    Collection<Attempt> stalledAttempts = suspectSources.findStalledAttempts(reader, heartbeat);
    context.addToCounter(Metric.FETCH_FAILURES, stalledAttempts.size());
    cancelAttempts(stalledAttempts);
  }

  /** Ends the attempts of a worker that reconnected or was removed. */
  public void abandonAttempts(WorkerState worker, boolean hasCrashed) {
    List<Attempt> attempts = List.copyOf(launcher.getAttempts(worker).values());
    if (hasCrashed) {
      crashes.onWorkerExited(worker, attempts);
    }
    for (Attempt attempt : attempts) {
      endFailedAttempt(attempt);
      attempt.stage().markUnusedFiles();
      if (hasCrashed) {
        retryTask(
            attempt,
            FailureKind.WORKER_EXIT,
            ErrorCode.RETRIES_EXHAUSTED,
            "its worker process ended, most recently worker %d on %s"
                .formatted(worker.getId(), worker.entry.host()));
      } else {
        retryWithoutPenalty(attempt);
      }
    }
  }

  /** Cancels {@code attempts}, whose tasks run again without counting a failure. */
  private void cancelAttempts(Collection<Attempt> attempts) {
    for (Attempt attempt : List.copyOf(attempts)) {
      launcher.cancelAttempt(attempt);
      retryWithoutPenalty(attempt);
    }
  }

  private @Nullable Attempt findAttempt(WorkerState worker, TaskReport report) {
    return launcher.getAttempts(worker).get(TaskMessages.decodeAttemptId(report));
  }

  private void endFailedAttempt(Attempt attempt) {
    launcher.endAttempt(attempt);
    attempt.consumer().recordFailure();
    context.addToCounter(Metric.TASKS_FAILED, 1);
  }

  private void handleError(Attempt attempt, ErrorCode code, String message) {
    LOGGER.info(
        "Query {}: {} failed on worker {} with {}: {}",
        attempt.stage().queryId,
        attempt.stage().describeTask(attempt.getTaskIndex()),
        attempt.worker().getId(),
        code,
        message);
    FailureKind kind = FailureKind.classifyError(code);
    // A worker that lacks the mount of a table sees its files as deleted.
    if (kind == FailureKind.TRANSIENT || code == ErrorCode.INPUT_CHANGED) {
      FailureHistory history = attempt.stage().tasks.getFailureHistory(attempt.getTaskIndex());
      failingWorkers.recordFailure(attempt.worker(), code, history.getFailureCount(kind) == 0);
    }
    boolean exceedsDisk = code == ErrorCode.DISK_FULL && diskArbiter.isDiskFilledByQuery(attempt);
    if (exceedsDisk && !attempt.worker().getHeartbeat().getIsDiskShared()) {
      kind = FailureKind.DISK_EXCEEDED;
    } else {
      attempt.stage().markUnusedFiles();
    }
    retryTask(
        attempt,
        kind,
        message,
        text -> exceedsDisk ? new DiskExceededException(text) : new WaybillException(code, text));
  }

  private void handleFetchFailure(Attempt attempt, TaskReport.FetchFailure failure) {
    context.addToCounter(Metric.FETCH_FAILURES, 1);
    attempt.stage().forgetLocalRange(attempt.worker());
    withdrawRestOfLaunch(attempt);
    StageExecution input =
        attempt.stage().inputs.stream()
            .filter(stage -> stage.id.equals(new StageId(failure.getShuffleId())))
            .findFirst()
            .orElseThrow();
    int sourceId = failure.getSourceWorkerId();
    int[] lostIndexes =
        input
            .outputs
            .findOutputsOn(sourceId)
            .filter(
                mapIndex -> input.outputs.isOutputInVersion(mapIndex, failure.getTableVersion()))
            .toArray();
    if (lostIndexes.length == 0) {
      // The reported locations are already superseded.
      retryWithoutPenalty(attempt);
      return;
    }
    LOGGER.info(
        "Query {}: worker {} cannot read stage {}: {}",
        input.queryId,
        attempt.worker().getId(),
        input.plan.getId(),
        failure.getMessage());
    retryTask(
        attempt,
        failure.getIsOutputLost() ? FailureKind.OUTPUT_LOST : FailureKind.SOURCE_UNREACHABLE,
        ErrorCode.RETRIES_EXHAUSTED,
        failure.getMessage());
    WorkerState source = workers.findWorker(sourceId);
    if (failure.getIsOutputLost() && source == null) {
      context.addToCounter(
          Metric.OUTPUTS_LOST, input.discardOutputs(input.outputs.abandonCopies()));
    } else if (failure.getIsOutputLost()) {
      context.addToCounter(
          Metric.OUTPUTS_LOST,
          input.discardOutputs(
              Arrays.stream(lostIndexes).filter(index -> !input.outputs.hasStoredCopy(index))));
      input.moveOutputsToStore(id -> id == sourceId);
    } else if (source != null) {
      connectivity.recordFetchFailure(attempt.worker(), source);
      suspectSources.recordWait(input, sourceId);
    }
  }

  /** The tasks that share the failed fetch would each repeat it with the same table. */
  private void withdrawRestOfLaunch(Attempt failedAttempt) {
    StageExecution stage = failedAttempt.stage();
    int endIndex =
        Math.min(
            stage.layout.getTaskCount(),
            failedAttempt.getTaskIndex() + stage.layout.getTasksPerLaunch());
    for (int taskIndex = failedAttempt.getTaskIndex() + 1; taskIndex < endIndex; taskIndex++) {
      stage.tasks.getAttempts(taskIndex).stream()
          .filter(attempt -> attempt.worker() == failedAttempt.worker())
          .forEach(launcher::withdrawAttempt);
    }
  }

  private void retryTask(Attempt attempt, FailureKind kind, ErrorCode code, String message) {
    retryTask(attempt, kind, message, text -> new WaybillException(code, text));
  }

  private void retryTask(
      Attempt attempt,
      FailureKind kind,
      String message,
      Function<String, WaybillException> errorFactory) {
    StageExecution stage = attempt.stage();
    FailureHistory history = stage.tasks.getFailureHistory(attempt.getTaskIndex());
    int failureCount = history.recordFailure(kind, workers.getWorkers().size());
    if (history.allowsRetry(kind, workers.getWorkers().size())) {
      dispatcher.scheduleRetry(
          attempt, kind.getRetryDelayMillis(failureCount), history.requiresExclusiveRetry());
      return;
    }
    stage.failQuery(
        errorFactory.apply(
            failureCount == 1
                ? message
                : "%s failed %d times: %s"
                    .formatted(stage.describeTask(attempt.getTaskIndex()), failureCount, message)));
  }

  /** The ended attempt's task is already pending; one that must run alone keeps that constraint. */
  private void retryWithoutPenalty(Attempt attempt) {
    if (attempt.isExclusive()) {
      dispatcher.scheduleRetry(attempt, 0, true);
    }
  }
}
