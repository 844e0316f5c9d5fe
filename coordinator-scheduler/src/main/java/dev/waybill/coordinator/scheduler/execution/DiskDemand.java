package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.StageState;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;

/**
 * The disk space of one running query's shuffles. A stage's size is extrapolated from its finished
 * tasks, because the planner's estimates can be wrong by orders of magnitude.
 *
 * @param runningStages the stages that lack outputs, including shared ones
 * @param heldBytes the outputs that exist and are needed
 * @param remainingBytes the missing outputs of the measured stages
 * @param nextStageBytes what a further shuffle would need beyond those two, if it were as large as
 *     its inputs
 */
record DiskDemand(
    QueryExecution query,
    List<StageExecution> runningStages,
    long heldBytes,
    long remainingBytes,
    long nextStageBytes) {
  static DiskDemand measureQuery(QueryExecution query) {
    List<StageExecution> neededStages =
        query.getConsumers().stream()
            .map(consumer -> consumer.stage)
            .filter(StageExecution::isRequested)
            .toList();
    List<StageExecution> runningStages =
        Lists.filter(neededStages, stage -> stage.getState() == StageState.RUNNING);
    long heldBytes = 0;
    long remainingBytes = 0;
    long nextStageBytes = 0;
    for (StageExecution stage : neededStages) {
      long totalBytes = getMeanTaskBytes(stage) * stage.outputs.getTaskCount();
      heldBytes += getHeldBytes(stage);
      remainingBytes += getRemainingBytes(stage);
      // An input is released before the next stage starts.
      boolean isConsumed = runningStages.stream().anyMatch(reader -> reader.inputs.contains(stage));
      nextStageBytes += isConsumed ? -totalBytes : totalBytes;
    }
    return new DiskDemand(
        query,
        runningStages,
        heldBytes,
        remainingBytes,
        nextStageBytes > 0 && query.hasUnstartedShuffle() ? nextStageBytes : 0);
  }

  long getTotalBytes() {
    return heldBytes + remainingBytes;
  }

  /** Returns whether the output size of a task of {@code stage} is known. */
  static boolean isMeasured(StageExecution stage) {
    return stage.plan.writesResult() || stage.counters.extrapolateOutputBytes().isPresent();
  }

  static long getHeldBytes(StageExecution stage) {
    return getMeanTaskBytes(stage) * stage.outputs.getOutputCount();
  }

  static long getRemainingBytes(StageExecution stage) {
    return getMeanTaskBytes(stage) * stage.outputs.getTaskCount() - getHeldBytes(stage);
  }

  /** Returns 0 for a stage that writes to the store or is not measured. */
  static long getMeanTaskBytes(StageExecution stage) {
    return stage.plan.writesResult()
        ? 0
        : (long)
            (stage.counters.extrapolateOutputBytes().orElse(0)
                / Math.max(1, stage.outputs.getTaskCount()));
  }
}
