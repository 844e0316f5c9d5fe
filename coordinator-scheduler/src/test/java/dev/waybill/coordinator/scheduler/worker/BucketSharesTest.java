package dev.waybill.coordinator.scheduler.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.state.BucketHolders;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketSharesTest {
  @ParameterizedTest
  @CsvSource({"16384, 400", "128, 100", "8, 3", "4, 9", "32768, 4000"})
  void givesEachCacheOneEvenRange(int bucketCount, int cacheCount) {
    long[] ownerIds = new long[bucketCount];

    BucketShares.assignBuckets(ownerIds, createWeights(1, cacheCount));

    assertEvenShares(ownerIds, cacheCount);
    assertThat(countRanges(ownerIds)).isEqualTo(Math.min(bucketCount, cacheCount));
  }

  @Test
  void movesOnlyTheBucketsOfALostCacheAndReunitesThemOnItsReplacement() {
    long[] original = new long[16_000];
    BucketShares.assignBuckets(original, createWeights(1, 400));
    long[] ownerIds = Arrays.stream(original).map(id -> id == 1 ? 0 : id).toArray();

    BucketShares.assignBuckets(ownerIds, createWeights(2, 400));
    assertThat(countBucketsByOwner(ownerIds)).hasSize(399).allMatch(count -> count <= 45);
    assertThat(countRanges(ownerIds)).isLessThanOrEqualTo(407);
    assertThat(countMoves(original, ownerIds)).isEqualTo(40);
    BucketShares.assignBuckets(ownerIds, createWeights(2, 401));

    // The neighbor has joined its part to its own range, and gives away the other end.
    assertThat(countMoves(original, ownerIds)).isEqualTo(45);
    assertThat(countRanges(ownerIds)).isLessThanOrEqualTo(401);
    assertEvenShares(ownerIds, 400);
  }

  @Test
  void keepsFewRangesWhileSpeedsAndWorkersChange() {
    var random = new SplittableRandom(1);
    Map<Long, Double> weights = createWeights(1, 400);
    long[] ownerIds = new long[8192];
    for (long newId = 401; newId <= 700; newId++) {
      List<Long> cacheIds = List.copyOf(weights.keySet());
      weights.put(cacheIds.get(random.nextInt(cacheIds.size())), random.nextDouble(0.4, 1.5));
      if (newId % 10 == 0) {
        long lostId = cacheIds.get(random.nextInt(cacheIds.size()));
        weights.remove(lostId);
        Arrays.setAll(ownerIds, index -> ownerIds[index] == lostId ? 0 : ownerIds[index]);
        BucketShares.assignBuckets(ownerIds, weights);
        weights.put(newId, 1.0);
      }
      BucketShares.assignBuckets(ownerIds, weights);
    }
    long[] settledIds = ownerIds.clone();

    BucketShares.assignBuckets(ownerIds, weights);

    assertThat(ownerIds).isEqualTo(settledIds).doesNotContain(0);
    assertThat(countRanges(ownerIds)).isLessThan(700);
  }

  @Test
  void movesHalfOfTheBucketsWhenTheClusterDoubles() {
    long[] original = new long[1024];
    BucketShares.assignBuckets(original, createWeights(1, 16));
    long[] ownerIds = original.clone();

    BucketShares.assignBuckets(ownerIds, createWeights(1, 32));

    assertEvenShares(ownerIds, 32);
    assertThat(countMoves(original, ownerIds)).isEqualTo(512);
    assertThat(countRanges(ownerIds)).isEqualTo(32);
  }

  @Test
  void leavesTheBucketsOfAnOwnerWithoutAWeight() {
    long[] ownerIds = {1, 1, 2, 2, 0, 0};

    BucketShares.assignBuckets(ownerIds, createWeights(2, 3));

    assertThat(ownerIds).containsExactly(1, 1, 2, 2, 3, 3);
  }

  @Test
  void dividesWhatASmallDiskCannotTakeByWeight() {
    Map<Long, Double> shares =
        BucketShares.limitShares(Map.of(1L, 4.0, 2L, 1.0, 3L, 3.0), id -> id == 1 ? 0.25 : 1);

    assertThat(shares).isEqualTo(Map.of(1L, 0.25, 2L, 0.1875, 3L, 0.5625));
  }

  private static Map<Long, Double> createWeights(long firstId, long lastId) {
    Map<Long, Double> weights = new LinkedHashMap<>();
    LongStream.rangeClosed(firstId, lastId).forEach(id -> weights.put(id, 1.0));
    return weights;
  }

  private static void assertEvenShares(long[] ownerIds, int cacheCount) {
    assertThat(ownerIds).doesNotContain(0);
    assertThat(countBucketsByOwner(ownerIds))
        .allMatch(count -> Math.abs(count - (double) ownerIds.length / cacheCount) < 1);
  }

  private static Collection<Long> countBucketsByOwner(long[] ownerIds) {
    return Arrays.stream(ownerIds)
        .boxed()
        .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
        .values();
  }

  private static long countRanges(long[] ownerIds) {
    return BucketHolders.of(ownerIds).listRanges().size();
  }

  private static long countMoves(long[] left, long[] right) {
    return IntStream.range(0, left.length).filter(index -> left[index] != right[index]).count();
  }
}
