package dev.waybill.storage.cache;

import org.jspecify.annotations.Nullable;

/**
 * Decides which keys are worth their disk space and disk time. Not thread-safe.
 *
 * <p>A key is stored if its expected number of uses reaches a price. With free space, that is the
 * price of its {@link EntryKind}. In a full cache it rises with the uses of the entry that would be
 * evicted. It also rises while the disk is slower than the source of the values.
 */
final class CachePolicy {
  /** A replacement costs a write and the hits of its victim. */
  private static final int REPLACEMENT_FACTOR = 2;

  /** With this share of repeated bytes, a first use predicts another. */
  private static final double MIN_REPEATED_SHARE = 1.0 / 3;

  /**
   * The weight of the assumption that uses repeat, before any is observed. A batch that shares
   * nothing caches twice this much in vain (journal/cluster-overheads.md).
   */
  private static final double PRIOR_BYTES = 8 << 20;

  /** The share of repeated bytes is a moving average over this many. */
  private static final double WINDOW_BYTES = 8L << 30;

  private final AccessCounts accessCounts;
  private final DiskCongestion congestion;
  private double observedBytes = PRIOR_BYTES;
  private double repeatedShare = 1;

  CachePolicy(int maxEntryCount, DiskCongestion congestion) {
    this.congestion = congestion;
    accessCounts = new AccessCounts(maxEntryCount);
  }

  /** Consecutive uses by one {@code queryId} count once, unless it is empty. */
  void recordAccess(CacheKey key, long byteCount, String queryId, int entryCount) {
    if (queryId.isEmpty() || accessCounts.replaceLastReader(key, queryId)) {
      int repetition = accessCounts.incrementCount(key, entryCount) > 1 ? 1 : 0;
      observedBytes = Math.min(WINDOW_BYTES, observedBytes) + (double) byteCount;
      repeatedShare += (repetition - repeatedShare) * (double) byteCount / observedBytes;
    }
  }

  /** {@code victim} is null if the cache has free space. */
  boolean isWorthStoring(CacheKey key, EntryKind kind, @Nullable CacheKey victim) {
    int replacementPrice =
        victim == null ? 0 : REPLACEMENT_FACTOR * (1 + accessCounts.getCount(victim));
    return estimateUseCount(key) >= Math.max(kind.minUseCount, replacementPrice)
        && isWorthReading(key);
  }

  boolean isWorthReading(CacheKey key) {
    // The fraction lets a rising price exclude keys with equal counts gradually.
    double fraction = (double) (key.high() >>> 48) / (1 << 16);
    return estimateUseCount(key) + fraction
        >= congestion.getAccessCountThreshold(System.nanoTime());
  }

  private int estimateUseCount(CacheKey key) {
    return Math.max(accessCounts.getCount(key), repeatedShare >= MIN_REPEATED_SHARE ? 2 : 1);
  }
}
