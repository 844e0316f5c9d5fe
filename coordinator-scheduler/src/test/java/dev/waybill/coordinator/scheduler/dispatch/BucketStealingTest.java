package dev.waybill.coordinator.scheduler.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.scheduler.dispatch.BucketOwnership.Owner;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketStealingTest {
  /** Only the three buckets of the first owner have pending tasks. */
  private record FirstOwnerBacklog(
      List<Double> taskNanos, double copyNanos, Set<Integer> coldIndexes)
      implements BucketStealing.Backlog {
    FirstOwnerBacklog(double taskNanos, double copyNanos) {
      this(List.of(taskNanos, taskNanos, taskNanos), copyNanos, Set.of());
    }

    @Override
    public boolean isCold(int bucketIndex) {
      return coldIndexes.contains(bucketIndex);
    }

    @Override
    public boolean hasPendingTask(int bucketIndex) {
      return bucketIndex < 3;
    }

    @Override
    public double estimatePortableNanos(int bucketIndex) {
      return taskNanos.get(bucketIndex);
    }

    @Override
    public double estimateTaskNanos(int bucketIndex) {
      return taskNanos.get(bucketIndex);
    }

    @Override
    public double estimateCopyNanos(int bucketIndex) {
      return copyNanos;
    }
  }

  private final List<Owner> owners =
      List.of(createOwner(1, 0, 1, 2), createOwner(2, 3), createOwner(3, 4));

  @Test
  void givesIdleWorkersTheLastBucketsOfTheSlowestOwner() {
    BucketStealing.assignBuckets(owners, new FirstOwnerBacklog(1e9, 1e8));

    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, 2, 1);
  }

  @ParameterizedTest
  @CsvSource({"1e8, 0", "1e9, 2e9"})
  void usesOnlyExistingReplicasForASmallBacklogOrACostlyCopy(double taskNanos, double copyNanos) {
    owners.getLast().replicaIndexes.set(0);

    BucketStealing.assignBuckets(owners, new FirstOwnerBacklog(taskNanos, copyNanos));

    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, -1, 0);
  }

  @Test
  void leavesABusyWorkerToItsOtherTasksIfTheCopyCostsMoreThanItSaves() {
    owners.get(1).hasIdleSlot = false;

    BucketStealing.assignBuckets(owners, new FirstOwnerBacklog(3e9, 4e9));

    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, -1, 2);
  }

  @Test
  void judgesAnOwnerByAllOfItsBuckets() {
    BucketStealing.assignBuckets(
        owners, new FirstOwnerBacklog(List.of(5e9, 4e9, 1e6), 1e8, Set.of()));

    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, 0, 1);
  }

  @Test
  void givesOnlyAnIdleWorkerAShortTaskWhoseOwnerMustDownloadItsBucket() {
    owners.get(1).hasIdleSlot = false;

    BucketStealing.assignBuckets(
        owners, new FirstOwnerBacklog(List.of(1e8, 1e8, 2e8), 5e9, Set.of(0, 1)));

    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, -1, 1);
  }

  @ParameterizedTest
  @CsvSource({"false, false, -1", "true, false, 0", "false, true, 0"})
  void takesTasksThatAreNotPortableOnlyFromAStalledOwnerOrOnAnIdleSlot(
      boolean isStalled, boolean hasIdleSlot, int expectedIndex) {
    owners.getLast().hasIdleSlot = hasIdleSlot;
    owners.getFirst().isStalled = isStalled;
    owners.getLast().replicaIndexes.set(0);

    BucketStealing.assignBuckets(owners, new FirstOwnerBacklog(0, 0));

    assertThat(owners.getLast().stolenBucketIndex).isEqualTo(expectedIndex);
    assertThat(owners.getLast().stealsAllTasks).isEqualTo(expectedIndex >= 0);
  }

  @Test
  void createsNoReplicaOnAFullDisk() {
    owners.get(1).hasSpaceForReplica = false;

    BucketStealing.assignBuckets(owners, new FirstOwnerBacklog(1e9, 0));

    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, -1, 2);
  }

  private static Owner createOwner(long cacheId, Integer... bucketIndexes) {
    var owner = new Owner(cacheId);
    owner.hasIdleSlot = true;
    owner.bucketIndexes.addAll(List.of(bucketIndexes));
    return owner;
  }
}
