package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.dispatch.BucketOwnership.Owner;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Recomputes the lost outputs of one owner's buckets on many workers at once, even on busy ones.
 *
 * <p>No reader of a stage ends before its last output is recomputed. The replacement of a lost
 * worker would download and compute its buckets one at a time, which takes longer than until the
 * next loss (journal/loss-cost.md).
 */
record RepairSpreader(SchedulerContext context, WorkerPool pool, TaskLauncher launcher) {
  /** An owner keeps the repairs that it finishes in this time, which saves their downloads. */
  private static final double MAX_BACKLOG_NANOS = 3e9;

  void spreadRepairs(List<StageExecution> stages, BucketOwnership ownership) {
    List<StageExecution> repairs =
        stages.stream().filter(stage -> stage.isRepairing() && stage.isRunnable()).toList();
    if (repairs.isEmpty()) {
      return;
    }
    var backlog = new BucketBacklog(repairs, ownership.getOwners().size(), ownership.coldBuckets);
    List<Integer> excessIndexes =
        ownership.getOwners().stream()
            .flatMap(owner -> listExcessBuckets(owner, backlog).stream())
            .toList();
    if (excessIndexes.isEmpty()) {
      return;
    }
    Deque<Owner> helpers =
        ownership.getOwners().stream()
            .filter(owner -> isHelper(owner, backlog))
            .sorted(
                Comparator.comparingDouble(owner -> getWorker(owner).getLoad() / owner.capacity))
            .collect(Collectors.toCollection(ArrayDeque::new));
    for (int bucketIndex :
        excessIndexes.subList(0, Math.min(helpers.size(), excessIndexes.size()))) {
      Owner helper =
          helpers.stream()
              .filter(owner -> owner.replicaIndexes.get(bucketIndex))
              .findFirst()
              .orElseGet(helpers::getFirst);
      helpers.remove(helper);
      for (StageExecution stage : repairs) {
        if (stage.tasks.getPendingTasks().containsTask(bucketIndex)
            && launcher.launchTasks(stage, new int[] {bucketIndex}, getWorker(helper))) {
          helper.replicaIndexes.set(bucketIndex);
          context.addToCounter(Metric.TASKS_STOLEN, 1);
        }
      }
    }
  }

  /** Returns the buckets whose repair {@code owner} would start too late, the last one first. */
  private static List<Integer> listExcessBuckets(Owner owner, BucketBacklog backlog) {
    List<Integer> indexes = owner.bucketIndexes.stream().filter(backlog::hasPendingTask).toList();
    int keptCount = 0;
    double nanos = 0;
    while (!owner.isStalled
        && keptCount < indexes.size()
        && nanos < MAX_BACKLOG_NANOS * owner.capacity) {
      int index = indexes.get(keptCount++);
      nanos +=
          backlog.estimateTaskNanos(index)
              + (backlog.isCold(index) ? backlog.estimateCopyNanos(index) : 0);
    }
    return indexes.subList(keptCount, indexes.size()).reversed();
  }

  /** A helper has no other repair on buckets, whether pending or launched. */
  private boolean isHelper(Owner owner, BucketBacklog backlog) {
    WorkerState worker = pool.findCacheOwner(owner.cacheId);
    return worker != null
        && worker.getLoad() < WorkerPool.EXCLUSIVE_WEIGHT
        && !owner.isStalled
        && owner.hasSpaceForReplica
        && owner.bucketIndexes.stream().noneMatch(backlog::hasPendingTask)
        && launcher.getAttempts(worker).values().stream()
            .noneMatch(
                attempt -> attempt.stage().isRepairing() && attempt.stage().plan.readsBuckets());
  }

  private WorkerState getWorker(Owner owner) {
    return Objects.requireNonNull(pool.findCacheOwner(owner.cacheId));
  }
}
