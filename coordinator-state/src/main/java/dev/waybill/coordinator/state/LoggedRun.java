package dev.waybill.coordinator.state;

import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.record.ArchivedRun;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunMeasurements;
import dev.waybill.coordinator.record.RunOverview;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunTable;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.record.SuspectStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A run and its logged progress. It is finished when every statement has an outcome. */
public final class LoggedRun {
  private RunRecord record;
  private final Map<String, RunTable> tables = new TreeMap<>();
  private final Map<Integer, SuspectStatement> suspects = new TreeMap<>();
  private final List<StatementOutcome> outcomes = new ArrayList<>();
  private RunMeasurements measurements = RunMeasurements.getDefaultInstance();

  LoggedRun(RunRecord record) {
    this.record = record;
  }

  static LoggedRun decodeArchivedRun(ArchivedRun archived) {
    var run = new LoggedRun(archived.getRun());
    archived.getTablesList().forEach(run::putTable);
    run.outcomes.addAll(archived.getOutcomesList());
    run.measurements = archived.getMeasurements();
    return run;
  }

  /** Returns the outcome of a statement that ends with the query of {@code summary}. */
  public static StatementOutcome.Builder createOutcome(QuerySummary summary) {
    Submission submission = summary.getSubmission();
    var outcome =
        StatementOutcome.newBuilder()
            .setQueryId(submission.getQueryId())
            .setStartTimeMillis(submission.getTimeMillis())
            .setEndTimeMillis(summary.getEndTimeMillis())
            .setRowCount(
                summary.getResult().hasAffectedRowCount()
                    ? summary.getResult().getAffectedRowCount()
                    : summary.getResult().getFilesList().stream()
                        .mapToLong(SavedResult.File::getRowCount)
                        .sum())
            .setIsSkipped(
                submission.getIsWrite()
                    && !summary.hasCatalogChange()
                    && !summary.hasFailure()
                    && !summary.getIsCommitUnknown())
            .addAllStages(summary.getStagesList());
    Catalog.findWrittenVersion(summary).ifPresent(outcome::setWrittenVersion);
    return summary.hasFailure() ? outcome.setFailure(summary.getFailure()) : outcome;
  }

  public SubmissionId getId() {
    return new SubmissionId(record.getSubmissionId());
  }

  public RunRecord getRecord() {
    return record;
  }

  /** Returns the source tables that statements have read, by lower-case name. */
  public Map<String, RunTable> getTables() {
    return Collections.unmodifiableMap(tables);
  }

  /** Returns the outcomes in the order of completion, which is the same under every leader. */
  public List<StatementOutcome> getOutcomes() {
    return Collections.unmodifiableList(outcomes);
  }

  /** Returns the unfinished statements that a crash may be attributed to, by index. */
  public Map<Integer, SuspectStatement> getSuspects() {
    return Collections.unmodifiableMap(suspects);
  }

  public RunMeasurements getMeasurements() {
    return measurements;
  }

  public boolean isFinished() {
    return outcomes.size() == record.getStatementsCount();
  }

  /** Returns false if the summary of the run's only query answers a repeated request. */
  public static boolean requiresArchiving(RunRecord record) {
    return !record.getIsSingleQuery() || !record.getRunId().isEmpty();
  }

  /** Returns the overview of the first {@code outcomeCount} outcomes. */
  public RunOverview createOverview(int outcomeCount) {
    var overview =
        RunOverview.newBuilder()
            .setRun(
                RunRecord.newBuilder()
                    .setSubmissionId(record.getSubmissionId())
                    .setRunId(record.getRunId())
                    .setPrincipal(record.getPrincipal())
                    .setTimeMillis(record.getTimeMillis())
                    .setOrderKey(record.getOrderKey())
                    .setIsSingleQuery(record.getIsSingleQuery()))
            .setStatementCount(record.getStatementsCount());
    if (record.hasIsCanceled()) {
      overview.getRunBuilder().setIsCanceled(record.getIsCanceled());
    }
    for (StatementOutcome outcome : outcomes.subList(0, outcomeCount)) {
      overview.setEndTimeMillis(outcome.getEndTimeMillis());
      if (!outcome.hasFailure()) {
        overview.setSucceededCount(overview.getSucceededCount() + 1);
      } else if (QueryRecords.decodeFailure(outcome.getFailure()).getState() == QueryState.FAILED) {
        overview.setFailedCount(overview.getFailedCount() + 1);
      } else {
        overview.setCanceledCount(overview.getCanceledCount() + 1);
      }
    }
    tables.values().stream()
        .filter(table -> table.getRefreshCount() > 0)
        .forEach(
            table -> overview.putRefreshCountsByTable(table.getName(), table.getRefreshCount()));
    tables.values().stream()
        .filter(table -> table.getSkippedFileCount() > 0)
        .forEach(table ->
            overview.putSkippedFileCountsByTable(table.getName(), table.getSkippedFileCount()));
    return overview.build();
  }

  public ArchivedRun createArchivedRun() {
    RunRecord.Builder header = record.toBuilder().clearInitialVersions();
    header
        .getStatementsBuilderList()
        .forEach(statement -> statement.clearReadNames().clearTemporaryNames());
    outcomes.stream()
        .filter(outcome -> !outcome.getQueryId().isEmpty())
        .forEach(outcome -> header.getStatementsBuilder(outcome.getStatementIndex()).clearSql());
    var archived =
        ArchivedRun.newBuilder()
            .setRun(header)
            .addAllOutcomes(outcomes)
            .setMeasurements(measurements);
    tables.values().forEach(table -> archived.addTables(table.toBuilder().clearSnapshot()));
    return archived.build();
  }

  void markCanceled() {
    record = record.toBuilder().setIsCanceled(true).build();
  }

  void setMeasurements(RunMeasurements latest) {
    measurements = latest;
  }

  void putTable(RunTable table) {
    tables.put(table.getName(), table);
  }

  void putSuspect(SuspectStatement suspect) {
    suspects.put(suspect.getStatementIndex(), suspect);
  }

  void addOutcome(StatementOutcome outcome) {
    suspects.remove(outcome.getStatementIndex());
    outcomes.add(outcome);
  }
}
