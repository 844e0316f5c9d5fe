package dev.waybill.worker;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Decides which waiting query may take the thread of a running task. The more time a query has used
 * on this worker, the older that task must be, so long queries lose little work to each other.
 * While long tasks end by themselves, as in a batch, a query waits for such an end instead. Not
 * thread-safe.
 */
final class PreemptionPolicy {
  private static final long MIN_TASK_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int AGE_PER_USED_TIME = 4;
  private static final int AGE_PER_COMPLETED_TIME = 2;
  private static final long MAX_COMPLETED_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** {@link #completedNanos} shrinks by a second for this many seconds. */
  private static final int COMPLETED_TIME_DECAY_DIVISOR = 8;

  /** Each preemption uses one of a task's attempt numbers. */
  private static final int MAX_PREEMPTION_COUNT = 4;

  private static final int MAX_QUERY_COUNT = 4096;

  private record Usage(long usedNanos, int preemptionCount) {
    static final Usage NONE = new Usage(0, 0);
  }

  /** The least recently changed entry is first. */
  private final SequencedMap<String, Usage> usagesByQueryId = new LinkedHashMap<>();

  private final LongSupplier clockNanos;

  /**
   * The duration of the longest recent task that was not preempted, as of {@link #completionNanos}.
   */
  private long completedNanos;

  private long completionNanos;

  PreemptionPolicy(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    completionNanos = clockNanos.getAsLong();
  }

  void recordTask(String queryId, long elapsedNanos, boolean wasPreempted) {
    completedNanos =
        Math.max(
            getCompletedNanos(), wasPreempted ? 0 : Math.min(elapsedNanos, MAX_COMPLETED_NANOS));
    completionNanos = clockNanos.getAsLong();
    Usage usage = getUsage(queryId);
    usagesByQueryId.putLast(
        queryId,
        new Usage(
            usage.usedNanos() + elapsedNanos, usage.preemptionCount() + (wasPreempted ? 1 : 0)));
    if (usagesByQueryId.size() > MAX_QUERY_COUNT) {
      usagesByQueryId.pollFirstEntry();
    }
  }

  /** Returns whether a task of {@code queryId} may start on the thread that can be preempted. */
  boolean allowsPreemption(String queryId) {
    return getUsage(queryId).preemptionCount() < MAX_PREEMPTION_COUNT;
  }

  /** Returns the query, if any, that replaces a task of the age {@code taskAgeNanos}. */
  Optional<String> selectQuery(Stream<String> waitingQueryIds, long taskAgeNanos) {
    return waitingQueryIds
        .filter(_ -> taskAgeNanos >= AGE_PER_COMPLETED_TIME * getCompletedNanos())
        .filter(this::allowsPreemption)
        .min(Comparator.comparingLong(queryId -> getUsage(queryId).usedNanos()))
        .filter(queryId ->
            taskAgeNanos >= MIN_TASK_AGE_NANOS + AGE_PER_USED_TIME * getUsage(queryId).usedNanos());
  }

  private long getCompletedNanos() {
    return completedNanos
        - (clockNanos.getAsLong() - completionNanos) / COMPLETED_TIME_DECAY_DIVISOR;
  }

  private Usage getUsage(String queryId) {
    return usagesByQueryId.getOrDefault(queryId, Usage.NONE);
  }
}
