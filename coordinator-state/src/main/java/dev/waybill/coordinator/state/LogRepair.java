package dev.waybill.coordinator.state;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.log.SalvagedLog;
import dev.waybill.coordinator.migration.Version1Records;
import dev.waybill.coordinator.record.AuditRecord;
import dev.waybill.coordinator.record.CatalogChange;
import dev.waybill.coordinator.record.CatalogEntry;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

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
          LogRecord.BodyCase.WAVE_ADDED,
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
  private final RepairContext context;
  private final CommitRestorer restorer;
  private final StateSnapshot repairedState;
  private final Map<String, UnresolvedQueries.Query> unresolvedQueries = new LinkedHashMap<>();
  private final Map<String, RunRecord> unarchivedRuns = new LinkedHashMap<>();

  private final Set<String> releasedTableIds = new HashSet<>();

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
    context =
        new RepairContext(archive, tables, state, findings, unresolvedQueries, releasedTableIds);
    restorer = new CommitRestorer(context);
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
    for (int index = 0; index < segments.size(); index++) {
      restorer.segmentIndex = index;
      segments.get(index).forEach(this::salvageRecord);
    }
    restorer.restoreFromFiles();
    endUnresolvedQueries();
    unresolved.getSubmissions().forEach(this::fillEarlierGenerations);
    unarchivedRuns.values().stream()
        .filter(run -> !run.getIsSingleQuery())
        .forEach(run ->
            findings.add(
                "Submission %s of run '%s' is removed. Repeating the run reuses its committed statements"
                    .formatted(run.getSubmissionId(), run.getRunId())));
    StateSnapshot.Builder snapshot = state.createSnapshot().toBuilder();
    var recovered = new RecoveredTables(context);
    recovered.keepDisplacedTables(snapshot);
    removeArchivedAuditEvents(snapshot);
    recovered.findMissingFiles();
    recovered.recoverDirectories(snapshot);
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
      if (restorer.segmentIndex > 0
          && record.hasQueryFinished()
          && !record.getQueryFinished().getIsDeleted()) {
        restorer.restoreBaseWrite(record.getQueryFinished().getCatalogChange());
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
              .formatted(RepairContext.describeQuery(summary.getSubmission()), change.getName()));
      commitFailure(summary.getSubmission());
    } else {
      restorer.commitSummary(summary);
    }
  }

  private void endUnresolvedQueries() {
    for (CatalogEntry entry : new TreeMap<>(state.getCatalog().entries()).values()) {
      for (Submission write : tables.listWrites(entry)) {
        if (write.getRunKey().isEmpty()) {
          restorer.supersededQueryIds.add(write.getQueryId());
        } else if (!context.hasSummary(write.getQueryId())) {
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
          && !context.hasSummary(write.getQueryId())
          && !unresolvedQueries.containsKey(write.getQueryId())) {
        findings.add(
            "%s lost all its records, and table %s lacks its write. Repeat its run"
                .formatted(RepairContext.describeQuery(write), entry.getName()));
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
            : query.segmentIndex() < restorer.segmentIndex
                && !TemporaryNames.isTemporary(name)
                && name.indexOf('.') != name.lastIndexOf('.');
    if (isExternal || state.findCommitAttempt(new QueryId(submission.getQueryId())).isPresent()) {
      failWithUnknownCommit(submission, "an external catalog", query.hasSucceeded());
    } else if (restorer.supersededQueryIds.contains(submission.getQueryId())) {
      failWithUnknownCommit(
          submission, name + ", which later writes have changed", query.hasSucceeded());
    } else if (submission.getWrite().getKind() == TableWrite.Kind.MODIFY
        && !state.getCatalog().entries().containsKey(name)
        && tables.findLatestState(submission.getQueryId(), context::hasFailed).isPresent()) {
      // It must not repeat once its recovered table has the original name again.
      failWithUnknownCommit(submission, "a recovered table " + name, query.hasSucceeded());
    } else if (query.hasStarted()) {
      findings.add(
          "%s has no readable outcome, and fails. If it had succeeded, its %s is lost"
              .formatted(
                  RepairContext.describeQuery(submission),
                  submission.getIsWrite() ? "write" : "result"));
      commitFailure(submission);
    }
  }

  /** A repeated run does not execute such a write again, unless the user requests it. */
  private void failWithUnknownCommit(Submission submission, String target, boolean hasSucceeded) {
    String finding =
        "%s may have committed to %s. %s"
            .formatted(
                RepairContext.describeQuery(submission),
                target,
                hasSucceeded
                    ? "Other records show that it succeeded, so repeat its run with --keep-writes"
                    : "Inspect its table");
    findings.add(finding);
    restorer.commitSummary(RepairContext.describeUnknownCommit(submission, finding).build());
  }

  private void commitFailure(Submission submission) {
    var error =
        new WaybillException(
            ErrorCode.CORRUPT_FILE, "The store lost log entries, and a repair ended the query");
    restorer.commitSummary(
        RepairContext.startSummary(submission)
            .setFailure(QueryRecords.encodeFailure(error))
            .build());
  }

  /**
   * A repeated run finds the query of {@code later} only if all earlier generations have a summary.
   * One with a result directory may have committed, and is left to {@link RecoveredTables}.
   */
  private void fillEarlierGenerations(Submission later) {
    if (later.getRunKey().isEmpty() || Version1Records.hasVersion1(later) || later.hasRejection()) {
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
          .filter(queryId -> !context.hasSummary(queryId) && !tables.hasDirectory(queryId))
          .forEach(queryId -> commitFailure(later.toBuilder().setQueryId(queryId).build()));
    }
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
}
