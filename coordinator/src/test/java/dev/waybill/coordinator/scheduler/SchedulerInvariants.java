package dev.waybill.coordinator.scheduler;

import dev.waybill.metadata.WorkerEntry;

/** Checks that the scheduler's redundant views of tasks and workers agree. */
public final class SchedulerInvariants {
  private SchedulerInvariants() {}

  public static void verify(Scheduler scheduler) {
    int attemptCount = 0;
    for (WorkerState worker : scheduler.workers.getWorkers()) {
      long load = 0;
      for (Attempt attempt : worker.attempts.values()) {
        load += attempt.weight();
        attemptCount++;
      }
      require(load == worker.load, "a worker's load differs from the weight of its attempts");
    }
    for (QueryExecution query : scheduler.queries.getExecutions()) {
      for (StageState stage : query.getStages()) {
        attemptCount -= verifyStage(stage, scheduler.workers);
      }
    }
    require(attemptCount == 0, "workers and stages hold different attempts");
  }

  /** Returns the stage's attempt count. */
  private static int verifyStage(StageState stage, WorkerRegistry workers) {
    int attemptCount = 0;
    for (int taskIndex = 0; taskIndex < stage.layout.getTaskCount(); taskIndex++) {
      int runningCount = stage.getAttempts(taskIndex).size();
      int stateCount =
          (stage.isPending(taskIndex) ? 1 : 0)
              + (stage.isDeferred(taskIndex) ? 1 : 0)
              + Math.min(1, runningCount)
              + (stage.outputs.hasOutput(taskIndex) ? 1 : 0);
      require(stateCount == 1, "a task is not in exactly one state");
      require(runningCount <= (stage.isNeeded ? 2 : 0), "a task has too many attempts");
      attemptCount += runningCount;
    }
    if (stage.outputs.isPublished()) {
      require(stage.outputs.isComplete(), "a published stage lacks an output");
      for (WorkerEntry writer : stage.outputs.getPublishedTable().locations().getWorkers()) {
        require(
            workers.findWorker(writer.workerId()) != null,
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
