package dev.waybill.benchmark.scale;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Defers join tasks of each query, so that the shuffles of all queries are live together.
 * Thread-safe.
 */
final class JoinBarrier {
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final Set<String> arrivedQueryIds = ConcurrentHashMap.newKeySet();
  private volatile int deferredTaskCount;

  /** Defers the first {@code taskCount} tasks of each join until {@link #releaseQueries}. */
  void deferTasks(int taskCount) {
    deferredTaskCount = taskCount;
  }

  boolean isDeferred(int taskIndex) {
    return taskIndex < deferredTaskCount;
  }

  /** Runs {@code completion} after {@link #releaseQueries}, or immediately if that was called. */
  void deferCompletion(String queryId, Runnable completion) {
    arrivedQueryIds.add(queryId);
    var _ = release.thenRun(completion);
  }

  boolean hasArrived(String queryId) {
    return arrivedQueryIds.contains(queryId);
  }

  void releaseQueries() {
    release.complete(null);
  }
}
