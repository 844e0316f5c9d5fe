package dev.waybill.coordinator.scheduler.stage;

import dev.waybill.coordinator.planning.PlannedStage;
import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.query.StagePhase;
import dev.waybill.coordinator.record.StageSummary;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.protocol.message.TaskReport;
import dev.waybill.storage.store.ObjectStores;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds a stage of one query's plan to the {@link StageExecution} that computes it, and sums the
 * costs of its attempts.
 */
public final class StageConsumer {
  public final ConsumingQuery query;
  public final PlannedStage plan;
  public final StageExecution stage;

  private final StageSummary.Builder costs;
  private final StagePhase phase;

  /** Whether the scanned bytes that are not downloaded come from a cache. */
  private final boolean readsThroughCache;

  /** The latest counters of the running attempts that have reported any. */
  private final Map<Attempt, TaskReport.Success> progressByAttempt = new LinkedHashMap<>();

  /** Continues from {@code summary}, which is logged or comes from {@link #describeStage}. */
  public StageConsumer(
      ConsumingQuery query, PlannedStage plan, StageExecution stage, StageSummary summary) {
    this.query = query;
    this.plan = plan;
    this.stage = stage;
    phase =
        query.getPlan().stages().getLast().stage().output() instanceof StageOutput.Cache
            ? StagePhase.FILL
            : findPhase(plan);
    costs = summary.toBuilder().clearTail().setPhase(phase.ordinal());
    readsThroughCache =
        plan.stage().findNodes(Scan.class).stream()
            .allMatch(scan -> scan.buckets() != null || ObjectStores.isRemote(scan.table().uri()));
  }

  /** Returns the summary of a stage that has not started. */
  public static StageSummary.Builder describeStage(PlannedStage stage) {
    return StageSummary.newBuilder()
        .setPlanStageId(stage.getId().value())
        .addAllInputStageIds(stage.inputStageIds().stream().map(PlanStageId::value).toList())
        .addAllTableNames(
            stage.stage().findNodes(Scan.class).stream().map(Scan::tableName).distinct().toList())
        .addAllOperatorNames(
            stage.stage().findNodes(PlanNode.class).stream()
                .map(node -> node.getClass().getSimpleName())
                .toList())
        .setPhase(findPhase(stage).ordinal())
        .setPlannedValueCount(stage.work().valueCount())
        .setPlannedCost(stage.work().cost())
        .setPlannedSortedRowCount(stage.work().sortedRowCount())
        .setOutputPartitionCount(stage.stage().output().partitionCount());
  }

  private static StagePhase findPhase(PlannedStage stage) {
    if (stage.readsBuckets()) {
      return StagePhase.BUCKET;
    }
    return stage.scanLayout() == null ? StagePhase.SHUFFLE : StagePhase.SCAN;
  }

  public StagePhase getPhase() {
    return phase;
  }

  public long getTaskNanos() {
    return costs.getTaskNanos();
  }

  void addAttempts(int count) {
    costs.setAttemptCount(costs.getAttemptCount() + count);
  }

  public void recordFailure() {
    costs.setFailedAttemptCount(costs.getFailedAttemptCount() + 1);
  }

  /** Charges the CPU time since the attempt's previous counters, and returns those. */
  TaskReport.Success recordProgress(Attempt attempt, TaskReport.Success counters) {
    TaskReport.Success previous =
        Objects.requireNonNullElse(
            progressByAttempt.put(attempt, counters), TaskReport.Success.getDefaultInstance());
    costs.setCpuNanos(costs.getCpuNanos() + counters.getCpuNanos() - previous.getCpuNanos());
    return previous;
  }

  /** Returns the latest counters of {@code attempt}, unless it has none or was accepted. */
  TaskReport.@Nullable Success onAttemptEnded(Attempt attempt) {
    TaskReport.Success progress = progressByAttempt.remove(attempt);
    if (progress != null && query.hasEnded()) {
      // No later attempt of the task will count these.
      addCounters(costs, progress, true);
    }
    return progress;
  }

  long computeCachedBytes(TaskReport.Success counters) {
    return readsThroughCache
        ? Math.max(0, counters.getScannedBytes() - counters.getDownloadedBytes())
        : 0;
  }

  /** Times include recomputation; byte counts only the first success of a task. */
  void recordSuccess(Attempt attempt, TaskReport.Success success, boolean isFirstSuccess) {
    progressByAttempt.remove(attempt);
    addCounters(costs, success, isFirstSuccess);
    costs.setRecomputedTaskCount(costs.getRecomputedTaskCount() + (isFirstSuccess ? 0 : 1));
  }

  public StageSummary createSummary(long wallClockMillis) {
    StageSummary.Builder summary =
        costs
            .clone()
            .mergeFrom(stage.counters.createSummary(wallClockMillis))
            .setRunningTaskCount(stage.isRequested() ? stage.tasks.getRunningCount() : 0);
    for (TaskReport.Success progress : progressByAttempt.values()) {
      addCounters(summary, progress, true);
      summary.setOutputRowCount(summary.getOutputRowCount() + progress.getOutputRowCount());
    }
    long elapsedMillis = Math.max(0, wallClockMillis - summary.getStartTimeMillis());
    summary
        .getTailBuilder()
        .addAllTasks(
            StageTailRecorder.selectLongestTasks(
                progressByAttempt.entrySet().stream()
                    .map(entry ->
                        StageTailRecorder.describeTask(
                                entry.getKey(), entry.getValue(), elapsedMillis)
                            .setIsRunning(true)
                            .build())));
    return summary.build();
  }

  private void addCounters(
      StageSummary.Builder summary, TaskReport.Success counters, boolean countsVolume) {
    summary
        .setTimedAttemptCount(summary.getTimedAttemptCount() + 1)
        .setTaskNanos(summary.getTaskNanos() + counters.getElapsedNanos())
        .setMaxTaskNanos(Math.max(summary.getMaxTaskNanos(), counters.getElapsedNanos()));
    List<Long> threadMicros =
        ProfileNumbers.addLists(summary.getThreadMicrosList(), counters.getThreadMicrosList());
    List<Long> slotMicros =
        ProfileNumbers.addLists(summary.getSlotMicrosList(), counters.getSlotMicrosList());
    summary.clearThreadMicros().addAllThreadMicros(threadMicros);
    summary.clearSlotMicros().addAllSlotMicros(slotMicros);
    if (!countsVolume) {
      return;
    }
    summary
        .setShuffleReadBytes(summary.getShuffleReadBytes() + counters.getShuffleReadBytes())
        .setSpilledBytes(summary.getSpilledBytes() + counters.getSpilledBytes())
        .setScannedBytes(summary.getScannedBytes() + counters.getScannedBytes())
        .setDownloadedBytes(summary.getDownloadedBytes() + counters.getDownloadedBytes())
        .setCachedBytes(summary.getCachedBytes() + computeCachedBytes(counters));
    for (int index = 0; index < counters.getOperatorCountersCount(); index++) {
      if (index == summary.getOperatorCountersCount()) {
        summary.addOperatorCounters(0);
      }
      summary.setOperatorCounters(
          index, summary.getOperatorCounters(index) + counters.getOperatorCounters(index));
    }
  }
}
