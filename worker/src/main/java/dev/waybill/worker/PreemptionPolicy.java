package dev.waybill.worker;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Decides which waiting query may take the thread of a running task. The more time a query has used
 * on this worker, the older that task must be, so long queries lose little work to each other. Not
 * thread-safe.
 */
final class PreemptionPolicy {
  private static final long MIN_TASK_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int AGE_PER_USED_TIME = 4;

  /** Each preemption uses one of a task's attempt numbers. */
  private static final int MAX_PREEMPTION_COUNT = 4;

  private static final int MAX_QUERY_COUNT = 4096;

  private record Usage(long usedNanos, int preemptionCount) {
    static final Usage NONE = new Usage(0, 0);
  }

  /** The least recently changed entry is first. */
  private final SequencedMap<String, Usage> usagesByQueryId = new LinkedHashMap<>();

  void recordTask(String queryId, long elapsedNanos, boolean wasPreempted) {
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
        .filter(this::allowsPreemption)
        .min(Comparator.comparingLong(queryId -> getUsage(queryId).usedNanos()))
        .filter(queryId ->
            taskAgeNanos >= MIN_TASK_AGE_NANOS + AGE_PER_USED_TIME * getUsage(queryId).usedNanos());
  }

  private Usage getUsage(String queryId) {
    return usagesByQueryId.getOrDefault(queryId, Usage.NONE);
  }
}
