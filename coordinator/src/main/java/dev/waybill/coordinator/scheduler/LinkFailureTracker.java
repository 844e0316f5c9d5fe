package dev.waybill.coordinator.scheduler;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the faulty endpoint when a reader cannot reach a source that the coordinator can.
 *
 * <p>Excluding a reader is cheap and reversible, so that comes first. Removing a source loses its
 * outputs, so it requires that several failed links have the source in common.
 */
final class LinkFailureTracker {
  private static final long READER_EXCLUSION_MILLIS = 10_000;
  private static final long SOURCE_EXCLUSION_MILLIS = 30_000;
  private static final long LINK_EXPIRY_MILLIS = 120_000;
  private static final int SMALL_CLUSTER_SIZE = 4;

  /** This many failures of one task weigh as much as one more failed link. */
  private static final int TASK_FAILURES_PER_LINK = 4;

  private record Link(WorkerState reader, WorkerState source) {
    boolean hasEndpoint(WorkerState worker) {
      return reader == worker || source == worker;
    }
  }

  /** Identifies a process across its incarnations. */
  private record ProcessKey(String host, int shufflePort, long processId) {
    static ProcessKey of(WorkerState worker) {
      return new ProcessKey(
          worker.entry.host(), worker.entry.shufflePort(), worker.registration.getProcessId());
    }
  }

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final Map<Link, Long> linkExpiryTimes = new LinkedHashMap<>();
  private final Map<ProcessKey, Long> exclusionExpiryTimes = new HashMap<>();

  LinkFailureTracker(SchedulerContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
  }

  /** Records a failed link and returns whether {@code source} must be removed. */
  boolean recordFailure(WorkerState reader, WorkerState source, int taskFailureCount) {
    long nowMillis = context.getTickMillis();
    if (!source.isResponsive(nowMillis)) {
      return true;
    }
    linkExpiryTimes.put(new Link(reader, source), nowMillis + LINK_EXPIRY_MILLIS);
    workers.excludeWorker(reader, READER_EXCLUSION_MILLIS);
    long sourceScore = countLinks(source) + taskFailureCount / TASK_FAILURES_PER_LINK;
    int requiredScore = workers.getWorkers().size() <= SMALL_CLUSTER_SIZE ? 2 : 3;
    if (sourceScore < Math.max(requiredScore, countLinks(reader))) {
      return false;
    }
    exclusionExpiryTimes.put(ProcessKey.of(source), nowMillis + SOURCE_EXCLUSION_MILLIS);
    return true;
  }

  /** Excludes the new incarnation of a process that was just removed as unreachable. */
  void onWorkerAttached(WorkerState worker) {
    Long expiryMillis = exclusionExpiryTimes.get(ProcessKey.of(worker));
    if (expiryMillis != null) {
      workers.excludeWorker(worker, expiryMillis - context.getTickMillis());
    }
  }

  /** Ends the exclusion of the readers whose only failed link led to {@code worker}. */
  void onWorkerRemoved(WorkerState worker) {
    List<Link> links =
        linkExpiryTimes.keySet().stream().filter(link -> link.hasEndpoint(worker)).toList();
    links.forEach(linkExpiryTimes::remove);
    Set<WorkerState> failingReaders =
        linkExpiryTimes.keySet().stream().map(Link::reader).collect(Collectors.toSet());
    links.stream()
        .map(Link::reader)
        .filter(reader -> !failingReaders.contains(reader))
        .forEach(reader -> workers.excludeWorker(reader, 0));
  }

  void removeExpiredEntries() {
    linkExpiryTimes.values().removeIf(expiryMillis -> expiryMillis <= context.getTickMillis());
    exclusionExpiryTimes.values().removeIf(expiryMillis -> expiryMillis <= context.getTickMillis());
  }

  private long countLinks(WorkerState worker) {
    return linkExpiryTimes.keySet().stream().filter(link -> link.hasEndpoint(worker)).count();
  }
}
