package dev.waybill.connect.session;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.connect.type.SqlText;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.sql.frontend.StatementNames;
import dev.waybill.storage.table.PathTable;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.StorageLevel;

/**
 * The temporary tables that hold the rows of cached DataFrames. The name of one derives from the
 * query and the settings that computed it, so it has the rows of that query at an earlier time, and
 * no others. A write of this session discards those that read its target.
 */
public record CachedTables(StatementRunner runner) {
  /** Below the retention of temporary tables. */
  private static final Duration MAX_AGE = Duration.ofDays(6);

  public void persistPlan(long planId, StorageLevel level) {
    if (findCache(planId).isEmpty()) {
      runner.getSession().updateRecord(record -> record.putCaches(planId, createEmptyCache(level)));
    }
  }

  public Optional<CacheRecord> findCache(long planId) {
    return Optional.ofNullable(runner.getSession().getRecord().getCachesMap().get(planId));
  }

  public void unpersistPlans(Collection<Long> planIds) {
    List<CacheRecord> caches =
        planIds.stream().flatMap(planId -> findCache(planId).stream()).toList();
    if (!caches.isEmpty()) {
      runner.getSession().updateRecord(record -> planIds.forEach(record::removeCaches));
      caches.forEach(cache -> dropTable(cache.getTableName()));
    }
  }

  public void unpersistAllPlans() {
    unpersistPlans(runner.getSession().getRecord().getCachesMap().keySet());
  }

  /** Returns the cache of {@code planId} if it has the rows of the query with {@code queryKey}. */
  public Optional<CacheRecord> findFilledCache(long planId, String queryKey) {
    return findCache(planId)
        .filter(cache -> cache.getTableName().equals(getTableName(cache, queryKey)));
  }

  /**
   * Saves the rows of {@code query}. Concurrent actions wait for one statement. If that fails, the
   * action runs without the cache, and so reports any error of the query as its own.
   *
   * @param indirectSources the sources of the caches that {@code query} reads
   */
  public Optional<CacheRecord> fillCache(
      long planId,
      String queryKey,
      String query,
      Set<String> indirectSources,
      List<String> nullability) {
    CacheRecord cache = findCache(planId).orElseThrow();
    if (!cache.getTableName().isEmpty()) {
      emptyCache(planId, cache);
      return findCache(planId).isEmpty()
          ? Optional.empty()
          : findFilledCache(planId, queryKey)
              .or(() -> fillCache(planId, queryKey, query, indirectSources, nullability));
    }
    String tableName = getTableName(cache, queryKey);
    QueryInfo creation;
    try {
      creation = runner.runSharedStatement(tableName, formatCreation(tableName, query));
    } catch (WaybillException e) {
      if (isLeaderFailure(e)) {
        throw e;
      }
      emptyCache(planId, cache);
      return Optional.empty();
    }
    CacheRecord filled =
        cache.toBuilder()
            .setTableName(tableName)
            .addAllNullability(nullability)
            .addAllSources(
                Stream.of(indirectSources, creation.readNames(), creation.readLocations())
                    .flatMap(Collection::stream)
                    .distinct()
                    .toList())
            .build();
    if (!replaceCache(planId, cache, filled) && findFilledCache(planId, queryKey).isEmpty()) {
      dropTable(tableName);
    }
    return findFilledCache(planId, queryKey);
  }

  /**
   * Returns the name of a new table with the rows of {@code query}, which lasts as long as the
   * session.
   */
  public String createCheckpoint(String query) {
    String tableName =
        runner.getSession().getTablePrefix() + IdDigests.deriveId(List.of(runner.getOperationId()));
    runner
        .getSession()
        .applyOperation(runner.getOperationId(), record -> record.addCheckpointTables(tableName));
    var _ = runner.runMainStatement(formatCreation(tableName, query));
    return tableName;
  }

  /**
   * Saves the input of {@code observe} or of a draw until the session ends. Below a cached
   * DataFrame, it is saved once per generation of that cache, so that later metrics describe the
   * cached rows.
   *
   * @param planId the nearest enclosing DataFrame with a cache, or -1
   * @param sources those of the caches that {@code query} reads. Receives the sources of {@code
   *     query}
   */
  public String saveObservedRows(long planId, String queryKey, String query, Set<String> sources) {
    Optional<CacheRecord> cache = findCache(planId);
    String tableName =
        cache.isPresent()
            ? getTableName(cache.get(), "observed " + queryKey)
            : runner.getSession().getTablePrefix()
                + IdDigests.deriveId(List.of(runner.getOperationId(), queryKey));
    runner
        .getSession()
        .updateRecord(record -> {
          if (!record.getCheckpointTablesList().contains(tableName)) {
            record.addCheckpointTables(tableName);
          }
        });
    QueryInfo creation;
    try {
      creation = runner.runSharedStatement(tableName, formatCreation(tableName, query));
    } catch (WaybillException e) {
      if (!isLeaderFailure(e)) {
        cache.ifPresent(record -> emptyCache(planId, record));
      }
      throw e;
    }
    sources.addAll(creation.readNames());
    sources.addAll(creation.readLocations());
    // A write must also end the generation if the action fails before it fills the cache.
    cache
        .filter(record -> record.getSourcesCount() == 0 && record.getTableName().isEmpty())
        .ifPresent(record -> {
          var _ = replaceCache(planId, record, record.toBuilder().addAllSources(sources).build());
        });
    return tableName;
  }

  /** Empties the caches that read what the committed {@code statement} has changed. */
  public void invalidateTargets(QueryInfo statement) {
    if (runner.getSession().getRecord().getCachesCount() > 0) {
      StatementNames names = SqlFrontend.findNames(statement.sql(), SqlText.SPARK_SYNTAX);
      Stream.of(names.createdName(), names.modifiedName(), names.droppedName())
          .filter(Objects::nonNull)
          .forEach(name ->
              invalidateSource(
                  PathTable.isPathName(name) ? PathTable.decodeName(name).getBaseUri() : name));
    }
  }

  /**
   * Empties the caches that read a table, in any schema, or a path that overlaps {@code target}.
   */
  public void invalidateSource(String target) {
    runner
        .getSession()
        .getRecord()
        .getCachesMap()
        .forEach((planId, cache) -> {
          if (cache.getSourcesList().stream().anyMatch(source -> mayOverlap(source, target))) {
            emptyCache(planId, cache);
          }
        });
  }

  public void dropAllTables() {
    SessionRecord record = runner.getSession().getRecord();
    record.getCachesMap().values().forEach(cache -> dropTable(cache.getTableName()));
    record.getCheckpointTablesList().forEach(this::dropTable);
  }

  private static boolean isLeaderFailure(WaybillException e) {
    return e.getCode() == ErrorCode.NOT_LEADER || e.getCode() == ErrorCode.COORDINATOR_UNAVAILABLE;
  }

  private static boolean mayOverlap(String source, String target) {
    if (source.contains("/") && target.contains("/")) {
      return source.startsWith(target) || target.startsWith(source);
    }
    return target.endsWith("*")
        || source
            .substring(source.lastIndexOf('.') + 1)
            .equalsIgnoreCase(target.substring(target.lastIndexOf('.') + 1));
  }

  private void emptyCache(long planId, CacheRecord cache) {
    if (replaceCache(planId, cache, createEmptyCache(cache.getStorageLevel()))) {
      dropTable(cache.getTableName());
    }
  }

  /** Returns false if a concurrent request has changed the cache. */
  private boolean replaceCache(long planId, CacheRecord expected, CacheRecord replacement) {
    var isReplaced = new AtomicBoolean();
    runner
        .getSession()
        .updateRecord(record -> {
          if (expected.equals(record.getCachesMap().get(planId))) {
            record.putCaches(planId, replacement);
            isReplaced.set(true);
          }
        });
    return isReplaced.get();
  }

  private void dropTable(String tableName) {
    if (!tableName.isEmpty()) {
      runner.startStatement("DROP TABLE IF EXISTS " + SqlText.quoteName(tableName));
    }
  }

  /** The name changes before the table can expire. */
  private String getTableName(CacheRecord cache, String queryKey) {
    long period =
        (runner.getSession().getRecord().getAccessTimeMillis() - cache.getCreationTimeMillis())
            / MAX_AGE.toMillis();
    return runner.getSession().getTablePrefix()
        + IdDigests.deriveId(List.of(cache.getGeneration(), String.valueOf(period), queryKey));
  }

  private CacheRecord createEmptyCache(StorageLevel level) {
    return CacheRecord.newBuilder()
        .setStorageLevel(level)
        .setGeneration(UUID.randomUUID().toString())
        .setCreationTimeMillis(runner.getSession().getRecord().getAccessTimeMillis())
        .build();
  }

  private static String formatCreation(String tableName, String query) {
    return "CREATE TABLE %s USING iceberg AS %s".formatted(SqlText.quoteName(tableName), query);
  }
}
