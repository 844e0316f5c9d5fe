package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.execution.QueryExecution;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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

  /** The summed running time of an owner's pending tasks from which its buckets get replicas. */
  private static final long MIN_STEAL_BACKLOG_NANOS = 500_000_000;

  /** The runnable stages with one bucket count. */
  private record Pass(
      BucketOwnership ownership, List<StageExecution> stages, BitSet pendingBuckets) {
    static Pass of(BucketOwnership ownership, List<StageExecution> stages) {
      var pass = new Pass(ownership, stages, new BitSet());
      stages.forEach(stage -> stage.tasks.getPendingTasks().collectTasks(pass.pendingBuckets()));
      return pass;
    }
  }

  private final SchedulerContext context;
  private final WorkerPool pool;
  private final TaskLauncher launcher;

  private final Map<Integer, BucketOwnership> ownerships = new HashMap<>();

  /** The stages of each pass for which other statements wait. They run ahead of the cycle. */
  private final Map<BucketOwnership, Pass> priorityPasses = new HashMap<>();

  private List<StageExecution> lastStages = List.of();
  private List<Pass> lastPasses = List.of();
  private long lastRefreshMillis = -1;

  BucketDispatcher(SchedulerContext context, WorkerPool pool, TaskLauncher launcher) {
    this.context = context;
    this.pool = pool;
    this.launcher = launcher;
  }

  /** Shares the free slots with {@code otherLauncher}. */
  void dispatchTasks(Collection<QueryExecution> queries, Runnable otherLauncher) {
    // Passes take turns, because the first one fills every queue.
    List<Pass> passes =
        collectPasses(queries).stream()
            .sorted(Comparator.comparingLong(pass -> pass.ownership().lastLaunchNumber))
            .toList();
    passes.forEach(pass -> launchTasks(pass, WorkerPool::hasBucketCapacity));
    otherLauncher.run();
    passes.forEach(pass -> launchTasks(pass, WorkerPool::hasQueueCapacity));
  }

  /** Returns the owner of the bucket of a task, or null if it receives no tasks now. */
  @Nullable WorkerState findOwner(StageExecution stage, int taskIndex) {
    return pool.findCacheOwner(
        launcher.placement.getOwners(stage.layout.getTaskCount()).getCacheId(taskIndex));
  }

  private List<Pass> collectPasses(Collection<QueryExecution> queries) {
    List<StageExecution> runnableStages = new ArrayList<>();
    queries.forEach(query -> runnableStages.addAll(query.getRunnableBucketStages()));

    if (lastRefreshMillis != context.getTickMillis() || !runnableStages.equals(lastStages)) {
      lastStages = runnableStages;
      lastPasses =
          createPasses(
              runnableStages,
              queries.stream()
                  .filter(query -> query.hasDependents)
                  .flatMap(query -> query.getRunnableBucketStages().stream())
                  .toList());
    }
    return lastPasses;
  }

  private List<Pass> createPasses(
      List<StageExecution> runnableStages, List<StageExecution> priorityStages) {
    priorityPasses.clear();
    Map<Integer, List<StageExecution>> stagesByBucketCount =
        runnableStages.stream()
            .filter(StageExecution::isRunnable)
            .distinct()
            .collect(Collectors.groupingBy(stage -> stage.layout.getTaskCount()));
    ownerships.keySet().retainAll(stagesByBucketCount.keySet());
    boolean isRefreshDue =
        lastRefreshMillis != context.getTickMillis()
            || ownerships.size() < stagesByBucketCount.size();
    List<Pass> passes = new ArrayList<>();
    stagesByBucketCount.forEach((bucketCount, stages) -> {
      Pass pass =
          Pass.of(
              ownerships.computeIfAbsent(
                  bucketCount, _ -> new BucketOwnership(launcher.placement, bucketCount)),
              stages);
      passes.add(pass);
      priorityPasses.put(
          pass.ownership(),
          Pass.of(pass.ownership(), stages.stream().filter(priorityStages::contains).toList()));
      if (isRefreshDue) {
        pass.ownership().refreshOwners();
        stealBuckets(pass, bucketCount);
      }
    });
    if (isRefreshDue && !passes.isEmpty()) {
      lastRefreshMillis = context.getTickMillis();
    }
    return passes;
  }

  private static void stealBuckets(Pass pass, int bucketCount) {
    int[] pendingCounts = new int[bucketCount];
    for (StageExecution stage : pass.stages()) {
      var tasks = new BitSet();
      stage.tasks.getPendingTasks().collectTasks(tasks);
      tasks.stream().forEach(index -> pendingCounts[index]++);
    }
    double meanTaskNanos =
        pass.stages().stream()
            .flatMapToLong(stage -> stage.counters.getMeanTaskNanos().stream())
            .average()
            .orElse(MIN_STEAL_BACKLOG_NANOS);
    pass.ownership().stealBuckets(pendingCounts, (long) (MIN_STEAL_BACKLOG_NANOS / meanTaskNanos));
  }

  private void launchTasks(Pass pass, Predicate<WorkerState> hasCapacity) {
    long launchedCount = context.getCounter(Metric.TASKS_LAUNCHED);
    for (BucketOwnership.Owner owner : pass.ownership().getOwners()) {
      WorkerState worker = pool.findCacheOwner(owner.cacheId);
      if (worker != null && hasCapacity.test(worker)) {
        fillQueue(pass, owner, worker, hasCapacity);
      }
    }
    if (context.getCounter(Metric.TASKS_LAUNCHED) > launchedCount) {
      pass.ownership().lastLaunchNumber = context.getCounter(Metric.TASKS_LAUNCHED);
    }
  }

  private void fillQueue(
      Pass pass,
      BucketOwnership.Owner owner,
      WorkerState worker,
      Predicate<WorkerState> hasCapacity) {
    Deque<Integer> bucketIndexes = owner.bucketIndexes;
    for (Pass part : List.of(priorityPasses.getOrDefault(pass.ownership(), pass), pass)) {
      for (Iterator<Integer> indexes = bucketIndexes.iterator();
          indexes.hasNext() && !part.stages().isEmpty() && hasCapacity.test(worker); ) {
        launchBucketTasks(part, indexes.next(), worker, hasCapacity);
      }
    }
    for (int count = bucketIndexes.size();
        count > 0 && !pass.pendingBuckets().get(bucketIndexes.getFirst());
        count--) {
      bucketIndexes.addLast(bucketIndexes.removeFirst());
    }
    if (owner.stolenBucketIndex >= 0 && !pass.pendingBuckets().get(owner.stolenBucketIndex)) {
      owner.stolenBucketIndex = -1;
    }
    if (owner.stolenBucketIndex >= 0) {
      context.addToCounter(
          Metric.TASKS_STOLEN,
          launchBucketTasks(pass, owner.stolenBucketIndex, worker, hasCapacity));
    }
  }

  /** Returns the number of launched tasks. */
  private int launchBucketTasks(
      Pass pass, int bucketIndex, WorkerState worker, Predicate<WorkerState> hasCapacity) {
    if (!pass.pendingBuckets().get(bucketIndex)) {
      return 0;
    }

    int launchedCount = 0;
    boolean hasPendingTask = false;
    for (StageExecution stage : pass.stages()) {
      if (!stage.tasks.getPendingTasks().containsTask(bucketIndex)) {
        continue;
      }
      if (!hasCapacity.test(worker)) {
        return launchedCount;
      }
      if (stage.isRunnable() && launcher.launchTasks(stage, new int[] {bucketIndex}, worker)) {
        launchedCount++;
      } else {
        hasPendingTask = true;
      }
    }
    pass.pendingBuckets().set(bucketIndex, hasPendingTask);
    return launchedCount;
  }
}
