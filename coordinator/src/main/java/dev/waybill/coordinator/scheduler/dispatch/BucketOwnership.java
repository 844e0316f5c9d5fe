package dev.waybill.coordinator.scheduler.dispatch;

import com.google.common.primitives.Longs;
import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.record.BucketOwners;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.plan.bucket.BucketRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns the buckets of all layouts with one bucket count to workers, in ranges and in proportion
 * to their slots. A move makes the cached layouts incomplete, so a bucket moves only if its owner
 * has been unavailable for a while, or has far more than its share because the cluster has grown.
 */
final class BucketOwnership {
  /** Exceeds the exclusion of a worker after a failed task. */
  private static final long UNAVAILABLE_OWNER_TIMEOUT_MILLIS = 2500;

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
  private final long[] cacheIds;
  private final Map<Long, Owner> owners = new LinkedHashMap<>();

  BucketOwnership(SchedulerContext context, WorkerPool pool, int bucketCount) {
    this.context = context;
    this.pool = pool;
    cacheIds = Longs.toArray(context.state.getBuckets().getOwners(bucketCount));
    for (int bucketIndex = 0; bucketIndex < bucketCount; bucketIndex++) {
      getOwner(cacheIds[bucketIndex]).bucketIndexes.add(bucketIndex);
    }
  }

  Collection<Owner> getOwners() {
    return owners.values();
  }

  /** Returns the longest range around {@code bucketIndex} that has one owner. */
  BucketRange findOwnerRange(int bucketIndex) {
    return BucketShares.findRange(cacheIds, bucketIndex);
  }

  /** Moves the buckets that require a new owner, and returns their indexes. */
  BitSet reassignBuckets() {
    var movedIndexes = new BitSet();
    List<WorkerState> workers = pool.listCachingWorkers();
    if (workers.isEmpty()) {
      return movedIndexes;
    }
    long[] previousIds = cacheIds.clone();
    for (Owner owner : owners.values()) {
      if (!keepsBuckets(owner)) {
        owner.bucketIndexes.forEach(index -> cacheIds[index] = TaskLayout.NO_CACHE_ID);
      }
    }
    Map<Long, Double> weights = new LinkedHashMap<>();
    workers.forEach(worker -> weights.put(worker.getCacheId(), (double) worker.entry.slotCount()));
    BucketShares.assignBuckets(cacheIds, weights);
    for (int index = cacheIds.length - 1; index >= 0; index--) {
      if (cacheIds[index] != previousIds[index]) {
        movedIndexes.set(index);
        getOwner(previousIds[index]).bucketIndexes.removeLastOccurrence(index);
        // If the new owner cannot obtain the bucket, its repair should start early.
        getOwner(cacheIds[index]).bucketIndexes.addFirst(index);
      }
    }
    if (!movedIndexes.isEmpty()) {
      owners.values().removeIf(owner -> owner.bucketIndexes.isEmpty());
      List<Long> replicaIds =
          new ArrayList<>(context.state.getBuckets().getReplicas(cacheIds.length));
      for (int index = 0; index < replicaIds.size(); index++) {
        long replicaId = replicaIds.get(index);
        if (replicaId != BucketStealing.NO_REPLICA
            && (!owners.containsKey(replicaId) || replicaId == cacheIds[index])) {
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
    List<Long> loggedIds = context.state.getBuckets().getReplicas(cacheIds.length);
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
                    .addAllCacheIds(Longs.asList(cacheIds))
                    .addAllReplicaCacheIds(replicaIds)));
  }

  private boolean keepsBuckets(Owner owner) {
    owner.isAvailable = pool.findCacheOwner(owner.cacheId) != null;
    if (owner.isAvailable) {
      owner.lastAvailableMillis = context.getTickMillis();
    }
    return context.getTickMillis() - owner.lastAvailableMillis < UNAVAILABLE_OWNER_TIMEOUT_MILLIS;
  }

  private Owner getOwner(long cacheId) {
    return owners.computeIfAbsent(cacheId, _ -> new Owner(cacheId, context.getTickMillis()));
  }
}
