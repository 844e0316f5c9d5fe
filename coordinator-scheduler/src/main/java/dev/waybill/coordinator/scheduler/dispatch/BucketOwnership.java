package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.coordinator.scheduler.worker.WorkerSpeeds;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.state.BucketHolders;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** The order in which each owner visits its buckets, for all layouts with one bucket count. */
final class BucketOwnership {
  private static final long MAX_IDLE_MILLIS = 500;

  /** The buckets of one cache. */
  static final class Owner {
    final long cacheId;

    /** In cyclic order, from the bucket whose tasks are next. */
    final Deque<Integer> bucketIndexes = new ArrayDeque<>();

    /** The buckets of other owners that it has copied. Its cache may have evicted them. */
    final BitSet replicaIndexes = new BitSet();

    /** The bucket of another owner whose tasks follow those of {@link #bucketIndexes}, or -1. */
    int stolenBucketIndex = -1;

    /** Whether it also takes the tasks of that bucket whose requests cost more than they save. */
    boolean stealsAllTasks;

    boolean isAvailable = true;

    /** Whether it does not run its pending tasks, because it is excluded or its disk is full. */
    boolean isStalled;

    /** Whether it has left, and a replacement that would copy its buckets again is expected. */
    boolean isVacant;

    boolean hasIdleSlot;
    boolean hasSpaceForReplica = true;

    /** The last time at which it ran a task, or had none to run. */
    long lastProgressMillis;

    /** See {@link WorkerSpeeds#getCapacity}. */
    double capacity = 1;

    Owner(long cacheId) {
      this.cacheId = cacheId;
    }
  }

  /** The number of tasks that the leader had launched after the last one on these buckets. */
  long lastLaunchNumber;

  final ColdBuckets coldBuckets = new ColdBuckets();

  private final TaskLauncher launcher;
  private final BucketPlacement placement;
  private final int bucketCount;
  private final Map<Long, Owner> owners = new LinkedHashMap<>();
  private BucketHolders appliedOwners;
  private long lastStealMillis = -1;

  BucketOwnership(TaskLauncher launcher, int bucketCount) {
    this.launcher = launcher;
    placement = launcher.placement;
    this.bucketCount = bucketCount;
    appliedOwners = BucketHolders.createEmpty(bucketCount);
  }

  Collection<Owner> getOwners() {
    return owners.values();
  }

  /** Applies the changes of the {@link BucketPlacement}, and assigns buckets to idle workers. */
  void refreshOwners(BucketStealing.Backlog backlog, long nowMillis) {
    BucketHolders newOwners = placement.getOwners(bucketCount);
    if (!newOwners.equals(appliedOwners)) {
      BitSet movedIndexes = newOwners.findDifferences(appliedOwners);
      for (Owner owner : owners.values()) {
        owner.bucketIndexes.stream().filter(movedIndexes::get).forEach(owner.replicaIndexes::set);
        owner.bucketIndexes.removeIf(movedIndexes::get);
      }
      movedIndexes.stream()
          .forEach(index ->
              owners
                  .computeIfAbsent(newOwners.getCacheId(index), Owner::new)
                  .bucketIndexes
                  .add(index));
      owners.values().removeIf(owner -> owner.bucketIndexes.isEmpty());
      movedIndexes.andNot(appliedOwners.selectBuckets(id -> id == TaskLayout.NO_CACHE_ID));
      coldBuckets.markCold(placement.listStoredLayoutIds(), movedIndexes);
      appliedOwners = newOwners;
    }
    if (nowMillis == lastStealMillis) {
      return;
    }
    lastStealMillis = nowMillis;
    for (Owner owner : owners.values()) {
      WorkerState worker = placement.findHolder(owner.cacheId);
      owner.isAvailable = placement.isEligible(owner.cacheId);
      owner.hasIdleSlot = worker != null && launcher.hasIdleCore(worker);
      boolean isIdleWithTasks =
          owner.isAvailable
              && worker != null
              && worker.getAttemptCount() == 0
              && owner.bucketIndexes.stream().anyMatch(backlog::hasPendingTask);
      if (!isIdleWithTasks) {
        owner.lastProgressMillis = nowMillis;
      }
      owner.isVacant = placement.isVacant(owner.cacheId);
      owner.isStalled =
          owner.isVacant
              || placement.isStalled(owner.cacheId)
              || nowMillis - owner.lastProgressMillis >= MAX_IDLE_MILLIS;
      owner.hasSpaceForReplica = placement.hasSpaceForReplica(owner.cacheId);
      owner.capacity = worker == null ? 1 : placement.speeds.getCapacity(worker);
    }
    BucketStealing.assignBuckets(owners.values(), backlog);
  }
}
