package dev.waybill.coordinator.scheduler.stage;

import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.scheduler.worker.WorkerState.Membership;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The space of each worker's disk that neither its files nor its attempts have reserved. */
public final class TaskReservations {
  private final Map<WorkerState, Long> unreservedBytes = new HashMap<>();

  /**
   * Starts again from the {@code availableBytes} that a new heartbeat of {@code worker} reports.
   */
  public void resetWorker(WorkerState worker, long availableBytes, Collection<Attempt> attempts) {
    unreservedBytes.put(
        worker,
        availableBytes
            - attempts.stream().mapToLong(attempt -> attempt.stage().diskGrant.taskBytes).sum());
  }

  public void removeEndedWorkers() {
    unreservedBytes.keySet().removeIf(worker -> worker.getMembership() == Membership.REMOVED);
  }

  /** Returns whether the output of one task of {@code stage} fits on {@code worker}. */
  public boolean hasSpace(StageExecution stage, WorkerState worker) {
    long taskBytes = stage.diskGrant.taskBytes;
    return taskBytes == 0 || taskBytes <= unreservedBytes.getOrDefault(worker, Long.MAX_VALUE);
  }

  public boolean allowsLaunch(StageExecution stage, WorkerState worker) {
    return stage.diskGrant.allowsLaunch()
        && (stage.diskGrant.allowsFullWorker || hasSpace(stage, worker));
  }

  void reserveTasks(StageExecution stage, WorkerState worker, int taskCount) {
    unreservedBytes.computeIfPresent(
        worker, (_, bytes) -> bytes - taskCount * stage.diskGrant.taskBytes);
  }
}
