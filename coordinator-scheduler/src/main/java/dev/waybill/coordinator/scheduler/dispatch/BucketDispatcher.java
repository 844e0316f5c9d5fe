package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.dispatch.BucketOwnership.Owner;
import dev.waybill.coordinator.scheduler.execution.QueryExecution;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Launches the tasks that read buckets, each on the owner of its bucket.
 *
 * <p>A worker cycles through its buckets, and runs the task of every runnable stage on one bucket
 * before it advances to the next. The queries therefore share one read of each bucket from the
 * disk. A stage that starts later joins the cycle wherever it is.
 */
final class BucketDispatcher {
  /**
   * The runnable stages with one bucket count.
   *
   * @param priorityPass the stages for which other statements wait. They run ahead of the cycle
   * @param portablePass the stages whose tasks are worth running on a busy worker besides the owner
   */
  private record Cycle(
      BucketOwnership ownership,
      BucketPass pass,
      BucketPass priorityPass,
      BucketPass portablePass) {}

  private final SchedulerContext context;
  private final WorkerPool pool;
  private final TaskLauncher launcher;
  private final Map<Integer, BucketOwnership> ownerships = new HashMap<>();
  private final List<Cycle> cycles = new ArrayList<>();
  private List<StageExecution> lastStages = List.of();
  private long lastRefreshMillis = -1;
  private long lastSpreadMillis = -1;

  BucketDispatcher(SchedulerContext context, WorkerPool pool, TaskLauncher launcher) {
    this.context = context;
    this.pool = pool;
    this.launcher = launcher;
  }

  /** Shares the free slots with {@code otherLauncher}. */
  void dispatchTasks(Collection<QueryExecution> queries, Runnable otherLauncher) {
    refreshCycles(queries);
    // Cycles take turns, because the first one fills every queue.
    cycles.sort(Comparator.comparingLong(cycle -> cycle.ownership().lastLaunchNumber));
    if (lastSpreadMillis != context.getTickMillis()) {
      lastSpreadMillis = context.getTickMillis();
      var spreader = new RepairSpreader(context, pool, launcher);
      cycles.forEach(cycle -> spreader.spreadRepairs(cycle.pass().stages, cycle.ownership()));
    }
    cycles.forEach(cycle -> launchTasks(cycle, WorkerPool::hasBucketCapacity));
    otherLauncher.run();
    cycles.forEach(cycle -> launchTasks(cycle, WorkerPool::hasQueueCapacity));
  }

  /** Returns the owner of the bucket of a task, or null if it receives no tasks now. */
  @Nullable WorkerState findOwner(StageExecution stage, int taskIndex) {
    return pool.findCacheOwner(
        launcher.placement.getOwners(stage.layout.getTaskCount()).getCacheId(taskIndex));
  }

  /** Collects the pending tasks once per tick, and when a stage becomes runnable. */
  private void refreshCycles(Collection<QueryExecution> queries) {
    List<StageExecution> runnableStages = new ArrayList<>();
    queries.forEach(query -> runnableStages.addAll(query.getRunnableBucketStages()));
    if (lastRefreshMillis == context.getTickMillis() && runnableStages.equals(lastStages)) {
      return;
    }
    lastStages = runnableStages;
    lastRefreshMillis = context.getTickMillis();
    Set<StageExecution> priorityStages =
        queries.stream()
            .flatMap(query ->
                query.getRunnableBucketStages().stream()
                    .filter(stage -> query.hasDependents || stage.isRepairing()))
            .collect(Collectors.toSet());
    cycles.clear();
    runnableStages.stream()
        .filter(StageExecution::mayLaunch)
        .distinct()
        .collect(Collectors.groupingBy(stage -> stage.layout.getTaskCount()))
        .forEach((bucketCount, stages) -> {
          BucketOwnership ownership =
              ownerships.computeIfAbsent(
                  bucketCount, _ -> new BucketOwnership(launcher, bucketCount));
          var pass = new BucketPass(stages);
          var backlog =
              new BucketBacklog(stages, ownership.getOwners().size(), ownership.coldBuckets);
          ownership.refreshOwners(backlog, lastRefreshMillis);
          cycles.add(
              new Cycle(
                  ownership,
                  pass,
                  new BucketPass(stages.stream().filter(priorityStages::contains).toList()),
                  new BucketPass(stages.stream().filter(backlog::isPortable).toList())));
        });
  }

  private void launchTasks(Cycle cycle, Predicate<WorkerState> hasCapacity) {
    long launchedCount = context.getCounter(Metric.TASKS_LAUNCHED);
    for (Owner owner : cycle.ownership().getOwners()) {
      WorkerState worker = pool.findCacheOwner(owner.cacheId);
      if (worker != null
          && hasCapacity.test(worker)
          && !cycle.pass().finishedOwners.contains(owner)) {
        fillQueue(cycle, owner, worker, hasCapacity);
      }
    }
    if (context.getCounter(Metric.TASKS_LAUNCHED) > launchedCount) {
      cycle.ownership().lastLaunchNumber = context.getCounter(Metric.TASKS_LAUNCHED);
    }
  }

  private void fillQueue(
      Cycle cycle, Owner owner, WorkerState worker, Predicate<WorkerState> hasCapacity) {
    Deque<Integer> bucketIndexes = owner.bucketIndexes;
    BucketPass pass = cycle.pass();
    for (BucketPass part : List.of(cycle.priorityPass(), pass)) {
      for (Iterator<Integer> indexes = bucketIndexes.iterator();
          indexes.hasNext() && !part.stages.isEmpty() && hasCapacity.test(worker); ) {
        int bucketIndex = indexes.next();
        launchBucketTasks(
            part,
            bucketIndex,
            worker,
            hasCapacity,
            stage -> cycle.ownership().coldBuckets.markOpened(stage, bucketIndex));
      }
    }
    for (int count = bucketIndexes.size();
        count > 0 && !pass.hasPendingTask(bucketIndexes.getFirst());
        count--) {
      bucketIndexes.addLast(bucketIndexes.removeFirst());
    }
    int stolenIndex = owner.stolenBucketIndex;
    BucketPass stolenPass = owner.stealsAllTasks ? pass : cycle.portablePass();
    if (stolenIndex >= 0) {
      launchBucketTasks(
          stolenPass,
          stolenIndex,
          worker,
          hasCapacity,
          _ -> context.addToCounter(Metric.TASKS_STOLEN, 1));
    }
    if (!pass.hasPendingTask(bucketIndexes.getFirst())
        && (stolenIndex < 0 || !stolenPass.hasPendingTask(stolenIndex))) {
      pass.finishedOwners.add(owner);
    }
  }

  private void launchBucketTasks(
      BucketPass pass,
      int bucketIndex,
      WorkerState worker,
      Predicate<WorkerState> hasCapacity,
      Consumer<StageExecution> launchListener) {
    if (!pass.hasPendingTask(bucketIndex)) {
      return;
    }
    boolean hasPendingTask = false;
    for (StageExecution stage : pass.stages) {
      // A task that lacks an input returns with the pass of the next tick.
      if (!stage.tasks.getPendingTasks().containsTask(bucketIndex)
          || !stage.allowsLaunch(bucketIndex, worker)) {
        continue;
      }
      if (!hasCapacity.test(worker)) {
        return;
      }
      if (stage.mayLaunch() && launcher.launchTasks(stage, new int[] {bucketIndex}, worker)) {
        launchListener.accept(stage);
      } else {
        hasPendingTask = true;
      }
    }
    pass.pendingBuckets.set(bucketIndex, hasPendingTask);
  }
}
