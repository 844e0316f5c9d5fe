package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.scheduler.dispatch.BucketOwnership.Owner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;

/**
 * Gives the workers without pending tasks on their own buckets a bucket of another owner.
 *
 * <p>Such a worker copies the entries that its tasks read. The copy is a replica, whose later tasks
 * the worker takes first. The log does not list replicas, so losing one costs nothing.
 */
final class BucketStealing {
  /** The time that an owner still needs, from which its buckets get replicas. */
  private static final double MIN_BACKLOG_NANOS = 500e6;

  /** The pending tasks of the runnable stages with one bucket count. */
  interface Backlog {
    boolean hasPendingTask(int bucketIndex);

    /** Returns the running time of the pending tasks of a bucket. */
    double estimateTaskNanos(int bucketIndex);

    /** Returns the time that a holder needs to send the entries which those tasks read. */
    double estimateCopyNanos(int bucketIndex);
  }

  /** An owner, and its buckets with pending tasks that no other worker takes. */
  private record Victim(Owner owner, Deque<Integer> bucketIndexes, double backlogNanos) {}

  private final Backlog backlog;
  private final BitSet stolenIndexes = new BitSet();

  private BucketStealing(Backlog backlog) {
    this.backlog = backlog;
  }

  /** Updates {@link Owner#stolenBucketIndex} and {@link Owner#replicaIndexes}. */
  static void assignBuckets(Collection<Owner> owners, Backlog backlog) {
    new BucketStealing(backlog).assignBuckets(owners);
  }

  private void assignBuckets(Collection<Owner> owners) {
    List<Owner> idleOwners = new ArrayList<>();
    for (Owner owner : owners) {
      if (owner.stolenBucketIndex >= 0
          && owner.isAvailable
          && isStealable(owner.stolenBucketIndex)) {
        stolenIndexes.set(owner.stolenBucketIndex);
      } else {
        owner.stolenBucketIndex = -1;
        if (owner.isAvailable && owner.bucketIndexes.stream().noneMatch(backlog::hasPendingTask)) {
          idleOwners.add(owner);
        }
      }
    }
    idleOwners.removeIf(owner -> tryTakeReplica(owner) || !owner.hasSpaceForReplica);
    if (idleOwners.isEmpty()) {
      return;
    }
    Queue<Victim> victims =
        new PriorityQueue<>(Comparator.comparingDouble(victim -> -victim.backlogNanos()));
    for (Owner owner : owners) {
      addVictim(
          victims,
          owner,
          owner.bucketIndexes.stream()
              .filter(this::isStealable)
              .collect(Collectors.toCollection(ArrayDeque::new)));
    }
    for (Iterator<Owner> thieves = idleOwners.iterator();
        thieves.hasNext() && !victims.isEmpty(); ) {
      Victim victim = victims.remove();
      stealBucket(thieves.next(), victim.bucketIndexes().removeLast());
      addVictim(victims, victim.owner(), victim.bucketIndexes());
    }
  }

  /** Adds {@code owner} if the bucket that it would reach last is worth a copy. */
  private void addVictim(Queue<Victim> victims, Owner owner, Deque<Integer> bucketIndexes) {
    if (bucketIndexes.isEmpty()) {
      return;
    }
    double taskNanos = backlog.estimateTaskNanos(bucketIndexes.getLast());
    double copyNanos = backlog.estimateCopyNanos(bucketIndexes.getLast());
    double backlogNanos = bucketIndexes.size() * taskNanos / owner.capacity;
    if (owner.isStalled
        || (taskNanos > copyNanos && backlogNanos > MIN_BACKLOG_NANOS + copyNanos)) {
      victims.add(new Victim(owner, bucketIndexes, backlogNanos));
    }
  }

  private boolean tryTakeReplica(Owner owner) {
    OptionalInt index = owner.replicaIndexes.stream().filter(this::isStealable).findFirst();
    index.ifPresent(bucketIndex -> stealBucket(owner, bucketIndex));
    return index.isPresent();
  }

  private void stealBucket(Owner thief, int bucketIndex) {
    thief.stolenBucketIndex = bucketIndex;
    thief.replicaIndexes.set(bucketIndex);
    stolenIndexes.set(bucketIndex);
  }

  private boolean isStealable(int bucketIndex) {
    return backlog.hasPendingTask(bucketIndex) && !stolenIndexes.get(bucketIndex);
  }
}
