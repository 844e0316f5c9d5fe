package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.scheduler.dispatch.BucketOwnership.Owner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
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

  /** A worker that has other tasks to run only shortens a long wait. */
  private static final double MIN_BACKLOG_NANOS_FOR_BUSY_THIEF = 2e9;

  /** The sender's part of the time of a copy. The receiver's part is free if that is idle. */
  private static final double SENDER_SHARE = 0.5;

  /** The tasks with one bucket count that any worker could launch. */
  interface Backlog {
    boolean hasPendingTask(int bucketIndex);

    /** Returns the running time of the pending tasks of a bucket. */
    double estimateTaskNanos(int bucketIndex);

    /** Returns the processor time of those that are worth their requests on a busy worker. */
    double estimatePortableNanos(int bucketIndex);

    /** Returns whether the owner of a bucket must download it before those tasks. */
    boolean isCold(int bucketIndex);

    /** Returns the time for sending the entries and inputs which those tasks read. */
    double estimateCopyNanos(int bucketIndex);
  }

  /**
   * An owner, and its buckets with pending tasks that no other worker takes.
   *
   * @param taskNanos the running time of those tasks, with their downloads
   */
  private record Victim(Owner owner, List<Integer> bucketIndexes, double taskNanos) {
    double getBacklogNanos() {
      return owner.isStalled ? Double.MAX_VALUE : taskNanos / owner.capacity;
    }
  }

  private final Backlog backlog;
  private final BitSet stolenIndexes = new BitSet();
  private final BitSet stalledIndexes = new BitSet();

  private BucketStealing(Backlog backlog) {
    this.backlog = backlog;
  }

  /** Updates {@link Owner#stolenBucketIndex} and {@link Owner#replicaIndexes}. */
  static void assignBuckets(Collection<Owner> owners, Backlog backlog) {
    new BucketStealing(backlog).assignBuckets(owners);
  }

  private void assignBuckets(Collection<Owner> owners) {
    List<Owner> idleOwners = new ArrayList<>();
    owners.stream()
        .filter(owner -> owner.isStalled)
        .forEach(owner -> owner.bucketIndexes.forEach(stalledIndexes::set));
    for (Owner owner : owners) {
      if (owner.stolenBucketIndex >= 0
          && owner.isAvailable
          && isStealable(owner.stolenBucketIndex)
          && (owner.stealsAllTasks || hasTaskFor(owner, owner.stolenBucketIndex))) {
        owner.stealsAllTasks |= takesAllTasks(owner, owner.stolenBucketIndex);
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
        new PriorityQueue<>(Comparator.comparingDouble(victim -> -victim.getBacklogNanos()));
    for (Owner owner : owners) {
      List<Integer> bucketIndexes =
          owner.bucketIndexes.stream()
              .filter(this::isStealable)
              .collect(Collectors.toCollection(ArrayList::new));
      if (!bucketIndexes.isEmpty()) {
        victims.add(
            new Victim(
                owner,
                bucketIndexes,
                bucketIndexes.stream().mapToDouble(this::estimateOwnerNanos).sum()));
      }
    }
    // A victim that is not worth the copy of an idle thief is not worth that of a busy one.
    idleOwners.sort(Comparator.comparing(owner -> !owner.hasIdleSlot));
    for (Owner thief : idleOwners) {
      while (thief.stolenBucketIndex < 0
          && !victims.isEmpty()
          && victims.element().getBacklogNanos() > MIN_BACKLOG_NANOS) {
        stealCostliestBucket(thief, victims);
      }
    }
  }

  /** Removes the first victim unless its bucket with the most pending work is worth a copy. */
  private void stealCostliestBucket(Owner thief, Queue<Victim> victims) {
    Victim victim = victims.remove();
    if (victim.owner().isVacant && !thief.hasIdleSlot) {
      return;
    }
    // Of equal buckets, the owner would reach the last one last.
    Integer bucketIndex =
        Collections.max(
            victim.bucketIndexes().reversed(),
            Comparator.comparingDouble(this::estimateOwnerNanos));
    double taskNanos =
        thief.hasIdleSlot
            ? backlog.estimateTaskNanos(bucketIndex)
            : backlog.estimatePortableNanos(bucketIndex);
    double minBacklogNanos =
        thief.hasIdleSlot ? MIN_BACKLOG_NANOS : MIN_BACKLOG_NANOS_FOR_BUSY_THIEF;

    double copyNanos = backlog.estimateCopyNanos(bucketIndex);
    // An idle thief downloads a cold bucket instead of its owner, and beside the other thieves.
    if (victim.owner().isStalled
        || (thief.hasIdleSlot && backlog.isCold(bucketIndex))
        || (taskNanos > (thief.hasIdleSlot ? SENDER_SHARE : 1) * copyNanos
            && victim.getBacklogNanos() > minBacklogNanos + copyNanos)) {
      stealBucket(thief, bucketIndex);
      victim.bucketIndexes().remove(bucketIndex);
      if (!victim.bucketIndexes().isEmpty()) {
        victims.add(
            new Victim(
                victim.owner(),
                victim.bucketIndexes(),
                victim.taskNanos() - estimateOwnerNanos(bucketIndex)));
      }
    }
  }

  private double estimateOwnerNanos(int bucketIndex) {
    return backlog.estimateTaskNanos(bucketIndex)
        + (backlog.isCold(bucketIndex) ? backlog.estimateCopyNanos(bucketIndex) : 0);
  }

  private boolean tryTakeReplica(Owner owner) {
    OptionalInt index =
        owner.replicaIndexes.stream()
            .filter(candidate -> isStealable(candidate) && hasTaskFor(owner, candidate))
            .findFirst();
    index.ifPresent(bucketIndex -> stealBucket(owner, bucketIndex));
    return index.isPresent();
  }

  private void stealBucket(Owner thief, int bucketIndex) {
    thief.stolenBucketIndex = bucketIndex;
    thief.stealsAllTasks = takesAllTasks(thief, bucketIndex);
    thief.replicaIndexes.set(bucketIndex);
    stolenIndexes.set(bucketIndex);
  }

  private boolean isStealable(int bucketIndex) {
    return backlog.hasPendingTask(bucketIndex) && !stolenIndexes.get(bucketIndex);
  }

  private boolean hasTaskFor(Owner thief, int bucketIndex) {
    return takesAllTasks(thief, bucketIndex) || backlog.estimatePortableNanos(bucketIndex) > 0;
  }

  private boolean takesAllTasks(Owner thief, int bucketIndex) {
    return thief.hasIdleSlot || stalledIndexes.get(bucketIndex) || backlog.isCold(bucketIndex);
  }
}
