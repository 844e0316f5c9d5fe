package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.QueryExecution;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.PendingTasks;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Launches the tasks of short queries on workers whose slots are all held by long tasks.
 *
 * <p>Such a worker's queue does not advance, so {@link TaskDispatcher} sends it nothing. The worker
 * shares its cores by time, however, and can run a short task beside the long ones. A query is
 * short until it needs more time per slot than the worker's oldest task, and has at most one such
 * launch on each worker.
 */
public final class ShortQueryDispatcher {
  private static final long LONG_ATTEMPT_MILLIS = 500;
  private static final long MIN_TASK_MILLIS_PER_SLOT = 1000;

  /** The speed of a fast scan, for a stage without a finished task. */
  private static final long ASSUMED_NANOS_PER_BYTE = 5;

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final WorkerPool pool;
  private final TaskLauncher launcher;

  /** A worker whose slots are all held by long attempts, and the running time of the oldest. */
  private record StalledWorker(WorkerState worker, long attemptNanos) {}

  /** As of the last tick. */
  private List<StalledWorker> stalledWorkers = List.of();

  /** A query is considered once per tick, and when it has a new stage. */
  private final Set<StageExecution> visitedStages = new HashSet<>();

  public ShortQueryDispatcher(
      SchedulerContext context, WorkerRegistry workers, WorkerPool pool, TaskLauncher launcher) {
    this.context = context;
    this.workers = workers;
    this.pool = pool;
    this.launcher = launcher;
  }

  public void onTick() {
    visitedStages.clear();
    stalledWorkers =
        workers.getWorkers().stream()
            .filter(this::isStalled)
            .sorted(Comparator.comparingLong(worker -> worker.getLoad()))
            .map(worker -> new StalledWorker(worker, estimateOldestAttemptNanos(worker)))
            .toList();
  }

  public void dispatchTasks(Collection<QueryExecution> queries) {
    if (!stalledWorkers.isEmpty()) {
      queries.forEach(this::dispatchTasks);
    }
  }

  private void dispatchTasks(QueryExecution query) {
    if (!visitedStages.addAll(query.getRunnableStages())
        || !launcher.shares.allowsAdditionalLaunch(query)) {
      return;
    }
    long nanosPerSlot =
        (query.getTaskNanos() + estimatePendingTaskNanos(query))
            / workers.getClusterShape().slotCount();
    Set<WorkerState> usedWorkers =
        query.getRunnableStages().stream()
            .flatMap(stage -> stage.tasks.getAttempts().stream())
            .map(Attempt::worker)
            .collect(Collectors.toSet());
    for (StalledWorker stalled : stalledWorkers) {
      WorkerState worker = stalled.worker();
      if (nanosPerSlot > stalled.attemptNanos()
          || usedWorkers.contains(worker)
          || !isActive(worker)
          || worker.getLoad() >= WorkerPool.EXCLUSIVE_WEIGHT) {
        continue;
      }
      launchTasks(query, worker);
    }
  }

  /**
   * Returns the remaining time of the runnable stages. One launch of each long query would keep the
   * queues too full for {@link TaskDispatcher} to prefer the oldest.
   */
  private static long estimatePendingTaskNanos(QueryExecution query) {
    return query.getRunnableStages().stream()
        .mapToLong(stage ->
            stage.tasks.getPendingTasks().countTasks()
                * stage
                    .counters
                    .getMeanTaskNanos()
                    .orElse(
                        ASSUMED_NANOS_PER_BYTE
                            * stage.layout.getInputBytes()
                            / Math.max(1, stage.layout.getTaskCount())))
        .sum();
  }

  private void launchTasks(QueryExecution query, WorkerState worker) {
    for (StageExecution stage : query.getRunnableStages()) {
      PendingTasks pendingTasks = stage.tasks.getPendingTasks();
      for (long cacheId : pendingTasks.getCacheIds()) {
        if (worker.equals(
            Objects.requireNonNullElse(pool.findPreferredWorker(stage.layout, cacheId), worker))) {
          int[] taskIndexes = pendingTasks.selectFirstTasks(cacheId);
          if (taskIndexes.length > 0) {
            launcher.launchTasks(stage, taskIndexes, worker);
            return;
          }
        }
      }
    }
  }

  /**
   * The attempts of a worker take turns. Counting their whole age would make every query short once
   * enough of them have an additional launch (journal/uneven-hosts.md).
   */
  private long estimateOldestAttemptNanos(WorkerState worker) {
    long ageMillis =
        context.getTickMillis()
            - launcher.getAttempts(worker).firstEntry().getValue().launchMillis();
    return TimeUnit.MILLISECONDS.toNanos(
        Math.max(
            MIN_TASK_MILLIS_PER_SLOT,
            ageMillis * worker.entry.slotCount() * WorkerPool.SLOT_WEIGHT / worker.getLoad()));
  }

  private boolean isActive(WorkerState worker) {
    return worker.getStatus(context.getTickMillis()) == WorkerInfo.Status.ACTIVE;
  }

  private boolean isStalled(WorkerState worker) {
    long longLoad =
        launcher.getAttempts(worker).values().stream()
            .takeWhile(
                attempt -> context.getTickMillis() - attempt.launchMillis() >= LONG_ATTEMPT_MILLIS)
            .mapToLong(launcher::getEffectiveWeight)
            .sum();
    return longLoad >= worker.entry.slotCount() * WorkerPool.SLOT_WEIGHT;
  }
}
