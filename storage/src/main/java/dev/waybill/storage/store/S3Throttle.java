package dev.waybill.storage.store;

import dev.waybill.common.error.WaybillException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import software.amazon.awssdk.retries.api.BackoffStrategy;

/**
 * Turns the throttling of one bucket into delay. Thread-safe.
 *
 * <p>A throttled request is repeated while the bucket accepts others, so only an outage fails it.
 * Meanwhile bulk requests start at twice the rate at which requests have recently succeeded. That
 * rate follows a fixed limit, and unlike a halving window it does not collapse when the server
 * refuses a random share of the requests (journal/s3-throttling.md).
 */
final class S3Throttle {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final long PACING_NANOS = 5 * NANOS_PER_SECOND;
  private static final long OUTAGE_NANOS = 20 * NANOS_PER_SECOND;
  private static final int MAX_ATTEMPT_COUNT = 60;
  private static final double RATE_FACTOR = 2;
  private static final double MIN_REQUESTS_PER_SECOND = 4;
  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(200), Duration.ofSeconds(3));

  private final LongSupplier nanoClock;
  private final Lock pacingLock = new ReentrantLock(/* fair= */ true);
  private long lastThrottlingNanos;
  private long lastSuccessNanos;

  /** The time of the first throttling since a success, or since a period without any. */
  private long burstStartNanos;

  /** The successes per second at {@link #lastSuccessNanos}, with a time constant of one second. */
  private double successRate;

  S3Throttle(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastThrottlingNanos = nanoClock.getAsLong() - OUTAGE_NANOS;
    burstStartNanos = lastThrottlingNanos;
    lastSuccessNanos = nanoClock.getAsLong() - OUTAGE_NANOS;
  }

  synchronized boolean isThrottled() {
    return nanoClock.getAsLong() - lastThrottlingNanos < PACING_NANOS;
  }

  synchronized void recordSuccess() {
    successRate = getSuccessRate() + 1;
    lastSuccessNanos = nanoClock.getAsLong();
  }

  synchronized void recordThrottling() {
    long nowNanos = nanoClock.getAsLong();
    if (lastSuccessNanos - lastThrottlingNanos > 0
        || nowNanos - lastThrottlingNanos >= OUTAGE_NANOS) {
      burstStartNanos = nowNanos;
    }
    lastThrottlingNanos = nowNanos;
  }

  /** Returns whether a request that has failed {@code attemptCount} times should be repeated. */
  synchronized boolean allowsRetry(int attemptCount) {
    return attemptCount < MAX_ATTEMPT_COUNT
        && nanoClock.getAsLong() - lastSuccessNanos < OUTAGE_NANOS;
  }

  /**
   * Like {@link #allowsRetry} for a throttled request that no task repeats. It also outlasts a
   * burst that began while this process had not used the bucket.
   */
  synchronized boolean allowsRetryDuringBurst(int attemptCount) {
    return allowsRetry(attemptCount)
        || (attemptCount < MAX_ATTEMPT_COUNT
            && nanoClock.getAsLong() - burstStartNanos < OUTAGE_NANOS);
  }

  /** Returns the time between the starts of two bulk requests. */
  synchronized Duration getPacingInterval() {
    return isThrottled()
        ? Duration.ofNanos(
            (long) (NANOS_PER_SECOND / (MIN_REQUESTS_PER_SECOND + RATE_FACTOR * getSuccessRate())))
        : Duration.ZERO;
  }

  /** Waits until a bulk request may start. */
  void awaitTurn() {
    if (isThrottled()) {
      pacingLock.lock();
      try {
        sleep(getPacingInterval());
      } finally {
        pacingLock.unlock();
      }
    }
  }

  void awaitBackoff(int attemptCount) {
    sleep(BACKOFF.computeDelay(attemptCount + 1));
  }

  private double getSuccessRate() {
    return successRate
        * Math.exp((double) (lastSuccessNanos - nanoClock.getAsLong()) / NANOS_PER_SECOND);
  }

  private static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw WaybillException.from(e);
    }
  }
}
