package dev.waybill.coordinator.scheduler;

import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.StageState;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import java.util.List;

/** Checks that the scheduler's redundant views of tasks and workers agree. */
public final class SchedulerInvariants {
  private SchedulerInvariants() {}

  public static void verify(Scheduler scheduler) {
    int attemptCount = 0;
    for (WorkerState worker : scheduler.workers.getWorkers()) {
      long load = 0;
      for (Attempt attempt : scheduler.launcher.getAttempts(worker).values()) {
        load += scheduler.launcher.getEffectiveWeight(attempt);
        attemptCount++;
      }
      require(load == worker.getLoad(), "a worker's load differs from the weight of its attempts");
    }
    for (StageExecution stage : scheduler.stages.getStages()) {
      attemptCount -= verifyStage(stage, scheduler.workers);
    }
    require(attemptCount == 0, "workers and stages hold different attempts");
  }

  /** Returns the ids of the stages that the scheduler holds. */
  public static List<StageId> listStageIds(Scheduler scheduler) {
    return scheduler.stages.getStages().stream().map(stage -> stage.id).toList();
  }

  public static List<String> listLoggedWaveIds(Scheduler scheduler) {
    return scheduler.context.state.getWaves().listWaves().stream()
        .map(wave -> wave.getPlan().getQueryId())
        .toList();
  }

  public static long countOutputScans(Scheduler scheduler) {
    return scheduler.stages.getStages().stream()
        .mapToLong(stage -> stage.outputs.getScanCount())
        .sum();
  }

  /** Returns the stage's attempt count. */
  private static int verifyStage(StageExecution stage, WorkerRegistry workers) {
    int attemptCount = 0;
    for (int taskIndex = 0; taskIndex < stage.layout.getTaskCount(); taskIndex++) {
      int runningCount = stage.tasks.getAttempts(taskIndex).size();
      int stateCount =
          (stage.tasks.getPendingTasks().containsTask(taskIndex) ? 1 : 0)
              + (stage.tasks.getPendingTasks().isBlocked(taskIndex) ? 1 : 0)
              + (stage.tasks.isDeferred(taskIndex) ? 1 : 0)
              + Math.min(1, runningCount)
              + (stage.outputs.hasOutput(taskIndex) ? 1 : 0);
      require(
          stateCount == (taskIndex < stage.outputs.getTaskCount() ? 1 : 0),
          "a task is not in exactly one state");
      require(
          runningCount <= (stage.getState().isNeeded() ? 2 : 0), "a task has too many attempts");
      attemptCount += runningCount;
    }
    require(
        stage.getState().isNeeded() == stage.isRequested(),
        "a stage's state differs from the needs of its consumers");
    require(
        !stage.getState().isNeeded()
            || (stage.getState() == StageState.RUNNING) != stage.outputs.isComplete(),
        "a stage's state differs from its outputs");
    if (stage.outputs.isPublished()) {
      require(stage.outputs.isComplete(), "a published stage lacks an output");
      for (WorkerEntry writer : stage.outputs.getPublishedTable().locations().getWorkers()) {
        require(
            writer.isStoreHolder() || workers.findWorker(writer.workerId()) != null,
            "a published table names a removed worker");
      }
    }
    return attemptCount;
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new AssertionError(message);
    }
  }
}
