package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.state.BucketHolders;
import dev.waybill.plan.bucket.BucketRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Divides buckets among caches in proportion to their weights, in ranges of adjacent indexes. It
 * moves only the buckets without an owner, unless some cache is far from its share.
 */
final class BucketShares {
  /** A cache may deviate from its share by this fraction before buckets of live owners move. */
  private static final double MAX_DEVIATION = 0.25;

  private final long[] ownerIds;
  private final Map<Long, Integer> bucketCounts = new HashMap<>();
  private final Map<Long, Double> shares = new LinkedHashMap<>();

  private BucketShares(long[] ownerIds, Map<Long, Double> weights) {
    this.ownerIds = ownerIds;
    for (long ownerId : ownerIds) {
      bucketCounts.merge(ownerId, 1, Integer::sum);
    }
    int bucketCount =
        getBucketCount(TaskLayout.NO_CACHE_ID)
            + weights.keySet().stream().mapToInt(this::getBucketCount).sum();
    double totalWeight = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    weights.forEach((cacheId, weight) -> shares.put(cacheId, bucketCount * weight / totalWeight));
  }

  /**
   * Updates {@code ownerIds}, in which {@link TaskLayout#NO_CACHE_ID} marks the buckets that
   * require an owner. An owner that is not in {@code weights} keeps its buckets.
   */
  static void assignBuckets(long[] ownerIds, Map<Long, Double> weights) {
    new BucketShares(ownerIds, weights).assignBuckets();
  }

  /** Returns fractions in proportion to {@code weights}, of which none exceeds its maximum. */
  static Map<Long, Double> limitShares(
      Map<Long, Double> weights, ToDoubleFunction<Long> maxShareFunction) {
    Map<Long, Double> shares = new LinkedHashMap<>(weights);
    double remainingShare = 1;
    double remainingWeight = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    for (Map.Entry<Long, Double> entry :
        weights.entrySet().stream()
            .sorted(
                Comparator.comparingDouble(
                    entry -> maxShareFunction.applyAsDouble(entry.getKey()) / entry.getValue()))
            .toList()) {
      double share =
          Math.min(
              maxShareFunction.applyAsDouble(entry.getKey()),
              remainingShare * entry.getValue() / remainingWeight);
      shares.put(entry.getKey(), share);
      remainingShare -= share;
      remainingWeight -= entry.getValue();
    }
    return shares;
  }

  private void assignBuckets() {
    boolean isUneven = shares.keySet().stream().anyMatch(this::isFarFromShare);
    if (!isUneven && getBucketCount(TaskLayout.NO_CACHE_ID) == 0) {
      return;
    }
    Map<Long, Integer> surpluses = computeSurpluses();
    if (isUneven) {
      releaseSurpluses(surpluses);
    }
    int bucketIndex = 0;
    for (long cacheId : sortCacheIds(Comparator.comparing(surpluses::get))) {
      for (int deficit = -surpluses.getOrDefault(cacheId, 0);
          deficit > 0 && bucketIndex < ownerIds.length;
          bucketIndex++) {
        if (ownerIds[bucketIndex] == TaskLayout.NO_CACHE_ID) {
          ownerIds[bucketIndex] = cacheId;
          deficit--;
        }
      }
    }
  }

  /** Rounds up the shares of the caches that already have that many buckets first. */
  private Map<Long, Integer> computeSurpluses() {
    Map<Long, Integer> surpluses = new HashMap<>();
    shares.forEach((id, share) -> surpluses.put(id, getBucketCount(id) - share.intValue()));
    int remainder =
        getBucketCount(TaskLayout.NO_CACHE_ID)
            + surpluses.values().stream().mapToInt(Integer::intValue).sum();
    sortCacheIds(
            Comparator.comparing((Long id) -> getBucketCount(id) <= getShare(id))
                .thenComparingDouble(id -> -(getShare(id) % 1)))
        .stream()
        .limit(remainder)
        .forEach(cacheId -> surpluses.merge(cacheId, -1, Integer::sum));
    return surpluses;
  }

  /** Releases the shortest ranges first, which reunites those that an earlier loss divided. */
  private void releaseSurpluses(Map<Long, Integer> surpluses) {
    List<BucketRange> ranges = new ArrayList<>();
    BucketHolders.of(ownerIds).listRanges().forEach(placed -> ranges.add(placed.range()));
    ranges.sort(Comparator.comparingInt(BucketRange::getBucketCount));
    for (BucketRange range : ranges) {
      long ownerId = ownerIds[range.start()];
      int count = Math.clamp(surpluses.getOrDefault(ownerId, 0), 0, range.getBucketCount());
      Arrays.fill(ownerIds, range.end() - count, range.end(), TaskLayout.NO_CACHE_ID);
      surpluses.merge(ownerId, -count, Integer::sum);
    }
  }

  private boolean isFarFromShare(long cacheId) {
    int count = getBucketCount(cacheId);
    return count > (1 + MAX_DEVIATION) * Math.ceil(getShare(cacheId))
        || count < (1 - MAX_DEVIATION) * Math.floor(getShare(cacheId));
  }

  private List<Long> sortCacheIds(Comparator<Long> order) {
    return shares.keySet().stream().sorted(order).toList();
  }

  private double getShare(long cacheId) {
    return shares.getOrDefault(cacheId, 0.0);
  }

  private int getBucketCount(long cacheId) {
    return bucketCounts.getOrDefault(cacheId, 0);
  }
}
