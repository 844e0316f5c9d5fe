package dev.waybill.coordinator.scheduler.worker;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Estimates how often the cluster loses buckets, which decides whether they are copied to the store
 * (journal/loss-cost.md).
 *
 * <p>A cache that returns was not lost. Simultaneous losses are one event, because one scan repairs
 * them all. The latest event is left out, because a single one is no evidence of a rate.
 */
final class CacheLosses {
  private static final double DECAY_MILLIS = 300_000;
  private static final double EXPIRY_MILLIS = 8 * DECAY_MILLIS;
  private static final long SIMULTANEITY_MILLIS = 3000;

  /** In the order of the losses. */
  private final Map<Long, Long> lossMillisByCacheId = new LinkedHashMap<>();

  /** Has no effect if the loss of {@code cacheId} is already recorded. */
  void recordLoss(long cacheId, long nowMillis) {
    lossMillisByCacheId.putIfAbsent(cacheId, nowMillis);
  }

  /** Forgets the losses that have expired, and those of the caches that {@code hasReturned}. */
  void forgetLosses(LongPredicate hasReturned, long nowMillis) {
    lossMillisByCacheId
        .entrySet()
        .removeIf(
            loss -> hasReturned.test(loss.getKey()) || nowMillis - loss.getValue() > EXPIRY_MILLIS);
  }

  /** {@code nowMillis} is also the length of the observation. */
  double estimateEventsPerSecond(long nowMillis) {
    double eventCount = 0;
    long eventMillis = Long.MIN_VALUE;
    double eventWeight = 0;
    for (long lossMillis : lossMillisByCacheId.values()) {
      if (lossMillis >= eventMillis + SIMULTANEITY_MILLIS) {
        eventCount += eventWeight;
        eventMillis = lossMillis;
        eventWeight = Math.exp((lossMillis - nowMillis) / DECAY_MILLIS);
      }
    }
    double observedMillis = -DECAY_MILLIS * Math.expm1(-nowMillis / DECAY_MILLIS);
    return 1000 * eventCount / Math.max(1, observedMillis);
  }
}
