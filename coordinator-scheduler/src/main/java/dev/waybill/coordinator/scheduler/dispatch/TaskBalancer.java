package dev.waybill.coordinator.scheduler.dispatch;

import com.google.common.collect.Iterables;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.CacheLayout;
import dev.waybill.coordinator.planning.ScanLayout;
import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.QueryExecution;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.PendingTasks;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.scheduler.worker.WorkerState.Exclusion;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.TaskMessages;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds work for the slots that remain idle after {@link TaskDispatcher} has run: tasks that wait
 * for a busy preferred worker, tasks in another worker's queue, and second attempts of slow tasks.
 */
public final class TaskBalancer {
  /** Rebalancing and speculation leave the remaining attempt numbers to failures. */
  private static final int MAX_OPTIONAL_ATTEMPT_COUNT = 48;

  private static final int MAX_OPTIONAL_BUCKET_ATTEMPT_COUNT = 3;
  private static final long MIN_PREEMPTED_MILLIS = 1000;
  private static final long MIN_STRAGGLER_MILLIS = 3000;
  private static final int STRAGGLER_LATENCY_FACTOR = 3;

  private final SchedulerContext context;
  private final WorkerPool pool;
  private final TaskLauncher launcher;

  public TaskBalancer(SchedulerContext context, WorkerPool pool, TaskLauncher launcher) {
    this.context = context;
    this.pool = pool;
    this.launcher = launcher;
  }

  /** Moves tasks that have not started to idle slots. */
  void balanceTasks(Collection<QueryExecution> queries) {
    if (pool.findIdleWorker(null) == null) {
      return;
    }
    // A task without a preferred worker costs nothing to move, so those go first.
    moveQueuedTasks(attempt -> !isOnPreferredWorker(attempt));
    queries.forEach(query -> query.getRunnableStages().forEach(this::stealPendingTasks));
    moveQueuedTasks(attempt ->
        !isOnPreferredWorker(attempt) || allowsStealing(attempt.stage()) || isBlockedFill(attempt));
  }

  /** Withdraws the long-queued tasks of pools that exceed their share, which block other pools. */
  public void preemptQueuedTasks() {
    for (WorkerState worker : pool.listBackloggedWorkers()) {
      launcher.getAttempts(worker).values().stream()
          .skip(2L * worker.entry.slotCount())
          .filter(attempt ->
              context.getTickMillis() - attempt.launchMillis() >= MIN_PREEMPTED_MILLIS
                  && launcher.shares.exceedsShare(attempt.consumer().query)
                  && allowsOptionalAttempt(attempt))
          .toList()
          .forEach(launcher::withdrawAttempt);
    }
  }

  /** Withdraws the attempts that a worker has not started when it begins to drain or lag. */
  public void withdrawQueuedTasks(WorkerState worker) {
    if (pool.findLeastLoadedMatch(candidate -> candidate != worker) == null) {
      return;
    }
    Set<AttemptId> runningIds =
        worker.getHeartbeat().getRunningTasksList().stream()
            .map(TaskMessages::decodeAttemptId)
            .collect(Collectors.toSet());
    launcher.getAttempts(worker).values().stream()
        .skip(worker.entry.slotCount())
        .filter(attempt -> !runningIds.contains(attempt.id()))
        .toList()
        .forEach(launcher::withdrawAttempt);
  }

  /**
   * Gives idle slots a second attempt of tasks that are slow or on an unresponsive worker. A night
   * has no idle slot, so a lagging worker's tasks, and scans for which other queries wait, also
   * join a full queue.
   */
  public void speculateTasks(Collection<QueryExecution> queries) {
    for (QueryExecution query : queries) {
      for (StageExecution stage :
          Iterables.concat(query.getRunnableStages(), query.getRunnableBucketStages())) {
        boolean isAwaitedScan = query.hasDependents && stage.layout instanceof ScanLayout;
        for (Attempt attempt : stage.tasks.getAttempts()) {
          boolean isUrgent =
              attempt.worker().isLagging
                  ? !stage.plan.readsBuckets()
                  : isAwaitedScan && !stage.tasks.getPendingTasks().hasLaunchableTask();
          if (isUrgent || pool.findIdleWorker(null) != null) {
            speculateTask(attempt, isUrgent);
          }
        }
      }
    }
  }

  private void stealPendingTasks(StageExecution stage) {
    PendingTasks pendingTasks = stage.tasks.getPendingTasks();
    while (pendingTasks.hasLaunchableTask() && allowsStealing(stage)) {
      WorkerState worker = findIdleWorker(stage, _ -> true);
      if (worker == null) {
        return;
      }
      long cacheId =
          pendingTasks.getCacheIds().stream()
              .filter(candidate -> pendingTasks.selectLastTask(candidate) >= 0)
              .max(Comparator.comparingInt(pendingTasks::countTasks))
              .orElseThrow();
      if (!launcher.launchTasks(stage, new int[] {pendingTasks.selectLastTask(cacheId)}, worker)) {
        return;
      }
      context.addToCounter(Metric.TASKS_STOLEN, 1);
    }
  }

  private void moveQueuedTasks(Predicate<Attempt> isMovable) {
    for (WorkerState busyWorker : pool.listBackloggedWorkers()) {
      while (true) {
        if (pool.findIdleWorker(null) == null) {
          return;
        }
        if (!moveLastLaunch(busyWorker, isMovable)) {
          break;
        }
      }
    }
  }

  /** A worker with a full disk is often idle, but takes no further task that writes to it. */
  private @Nullable WorkerState findIdleWorker(
      StageExecution stage, Predicate<WorkerState> isAllowed) {
    WorkerState worker =
        pool.findLeastLoadedMatch(candidate ->
            isAllowed.test(candidate)
                && (!WorkerPool.hasIdleSlot(candidate)
                    || launcher.disks.hasSpareSpace(stage, candidate)));
    return worker != null && WorkerPool.hasIdleSlot(worker) ? worker : null;
  }

  /**
   * Workers start tasks in launch order, so the last ones have not started. Tasks on buckets stay
   * with their owner, and do not hold back the tasks before them.
   */
  private boolean moveLastLaunch(WorkerState busyWorker, Predicate<Attempt> isMovable) {
    List<Attempt> movedAttempts = new ArrayList<>();
    int remainingCount = busyWorker.getAttemptCount();
    long queuedWeight = WorkerPool.getQueuedWeight(busyWorker);
    for (Attempt attempt : launcher.getAttempts(busyWorker).sequencedValues().reversed()) {
      StageExecution stage = attempt.stage();
      if (remainingCount <= busyWorker.entry.slotCount()) {
        break;
      } else if (!stage.plan.readsBuckets()) {
        // A running launch is halved only for a scan: reduce tasks would repeat their shared fetch.
        boolean isQueued =
            attempt.weight() <= queuedWeight
                || (stage.layout instanceof ScanLayout
                    && movedAttempts.size() + 1 < remainingCount);
        if (!isQueued
            || (!movedAttempts.isEmpty() && !movedAttempts.getLast().stage().equals(stage))
            || movedAttempts.size() == stage.layout.getTasksPerLaunch()
            || !isMovable.test(attempt)
            || !allowsOptionalAttempt(attempt)) {
          break;
        }
        movedAttempts.addFirst(attempt);
      }
      remainingCount--;
      queuedWeight -= attempt.weight();
    }
    if (movedAttempts.isEmpty()) {
      return false;
    }
    StageExecution stage = movedAttempts.getLast().stage();
    WorkerState idleWorker = findIdleWorker(stage, _ -> true);
    if (idleWorker == null) {
      return false;
    }
    for (Attempt attempt : movedAttempts.reversed()) {
      launcher.withdrawAttempt(attempt);
      context.addToCounter(
          isOnPreferredWorker(attempt) ? Metric.TASKS_STOLEN : Metric.TASKS_REBALANCED, 1);
    }
    return launcher.launchTasks(
        stage, movedAttempts.stream().mapToInt(Attempt::getTaskIndex).toArray(), idleWorker);
  }

  private boolean isOnPreferredWorker(Attempt attempt) {
    long cacheId = attempt.stage().layout.getPreferredCacheId(attempt.getTaskIndex());
    return attempt.worker().equals(pool.findPreferredWorker(attempt.stage().layout, cacheId));
  }

  /** One long task would otherwise delay each wave that starts meanwhile by the steal delay. */
  private boolean isBlockedFill(Attempt attempt) {
    Attempt oldest = launcher.getAttempts(attempt.worker()).firstEntry().getValue();
    return attempt.stage().layout instanceof CacheLayout layout
        && context.getTickMillis() - oldest.launchMillis() >= layout.getStealDelayMillis();
  }

  private static boolean allowsStealing(StageExecution stage) {
    return stage.getMillisInState() >= stage.layout.getStealDelayMillis();
  }

  private void speculateTask(Attempt attempt, boolean isUrgent) {
    if (!isStraggler(attempt)) {
      return;
    }
    WorkerState worker = findSecondWorker(attempt);
    if (worker == null && isUrgent && allowsOptionalAttempt(attempt)) {
      worker =
          pool.findLeastLoadedMatch(candidate ->
              candidate != attempt.worker()
                  && !candidate.isLagging
                  && candidate.getLoad() < WorkerPool.EXCLUSIVE_WEIGHT
                  && launcher.disks.hasSpareSpace(attempt.stage(), candidate));
    }
    if (worker != null
        && (allowsOptionalAttempt(attempt) || allowsBucketCopy(attempt, worker))
        && launcher.shares.allowsLaunch(attempt.stage())) {
      context.addToCounter(Metric.TASKS_SPECULATED, 1);
      launcher.launchTasks(attempt.stage(), new int[] {attempt.getTaskIndex()}, worker);
    }
  }

  /** Prefers another zone, because the cause of the delay may be the zone's. */
  private @Nullable WorkerState findSecondWorker(Attempt attempt) {
    String zone = attempt.worker().getZone();
    WorkerState remoteWorker =
        zone.isEmpty()
            ? null
            : findIdleWorker(attempt.stage(), worker -> !worker.getZone().equals(zone));
    return remoteWorker != null
        ? remoteWorker
        : findIdleWorker(attempt.stage(), worker -> worker != attempt.worker());
  }

  private boolean isStraggler(Attempt attempt) {
    long ageMillis = context.getTickMillis() - attempt.launchMillis();
    if (ageMillis < MIN_STRAGGLER_MILLIS) {
      return false;
    }
    // The task of a disconnected worker may have crashed it, so the retry policy decides.
    return switch (attempt.worker().getStatus(context.getTickMillis())) {
      case DISCONNECTED -> false;
      case SUSPECTED -> true;
      case ACTIVE, EXCLUDED, DRAINING ->
          attempt.worker().isSuspect(context.getTickMillis())
              || attempt.worker().hasExclusion(Exclusion.LAGGING, context.getTickMillis())
              || ageMillis
                  > STRAGGLER_LATENCY_FACTOR
                      * attempt.stage().counters.getMeanLatencyMillis().orElse(ageMillis);
    };
  }

  private static boolean allowsOptionalAttempt(Attempt attempt) {
    return !attempt.stage().plan.readsBuckets()
        && allowsAttempt(attempt, MAX_OPTIONAL_ATTEMPT_COUNT);
  }

  /** The second attempt copies the bucket. */
  private static boolean allowsBucketCopy(Attempt attempt, WorkerState worker) {
    return worker.getCacheId() != TaskLayout.NO_CACHE_ID
        && allowsAttempt(attempt, MAX_OPTIONAL_BUCKET_ATTEMPT_COUNT);
  }

  private static boolean allowsAttempt(Attempt attempt, int maxAttemptCount) {
    StageExecution stage = attempt.stage();
    return !attempt.isExclusive()
        && stage.isRunnable()
        && stage.tasks.getAttempts(attempt.getTaskIndex()).size() == 1
        && stage.tasks.getAttemptCount(attempt.getTaskIndex()) < maxAttemptCount;
  }
}
