package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.planning.ScanLayout;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.QueryExecution;
import dev.waybill.coordinator.scheduler.health.LaggingWorkers;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.PendingTasks;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.protocol.message.TaskReport;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Assigns retries and pending tasks to workers that have room in their queues. */
public final class TaskDispatcher {
  /** A deferred task. An exclusive retry runs alone on its worker. */
  private record Retry(Attempt failedAttempt, long dueMillis, boolean isExclusive, long sequence) {}

  private static final int MAX_OWNER_ATTEMPT_COUNT = 4;

  private final SchedulerContext context;
  private final WorkerPool pool;
  private final TaskLauncher launcher;
  private final TaskBalancer balancer;
  private final SchedulingPolicy policy;
  private final BucketDispatcher buckets;
  private final LaggingWorkers laggingWorkers;
  private final SpeedSampler speedSampler;
  private final TreeSet<Retry> retries =
      new TreeSet<>(Comparator.comparingLong(Retry::dueMillis).thenComparingLong(Retry::sequence));
  private long retryCount;

  public TaskDispatcher(
      SchedulerContext context,
      WorkerRegistry workers,
      WorkerPool pool,
      TaskLauncher launcher,
      TaskBalancer balancer) {
    this.context = context;
    this.pool = pool;
    this.launcher = launcher;
    this.balancer = balancer;
    buckets = new BucketDispatcher(context, pool, launcher);
    laggingWorkers = new LaggingWorkers(context, workers, launcher.placement.speeds);
    speedSampler = new SpeedSampler(launcher.placement.speeds);
    policy = new SchedulingPolicy(context.options.fairSharePercent(), workers::getLossesPerSecond);
  }

  /** Runs the task of an ended attempt again after a delay, preferably on another worker. */
  void scheduleRetry(Attempt failedAttempt, long delayMillis, boolean isExclusive) {
    failedAttempt.worker().isQueueAdvancing = false;
    if (failedAttempt.stage().tasks.deferTask(failedAttempt.getTaskIndex())) {
      retries.add(
          new Retry(
              failedAttempt, context.getTickMillis() + delayMillis, isExclusive, retryCount++));
    }
  }

  void onAttemptSucceeded(Attempt attempt, TaskReport.Success success) {
    if (!attempt.worker().hasExclusion(WorkerState.Exclusion.LAGGING, context.getTickMillis())) {
      speedSampler.recordSuccess(attempt, success);
    }
    WorkerPool.recordSuccess(attempt.worker());
  }

  public void onTick() {
    laggingWorkers
        .reviseExclusions(launcher.placement.getSpareDiskShare())
        .forEach(balancer::withdrawQueuedTasks);
  }

  /** Launches tasks until every worker's queue is full or no task is runnable. */
  public void dispatchTasks(Collection<QueryExecution> queries) {
    WorkerState reservedWorker = launchRetries();
    launcher.shares.dispatchInTurns(
        () -> buckets.dispatchTasks(queries, () -> launchPendingTasks(queries)));
    balancer.balanceTasks(queries);
    if (reservedWorker != null) {
      pool.addLoad(reservedWorker, 0, -WorkerPool.EXCLUSIVE_WEIGHT);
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
      StageExecution stage = retry.failedAttempt().stage();
      int taskIndex = retry.failedAttempt().getTaskIndex();
      WorkerState worker = findRetryWorker(retry.failedAttempt());
      if (!stage.tasks.isDeferred(taskIndex)) {
        iterator.remove();
      } else if (!retry.isExclusive()
          && (retry.failedAttempt().worker().getMembership() == WorkerState.Membership.REMOVED
              || (worker == null && stage.plan.readsBuckets()))) {
        // A pending task is launched, and fetches, together with its neighbors. It can also be
        // stolen from an excluded owner.
        iterator.remove();
        stage.tasks.resumeTask(taskIndex);
      } else if (worker != null && stage.isRunnable()) {
        if (retry.isExclusive()
            ? worker.getAttemptCount() == 0 && worker != reservedWorker
            : WorkerPool.hasQueueCapacity(worker)) {
          iterator.remove();
          launcher.launchTasks(
              stage,
              new int[] {taskIndex},
              worker,
              retry.isExclusive()
                  ? WorkerPool.EXCLUSIVE_WEIGHT
                  : TaskLauncher.getTaskWeight(stage));
        } else if (retry.isExclusive() && reservedWorker == null) {
          reservedWorker = worker;
          pool.addLoad(worker, 0, WorkerPool.EXCLUSIVE_WEIGHT);
        }
      }
    }
    return reservedWorker;
  }

  /**
   * A task that reads buckets leaves their owner only after repeated failures, because no other
   * worker has them.
   */
  private @Nullable WorkerState findRetryWorker(Attempt failedAttempt) {
    StageExecution stage = failedAttempt.stage();
    return stage.plan.readsBuckets()
            && stage.tasks.getAttemptCount(failedAttempt.getTaskIndex()) < MAX_OWNER_ATTEMPT_COUNT
        ? buckets.findOwner(stage, failedAttempt.getTaskIndex())
        : pool.findLeastLoaded(failedAttempt.worker());
  }

  private void launchPendingTasks(Collection<QueryExecution> queries) {
    Set<StageExecution> skippedStages = new HashSet<>();
    while (true) {
      WorkerState worker = pool.findLeastLoaded(null);
      if (worker == null || !WorkerPool.hasQueueCapacity(worker)) {
        return;
      }
      StageExecution stage = policy.selectStage(queries, skippedStages);
      if (stage == null) {
        return;
      }
      int firstIndex = stage.tasks.getPendingTasks().findFirstTask();
      // A worker that has a full disk or lacks an input is idle, and so the least loaded.
      WorkerState spaciousWorker =
          pool.findLeastLoadedMatch(candidate ->
              launcher.disks.hasSpace(stage, candidate)
                  && stage.allowsLaunch(firstIndex, candidate));
      if (!launchNextTasks(stage, Objects.requireNonNullElse(spaciousWorker, worker))) {
        skippedStages.add(stage);
      }
    }
  }

  /**
   * Launches tasks on the least loaded of their preferred workers, and returns false if all their
   * queues are full. A task whose preferred worker is not eligible or lacks disk space goes to
   * {@code defaultWorker}.
   */
  private boolean launchNextTasks(StageExecution stage, WorkerState defaultWorker) {
    PendingTasks pendingTasks = stage.tasks.getPendingTasks();
    WorkerState bestWorker = null;
    int[] bestTasks = {};
    // The readers that wait for a repair hide their idle cores from the balancer.
    boolean mayLeaveOwner =
        stage.isRepairing()
            && stage.layout instanceof ScanLayout
            && launcher.hasIdleCore(defaultWorker);
    for (long cacheId : pendingTasks.getCacheIds()) {
      WorkerState owner = pool.findPreferredWorker(stage.layout, cacheId);
      WorkerState worker =
          owner != null
                  && (!mayLeaveOwner || WorkerPool.hasQueueCapacity(owner))
                  && (launcher.disks.hasSpace(stage, owner)
                      || !launcher.disks.hasSpace(stage, defaultWorker))
              ? owner
              : defaultWorker;
      if (WorkerPool.hasQueueCapacity(worker)
          && (bestWorker == null || worker.getLoad() < bestWorker.getLoad())) {
        int[] taskIndexes = pendingTasks.selectFirstTasks(cacheId);
        if (taskIndexes.length > 0 && stage.allowsLaunch(taskIndexes[0], worker)) {
          bestWorker = worker;
          bestTasks = taskIndexes;
          if (WorkerPool.hasIdleSlot(worker)) {
            break;
          }
        }
      }
    }
    return bestWorker != null
        && launcher.launchTasks(stage, spreadRepair(stage, bestTasks), bestWorker);
  }

  /** Readers wait for the last recomputed output, so each worker takes only its share of them. */
  private int[] spreadRepair(StageExecution stage, int[] taskIndexes) {
    int missingCount = stage.outputs.getTaskCount() - stage.outputs.getOutputCount();
    return stage.isRepairing()
        ? Arrays.copyOf(
            taskIndexes,
            Math.min(taskIndexes.length, Math.ceilDiv(missingCount, pool.getWorkerCount())))
        : taskIndexes;
  }
}
