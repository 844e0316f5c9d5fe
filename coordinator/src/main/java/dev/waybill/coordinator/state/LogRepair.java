package dev.waybill.coordinator.state;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.log.SalvagedLog;
import dev.waybill.coordinator.record.AuditRecord;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableState;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the state of a log that has lost entries, and names the consequences.
 *
 * <p>Every readable commit is kept. The progress of runs is unreliable after a loss, so unfinished
 * runs are removed, and their queries fail.
 */
public final class LogRepair {
  private static final Set<LogRecord.BodyCase> PROGRESS_RECORDS =
      Set.of(
          LogRecord.BodyCase.QUERY_SUBMITTED,
          LogRecord.BodyCase.INPUT_SNAPSHOT,
          LogRecord.BodyCase.QUERY_PLANNED,
          LogRecord.BodyCase.STAGE_SEALED,
          LogRecord.BodyCase.RUN_SUBMITTED,
          LogRecord.BodyCase.RUN_TABLE_RESOLVED,
          LogRecord.BodyCase.STATEMENT_FINISHED,
          LogRecord.BodyCase.STATEMENT_SUSPECTED,
          LogRecord.BodyCase.RUN_MEASURED,
          LogRecord.BodyCase.CANCELED_SUBMISSION_ID,
          LogRecord.BodyCase.ARCHIVED_AUDIT_SEQUENCE);

  /** Bounds the search for the generation of a query id. */
  private static final int MAX_GENERATION_COUNT = 10_000;

  private final SalvagedLog log;
  private final QueryArchive archive;
  private final SalvagedTables tables;
  private final DurableState state;
  private final List<String> findings;
  private final StateSnapshot repairedState;
  private final Map<String, UnresolvedQueries.Query> unresolvedQueries = new LinkedHashMap<>();
  private final Map<String, RunRecord> unarchivedRuns = new LinkedHashMap<>();

  /** The unresolved writes after which another write changed one of their names. */
  private final Set<String> supersededQueryIds = new HashSet<>();

  /** The names that writes have changed since the first loss. */
  private final Set<String> changedNames = new HashSet<>();

  private final Set<String> restoredRenameIds = new HashSet<>();

  /** The tables that are known to be dropped, whatever the lost entries contain. */
  private final Set<String> releasedTableIds = new HashSet<>();

  private int segmentIndex;

  /** Reads the log of {@code store} without changing it. */
  public LogRepair(ObjectStore store) {
    log = new SalvagedLog(store);
    tables = new SalvagedTables(store);
    findings = new ArrayList<>(log.getLosses());
    archive =
        new QueryArchive(store, error -> findings.add(error.getMessage() + ", and is ignored"));
    StateSnapshot intact =
        DurableState.replayLog(log.getSnapshot(), log.getRecordsBeforeLoss()).createSnapshot();
    state =
        DurableState.replayLog(intact.toBuilder().clearRecords().build().toByteArray(), List.of());
    repairedState = isRequired() ? rebuildState(intact) : intact;
  }

  /** Returns whether a log object is missing or corrupt. */
  public boolean isRequired() {
    return !log.getLosses().isEmpty();
  }

  /** Returns one sentence for each lost object, and for each affected query, run and table. */
  public List<String> getFindings() {
    return Collections.unmodifiableList(findings);
  }

  /** Returns whether the next leader would resume a query or a run. */
  public boolean hasUnfinishedStatements() {
    return DurableState.replayLog(repairedState.toByteArray(), List.of()).hasUnfinishedStatements();
  }

  /** Stores the rebuilt state. No coordinator may be leading. */
  public void applyRepair() {
    log.replaceState(repairedState.toByteArray());
  }

  private StateSnapshot rebuildState(StateSnapshot intact) {
    List<List<LogRecord>> segments = new ArrayList<>(List.of(intact.getRecordsList()));
    for (List<byte[]> records : log.getSegmentsAfterLoss()) {
      segments.add(
          records.stream()
              .map(bytes -> DurableState.parseMessage(bytes, LogRecord.parser()))
              .toList());
    }
    var unresolved = new UnresolvedQueries(segments, archive);
    unresolvedQueries.putAll(unresolved.getQueries());
    releasedTableIds.addAll(intact.getDroppedTableQueryIdsList());
    for (segmentIndex = 0; segmentIndex < segments.size() - 1; segmentIndex++) {
      segments.get(segmentIndex).forEach(this::salvageRecord);
    }
    segments.getLast().forEach(this::salvageRecord);
    restoreReplacements();
    List.copyOf(unresolvedQueries.values()).forEach(this::restoreDrop);
    new TreeMap<>(state.getCatalog().entries()).values().forEach(this::restoreVacuum);
    List.copyOf(unresolvedQueries.values()).reversed().forEach(this::restoreModification);
    endUnresolvedQueries();
    unresolved.getSubmissions().forEach(this::fillEarlierGenerations);
    unarchivedRuns.values().stream()
        .filter(run -> !run.getIsSingleQuery())
        .forEach(run ->
            findings.add(
                "Submission %s of run '%s' is removed. Repeating the run reuses its committed statements"
                    .formatted(run.getSubmissionId(), run.getRunId())));
    StateSnapshot.Builder snapshot = state.createSnapshot().toBuilder();
    keepDisplacedTables(snapshot);
    removeArchivedAuditEvents(snapshot);
    findMissingFiles();
    recoverDirectories(snapshot);
    if (!state.getAccessPolicy().getUsers().isEmpty()) {
      findings.add("A lost entry may have revoked a token or a grant. Review 'waybill users list'");
    }
    return snapshot.build();
  }

  private void salvageRecord(LogRecord record) {
    switch (record.getBodyCase()) {
      case RUN_SUBMITTED ->
          unarchivedRuns.put(record.getRunSubmitted().getSubmissionId(), record.getRunSubmitted());
      case RUN_ARCHIVED ->
          unarchivedRuns.remove(record.getRunArchived().getRun().getSubmissionId());
      case RELEASED_TABLE_QUERY_ID -> releasedTableIds.add(record.getReleasedTableQueryId());
      default -> {}
    }
    try {
      // The catalog of the first segment already has the changes of its summaries.
      if (segmentIndex > 0
          && record.hasQueryFinished()
          && !record.getQueryFinished().getIsDeleted()) {
        restoreBaseWrite(record.getQueryFinished().getCatalogChange());
        salvageSummary(record.getQueryFinished());
      } else if (!PROGRESS_RECORDS.contains(record.getBodyCase())) {
        state.applyRecord(record);
      }
    } catch (RuntimeException e) {
      findings.add(
          "A record of type %s is skipped, because it depends on a lost one: %s"
              .formatted(record.getBodyCase(), e.getMessage()));
    }
  }

  /** A view has no files to restore it from, so its run must repeat the CREATE and the RENAME. */
  private void salvageSummary(QuerySummary summary) {
    CatalogChange change = summary.getCatalogChange();
    if (change.getIsView()
        && !change.getSourceName().isEmpty()
        && state.getCatalog().findEntryCreatedBy(new QueryId(change.getBaseQueryId())).isEmpty()) {
      findings.add(
          "%s renamed a view whose definition is lost, and fails. Repeat its run, or create %s again"
              .formatted(describeQuery(summary.getSubmission()), change.getName()));
      commitFailure(summary.getSubmission());
    } else {
      commitSummary(summary);
    }
  }

  /** Commits {@code summary} as a run of its own. */
  private void commitSummary(QuerySummary summary) {
    CatalogChange change = summary.getCatalogChange();
    if (!change.getIsDrop()
        && (change.getBaseQueryId().isEmpty() || !change.getSourceName().isEmpty())) {
      restoreRenameFrom(change.getName());
    }
    markWritesSuperseded(change.getName());
    markWritesSuperseded(change.getSourceName());
    applySummary(summary);
  }

  private void markWritesSuperseded(String name) {
    streamEarlierQueries()
        .filter(query -> query.changesName(name))
        .forEach(query -> supersededQueryIds.add(query.submission().getQueryId()));
  }

  private void applySummary(QuerySummary summary) {
    changedNames.add(summary.getCatalogChange().getName());
    changedNames.add(summary.getCatalogChange().getSourceName());
    state.applyRecord(
        LogRecord.newBuilder()
            .setQuerySubmitted(
                summary.getSubmission().toBuilder().clearSubmissionId().clearStatementIndex())
            .build());
    state.applyRecord(LogRecord.newBuilder().setQueryFinished(summary).build());
  }

  /** Returns the unresolved queries that may have ended before the current segment. */
  private Stream<UnresolvedQueries.Query> streamEarlierQueries() {
    return unresolvedQueries.values().stream().filter(query -> query.segmentIndex() < segmentIndex);
  }

  /** A lost RENAME, rather than a replacement, may be why {@code name} gets another table. */
  private void restoreRenameFrom(String name) {
    if (state.getCatalog().entries().containsKey(name)) {
      streamEarlierQueries()
          .filter(query ->
              query.sourceName().equals(name)
                  && !restoredRenameIds.contains(query.submission().getQueryId()))
          .findFirst()
          .ifPresent(rename -> restoreRename(name, rename.submission().getWrite().getName()));
    }
  }

  private void restoreRename(String sourceName, String targetName) {
    streamEarlierQueries()
        .filter(query -> query.sourceName().equals(sourceName))
        .forEach(query -> restoredRenameIds.add(query.submission().getQueryId()));
    findings.add(
        "The rename of %s to %s lost its commit record, and is restored"
            .formatted(sourceName, targetName));
    commitChange(
        "ALTER TABLE %s RENAME TO %s".formatted(sourceName, targetName),
        state
            .getCatalog()
            .bindChange(
                CatalogChange.newBuilder().setName(targetName).setSourceName(sourceName).build(),
                /* readsTarget= */ false));
  }

  /** Commits {@code change} as a query that belongs to no run. */
  private void commitChange(String sql, CatalogChange change) {
    commitSummary(describeChange(sql, change));
  }

  private static QuerySummary describeChange(String sql, CatalogChange change) {
    Submission submission =
        Submission.newBuilder()
            .setQueryId(IdDigests.deriveId(List.of(sql, change.toString())))
            .setSql(sql)
            .build();
    return startSummary(submission)
        .setCatalogChange(change)
        .setResult(SavedResult.getDefaultInstance())
        .build();
  }

  /** Restores the version of the table from which {@code laterChange} was computed. */
  private void restoreBaseWrite(CatalogChange laterChange) {
    String baseId = laterChange.getBaseQueryId();
    if (baseId.isEmpty() || laterChange.getIsExternal()) {
      return;
    }
    boolean isRename = !laterChange.getSourceName().isEmpty();
    String name = isRename ? laterChange.getSourceName() : laterChange.getName();
    boolean keepsFiles = laterChange.hasState() && (isRename || laterChange.getIsInPlace());
    if (state.getCatalog().findEntryCreatedBy(new QueryId(baseId)).isEmpty()
        && (keepsFiles || unresolvedQueries.containsKey(baseId))) {
      restoreCreation(baseId, name, keepsFiles ? laterChange.getState() : null);
    }
    CatalogEntry base = state.getCatalog().findEntryCreatedBy(new QueryId(baseId)).orElse(null);
    if (base != null && !base.getName().equals(name)) {
      restoreRename(base.getName(), name);
    }
    // A rename has the version that lost modifications committed.
    if (base != null && isRename && keepsFiles && !base.getState().equals(laterChange.getState())) {
      commitChange(
          "-- The lost modifications of " + name,
          laterChange.toBuilder().setName(name).clearSourceName().setIsInPlace(true).build());
    }
  }

  /**
   * If a CREATE may have replaced a table that is now deleted, only its own files have the rows.
   */
  private void restoreReplacements() {
    List<Submission> replacements =
        unresolvedQueries.values().stream()
            .map(UnresolvedQueries.Query::submission)
            .filter(this::replacesDeletedTable)
            .toList();
    for (Submission submission : replacements) {
      tables
          .findLatestState(submission.getQueryId(), this::hasFailed)
          .ifPresent(latest ->
              restoreCreation(submission.getQueryId(), submission.getWrite().getName(), latest));
    }
  }

  private boolean replacesDeletedTable(Submission submission) {
    TableWrite write = submission.getWrite();
    return (write.getKind() == TableWrite.Kind.MODIFY || write.getKind() == TableWrite.Kind.CREATE)
        && isDeleted(write.getName());
  }

  private boolean isDeleted(String tableName) {
    CatalogEntry entry = state.getCatalog().entries().get(tableName);
    return entry != null
        && (releasedTableIds.contains(entry.getQueryId()) || tables.countMissingFiles(entry) > 0);
  }

  /** The deletion of a table's files shows that its DROP has committed. */
  private void restoreDrop(UnresolvedQueries.Query query) {
    Submission submission = query.submission();
    String name = submission.getWrite().getName();
    if (submission.getWrite().getKind() == TableWrite.Kind.DROP && isDeleted(name)) {
      unresolvedQueries.remove(submission.getQueryId());
      findings.add(
          "%s lost its commit record, and is restored, because the files of %s are deleted"
              .formatted(describeQuery(submission), name));
      CatalogChange drop = CatalogChange.newBuilder().setName(name).setIsDrop(true).build();
      applySummary(
          startSummary(submission)
              .setCatalogChange(state.getCatalog().bindChange(drop, /* readsTarget= */ false))
              .setResult(SavedResult.getDefaultInstance())
              .build());
    }
  }

  /** Lost writes may also follow the VACUUM, so the table's history decides which it contains. */
  private void restoreVacuum(CatalogEntry entry) {
    TableState vacuumed = tables.findVacuumedState(entry).orElse(null);
    if (vacuumed == null) {
      return;
    }
    findings.add(
        "A VACUUM of table %s lost its commit record, and is restored with the writes before it"
            .formatted(entry.getName()));
    CatalogEntry restored = entry.toBuilder().setState(vacuumed).build();
    if (!tables.hasHistorySince(restored, entry.getState())) {
      // A write is known to be missing if it stored a later version, or replaced the table.
      List<String> laterIds =
          tables.listLaterWrites(restored).stream().map(Submission::getQueryId).toList();
      streamEarlierQueries()
          .filter(query ->
              query.changesName(entry.getName())
                  && query.submission().getWrite().getKind() == TableWrite.Kind.MODIFY_IN_PLACE)
          .map(query -> query.submission().getQueryId())
          .filter(id -> !laterIds.contains(id))
          .forEach(supersededQueryIds::add);
    }
    applyVersion("VACUUM " + entry.getName(), entry, vacuumed);
  }

  /** A successful write whose input has since changed cannot repeat, so its files are kept. */
  private void restoreModification(UnresolvedQueries.Query query) {
    if (query.inputNames().stream().anyMatch(this::isChanged)
        && isRestorable(query, new HashSet<>())) {
      String name = query.submission().getWrite().getName();
      CatalogEntry entry = Objects.requireNonNull(state.getCatalog().entries().get(name));
      applyVersion(
          "-- The lost modifications of " + name, entry, findWrittenState(query).orElseThrow());
    }
  }

  /**
   * A lost write that precedes {@code query} in its run and reads its table can then no longer
   * repeat, so it must be restorable too.
   */
  private boolean isRestorable(UnresolvedQueries.Query query, Set<String> visitedIds) {
    Submission write = query.submission();
    if (!visitedIds.add(write.getQueryId())) {
      return true;
    }
    return findWrittenState(query).isPresent()
        && unresolvedQueries.values().stream()
            .filter(reader -> reader.inputNames().contains(write.getWrite().getName()))
            .allMatch(reader ->
                reader.submission().getSubmissionId().equals(write.getSubmissionId())
                    && (reader.submission().getStatementIndex() >= write.getStatementIndex()
                        || isRestorable(reader, visitedIds)));
  }

  private Optional<TableState> findWrittenState(UnresolvedQueries.Query query) {
    return Optional.ofNullable(
            state.getCatalog().entries().get(query.submission().getWrite().getName()))
        .filter(_ -> query.hasSucceeded())
        .flatMap(entry -> tables.findWrittenState(entry, query.submission().getQueryId()));
  }

  private boolean isChanged(String name) {
    CatalogEntry entry = state.getCatalog().entries().get(name);
    return changedNames.contains(name) || (entry != null && tables.countMissingFiles(entry) > 0);
  }

  private void applyVersion(String sql, CatalogEntry entry, TableState version) {
    applySummary(
        describeChange(
            sql,
            CatalogChange.newBuilder()
                .setName(entry.getName())
                .setIsInPlace(true)
                .setBaseQueryId(entry.getQueryId())
                .setState(version)
                .build()));
  }

  /** {@code tableState} is null if the files of the table that {@code queryId} created are gone. */
  private void restoreCreation(String queryId, String name, @Nullable TableState tableState) {
    Optional<UnresolvedQueries.Query> query = Optional.ofNullable(unresolvedQueries.get(queryId));
    Submission submission =
        query
            .map(UnresolvedQueries.Query::submission)
            .orElse(
                Submission.newBuilder().setQueryId(queryId).setSql("CREATE TABLE " + name).build());
    PlanRecord plan =
        query.map(UnresolvedQueries.Query::plan).orElse(PlanRecord.getDefaultInstance());
    boolean readsTarget =
        submission.getWrite().getKind() == TableWrite.Kind.MODIFY || !submission.hasWrite();
    if (tableState == null && !plan.hasCatalogChange() && !readsTarget) {
      return;
    }
    unresolvedQueries.remove(queryId);
    findings.add(
        "%s lost its commit record, but table %s contains its write. Repeat its run with --keep-writes"
            .formatted(describeQuery(submission), name));
    restoreBaseWrite(plan.getCatalogChange());
    // After a lost rename, the original name may belong to a newer table.
    String originalName = submission.getWrite().getName();
    boolean usesOriginalName =
        submission.hasWrite()
            && (readsTarget || !state.getCatalog().entries().containsKey(originalName));
    CatalogChange.Builder change =
        state
            .getCatalog()
            .bindChange(
                plan.getCatalogChange().toBuilder()
                    .setName(usesOriginalName ? originalName : name)
                    .build(),
                readsTarget)
            .toBuilder();
    Optional.ofNullable(tableState).ifPresent(change::setState);
    QuerySummary.Builder summary =
        startSummary(submission)
            .setCatalogChange(change)
            .putAllContentIdsByInput(plan.getContentIdsByInputMap());
    // A table that remains in this query's directory needs a summary with a result.
    commitSummary(
        tableState != null || change.getIsView() || submission.getRunKey().isEmpty()
            ? summary.setResult(SavedResult.getDefaultInstance()).build()
            : QueryRecords.createTombstone(summary.build()));
  }

  private void endUnresolvedQueries() {
    for (CatalogEntry entry : new TreeMap<>(state.getCatalog().entries()).values()) {
      for (Submission write : tables.listWrites(entry)) {
        if (write.getRunKey().isEmpty()) {
          supersededQueryIds.add(write.getQueryId());
        } else if (!hasSummary(write.getQueryId())) {
          UnresolvedQueries.Query query = unresolvedQueries.remove(write.getQueryId());
          failWithUnknownCommit(
              query == null ? write : query.submission(),
              entry.getName(),
              /* hasSucceeded= */ true);
        }
      }
      failLaterWrites(entry);
    }
    unresolvedQueries.values().forEach(this::failQuery);
  }

  /** {@code --keep-writes} must not accept a write without records that its table lacks. */
  private void failLaterWrites(CatalogEntry entry) {
    for (Submission write : tables.listLaterWrites(entry)) {
      if (!write.getRunKey().isEmpty()
          && !hasSummary(write.getQueryId())
          && !unresolvedQueries.containsKey(write.getQueryId())) {
        findings.add(
            "%s lost all its records, and table %s lacks its write. Repeat its run"
                .formatted(describeQuery(write), entry.getName()));
        commitFailure(write);
      }
    }
  }

  private void failQuery(UnresolvedQueries.Query query) {
    Submission submission = query.submission();
    String name = submission.getWrite().getName();
    PlanRecord plan = query.plan();
    boolean isExternal =
        plan != null
            ? plan.getCatalogChange().getIsExternal()
            : query.segmentIndex() < segmentIndex
                && !TemporaryNames.isTemporary(name)
                && name.indexOf('.') != name.lastIndexOf('.');
    if (isExternal || state.findCommitAttempt(new QueryId(submission.getQueryId())).isPresent()) {
      failWithUnknownCommit(submission, "an external catalog", query.hasSucceeded());
    } else if (supersededQueryIds.contains(submission.getQueryId())) {
      failWithUnknownCommit(
          submission, name + ", which later writes have changed", query.hasSucceeded());
    } else if (submission.getWrite().getKind() == TableWrite.Kind.MODIFY
        && !state.getCatalog().entries().containsKey(name)
        && tables.findLatestState(submission.getQueryId(), this::hasFailed).isPresent()) {
      // It must not repeat once its recovered table has the original name again.
      failWithUnknownCommit(submission, "a recovered table " + name, query.hasSucceeded());
    } else if (query.hasStarted()) {
      findings.add(
          "%s has no readable outcome, and fails. If it had succeeded, its %s is lost"
              .formatted(describeQuery(submission), submission.getIsWrite() ? "write" : "result"));
      commitFailure(submission);
    }
  }

  /** A repeated run does not execute such a write again, unless the user requests it. */
  private void failWithUnknownCommit(Submission submission, String target, boolean hasSucceeded) {
    String finding =
        "%s may have committed to %s. %s"
            .formatted(
                describeQuery(submission),
                target,
                hasSucceeded
                    ? "Other records show that it succeeded, so repeat its run with --keep-writes"
                    : "Inspect its table");
    findings.add(finding);
    commitSummary(describeUnknownCommit(submission, finding).build());
  }

  private static QuerySummary.Builder describeUnknownCommit(Submission submission, String message) {
    return startSummary(submission)
        .setIsCommitUnknown(true)
        .setFailure(
            QueryRecords.encodeFailure(
                new WaybillException(ErrorCode.COMMIT_STATE_UNKNOWN, message)));
  }

  private void commitFailure(Submission submission) {
    var error =
        new WaybillException(
            ErrorCode.CORRUPT_FILE, "The store lost log entries, and a repair ended the query");
    commitSummary(startSummary(submission).setFailure(QueryRecords.encodeFailure(error)).build());
  }

  /**
   * A repeated run finds the query of {@code later} only if all earlier generations have a summary.
   * One with a result directory may have committed, and is left to {@link #recoverDirectories}.
   */
  private void fillEarlierGenerations(Submission later) {
    if (later.getRunKey().isEmpty() || later.getPrincipal().isEmpty() || later.hasRejection()) {
      return;
    }
    var principal = new Principal(later.getPrincipal());
    List<String> earlierIds =
        IntStream.range(0, MAX_GENERATION_COUNT)
            .mapToObj(generation ->
                QueryRecords.deriveKeyedId(principal, later.getRunKey(), generation).value())
            .takeWhile(queryId -> !queryId.equals(later.getQueryId()))
            .toList();
    if (earlierIds.size() < MAX_GENERATION_COUNT) {
      earlierIds.stream()
          .filter(queryId -> !hasSummary(queryId) && !tables.hasDirectory(queryId))
          .forEach(queryId -> commitFailure(later.toBuilder().setQueryId(queryId).build()));
    }
  }

  private boolean hasSummary(String queryId) {
    return findSummary(queryId).isPresent();
  }

  private boolean hasFailed(String queryId) {
    return findSummary(queryId)
        .filter(summary -> summary.hasFailure() && !summary.getIsCommitUnknown())
        .isPresent();
  }

  private Optional<QuerySummary> findSummary(String queryId) {
    var id = new QueryId(queryId);
    return Optional.ofNullable(state.getFinishedQueries().get(id))
        .or(() -> archive.readSummary(id));
  }

  private static QuerySummary.Builder startSummary(Submission submission) {
    return QuerySummary.newBuilder()
        .setSubmission(submission)
        .setEndTimeMillis(submission.getTimeMillis());
  }

  private static String describeQuery(Submission submission) {
    return "Query %s (%.100s)"
        .formatted(
            submission.getQueryId(),
            submission.getRunKey().isEmpty()
                ? submission.getSql().replaceAll("\\s+", " ")
                : submission.getRunKey());
  }

  /**
   * A table whose name a later write took is deleted only if a record states that it was dropped.
   */
  private void keepDisplacedTables(StateSnapshot.Builder snapshot) {
    List<CatalogEntry> droppedTables = List.copyOf(snapshot.getDroppedTablesList());
    List<String> droppedIds = new ArrayList<>(snapshot.getDroppedTableQueryIdsList());
    snapshot.clearDroppedTables().clearDroppedTableQueryIds();
    for (CatalogEntry table : droppedTables) {
      if (state.getCatalog().findEntryCreatedBy(new QueryId(table.getQueryId())).isPresent()) {
        droppedIds.remove(table.getQueryId());
      } else if (releasedTableIds.contains(table.getQueryId())
          || TemporaryNames.isTemporary(table.getName())
          || tables.countMissingFiles(table) > 0) {
        snapshot.addDroppedTables(table);
      } else {
        String name = deriveRecoveredName(table.getName(), table.getQueryId());
        findings.add(
            "A lost entry may have renamed an earlier table %s, so it is kept as %s. Rename or drop it"
                .formatted(table.getName(), name));
        CatalogEntry.Builder recovered = table.toBuilder().setName(name).setSpansRuns(true);
        tables.findVacuumedState(table).ifPresent(recovered::setState);
        snapshot.addCatalogEntries(recovered);
        droppedIds.remove(table.getQueryId());
      }
    }
    snapshot.addAllDroppedTableQueryIds(droppedIds);
  }

  /** Lost events shift the sequence numbers, so only its content shows which events a page has. */
  private void removeArchivedAuditEvents(StateSnapshot.Builder snapshot) {
    List<AuditRecord> events = new ArrayList<>(snapshot.getAuditEventsList());
    for (Optional<AuditLog.Range> page = archive.readAuditPage(snapshot.getFirstAuditSequence());
        page.isPresent();
        page = archive.readAuditPage(snapshot.getFirstAuditSequence())) {
      page.get().records().forEach(events::remove);
      snapshot.setFirstAuditSequence(snapshot.getFirstAuditSequence() + AuditLog.PAGE_SIZE);
    }
    snapshot.clearAuditEvents().addAllAuditEvents(events);
  }

  private void findMissingFiles() {
    for (CatalogEntry entry : new TreeMap<>(state.getCatalog().entries()).values()) {
      int missingCount = tables.countMissingFiles(entry) + tables.countMissingSnapshots(entry);
      if (missingCount > 0) {
        findings.add(
            "Table %s lacks %d of its files. Drop it and create it again"
                .formatted(entry.getName(), missingCount));
      }
    }
  }

  /** A result directory can be the only evidence of a query, or of a table. */
  private void recoverDirectories(StateSnapshot.Builder snapshot) {
    Set<String> tableIds = new HashSet<>(releasedTableIds);
    state.getDroppedTableQueryIds().forEach(queryId -> tableIds.add(queryId.value()));
    state.getCatalog().entries().values().forEach(entry -> tableIds.add(entry.getQueryId()));
    for (QueryId queryId : archive.listResultQueryIds()) {
      String id = queryId.value();
      String uri = tables.store().resolveUri(StoreKeys.getResultDirectory(id));
      Optional<QuerySummary> summary = findSummary(id);
      UnresolvedQueries.Query unresolved = unresolvedQueries.get(id);
      boolean mayOwnTable =
          !tableIds.contains(id)
              && (unresolved != null
                  || summary
                      .map(QuerySummary::getCatalogChange)
                      .map(change -> change.hasState() && !change.getIsInPlace())
                      .orElse(true));
      Optional<TableState> table =
          mayOwnTable
              ? tables.findLatestState(
                  id,
                  writeId ->
                      (unresolved == null || !unresolvedQueries.containsKey(writeId))
                          && hasFailed(writeId))
              : Optional.empty();
      if (summary.isEmpty() && unresolved != null && table.isEmpty()) {
        findings.add("Query %s lost all its records. Its files remain in %s".formatted(id, uri));
        continue;
      }
      if (summary.isEmpty()) {
        String finding =
            "Query %s lost all its records. Its files remain in %s. If it was a write of a run, a repetition fails with COMMIT_STATE_UNKNOWN"
                .formatted(id, uri);
        findings.add(finding);
        snapshot.addRecords(
            LogRecord.newBuilder()
                .setQueryFinished(
                    describeUnknownCommit(Submission.newBuilder().setQueryId(id).build(), finding)
                        .setHasTableFiles(table.isEmpty())));
      }
      table.ifPresent(latest -> {
        String name =
            Optional.ofNullable(unresolved)
                .map(query -> query.submission().getWrite().getName())
                .or(() -> summary.map(creation -> creation.getCatalogChange().getName()))
                .orElse("");
        findings.add(
            "The table in %s is missing from the catalog, so it is kept as %s. Rename or drop it"
                .formatted(uri, deriveRecoveredName(name, id)));
        CatalogEntry recovered =
            CatalogEntry.newBuilder()
                .setName(deriveRecoveredName(name, id))
                .setQueryId(id)
                .setContentId(id)
                .setSpansRuns(true)
                .setTable(SavedResult.getDefaultInstance())
                .setState(latest)
                .build();
        snapshot.addCatalogEntries(recovered);
        listRecoveredWrites(recovered)
            .forEach(write -> recordRecoveredWrite(snapshot, write, recovered.getName()));
      });
    }
  }

  /**
   * Returns the unresolved writes that must not repeat after a rename of {@code table}: those that
   * it contains, its run's renames of it, and that run's preceding writes to each of its names.
   */
  private List<Submission> listRecoveredWrites(CatalogEntry table) {
    Set<String> writeIds = new HashSet<>(Set.of(table.getQueryId()));
    tables.listWrites(table).forEach(write -> writeIds.add(write.getQueryId()));
    UnresolvedQueries.Query creation = unresolvedQueries.get(table.getQueryId());
    if (creation != null) {
      String submissionId = creation.submission().getSubmissionId();
      List<UnresolvedQueries.Query> runQueries =
          unresolvedQueries.values().stream()
              .filter(query -> query.submission().getSubmissionId().equals(submissionId))
              .sorted(Comparator.comparingInt(query -> query.submission().getStatementIndex()))
              .toList();
      String name = creation.submission().getWrite().getName();
      int creationIndex = runQueries.indexOf(creation);
      for (int index = creationIndex; index < runQueries.size() && !name.isEmpty(); index++) {
        if (index == creationIndex || runQueries.get(index).sourceName().equals(name)) {
          String newName = runQueries.get(index).submission().getWrite().getName();
          runQueries.subList(0, index + 1).stream()
              .filter(query -> query.changesName(newName))
              .forEach(query -> writeIds.add(query.submission().getQueryId()));
          name = newName;
        }
      }
    }
    return unresolvedQueries.values().stream()
        .map(UnresolvedQueries.Query::submission)
        .filter(write -> writeIds.contains(write.getQueryId()) && !write.getRunKey().isEmpty())
        .filter(write -> !TemporaryNames.isTemporary(write.getWrite().getName()))
        .filter(write -> !hasSummary(write.getQueryId()) || hasFailed(write.getQueryId()))
        .toList();
  }

  /** Replaces the outcome that {@code snapshot} has for {@code write} with an unknown one. */
  private void recordRecoveredWrite(
      StateSnapshot.Builder snapshot, Submission write, String tableName) {
    String finding =
        "%s may be in effect in %s. To keep it, give that table the name that the run leaves it with, then repeat the run with --keep-writes"
            .formatted(describeQuery(write), tableName);
    findings.add(finding);
    List<LogRecord> otherRecords =
        snapshot.getRecordsList().stream()
            .filter(record ->
                !record.getQueryFinished().getSubmission().getQueryId().equals(write.getQueryId()))
            .toList();
    snapshot
        .clearRecords()
        .addAllRecords(otherRecords)
        .addRecords(LogRecord.newBuilder().setQueryFinished(describeUnknownCommit(write, finding)));
  }

  /** Returns whether a repair kept the table of {@code write} under its recovered name. */
  public static boolean isRecoveredCreation(QuerySummary write) {
    Submission submission = write.getSubmission();
    return write
        .getFailure()
        .getMessage()
        .contains(deriveRecoveredName(submission.getWrite().getName(), submission.getQueryId()));
  }

  /** Returns the name under which a repair keeps the table {@code name} of {@code queryId}. */
  public static String deriveRecoveredName(String name, String queryId) {
    String prefix = name.isEmpty() || TemporaryNames.isTemporary(name) ? "table" : name;
    return "%s_recovered_%.8s".formatted(prefix, queryId);
  }
}
