package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.coordinator.state.BucketHolders;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The order in which each owner visits its buckets, for all layouts with one bucket count. */
final class BucketOwnership {
  /** The buckets of one cache. */
  static final class Owner {
    final long cacheId;

    /** In cyclic order, from the bucket whose tasks are next. */
    final Deque<Integer> bucketIndexes = new ArrayDeque<>();

    /** The bucket of another owner whose tasks follow those of {@link #bucketIndexes}, or -1. */
    int stolenBucketIndex = -1;

    boolean isAvailable = true;

    Owner(long cacheId) {
      this.cacheId = cacheId;
    }
  }

  /** The number of tasks that the leader had launched after the last one on these buckets. */
  long lastLaunchNumber;

  private final BucketPlacement placement;
  private final Map<Long, Owner> owners = new LinkedHashMap<>();

  /** The cache that has copied each bucket to run some of its tasks. */
  private final List<Long> replicaIds;

  private BucketHolders appliedOwners;

  BucketOwnership(BucketPlacement placement, int bucketCount) {
    this.placement = placement;
    replicaIds = new ArrayList<>(Collections.nCopies(bucketCount, BucketStealing.NO_REPLICA));
    appliedOwners = BucketHolders.createEmpty(bucketCount);
  }

  Collection<Owner> getOwners() {
    return owners.values();
  }

  /** Applies the changes of the {@link BucketPlacement}. */
  void refreshOwners() {
    BucketHolders newOwners = placement.getOwners(replicaIds.size());
    if (!newOwners.equals(appliedOwners)) {
      BitSet movedIndexes = newOwners.findDifferences(appliedOwners);
      owners.values().forEach(owner -> owner.bucketIndexes.removeIf(movedIndexes::get));
      movedIndexes.stream()
          .forEach(index ->
              owners
                  .computeIfAbsent(newOwners.getCacheId(index), Owner::new)
                  .bucketIndexes
                  .add(index));
      owners.values().removeIf(owner -> owner.bucketIndexes.isEmpty());
      replicaIds.replaceAll(id -> owners.containsKey(id) ? id : BucketStealing.NO_REPLICA);
      appliedOwners = newOwners;
    }
    owners.values().forEach(owner -> owner.isAvailable = placement.isEligible(owner.cacheId));
  }

  /** See {@link BucketStealing#assignBuckets}. */
  void stealBuckets(int[] pendingCounts, long minBacklog) {
    BucketStealing.assignBuckets(owners.values(), pendingCounts, minBacklog, replicaIds);
  }
}
