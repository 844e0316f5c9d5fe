package dev.waybill.coordinator.scheduler;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.ScanLayout;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Assigns retries, pending tasks and speculative attempts to workers. */
final class TaskDispatcher {
  /** Rebalancing and speculation leave the remaining attempt numbers to failures. */
  private static final int MAX_OPTIONAL_ATTEMPT_COUNT = 16;

  private static final long MIN_STRAGGLER_MILLIS = 3000;
  private static final int STRAGGLER_LATENCY_FACTOR = 3;

  /** A deferred task. An exclusive retry runs alone on its worker. */
  private record Retry(Attempt failedAttempt, long dueMillis, boolean isExclusive, long sequence) {}

  private final SchedulerContext context;
  private final WorkerPool pool;
  private final TaskLauncher launcher;
  private final SchedulingPolicy policy;
  private final TreeSet<Retry> retries =
      new TreeSet<>(Comparator.comparingLong(Retry::dueMillis).thenComparingLong(Retry::sequence));
  private long retryCount;

  TaskDispatcher(SchedulerContext context, WorkerPool pool, TaskLauncher launcher) {
    this.context = context;
    this.pool = pool;
    this.launcher = launcher;
    policy = new SchedulingPolicy(context.options.fairSharePercent());
  }

  /** Runs the task of an ended attempt again after a delay, preferably on another worker. */
  void scheduleRetry(Attempt failedAttempt, long delayMillis, boolean isExclusive) {
    if (failedAttempt.stage().deferTask(failedAttempt.getTaskIndex())) {
      retries.add(
          new Retry(
              failedAttempt, context.getTickMillis() + delayMillis, isExclusive, retryCount++));
    }
  }

  /** Launches tasks until every worker's queue is full or no task is runnable. */
  void dispatchTasks(Collection<QueryExecution> queries) {
    WorkerState reservedWorker = launchRetries();
    do {
      launchPendingTasks(queries);
    } while (reclaimQueuedTasks());
    if (reservedWorker != null) {
      pool.addLoad(reservedWorker, -WorkerPool.EXCLUSIVE_WEIGHT);
    }
  }

  /** Gives idle slots a second attempt of tasks that are slow or on an unresponsive worker. */
  void speculateTasks(Collection<QueryExecution> queries) {
    for (QueryExecution query : queries) {
      for (StageState stage : query.getRunnableStages()) {
        if (findIdleWorker(null) == null) {
          return;
        }
        stage.getAttempts().forEach(this::speculateTask);
      }
    }
  }

  /**
   * Launches the retries that are due. Returns the worker, if any, that is kept from new tasks
   * until it is empty for an exclusive retry.
   */
  private @Nullable WorkerState launchRetries() {
    WorkerState reservedWorker = null;
    for (Iterator<Retry> iterator = retries.iterator(); iterator.hasNext(); ) {
      Retry retry = iterator.next();
      if (retry.dueMillis() > context.getTickMillis()) {
        break;
      }
      StageState stage = retry.failedAttempt().stage();
      int taskIndex = retry.failedAttempt().getTaskIndex();
      WorkerState worker = pool.findLeastLoaded(retry.failedAttempt().worker());
      if (!stage.isDeferred(taskIndex)) {
        iterator.remove();
      } else if (worker != null && stage.isRunnable()) {
        if (retry.isExclusive() ? worker.load == 0 : WorkerPool.hasQueueCapacity(worker)) {
          iterator.remove();
          launcher.launchTasks(
              stage,
              new int[] {taskIndex},
              worker,
              retry.isExclusive() ? WorkerPool.EXCLUSIVE_WEIGHT : getTaskWeight(stage));
        } else if (retry.isExclusive() && reservedWorker == null) {
          reservedWorker = worker;
          pool.addLoad(worker, WorkerPool.EXCLUSIVE_WEIGHT);
        }
      }
    }
    return reservedWorker;
  }

  private void launchPendingTasks(Collection<QueryExecution> queries) {
    while (true) {
      WorkerState worker = pool.findLeastLoaded(null);
      if (worker == null || !WorkerPool.hasQueueCapacity(worker)) {
        return;
      }
      StageState stage = policy.selectStage(queries);
      if (stage == null) {
        return;
      }
      launcher.launchTasks(stage, stage.selectPendingTasks(), worker, getTaskWeight(stage));
    }
  }

  /**
   * If one worker has an idle slot while another has queued tasks, makes the last of those pending
   * again. Workers start tasks in launch order, so these have not started.
   */
  private boolean reclaimQueuedTasks() {
    WorkerState busiestWorker = pool.findMostLoaded();
    WorkerState idleWorker = findIdleWorker(null);
    if (busiestWorker == null
        || idleWorker == null
        || busiestWorker.load >= WorkerPool.EXCLUSIVE_WEIGHT) {
      return false;
    }
    int reclaimedCount = 0;
    while (busiestWorker.attempts.size() > busiestWorker.entry.slotCount()) {
      Attempt attempt = busiestWorker.attempts.lastEntry().getValue();
      // A launch in progress is halved only for a scan: reduce tasks would repeat their shared
      // fetch.
      boolean isMovable =
          attempt.weight() <= WorkerPool.getQueuedWeight(busiestWorker)
              || (attempt.stage().layout instanceof ScanLayout
                  && reclaimedCount + 1 < busiestWorker.attempts.size());
      if (!isMovable
          || reclaimedCount * attempt.weight() >= WorkerPool.SLOT_WEIGHT
          || !allowsOptionalAttempt(attempt)) {
        break;
      }
      launcher.withdrawAttempt(attempt);
      reclaimedCount++;
    }
    context.addToCounter(Metric.TASKS_REBALANCED, reclaimedCount);
    return reclaimedCount > 0;
  }

  private void speculateTask(Attempt attempt) {
    WorkerState worker = findIdleWorker(attempt.worker());
    if (worker != null
        && worker != attempt.worker()
        && isStraggler(attempt)
        && allowsOptionalAttempt(attempt)) {
      context.addToCounter(Metric.TASKS_SPECULATED, 1);
      launcher.launchTasks(
          attempt.stage(), new int[] {attempt.getTaskIndex()}, worker, attempt.weight());
    }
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
          ageMillis
              > STRAGGLER_LATENCY_FACTOR
                  * attempt.stage().counters.getMeanLatencyMillis().orElse(ageMillis);
    };
  }

  private static boolean allowsOptionalAttempt(Attempt attempt) {
    StageState stage = attempt.stage();
    return !attempt.isExclusive()
        && stage.isRunnable()
        && stage.getAttempts(attempt.getTaskIndex()).size() == 1
        && stage.getAttemptCount(attempt.getTaskIndex()) < MAX_OPTIONAL_ATTEMPT_COUNT;
  }

  private @Nullable WorkerState findIdleWorker(@Nullable WorkerState avoidedWorker) {
    WorkerState worker = pool.findLeastLoaded(avoidedWorker);
    return worker != null && WorkerPool.hasIdleSlot(worker) ? worker : null;
  }

  private static long getTaskWeight(StageState stage) {
    return WorkerPool.SLOT_WEIGHT / stage.layout.getTasksPerLaunch();
  }
}
