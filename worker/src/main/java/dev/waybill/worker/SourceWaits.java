package dev.waybill.worker;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.waybill.metadata.FetchActivity;
import dev.waybill.shuffle.ShuffleLimits;
import dev.waybill.shuffle.SourceWaitPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits how long attempts wait for the replacement of a lost source. Thread-safe.
 *
 * <p>A waiting attempt keeps what it has fetched, and its core goes to another task if possible. It
 * fails once it has kept a core from other attempts for as long as it had computed. So waiting at
 * most doubles the cost of a restart, and cannot block the tasks that recompute the output.
 */
final class SourceWaits {
  /** Allows for the leader to notice the loss, and to name the store as the holder. */
  private static final long MIN_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MIN_TIMEOUT_NANOS = ShuffleLimits.DEFAULT_FETCH_TIMEOUT.toNanos();

  /** A blocked reader asks more often than this, so it was not blocked during a longer interval. */
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The waits of one attempt. */
  final class Policy implements SourceWaitPolicy {
    private final LongSupplier cpuNanos;
    private volatile long lastCallNanos = System.nanoTime() - MAX_POLL_INTERVAL_NANOS;
    private long waitingNanos;
    private long blockingNanos;

    private Policy(LongSupplier cpuNanos) {
      this.cpuNanos = cpuNanos;
    }

    @Override
    public boolean allowsWait(int sourceWorkerId) {
      awaitedWorkerIds.add(sourceWorkerId);
      long nowNanos = System.nanoTime();
      long intervalNanos = Math.min(MAX_POLL_INTERVAL_NANOS, nowNanos - lastCallNanos);
      lastCallNanos = nowNanos;
      waitingNanos += intervalNanos;
      boolean isOverdue = overdueWorkerIds.getIfPresent(sourceWorkerId) != null;
      blockingNanos += isOverdue || isCoreBlocked.getAsBoolean() ? intervalNanos : 0;
      long workNanos = cpuNanos.getAsLong();
      if (waitingNanos > MIN_TIMEOUT_NANOS + workNanos) {
        overdueWorkerIds.put(sourceWorkerId, true);
        return false;
      }
      return blockingNanos <= MIN_BLOCKING_NANOS + workNanos;
    }

    /** May be called from any thread. */
    boolean isWaiting() {
      return System.nanoTime() - lastCallNanos < MAX_POLL_INTERVAL_NANOS;
    }
  }

  /**
   * The sources for which a wait has timed out. The queued readers do not each repeat that wait.
   */
  private final Cache<Integer, Boolean> overdueWorkerIds =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofNanos(MIN_TIMEOUT_NANOS)).build();

  private final BooleanSupplier isCoreBlocked;
  private final Set<Integer> awaitedWorkerIds = ConcurrentHashMap.newKeySet();

  /**
   * {@code isCoreBlocked} tells whether the calling task's wait keeps a core from other attempts.
   */
  SourceWaits(BooleanSupplier isCoreBlocked) {
    this.isCoreBlocked = isCoreBlocked;
  }

  /** Returns the policy of an attempt that has used the processor time {@code cpuNanos} so far. */
  Policy createPolicy(LongSupplier cpuNanos) {
    return new Policy(cpuNanos);
  }

  /** Adds the sources that were awaited since the previous call to the unreachable ones. */
  FetchActivity reportSources(FetchActivity activity) {
    List<Integer> workerIds = List.copyOf(awaitedWorkerIds);
    awaitedWorkerIds.removeAll(workerIds);
    return activity.withUnreachableSources(workerIds);
  }
}
