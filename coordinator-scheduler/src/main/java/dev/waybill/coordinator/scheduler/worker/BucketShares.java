package dev.waybill.coordinator.scheduler.worker;

import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.plan.bucket.BucketRange;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Divides buckets among caches in proportion to their weights, in few ranges of adjacent indexes.
 * Each range costs a request to every worker in each shuffle, so buckets move only without an owner
 * or far from a share, and never in small parts (journal/uneven-hosts.md).
 */
final class BucketShares {
  /** A cache with the mean share may exceed it by this fraction, and a smaller one by less. */
  private static final double MAX_EXCESS = 0.4;

  /** A cache takes buckets from others if it has less than this fraction of its share. */
  private static final double MIN_SHARE_RATIO = 0.6;

  private static final int MIN_PARTS_PER_SHARE = 3;
  private static final int MAX_PARTS_PER_SHARE = 8;

  /** The tasks of a shorter range fetch one by one, which is costly with this many sources. */
  private static final int SHARED_FETCH_LENGTH = 4;

  private static final int MANY_SOURCES_COUNT = 64;

  private final long[] ownerIds;
  private final Map<Long, Integer> bucketCounts = new HashMap<>();
  private final Map<Long, Double> shares = new LinkedHashMap<>();
  private final double meanShare;
  private final int minPartLength;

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
    meanShare = (double) bucketCount / weights.size();
    int sharedLength =
        weights.size() >= MANY_SOURCES_COUNT
            ? Math.min(SHARED_FETCH_LENGTH, (int) meanShare / MIN_PARTS_PER_SHARE)
            : 0;
    minPartLength = Math.max(Math.max(1, sharedLength), (int) meanShare / MAX_PARTS_PER_SHARE);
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
    if (getBucketCount(TaskLayout.NO_CACHE_ID) == ownerIds.length) {
      divideAllBuckets();
      return;
    }
    while (getBucketCount(TaskLayout.NO_CACHE_ID) > 0) {
      long receiverId =
          Collections.min(shares.keySet(), Comparator.comparingDouble(this::getSurplus));
      moveBuckets(TaskLayout.NO_CACHE_ID, receiverId, -getSurplus(receiverId));
    }
    for (long cacheId : shares.keySet()) {
      double share = getShare(cacheId);
      if (getBucketCount(cacheId) < MIN_SHARE_RATIO * Math.floor(share)) {
        balanceCache(cacheId, /* receivesBuckets= */ true);
      } else if (getBucketCount(cacheId)
          > (1 + MAX_EXCESS * Math.min(1, share / meanShare)) * Math.ceil(share)) {
        balanceCache(cacheId, /* receivesBuckets= */ false);
      }
    }
  }

  private void divideAllBuckets() {
    double shareSum = 0;
    int start = 0;
    for (Map.Entry<Long, Double> share : shares.entrySet()) {
      shareSum += share.getValue();
      int end = (int) Math.round(shareSum);
      Arrays.fill(ownerIds, start, end, share.getKey());
      start = end;
    }
  }

  /**
   * Exchanges buckets with the caches at the other extreme, while that brings both closer together.
   */
  private void balanceCache(long cacheId, boolean receivesBuckets) {
    Comparator<Long> order = Comparator.comparingDouble(this::getSurplus);
    while ((receivesBuckets ? -getSurplus(cacheId) : getSurplus(cacheId)) > minPartLength / 2.0) {
      long donorId = receivesBuckets ? Collections.max(shares.keySet(), order) : cacheId;
      long receiverId = receivesBuckets ? cacheId : Collections.min(shares.keySet(), order);
      if (getSurplus(donorId) - getSurplus(receiverId) <= minPartLength) {
        return;
      }
      moveBuckets(donorId, receiverId, Math.min(getSurplus(donorId), -getSurplus(receiverId)));
    }
  }

  /** Moves the end of the donor's shortest range, which reunites what an earlier move divided. */
  private void moveBuckets(long donorId, long receiverId, double preferredCount) {
    BucketRange shortest = new BucketRange(0, Integer.MAX_VALUE);
    for (int start = 0, end = 0; start < ownerIds.length; start = end) {
      while (end < ownerIds.length && ownerIds[end] == ownerIds[start]) {
        end++;
      }
      if (ownerIds[start] == donorId && end - start < shortest.getBucketCount()) {
        shortest = new BucketRange(start, end);
      }
    }
    int count = Math.min(shortest.getBucketCount(), Math.max(minPartLength, (int) preferredCount));
    Arrays.fill(ownerIds, shortest.end() - count, shortest.end(), receiverId);
    bucketCounts.merge(donorId, -count, Integer::sum);
    bucketCounts.merge(receiverId, count, Integer::sum);
  }

  private double getSurplus(long cacheId) {
    return getBucketCount(cacheId) - getShare(cacheId);
  }

  private double getShare(long cacheId) {
    return shares.getOrDefault(cacheId, 0.0);
  }

  private int getBucketCount(long cacheId) {
    return bucketCounts.getOrDefault(cacheId, 0);
  }
}
