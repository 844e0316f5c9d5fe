package dev.waybill.coordinator.scheduler.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.scheduler.dispatch.BucketOwnership.Owner;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketStealingTest {
  private final List<Owner> owners =
      List.of(createOwner(1, 0, 1, 2), createOwner(2, 3), createOwner(3, 4));
  private final List<Long> replicaIds = Arrays.asList(0L, 0L, 0L, 0L, 0L);

  @Test
  void givesIdleWorkersTheLastBucketsOfTheSlowestOwner() {
    BucketStealing.assignBuckets(owners, new int[] {30, 30, 30, 0, 0}, 20, replicaIds);

    assertThat(replicaIds).containsExactly(0L, 3L, 2L, 0L, 0L);
    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, 2, 1);
  }

  @Test
  void usesOnlyExistingReplicasForASmallBacklog() {
    replicaIds.set(0, 3L);

    BucketStealing.assignBuckets(owners, new int[] {5, 5, 5, 0, 0}, 20, replicaIds);

    assertThat(replicaIds).containsExactly(3L, 0L, 0L, 0L, 0L);
    assertThat(owners).extracting(owner -> owner.stolenBucketIndex).containsExactly(-1, -1, 0);
  }

  private static Owner createOwner(long cacheId, Integer... bucketIndexes) {
    var owner = new Owner(cacheId);
    owner.bucketIndexes.addAll(List.of(bucketIndexes));
    return owner;
  }
}
