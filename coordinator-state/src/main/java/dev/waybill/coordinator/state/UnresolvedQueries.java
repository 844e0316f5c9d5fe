package dev.waybill.coordinator.state;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.TableWrite;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queries of a damaged log that have no readable outcome, including the writes of runs
 * whose own records may all be lost. A segment is a sequence of readable records between losses.
 */
final class UnresolvedQueries {
  /**
   * A query without a readable outcome.
   *
   * @param sourceName the former name, if the query is known to be a RENAME
   * @param inputNames the other tables and views that its repetition is known to need
   * @param segmentIndex the last segment at whose end the query cannot have finished
   * @param hasSucceeded whether its archived run or a dependent statement proves its success
   */
  record Query(
      Submission submission,
      @Nullable PlanRecord plan,
      String sourceName,
      Set<String> inputNames,
      int segmentIndex,
      boolean hasStarted,
      boolean hasSucceeded) {
    boolean changesName(String name) {
      String targetName = submission.getWrite().getName();
      return !name.isEmpty()
          && (name.equals(targetName)
              || name.equals(sourceName)
              || (submission.getWrite().getKind() == TableWrite.Kind.DROP
                  && Catalog.isSchema(targetName)
                  && Catalog.isInSchema(name, targetName)));
    }
  }

  private record StatementId(String submissionId, int index) {
    StatementId(Submission submission) {
      this(submission.getSubmissionId(), submission.getStatementIndex());
    }
  }

  private final QueryArchive archive;
  private final Map<String, Query> queriesById = new LinkedHashMap<>();
  private final Map<String, Submission> submissionsByQueryId = new LinkedHashMap<>();
  private final Map<String, PlanRecord> plansByQueryId = new HashMap<>();
  private final Set<String> finishedQueryIds = new HashSet<>();
  private final Map<String, RunRecord> runsById = new HashMap<>();

  /** The segment of the record of each run that a record names, or 0 if that is lost. */
  private final Map<String, Integer> segmentIndexesByRun = new LinkedHashMap<>();

  private final Map<StatementId, Integer> lastSegmentIndexes = new HashMap<>();
  private final Map<StatementId, String> queryIdsByStatement = new HashMap<>();
  private final Map<StatementId, Boolean> isSuccessByStatement = new HashMap<>();

  UnresolvedQueries(List<List<LogRecord>> segments, QueryArchive archive) {
    this.archive = archive;
    for (int index = 0; index < segments.size(); index++) {
      for (LogRecord record : segments.get(index)) {
        addRecord(record, index);
      }
    }
    submissionsByQueryId.values().stream()
        .filter(submission -> !hasSummary(submission.getQueryId()))
        .forEach(submission -> {
          PlanRecord plan = plansByQueryId.get(submission.getQueryId());
          addQuery(
              new Query(
                  submission,
                  plan,
                  plan == null ? "" : plan.getCatalogChange().getSourceName(),
                  Set.of(),
                  lastSegmentIndexes.getOrDefault(new StatementId(submission), 0),
                  /* hasStarted= */ true,
                  /* hasSucceeded= */ false));
        });
    segmentIndexesByRun.forEach(this::addRun);
  }

  /** Returns the queries by id. */
  Map<String, Query> getQueries() {
    return queriesById;
  }

  /** Returns the submissions of all queries that have a readable record. */
  Collection<Submission> getSubmissions() {
    return submissionsByQueryId.values();
  }

  private void addRecord(LogRecord record, int segmentIndex) {
    switch (record.getBodyCase()) {
      case QUERY_SUBMITTED -> addSubmission(record.getQuerySubmitted(), segmentIndex);
      case QUERY_PLANNED -> {
        PlanRecord plan = record.getQueryPlanned();
        plansByQueryId.put(plan.getQueryId(), plan);
        Optional.ofNullable(submissionsByQueryId.get(plan.getQueryId()))
            .ifPresent(submission -> addSubmission(submission, segmentIndex));
      }
      case QUERY_FINISHED -> {
        QuerySummary summary = record.getQueryFinished();
        finishedQueryIds.add(summary.getSubmission().getQueryId());
        if (!summary.getIsDeleted()) {
          addSubmission(summary.getSubmission(), segmentIndex);
          isSuccessByStatement.put(new StatementId(summary.getSubmission()), !summary.hasFailure());
        }
      }
      case STATEMENT_FINISHED -> {
        StatementOutcome outcome = record.getStatementFinished();
        var statementId = new StatementId(outcome.getSubmissionId(), outcome.getStatementIndex());
        segmentIndexesByRun.putIfAbsent(outcome.getSubmissionId(), 0);
        lastSegmentIndexes.put(statementId, segmentIndex);
        isSuccessByStatement.put(statementId, !outcome.hasFailure());
      }
      case RUN_SUBMITTED -> {
        runsById.put(record.getRunSubmitted().getSubmissionId(), record.getRunSubmitted());
        segmentIndexesByRun.put(record.getRunSubmitted().getSubmissionId(), segmentIndex);
      }
      case RUN_ARCHIVED -> {
        if (segmentIndex > 0) {
          segmentIndexesByRun.putIfAbsent(record.getRunArchived().getRun().getSubmissionId(), 0);
        }
      }
      default -> {}
    }
  }

  private void addSubmission(Submission submission, int segmentIndex) {
    submissionsByQueryId.put(submission.getQueryId(), submission);
    if (!submission.getSubmissionId().isEmpty()) {
      queryIdsByStatement.put(new StatementId(submission), submission.getQueryId());
      lastSegmentIndexes.put(new StatementId(submission), segmentIndex);
      if (segmentIndex > 0) {
        segmentIndexesByRun.putIfAbsent(submission.getSubmissionId(), 0);
      }
    }
  }

  private void addRun(String submissionId, int runSegmentIndex) {
    Optional<LoggedRun> archived = archive.readRun(new SubmissionId(submissionId));
    RunRecord run =
        runsById.getOrDefault(
            submissionId,
            archived.map(LoggedRun::getRecord).orElse(RunRecord.getDefaultInstance()));
    Map<Integer, StatementOutcome> archivedOutcomes = new HashMap<>();
    archived.ifPresent(logged ->
        logged
            .getOutcomes()
            .forEach(outcome -> archivedOutcomes.put(outcome.getStatementIndex(), outcome)));
    Set<Integer> provenIndexes = findProvenStatements(run);
    Set<Integer> failedIndexes = new HashSet<>();
    for (int index = 0; index < run.getStatementsCount(); index++) {
      var statementId = new StatementId(submissionId, index);
      List<Integer> dependencies = run.getStatements(index).getDependencyIndexesList();
      int segmentIndex =
          lastSegmentIndexes.merge(
              statementId,
              dependencies.stream()
                  .map(other ->
                      lastSegmentIndexes.getOrDefault(new StatementId(submissionId, other), 0))
                  .reduce(runSegmentIndex, Math::max),
              Math::max);
      if (!isSuccessByStatement.getOrDefault(statementId, true)
          || dependencies.stream().anyMatch(failedIndexes::contains)) {
        failedIndexes.add(index);
      } else if (run.getStatements(index).hasWrite()
          && !isSuccessByStatement.containsKey(statementId)) {
        addWrite(
            run, index, segmentIndex, archivedOutcomes.get(index), provenIndexes.contains(index));
      }
    }
  }

  /** Returns the transitive dependencies of the statements that have started or succeeded. */
  private Set<Integer> findProvenStatements(RunRecord run) {
    Set<Integer> indexes = new HashSet<>();
    for (int index = run.getStatementsCount() - 1; index >= 0; index--) {
      var statementId = new StatementId(run.getSubmissionId(), index);
      if (indexes.contains(index)
          || queryIdsByStatement.containsKey(statementId)
          || isSuccessByStatement.getOrDefault(statementId, false)) {
        indexes.addAll(run.getStatements(index).getDependencyIndexesList());
      }
    }
    return indexes;
  }

  private void addWrite(
      RunRecord run,
      int index,
      int segmentIndex,
      @Nullable StatementOutcome archivedOutcome,
      boolean isProven) {
    String queryId = queryIdsByStatement.get(new StatementId(run.getSubmissionId(), index));
    if (archivedOutcome != null) {
      boolean mayHaveCommitted =
          !archivedOutcome.hasFailure()
              || archivedOutcome
                  .getFailure()
                  .getErrorCode()
                  .equals(ErrorCode.COMMIT_STATE_UNKNOWN.name());
      if (archivedOutcome.getIsReused()
          || archivedOutcome.getQueryId().isEmpty()
          || !mayHaveCommitted) {
        return;
      }
      queryId = archivedOutcome.getQueryId();
    }
    boolean hasStarted = queryId != null;
    if (queryId == null) {
      queryId = deriveNextQueryId(run, index);
    }
    if (hasSummary(queryId) || (!hasStarted && queriesById.containsKey(queryId))) {
      return;
    }
    Submission submission =
        submissionsByQueryId.getOrDefault(
            queryId,
            StatementSubmissions.createSubmission(run, index).toBuilder()
                .setQueryId(queryId)
                .setOrderKey(Version3Records.getOrderKey(run))
                .build());
    addQuery(
        new Query(
            submission,
            plansByQueryId.get(queryId),
            run.getStatements(index).getSourceName(),
            findInputNames(run, index),
            segmentIndex,
            hasStarted,
            isProven || (archivedOutcome != null && !archivedOutcome.hasFailure())));
  }

  /** A repetition creates the run's staging tables again, so it needs their inputs instead. */
  private static Set<String> findInputNames(RunRecord run, int index) {
    Set<String> names = new HashSet<>(run.getStatements(index).getReadNamesList());
    names.remove(run.getStatements(index).getWrite().getName());
    for (RunStatement earlier : run.getStatementsList().subList(0, index).reversed()) {
      if (names.contains(earlier.getWrite().getName()) && earlier.getSourceName().isEmpty()) {
        names.addAll(earlier.getReadNamesList());
        if (earlier.getWrite().getKind() == TableWrite.Kind.CREATE && !earlier.getKeepsExisting()) {
          names.remove(earlier.getWrite().getName());
        }
      }
    }
    return names;
  }

  private String deriveNextQueryId(RunRecord run, int index) {
    String runKey = run.getStatements(index).getRunKey();
    if (runKey.isEmpty()) {
      return StatementSubmissions.deriveQueryId(run, index).value();
    }
    Principal principal = Principal.decodeName(run.getPrincipal());
    return IntStream.iterate(0, generation -> generation + 1)
        .mapToObj(generation -> QueryRecords.deriveKeyedId(principal, runKey, generation).value())
        .dropWhile(this::hasSummary)
        .findFirst()
        .orElseThrow();
  }

  private void addQuery(Query query) {
    queriesById.put(query.submission().getQueryId(), query);
  }

  private boolean hasSummary(String queryId) {
    return finishedQueryIds.contains(queryId)
        || archive.readSummary(new QueryId(queryId)).isPresent();
  }
}
