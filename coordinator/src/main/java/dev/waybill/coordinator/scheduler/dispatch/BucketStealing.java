package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.scheduler.dispatch.BucketOwnership.Owner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Decides which workers take tasks from the buckets of slower ones.
 *
 * <p>Such a worker copies the bucket and remains its replica, so later passes can use the copy. A
 * bucket has at most one replica.
 */
final class BucketStealing {
  static final long NO_REPLICA = 0;

  /** A copy takes about as long as this many tasks of its bucket. */
  private static final int COPY_COST_TASK_COUNT = 4;

  private final int[] pendingCounts;
  private final Map<Owner, Integer> backlogs = new HashMap<>();

  private BucketStealing(int[] pendingCounts) {
    this.pendingCounts = pendingCounts.clone();
  }

  /**
   * Sets {@link Owner#stolenBucketIndex} for the owners without pending tasks, and adds the new
   * replicas to {@code replicaIds}.
   *
   * @param pendingCounts the pending tasks of each bucket
   * @param minBacklog the fewest pending tasks of an owner that justify a new replica
   */
  static void assignBuckets(
      Collection<Owner> owners, int[] pendingCounts, long minBacklog, List<Long> replicaIds) {
    new BucketStealing(pendingCounts).assignBuckets(owners, minBacklog, replicaIds);
  }

  private void assignBuckets(Collection<Owner> owners, long minBacklog, List<Long> replicaIds) {
    Map<Long, Integer> largestReplicas = new HashMap<>();
    for (int index = 0; index < pendingCounts.length; index++) {
      if (pendingCounts[index] > 0) {
        largestReplicas.merge(
            replicaIds.get(index),
            index,
            (left, right) -> pendingCounts[left] < pendingCounts[right] ? right : left);
      }
    }
    List<Owner> idleOwners = new ArrayList<>();
    for (Owner owner : owners.stream().filter(owner -> countPendingTasks(owner) == 0).toList()) {
      if (owner.stolenBucketIndex < 0 || pendingCounts[owner.stolenBucketIndex] == 0) {
        int index = largestReplicas.getOrDefault(owner.cacheId, -1);
        owner.stolenBucketIndex =
            index >= 0 && pendingCounts[index] >= COPY_COST_TASK_COUNT ? index : -1;
      }
      if (owner.stolenBucketIndex < 0) {
        idleOwners.add(owner);
      } else {
        pendingCounts[owner.stolenBucketIndex] = 0;
      }
    }
    owners.forEach(owner -> backlogs.put(owner, countPendingTasks(owner)));
    Queue<Owner> victims =
        new PriorityQueue<>(Comparator.comparingInt(owner -> -getBacklog(owner)));
    victims.addAll(owners);
    for (Owner thief : idleOwners) {
      while (thief.isAvailable
          && thief.stolenBucketIndex < 0
          && !victims.isEmpty()
          && getBacklog(victims.element()) >= minBacklog) {
        Owner victim = victims.remove();
        int index = selectBucket(victim, replicaIds);
        if (index >= 0) {
          thief.stolenBucketIndex = index;
          replicaIds.set(index, thief.cacheId);
          pendingCounts[index] = 0;
          backlogs.put(victim, countPendingTasks(victim));
          victims.add(victim);
        }
      }
    }
  }

  /** Returns the bucket with the most pending tasks that its owner would reach last, or -1. */
  private int selectBucket(Owner victim, List<Long> replicaIds) {
    return victim.bucketIndexes.reversed().stream()
        .filter(index ->
            replicaIds.get(index) == NO_REPLICA && pendingCounts[index] >= COPY_COST_TASK_COUNT)
        .max(Comparator.comparingInt(index -> pendingCounts[index]))
        .orElse(-1);
  }

  private int getBacklog(Owner owner) {
    return backlogs.getOrDefault(owner, 0);
  }

  private int countPendingTasks(Owner owner) {
    return owner.bucketIndexes.stream().mapToInt(index -> pendingCounts[index]).sum();
  }
}
