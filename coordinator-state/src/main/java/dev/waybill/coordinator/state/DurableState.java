package dev.waybill.coordinator.state;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.cluster.ClusterEvent;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.migration.RemovedSettings;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.ClusterEventRecord;
import dev.waybill.coordinator.record.CommitAttempt;
import dev.waybill.coordinator.record.InputSnapshot;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.WorkerRecord;
import dev.waybill.metadata.WorkerDirectory;
import dev.waybill.metadata.WorkerEntry;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state that the log describes. A leader applies each record when it appends it, and reveals
 * the effect only when the record is durable. Not thread-safe.
 */
public final class DurableState {
  /** The logged progress of an unfinished query. {@code sealedStages} is keyed by plan stage id. */
  public record LoggedQuery(
      Submission submission, @Nullable PlanRecord plan, Map<Integer, SealRecord> sealedStages) {}

  private static final int MAX_CLUSTER_EVENT_COUNT = 2000;
  private static final int MAX_DELETED_TABLE_COUNT = 1000;

  private final WorkerDirectory directory;
  private final Map<QueryId, LoggedQuery> unfinishedQueries = new LinkedHashMap<>();
  private final Map<QueryId, QuerySummary> finishedQueries = new LinkedHashMap<>();
  private final Map<String, ByteString> inputSnapshots = new LinkedHashMap<>();

  private final Set<QueryId> droppedTableQueryIds;
  private final Map<QueryId, CatalogEntry> droppedTables = new LinkedHashMap<>();
  private final Queue<QueryId> deletedTableQueryIds = EvictingQueue.create(MAX_DELETED_TABLE_COUNT);
  private final Map<QueryId, CommitAttempt> commitAttempts = new LinkedHashMap<>();
  private final LoggedRuns runs = new LoggedRuns();
  private final LoggedBuckets buckets = new LoggedBuckets();
  private final LoggedWaves waves = new LoggedWaves();
  private final AccessPolicy accessPolicy;
  private final AuditLog auditLog;
  private final Queue<ClusterEventRecord> clusterEvents =
      EvictingQueue.create(MAX_CLUSTER_EVENT_COUNT);
  private Catalog catalog;
  private long lastRemovalTimeMillis;
  private long isolatedEpoch;

  private DurableState(StateSnapshot snapshot) {
    accessPolicy = new AccessPolicy(snapshot);
    auditLog = new AuditLog(snapshot);
    clusterEvents.addAll(snapshot.getClusterEventsList());
    snapshot.getDeletedTableQueryIdsList().stream()
        .map(QueryId::new)
        .forEach(deletedTableQueryIds::add);
    directory =
        new WorkerDirectory(
            snapshot.getDirectoryVersion(),
            snapshot.getLastWorkerId(),
            snapshot.getWorkersList().stream().map(DurableState::decodeWorker).toList());
    lastRemovalTimeMillis = snapshot.getLastRemovalTimeMillis();
    isolatedEpoch = snapshot.getIsolatedEpoch();
    droppedTableQueryIds =
        new LinkedHashSet<>(
            snapshot.getDroppedTableQueryIdsList().stream().map(QueryId::new).toList());
    catalog =
        new Catalog(
            snapshot.getCatalogEntriesList().stream()
                .collect(Collectors.toMap(CatalogEntry::getName, entry -> entry)));
    snapshot
        .getDroppedTablesList()
        .forEach(entry -> droppedTables.put(new QueryId(entry.getQueryId()), entry));
    snapshot.getRecordsList().forEach(this::applyRecord);
  }

  /** Rebuilds the state from a recovered snapshot and the records after it. */
  public static DurableState replayLog(FencedLog.Recovery recovery) {
    return replayLog(recovery.snapshot().orElse(new byte[0]), recovery.records());
  }

  public static DurableState replayLog(byte[] snapshot, List<byte[]> records) {
    var state = new DurableState(parseMessage(snapshot, StateSnapshot.parser()));
    records.forEach(record -> state.applyRecord(parseMessage(record, LogRecord.parser())));
    return state;
  }

  static <T> T parseMessage(byte[] bytes, Parser<T> parser) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new WaybillException(
          ErrorCode.CORRUPT_FILE, "A log record is malformed: " + e.getMessage(), e);
    }
  }

  public static WorkerRecord encodeWorker(WorkerEntry entry) {
    return WorkerRecord.newBuilder()
        .setWorkerId(entry.workerId())
        .setIncarnation(entry.incarnation().toString())
        .setHost(entry.host())
        .setShufflePort(entry.shufflePort())
        .setSlotCount(entry.slotCount())
        .build();
  }

  public void applyRecord(LogRecord record) {
    if (!record.getAccessRequestId().isEmpty()) {
      accessPolicy.addRequestId(record.getAccessRequestId());
    }
    switch (record.getBodyCase()) {
      case WORKER_ADDED -> directory.addWorker(decodeWorker(record.getWorkerAdded()));
      case WORKER_REMOVED -> {
        directory.removeWorker(record.getWorkerRemoved().getWorkerId());
        lastRemovalTimeMillis = record.getWorkerRemoved().getTimeMillis();
      }
      case QUERY_SUBMITTED ->
          unfinishedQueries.put(
              new QueryId(record.getQuerySubmitted().getQueryId()),
              new LoggedQuery(
                  runs.assignToRun(RemovedSettings.migrateSubmission(record.getQuerySubmitted())),
                  null,
                  new TreeMap<>()));
      case INPUT_SNAPSHOT ->
          inputSnapshots.put(
              record.getInputSnapshot().getDigest(), record.getInputSnapshot().getContent());
      case QUERY_PLANNED -> applyPlan(record.getQueryPlanned());
      case STAGE_SEALED ->
          getUnfinishedQuery(new QueryId(record.getStageSealed().getQueryId()))
              .sealedStages()
              .put(record.getStageSealed().getSummary().getPlanStageId(), record.getStageSealed());
      case QUERY_FINISHED -> applySummary(record.getQueryFinished());
      case ARCHIVED_QUERY_ID -> finishedQueries.remove(new QueryId(record.getArchivedQueryId()));
      case RELEASED_TABLE_QUERY_ID -> {
        // A later leader releases the table again unless its deletion was logged.
      }
      case DELETED_TABLE_QUERY_ID ->
          removeDroppedTable(new QueryId(record.getDeletedTableQueryId()));
      case RUN_SUBMITTED -> runs.addRun(RemovedSettings.migrateRun(record.getRunSubmitted()));
      case RUN_TABLE_RESOLVED -> runs.applyTable(record.getRunTableResolved());
      case STATEMENT_FINISHED ->
          runs.applyOutcome(record.getStatementFinished().toBuilder(), catalog);
      case STATEMENT_SUSPECTED -> runs.applySuspect(record.getStatementSuspected());
      case RUN_MEASURED -> runs.applyMeasurements(record.getRunMeasured());
      case RUN_ARCHIVED -> runs.archiveRun(record.getRunArchived());
      case BUCKET_OWNERS -> {
        // A leader derives the owners from the holders.
      }
      case CACHED_BUCKETS -> buckets.applyCachedBuckets(record.getCachedBuckets());
      case WAVE_ADDED -> waves.addWave(record.getWaveAdded());
      case WAVE_SCAN_SEALED -> waves.applyScan(record.getWaveScanSealed());
      case ENDED_WAVE_ID -> {
        waves.removeWave(record.getEndedWaveId());
        removeUnusedSnapshots();
      }
      case COMMIT_ATTEMPTED -> applyAttempt(record.getCommitAttempted());
      case CANCELED_SUBMISSION_ID -> runs.markCanceled(record.getCanceledSubmissionId());
      case USER_CHANGED -> accessPolicy.putUser(record.getUserChanged());
      case DELETED_USER_NAME -> accessPolicy.removeUser(record.getDeletedUserName());
      case POOL_CHANGED -> accessPolicy.putPool(record.getPoolChanged());
      case DELETED_POOL_NAME -> accessPolicy.removePool(record.getDeletedPoolName());
      case AUDIT_EVENT -> auditLog.addEvent(record.getAuditEvent());
      case ARCHIVED_AUDIT_SEQUENCE ->
          auditLog.removeEventsBefore(record.getArchivedAuditSequence());
      case CLUSTER_EVENT -> clusterEvents.add(record.getClusterEvent());
      case EXPIRED_TEMPORARY_NAME ->
          applyCatalogChange(
              QuerySummary.newBuilder()
                  .setCatalogChange(
                      CatalogChange.newBuilder()
                          .setName(record.getExpiredTemporaryName())
                          .setIsDrop(true))
                  .build());
      case ISOLATED_EPOCH -> isolatedEpoch = record.getIsolatedEpoch();
      case BODY_NOT_SET ->
          throw new WaybillException(
              ErrorCode.UNSUPPORTED_FEATURE,
              "The log has a record type from a later version of Waybill");
    }
  }

  /** Returns an immutable copy, which shares its messages with this state. */
  public StateSnapshot createSnapshot() {
    var snapshot =
        StateSnapshot.newBuilder()
            .setDirectoryVersion(directory.getVersion())
            .setLastWorkerId(directory.getLastWorkerId())
            .setLastRemovalTimeMillis(lastRemovalTimeMillis)
            .setIsolatedEpoch(isolatedEpoch)
            .addAllUsers(accessPolicy.getUsers().values())
            .addAllPools(accessPolicy.getPools().values())
            .putAllNextUserGenerations(accessPolicy.getNextGenerations())
            .addAllAccessRequestIds(accessPolicy.getRequestIds())
            .addAllAuditEvents(auditLog.getPendingEvents().records())
            .setFirstAuditSequence(auditLog.getPendingEvents().firstSequence())
            .addAllClusterEvents(clusterEvents)
            .addAllCatalogEntries(catalog.entries().values())
            .addAllDroppedTables(droppedTables.values())
            .addAllDeletedTableQueryIds(deletedTableQueryIds.stream().map(QueryId::value).toList())
            .addAllDroppedTableQueryIds(droppedTableQueryIds.stream().map(QueryId::value).toList());
    directory.getEntries().forEach(entry -> snapshot.addWorkers(encodeWorker(entry)));
    finishedQueries
        .values()
        .forEach(summary -> snapshot.addRecords(LogRecord.newBuilder().setQueryFinished(summary)));
    runs.addRecords(snapshot);
    buckets.addRecords(snapshot);
    inputSnapshots.forEach((digest, content) ->
        snapshot.addRecords(
            LogRecord.newBuilder()
                .setInputSnapshot(
                    InputSnapshot.newBuilder().setDigest(digest).setContent(content))));
    waves.addRecords(snapshot);
    for (LoggedQuery query : unfinishedQueries.values()) {
      snapshot.addRecords(LogRecord.newBuilder().setQuerySubmitted(query.submission()));
      if (query.plan() != null) {
        snapshot.addRecords(LogRecord.newBuilder().setQueryPlanned(query.plan()));
      }
      query
          .sealedStages()
          .values()
          .forEach(seal -> snapshot.addRecords(LogRecord.newBuilder().setStageSealed(seal)));
    }
    commitAttempts
        .values()
        .forEach(
            attempt -> snapshot.addRecords(LogRecord.newBuilder().setCommitAttempted(attempt)));
    return snapshot.build();
  }

  public WorkerDirectory getDirectory() {
    return directory;
  }

  /** Returns the latest epoch whose leader could not reach most workers, or 0. */
  public long getIsolatedEpoch() {
    return isolatedEpoch;
  }

  public long getLastRemovalTimeMillis() {
    return lastRemovalTimeMillis;
  }

  /** Returns the unfinished queries in submission order. */
  public Collection<LoggedQuery> getUnfinishedQueries() {
    return Collections.unmodifiableCollection(unfinishedQueries.values());
  }

  /** Returns whether a leader would resume a query or a run. */
  public boolean hasUnfinishedStatements() {
    return !unfinishedQueries.isEmpty()
        || !runs.getRuns().values().stream().allMatch(LoggedRun::isFinished);
  }

  /** Returns the commit of an unfinished query that an external catalog may have applied. */
  public Optional<CommitAttempt> findCommitAttempt(QueryId queryId) {
    return Optional.ofNullable(commitAttempts.get(queryId));
  }

  public boolean isUnfinished(QueryId queryId) {
    return unfinishedQueries.containsKey(queryId);
  }

  /** Returns the finished queries that are not archived, by id, oldest first. */
  public Map<QueryId, QuerySummary> getFinishedQueries() {
    return Collections.unmodifiableMap(finishedQueries);
  }

  /** Returns the encoded table snapshots of unfinished queries and waves, by digest. */
  public Map<String, ByteString> getInputSnapshots() {
    return Collections.unmodifiableMap(inputSnapshots);
  }

  public AccessPolicy getAccessPolicy() {
    return accessPolicy;
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  /** Returns the latest events, oldest first. */
  public List<ClusterEvent> listClusterEvents() {
    return clusterEvents.stream()
        .map(event ->
            new ClusterEvent(
                Instant.ofEpochMilli(event.getTimeMillis()),
                ClusterEvent.Kind.valueOf(event.getKind()),
                event.getDescription(),
                event.getLostOutputCount()))
        .toList();
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the queries whose table was dropped or replaced, and whose files still exist. */
  public Set<QueryId> getDroppedTableQueryIds() {
    return Collections.unmodifiableSet(droppedTableQueryIds);
  }

  /** Returns the creators of the latest tables whose files were deleted after a durable release. */
  public Collection<QueryId> getDeletedTableQueryIds() {
    return Collections.unmodifiableCollection(deletedTableQueryIds);
  }

  /** Returns the current or dropped table {@code name} that the query {@code queryId} created. */
  public CatalogEntry getTableVersion(String name, QueryId queryId) {
    CatalogEntry current = catalog.entries().get(name);
    if (current != null && current.getQueryId().equals(queryId.value())) {
      return current;
    }
    // The table may have been renamed.
    CatalogEntry entry =
        catalog
            .findTableOwnedBy(queryId)
            .map(catalog.entries()::get)
            .orElseGet(() -> Objects.requireNonNull(droppedTables.get(queryId), name));
    return entry.toBuilder().setName(name).build();
  }

  public LoggedBuckets getBuckets() {
    return buckets;
  }

  public LoggedWaves getWaves() {
    return waves;
  }

  public LoggedRuns getLoggedRuns() {
    return runs;
  }

  private void removeDroppedTable(QueryId queryId) {
    droppedTableQueryIds.remove(queryId);
    droppedTables.remove(queryId);
    deletedTableQueryIds.add(queryId);
  }

  public static WorkerEntry decodeWorker(WorkerRecord worker) {
    return new WorkerEntry(
        worker.getWorkerId(),
        UUID.fromString(worker.getIncarnation()),
        worker.getHost(),
        worker.getShufflePort(),
        worker.getSlotCount());
  }

  private LoggedQuery getUnfinishedQuery(QueryId queryId) {
    return Objects.requireNonNull(unfinishedQueries.get(queryId), queryId.value());
  }

  private void applyPlan(PlanRecord plan) {
    LoggedQuery query = getUnfinishedQuery(new QueryId(plan.getQueryId()));
    unfinishedQueries.put(
        new QueryId(plan.getQueryId()),
        new LoggedQuery(
            query.submission(),
            plan,
            plan.getIsRevision() ? query.sealedStages() : new TreeMap<>()));
  }

  private void applyAttempt(CommitAttempt attempt) {
    commitAttempts.compute(
        new QueryId(attempt.getQueryId()), (_, _) -> attempt.hasOutcome() ? attempt : null);
  }

  private void applyCatalogChange(QuerySummary summary) {
    for (CatalogEntry previous : catalog.listRemovedEntries(summary.getCatalogChange())) {
      if (previous.hasTable()) {
        droppedTableQueryIds.add(new QueryId(previous.getQueryId()));
        droppedTables.put(new QueryId(previous.getQueryId()), previous);
      }
    }
    catalog = catalog.applyChange(summary);
  }

  private void applySummary(QuerySummary summary) {
    QueryId queryId = QueryRecords.getQueryId(summary);
    commitAttempts.remove(queryId);
    finishedQueries.put(queryId, summary);
    LoggedQuery finishedQuery = unfinishedQueries.remove(queryId);
    if (finishedQuery == null) {
      return;
    }
    if (summary.hasCatalogChange()) {
      applyCatalogChange(summary);
    }
    auditLog.addQuery(summary);
    runs.applySummary(finishedQuery.submission(), summary, catalog);
    removeUnusedSnapshots();
  }

  private void removeUnusedSnapshots() {
    Set<String> referencedDigests = new HashSet<>();
    waves
        .listWaves()
        .forEach(
            wave -> referencedDigests.addAll(wave.getPlan().getInputDigestsByTableMap().values()));
    for (LoggedQuery query : unfinishedQueries.values()) {
      if (query.plan() != null) {
        referencedDigests.addAll(query.plan().getInputDigestsByTableMap().values());
      }
    }
    inputSnapshots.keySet().retainAll(referencedDigests);
  }
}
