package dev.waybill.coordinator.state;

import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.migration.Version1Records;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunMeasurements;
import dev.waybill.coordinator.record.RunOverview;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.RunTable;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.SuspectStatement;
import dev.waybill.coordinator.record.TableWrite;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The runs of a {@link DurableState}: those that are not archived, and recent overviews. */
public final class LoggedRuns {
  private static final int MAX_OVERVIEW_COUNT = 200;

  private final Map<SubmissionId, LoggedRun> runs = new LinkedHashMap<>();
  private final Deque<RunOverview> archivedRuns = new ArrayDeque<>();
  private long maxOrderKey;

  /** Returns the runs that are not archived, in submission order. */
  public Map<SubmissionId, LoggedRun> getRuns() {
    return Collections.unmodifiableMap(runs);
  }

  /** Returns the most recently archived runs, except single queries. */
  public Collection<RunOverview> getArchivedRuns() {
    return Collections.unmodifiableCollection(archivedRuns);
  }

  public long getMaxOrderKey() {
    return maxOrderKey;
  }

  void addRun(RunRecord record) {
    maxOrderKey = Math.max(maxOrderKey, Version3Records.getOrderKey(record));
    var run = new LoggedRun(record);
    runs.put(run.getId(), run);
  }

  /** Returns {@code submission}. One of format version 1 first becomes a run of one statement. */
  Submission assignToRun(Submission submission) {
    if (!submission.getSubmissionId().isEmpty()) {
      return submission;
    }
    addRun(Version1Records.createRun(submission));
    return submission.toBuilder().setSubmissionId(submission.getQueryId()).build();
  }

  void applySuspect(SuspectStatement suspect) {
    getRun(suspect.getSubmissionId()).putSuspect(suspect);
  }

  void applyMeasurements(RunMeasurements measurements) {
    getRun(measurements.getSubmissionId()).setMeasurements(measurements);
  }

  void markCanceled(String submissionId) {
    getRun(submissionId).markCanceled();
  }

  void applyTable(RunTable table) {
    getRun(table.getSubmissionId()).putTable(table);
  }

  /** Ends the statement that started a query. {@code catalog} includes the query's change. */
  void applySummary(Submission submission, QuerySummary summary, Catalog catalog) {
    applyOutcome(
        LoggedRun.createOutcome(summary)
            .setSubmissionId(submission.getSubmissionId())
            .setStatementIndex(submission.getStatementIndex()),
        catalog);
  }

  void applyOutcome(StatementOutcome.Builder outcome, Catalog catalog) {
    LoggedRun run = getRun(outcome.getSubmissionId());
    RunStatement statement = run.getRecord().getStatements(outcome.getStatementIndex());
    if (statement.hasWrite() && !outcome.hasFailure() && !outcome.hasWrittenVersion()) {
      TableWrite write = statement.getWrite();
      outcome.setWrittenVersion(
          outcome.getIsSkipped() && write.getKind() != TableWrite.Kind.DROP
              ? catalog.observeVersion(write.getName())
              : catalog.getVersion(write.getName()));
    }
    run.addOutcome(outcome.build());
    if (run.isFinished() && !LoggedRun.requiresArchiving(run.getRecord())) {
      runs.remove(run.getId());
    }
  }

  void archiveRun(RunOverview overview) {
    maxOrderKey = Math.max(maxOrderKey, Version3Records.getOrderKey(overview.getRun()));
    runs.remove(new SubmissionId(overview.getRun().getSubmissionId()));
    if (!overview.getRun().getIsSingleQuery()) {
      archivedRuns.addLast(overview);
    }
    if (archivedRuns.size() > MAX_OVERVIEW_COUNT) {
      // The user with the most runs loses the oldest, so that no user displaces another's.
      Map<String, Long> runCounts =
          archivedRuns.stream()
              .collect(
                  Collectors.groupingBy(run -> run.getRun().getPrincipal(), Collectors.counting()));
      Long maxRunCount = Collections.max(runCounts.values());
      archivedRuns.stream()
          .filter(run -> maxRunCount.equals(runCounts.get(run.getRun().getPrincipal())))
          .findFirst()
          .ifPresent(archivedRuns::remove);
    }
  }

  void addRecords(StateSnapshot.Builder snapshot) {
    archivedRuns.forEach(run -> snapshot.addRecords(LogRecord.newBuilder().setRunArchived(run)));
    for (LoggedRun run : runs.values()) {
      snapshot.addRecords(LogRecord.newBuilder().setRunSubmitted(run.getRecord()));
      for (RunTable table : run.getTables().values()) {
        snapshot.addRecords(LogRecord.newBuilder().setRunTableResolved(table));
      }
      if (!run.getMeasurements().getSubmissionId().isEmpty()) {
        snapshot.addRecords(LogRecord.newBuilder().setRunMeasured(run.getMeasurements()));
      }
      for (SuspectStatement suspect : run.getSuspects().values()) {
        snapshot.addRecords(LogRecord.newBuilder().setStatementSuspected(suspect));
      }
      for (StatementOutcome outcome : run.getOutcomes()) {
        snapshot.addRecords(LogRecord.newBuilder().setStatementFinished(outcome));
      }
    }
  }

  private LoggedRun getRun(String submissionId) {
    return Objects.requireNonNull(runs.get(new SubmissionId(submissionId)), submissionId);
  }
}
