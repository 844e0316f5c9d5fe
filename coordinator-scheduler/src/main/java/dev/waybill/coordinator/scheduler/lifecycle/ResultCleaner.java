package dev.waybill.coordinator.scheduler.lifecycle;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryArchive;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.protocol.StoreKeys;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes uncommitted result files, deleted and expired results, and the files of dropped tables.
 * Every deletion follows from a durable record, never from the absence of one.
 */
public final class ResultCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultCleaner.class);

  private static final int MAX_EXTERNAL_CLEANUP_COUNT = 4;

  /** A canceled attempt may still write its file after the first cleanup. */
  private static final long SECOND_CLEANUP_DELAY_MILLIS = 10_000;

  /** A sweep finds the files of paused workers, and cleanups that a failover interrupted. */
  private static final long SWEEP_INTERVAL_MILLIS = 30 * 60_000;

  /** The delays between this many failures of a cleanup add up to 42 minutes. */
  private static final int MAX_RETRY_COUNT = 8;

  private record Cleanup(Runnable action, long dueMillis) {}

  private final SchedulerContext context;
  private final QueryHistory history;
  private final SweepCursor sweepCursor;
  private final Queue<Cleanup> delayedCleanups =
      new PriorityQueue<>(Comparator.comparingLong(Cleanup::dueMillis));
  private final Map<QueryId, CompletableFuture<Void>> deletions = new HashMap<>();
  private final Set<QueryId> releasedTableQueryIds = new HashSet<>();

  /** The deleted tables that a sweep has selected. Later ones find them only in rotation. */
  private final Set<QueryId> sweptTableQueryIds = new HashSet<>();

  /** The deleted queries whose files may still exist. */
  private final Set<QueryId> deletingQueryIds = new HashSet<>();

  /** The end times of deleted queries that a sweep still covers, which a tombstone omits. */
  private final Map<QueryId, Long> endMillisByDeletedId = new HashMap<>();

  /** The unfinished queries whose tasks an earlier leader may have launched. */
  private final Set<String> restoredQueryIds;

  /** The cleanups of external tables that wait for one of the running ones to end. */
  private final Deque<QuerySummary> queuedExternalCleanups = new ArrayDeque<>();

  private int externalCleanupCount;

  private boolean isFirstSweep = true;
  private long nextSweepMillis = SECOND_CLEANUP_DELAY_MILLIS;

  public ResultCleaner(SchedulerContext context, QueryHistory history) {
    this.context = context;
    this.history = history;
    restoredQueryIds =
        context.state.getUnfinishedQueries().stream()
            .map(query -> query.submission().getQueryId())
            .collect(Collectors.toCollection(HashSet::new));
    sweepCursor =
        new SweepCursor(context.environment.epoch(), context.options.resultRetention() != null);
    for (QuerySummary summary : history.getRecentSummaries()) {
      if (summary.getIsDeleted()) {
        QueryId queryId = QueryRecords.getQueryId(summary);
        deletingQueryIds.add(queryId);
        delayedCleanups.add(
            new Cleanup(() -> cleanQuery(queryId, 0, () -> {}), SECOND_CLEANUP_DELAY_MILLIS));
      }
    }
  }

  /** Returns whether the files of the deleted query {@code queryId} await their deletion. */
  public boolean isDeleting(QueryId queryId) {
    return deletingQueryIds.contains(queryId);
  }

  /**
   * Leaves the directory to the sweep if the result names the file of each of the query's {@code
   * resultAttemptCount} attempts.
   */
  public void onQueryFinished(QuerySummary summary, int resultAttemptCount) {
    if (!restoredQueryIds.remove(summary.getSubmission().getQueryId())
        && summary.hasResult()
        && !summary.hasWriteDirectories()
        && !summary.hasCatalogChange()
        && summary.getResult().getFilesCount() == resultAttemptCount) {
      return;
    }
    QueryId queryId = QueryRecords.getQueryId(summary);
    var _ = deleteExcludedFiles(summary, 0);
    scheduleSecondCleanup(queryId);
  }

  private void scheduleSecondCleanup(QueryId queryId) {
    delayedCleanups.add(
        new Cleanup(
            () -> cleanQuery(queryId, 0, () -> {}),
            context.getTickMillis() + SECOND_CLEANUP_DELAY_MILLIS));
  }

  /** Logs a tombstone for a finished query, then deletes the files that no table uses. */
  CompletableFuture<Void> deleteQuery(QuerySummary summary) {
    QueryId queryId = QueryRecords.getQueryId(summary);
    CompletableFuture<Void> running = deletions.get(queryId);
    if (running != null) {
      return running;
    }
    var deletion = new CompletableFuture<Void>();
    deletions.put(queryId, deletion);
    QuerySummary tombstone = createTombstone(summary);
    context.appendRecord(
        LogRecord.newBuilder().setQueryFinished(tombstone),
        () -> {
          history.addSummary(tombstone);
          deletingQueryIds.add(queryId);
          endMillisByDeletedId.put(queryId, summary.getEndTimeMillis());
          var _ =
              deleteExcludedFiles(tombstone, 0)
                  .whenComplete((_, error) -> {
                    deletions.remove(queryId, deletion);
                    if (error == null) {
                      deletion.complete(null);
                    } else {
                      deletion.completeExceptionally(error);
                    }
                  });
        });
    return deletion;
  }

  /** The files of a result inside its table are deleted unless the table uses them. */
  private QuerySummary createTombstone(QuerySummary summary) {
    QuerySummary.Builder tombstone = QueryRecords.createTombstone(summary).toBuilder();
    QueryId queryId = QueryRecords.getQueryId(summary);
    tombstone.setHasTableFiles(summary.getHasTableFiles() || findTable(queryId).isPresent());
    if (Version3Records.hasResultInTable(summary)) {
      tombstone.setWriteDirectories(
          summary.getWriteDirectories().toBuilder().clearCommittedPrefixes());
    }
    return tombstone.build();
  }

  /** Starts the cleanups that are due. {@code isResultInUse} receives the id of a table's query. */
  public void startDueCleanups(Predicate<QueryId> isResultInUse) {
    for (QueryId queryId : List.copyOf(context.state.getDroppedTableQueryIds())) {
      if (!isResultInUse.test(queryId) && releasedTableQueryIds.add(queryId)) {
        context.appendRecord(
            LogRecord.newBuilder().setReleasedTableQueryId(queryId.value()),
            () -> deleteTableFiles(queryId, 0));
      }
    }
    while (!delayedCleanups.isEmpty()
        && delayedCleanups.element().dueMillis() <= context.getTickMillis()) {
      delayedCleanups.remove().action().run();
    }
    if (context.getTickMillis() >= nextSweepMillis) {
      nextSweepMillis = Long.MAX_VALUE;
      context.environment.planner().startIndexSweep();
      startSweep(0);
    }
  }

  private void startSweep(int failureCount) {
    context.runInBackground(
        context.environment.storePool(),
        this::listSweptQueryIds,
        queryIds -> continueSweep(selectSweptQueries(queryIds).iterator()),
        error -> scheduleRetry(error, failureCount, this::startSweep, this::scheduleSweep));
  }

  /** A query without files can only expire. It blocks. */
  private List<QueryId> listSweptQueryIds() {
    QueryArchive archive = context.environment.archive();
    Set<QueryId> queryIds = new LinkedHashSet<>(archive.listResultQueryIds());
    if (context.options.resultRetention() != null) {
      queryIds.addAll(archive.listArchivedQueryIds());
    }
    return List.copyOf(queryIds);
  }

  /** Keeps the summary and the result of the statement that created the table. */
  private void deleteTableFiles(QueryId queryId, int failureCount) {
    Consumer<WaybillException> onFailure =
        error ->
            scheduleRetry(
                error,
                failureCount,
                count -> deleteTableFiles(queryId, count),
                () -> releasedTableQueryIds.remove(queryId));
    history.findSummary(
        queryId,
        summary ->
            deleteTableFiles(
                queryId, summary.orElse(QuerySummary.getDefaultInstance()).getResult(), onFailure),
        onFailure);
  }

  private void deleteTableFiles(
      QueryId queryId, SavedResult result, Consumer<WaybillException> onFailure) {
    boolean isOwned = findTable(queryId).isPresent();
    context.runInBackground(
        context.environment.storePool(),
        () -> {
          if (!isOwned) {
            context.environment.archive().deleteTableFiles(queryId, result);
            context
                .environment
                .planner()
                .evictTable(
                    context
                        .environment
                        .store()
                        .resolveUri(StoreKeys.getResultDirectory(queryId.value())));
          }
          return queryId;
        },
        _ -> {
          releasedTableQueryIds.remove(queryId);
          context.appendRecord(LogRecord.newBuilder().setDeletedTableQueryId(queryId.value()));
          scheduleSecondCleanup(queryId);
        },
        onFailure);
  }

  /**
   * Selects the results that ended recently or are known to be expired, and a batch of the others.
   * A leader's first sweep covers the whole history in memory.
   */
  private Set<QueryId> selectSweptQueries(List<QueryId> listedIds) {
    long recentMillis = isFirstSweep ? 0 : context.getWallClockMillis() - 2 * SWEEP_INTERVAL_MILLIS;
    isFirstSweep = false;
    Set<QueryId> listed = Set.copyOf(listedIds);
    Set<QueryId> queryIds =
        history.getRecentSummaries().stream()
            .filter(summary ->
                isExpired(summary)
                    || (summary.getEndTimeMillis() >= recentMillis
                        && (summary.hasWriteDirectories()
                            || listed.contains(QueryRecords.getQueryId(summary)))))
            .map(QueryRecords::getQueryId)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    endMillisByDeletedId.values().removeIf(endMillis -> endMillis < recentMillis);
    listedIds.stream().filter(endMillisByDeletedId::containsKey).forEach(queryIds::add);
    // The store may apply a retried upload after the deletion of its table.
    context.state.getDeletedTableQueryIds().stream()
        .filter(listed::contains)
        .filter(sweptTableQueryIds::add)
        .forEach(queryIds::add);
    sweptTableQueryIds.retainAll(Set.copyOf(context.state.getDeletedTableQueryIds()));
    queryIds.addAll(sweepCursor.selectNextBatch(listedIds));
    return queryIds;
  }

  /** Cleans one query at a time, so that a sweep does not delay other store operations. */
  private void continueSweep(Iterator<QueryId> queryIds) {
    if (queryIds.hasNext()) {
      cleanQuery(queryIds.next(), 0, () -> continueSweep(queryIds));
    } else {
      scheduleSweep();
    }
  }

  private void scheduleSweep() {
    Duration retention = context.options.resultRetention();
    nextSweepMillis =
        context.getTickMillis()
            + Math.min(
                SWEEP_INTERVAL_MILLIS,
                retention == null ? Long.MAX_VALUE : retention.toMillis() / 2);
  }

  private void cleanQuery(QueryId queryId, int failureCount, Runnable onDone) {
    history.findSummary(
        queryId,
        summary -> {
          if (summary.isEmpty()) {
            onDone.run();
          } else if (isExpired(summary.get())) {
            var _ = deleteQuery(summary.get()).whenComplete((_, _) -> onDone.run());
          } else {
            var _ =
                deleteExcludedFiles(summary.get(), failureCount)
                    .whenComplete((_, _) -> onDone.run());
          }
        },
        error -> {
          retryCleanup(queryId, failureCount, error);
          onDone.run();
        });
  }

  /** The files of a table expire only when it is dropped and no query reads it. */
  private boolean isExpired(QuerySummary summary) {
    Duration retention = context.options.resultRetention();
    QueryId queryId = QueryRecords.getQueryId(summary);
    return retention != null
        && !summary.getIsDeleted()
        && context.getWallClockMillis() - summary.getEndTimeMillis() >= retention.toMillis()
        && !context.state.getDroppedTableQueryIds().contains(queryId)
        && findTable(queryId).isEmpty();
  }

  private Optional<CatalogEntry> findTable(QueryId queryId) {
    Catalog catalog = context.state.getCatalog();
    return catalog.findTableOwnedBy(queryId).map(catalog.entries()::get);
  }

  /** The result does not wait for an external catalog. */
  private CompletableFuture<Void> deleteExcludedFiles(QuerySummary summary, int failureCount) {
    QueryId queryId = QueryRecords.getQueryId(summary);
    var files = QueryFiles.of(context.state, summary);
    if (files.isExternal()) {
      cleanExternalTable(summary);
    }
    var completion = new CompletableFuture<Void>();
    context.runInBackground(
        context.environment.storePool(),
        () -> {
          files.deleteUnusedFiles(context.environment.archive(), context.environment.planner());
          return summary;
        },
        _ -> {
          if (summary.getIsDeleted()) {
            deletingQueryIds.remove(queryId);
          }
          completion.complete(null);
        },
        error -> {
          retryCleanup(queryId, failureCount, error);
          completion.completeExceptionally(error);
        });
    return completion;
  }

  private void cleanExternalTable(QuerySummary summary) {
    if (externalCleanupCount == MAX_EXTERNAL_CLEANUP_COUNT) {
      queuedExternalCleanups.add(summary);
      return;
    }
    externalCleanupCount++;
    Catalog catalog = context.state.getCatalog();
    context.runInBackground(
        context.environment.catalogPool(),
        () -> {
          context.environment.planner().getCommitter().deleteUnusedFiles(summary, catalog);
          return summary;
        },
        _ -> endExternalCleanup(),
        error -> {
          logFailure(error);
          endExternalCleanup();
        });
  }

  private void endExternalCleanup() {
    externalCleanupCount--;
    Optional.ofNullable(queuedExternalCleanups.poll()).ifPresent(this::cleanExternalTable);
  }

  private void retryCleanup(QueryId queryId, int failureCount, WaybillException error) {
    scheduleRetry(
        error,
        failureCount,
        count -> cleanQuery(queryId, count, () -> {}),
        () -> deletingQueryIds.remove(queryId));
  }

  /** {@code failureCount} excludes {@code error}, and {@code retry} receives the new count. */
  private void scheduleRetry(
      WaybillException error, int failureCount, IntConsumer retry, Runnable onLastFailure) {
    logFailure(error);
    if (failureCount < MAX_RETRY_COUNT) {
      delayedCleanups.add(
          new Cleanup(
              () -> retry.accept(failureCount + 1),
              context.getTickMillis() + (SECOND_CLEANUP_DELAY_MILLIS << failureCount)));
    } else {
      onLastFailure.run();
    }
  }

  private static void logFailure(WaybillException error) {
    LOGGER.warn("A cleanup of result files failed and will be repeated: {}", error.getMessage());
  }
}
