package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.record.BucketOwners;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Assigns the buckets of all layouts with one bucket count to workers, in proportion to their
 * slots. A move makes the cached layouts incomplete, so a bucket moves only if its owner has been
 * unavailable for a while, or has far more than its share because the cluster has grown.
 */
final class BucketOwnership {
  /** Exceeds the exclusion of a worker after a failed task. */
  private static final long UNAVAILABLE_OWNER_TIMEOUT_MILLIS = 2500;

  private static final double MAX_SHARE_FACTOR = 1.25;

  /** The buckets of one cache. */
  static final class Owner {
    final long cacheId;

    /** In cyclic order, from the bucket whose tasks are next. */
    final Deque<Integer> bucketIndexes = new ArrayDeque<>();

    /** The bucket of another owner whose tasks follow those of {@link #bucketIndexes}, or -1. */
    int stolenBucketIndex = -1;

    boolean isAvailable = true;
    private long lastAvailableMillis;

    Owner(long cacheId, long nowMillis) {
      this.cacheId = cacheId;
      lastAvailableMillis = nowMillis;
    }
  }

  /** The number of tasks that the leader had launched after the last one on these buckets. */
  long lastLaunchNumber;

  private final SchedulerContext context;
  private final WorkerPool pool;
  private final List<Long> cacheIds;
  private final Map<Long, Owner> owners = new LinkedHashMap<>();

  BucketOwnership(SchedulerContext context, WorkerPool pool, int bucketCount) {
    this.context = context;
    this.pool = pool;
    cacheIds = new ArrayList<>(context.state.getBuckets().getOwners(bucketCount));
    for (int bucketIndex = 0; bucketIndex < bucketCount; bucketIndex++) {
      getOwner(cacheIds.get(bucketIndex)).bucketIndexes.add(bucketIndex);
    }
  }

  Collection<Owner> getOwners() {
    return owners.values();
  }

  /** Moves the buckets that require a new owner, and returns their indexes. */
  BitSet reassignBuckets() {
    var movedIndexes = new BitSet();
    List<WorkerState> workers = pool.listCachingWorkers();
    if (workers.isEmpty()) {
      return movedIndexes;
    }
    double bucketsPerSlot =
        (double) cacheIds.size()
            / workers.stream().mapToInt(worker -> worker.entry.slotCount()).sum();
    for (Owner owner : owners.values()) {
      int maxCount = computeMaxBucketCount(owner, bucketsPerSlot);
      while (owner.bucketIndexes.size() > maxCount) {
        movedIndexes.set(owner.bucketIndexes.removeLast());
      }
    }
    if (!movedIndexes.isEmpty()) {
      distributeBuckets(movedIndexes, workers);
      owners.values().removeIf(owner -> owner.bucketIndexes.isEmpty());
      List<Long> replicaIds =
          new ArrayList<>(context.state.getBuckets().getReplicas(cacheIds.size()));
      for (int index = 0; index < replicaIds.size(); index++) {
        long replicaId = replicaIds.get(index);
        if (replicaId != BucketStealing.NO_REPLICA
            && (!owners.containsKey(replicaId) || replicaId == cacheIds.get(index))) {
          replicaIds.set(index, BucketStealing.NO_REPLICA);
          movedIndexes.set(index);
        }
      }
      logHolders(replicaIds);
    }
    return movedIndexes;
  }

  /** See {@link BucketStealing#assignBuckets}. */
  void stealBuckets(int[] pendingCounts, long minBacklog) {
    List<Long> loggedIds = context.state.getBuckets().getReplicas(cacheIds.size());
    List<Long> replicaIds = new ArrayList<>(loggedIds);
    BucketStealing.assignBuckets(owners.values(), pendingCounts, minBacklog, replicaIds);
    if (!replicaIds.equals(loggedIds)) {
      logHolders(replicaIds);
    }
  }

  private void logHolders(List<Long> replicaIds) {
    context.appendRecord(
        LogRecord.newBuilder()
            .setBucketOwners(
                BucketOwners.newBuilder()
                    .addAllCacheIds(cacheIds)
                    .addAllReplicaCacheIds(replicaIds)));
  }

  private int computeMaxBucketCount(Owner owner, double bucketsPerSlot) {
    WorkerState worker = pool.findCacheOwner(owner.cacheId);
    owner.isAvailable = worker != null;
    if (worker == null) {
      boolean isAwaited =
          owner.cacheId != TaskLayout.NO_CACHE_ID
              && context.getTickMillis() - owner.lastAvailableMillis
                  < UNAVAILABLE_OWNER_TIMEOUT_MILLIS;
      return isAwaited ? cacheIds.size() : 0;
    }
    owner.lastAvailableMillis = context.getTickMillis();
    double share = Math.ceil(bucketsPerSlot * worker.entry.slotCount());
    return owner.bucketIndexes.size() > MAX_SHARE_FACTOR * share ? (int) share : cacheIds.size();
  }

  private void distributeBuckets(BitSet bucketIndexes, List<WorkerState> workers) {
    Queue<WorkerState> leastLoaded =
        new PriorityQueue<>(
            Comparator.comparingDouble((WorkerState worker) ->
                    (getOwner(worker.getCacheId()).bucketIndexes.size() + 1.0)
                        / worker.entry.slotCount())
                .thenComparingInt(WorkerState::getId));
    leastLoaded.addAll(workers);
    bucketIndexes.stream()
        .forEach(bucketIndex -> {
          WorkerState worker = leastLoaded.remove();
          long cacheId = worker.getCacheId();
          cacheIds.set(bucketIndex, cacheId);
          // If the new owner cannot obtain the bucket, its repair should start early.
          getOwner(cacheId).bucketIndexes.addFirst(bucketIndex);
          leastLoaded.add(worker);
        });
  }

  private Owner getOwner(long cacheId) {
    return owners.computeIfAbsent(cacheId, _ -> new Owner(cacheId, context.getTickMillis()));
  }
}
