package dev.waybill.coordinator.run;

import com.google.common.base.Strings;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.query.PlannedWork;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.coordinator.record.RunOverview;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.TableWrite;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.coordinator.state.TemporaryNames;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts run records to the records that clients see. */
final class RunDescriptions {
  private RunDescriptions() {}

  /** Describes a run. {@code runningQueries} are those of its RUNNING statements. */
  static RunInfo describeRun(
      RunOverview overview,
      Map<String, String> parameters,
      long nowMillis,
      List<QueryInfo> runningQueries,
      long unfilledValueCount,
      List<StatementInfo> statements) {
    RunRecord run = overview.getRun();
    int finishedCount =
        overview.getSucceededCount() + overview.getFailedCount() + overview.getCanceledCount();
    QueryState state =
        finishedCount < overview.getStatementCount()
            ? QueryState.RUNNING
            : getTerminalState(overview);
    long endMillis = state.isTerminal() ? overview.getEndTimeMillis() : nowMillis;
    List<StageInfo> stages =
        runningQueries.stream().flatMap(query -> query.stages().stream()).toList();
    return new RunInfo(
        new SubmissionId(run.getSubmissionId()),
        run.getRunId().isEmpty() ? null : new RunId(run.getRunId()),
        Principal.decodeName(run.getPrincipal()),
        new TreeMap<>(parameters),
        state,
        Instant.ofEpochMilli(run.getTimeMillis()),
        Duration.ofMillis(Math.max(0, endMillis - run.getTimeMillis())),
        null,
        overview.getStatementCount(),
        finishedCount,
        overview.getSucceededCount(),
        runningQueries.size(),
        stages.stream().mapToLong(StageInfo::taskCount).sum(),
        stages.stream().mapToLong(StageInfo::completedTaskCount).sum(),
        unfilledValueCount,
        new TreeMap<>(overview.getRefreshCountsByTableMap()),
        new TreeMap<>(overview.getSkippedFileCountsByTableMap()),
        statements);
  }

  static StatementInfo describeOutcome(RunRecord run, StatementOutcome outcome) {
    QueryState state =
        outcome.hasFailure()
            ? QueryRecords.decodeFailure(outcome.getFailure()).getState()
            : QueryState.SUCCEEDED;
    return describeStatement(
        run,
        outcome,
        state,
        new PlannedWork(
            outcome.getPlannedValueCount(),
            outcome.getPlannedCost(),
            outcome.getPlannedSortedRowCount()),
        outcome.getStagesList().stream()
            .map(stage -> QueryRecords.decodeStage(stage, outcome.getStartTimeMillis()))
            .toList());
  }

  /** Describes an unfinished statement. {@code query} is null if it has not started. */
  static StatementInfo describeUnfinishedStatement(
      RunRecord run, int index, @Nullable QueryInfo query, PlannedWork plannedWork) {
    var progress = StatementOutcome.newBuilder().setStatementIndex(index);
    if (query != null) {
      progress
          .setQueryId(query.queryId().value())
          .setStartTimeMillis(query.submissionTime().toEpochMilli())
          .setEndTimeMillis(query.submissionTime().plus(query.elapsedTime()).toEpochMilli());
    }
    return describeStatement(
        run,
        progress.build(),
        query == null ? QueryState.QUEUED : query.state(),
        plannedWork,
        query == null ? List.of() : query.stages());
  }

  private static StatementInfo describeStatement(
      RunRecord run,
      StatementOutcome outcome,
      QueryState state,
      PlannedWork plannedWork,
      List<StageInfo> stages) {
    RunStatement statement = run.getStatements(outcome.getStatementIndex());
    boolean isDrop = statement.getWrite().getKind() == TableWrite.Kind.DROP;
    boolean isInPlace = statement.getWrite().getKind() == TableWrite.Kind.MODIFY_IN_PLACE;
    boolean hasQuery = !outcome.getQueryId().isEmpty();
    boolean isExecuted = hasQuery && !outcome.getIsReused();
    return new StatementInfo(
        statement.getName(),
        statement.getDependencyIndexesList().stream()
            .map(index -> run.getStatements(index).getName())
            .toList(),
        statement.hasWrite() && !isDrop && !isInPlace
            ? TemporaryNames.formatNames(statement.getWrite().getName())
            : null,
        Strings.emptyToNull(
            TemporaryNames.formatNames(
                isDrop ? statement.getWrite().getName() : statement.getSourceName())),
        isInPlace ? TemporaryNames.formatNames(statement.getWrite().getName()) : null,
        hasQuery ? new QueryId(outcome.getQueryId()) : null,
        state,
        outcome.hasFailure() ? QueryRecords.decodeFailure(outcome.getFailure()) : null,
        state == QueryState.SUCCEEDED ? outcome.getRowCount() : null,
        isExecuted ? Instant.ofEpochMilli(outcome.getStartTimeMillis()) : null,
        Duration.ofMillis(
            isExecuted
                ? Math.max(0, outcome.getEndTimeMillis() - outcome.getStartTimeMillis())
                : 0),
        outcome.getIsReused(),
        outcome.getChangedInputsList().stream().map(TemporaryNames::formatNames).toList(),
        plannedWork,
        stages);
  }

  private static QueryState getTerminalState(RunOverview overview) {
    if (overview.getSucceededCount() == overview.getStatementCount()) {
      return QueryState.SUCCEEDED;
    }
    return Version3Records.isCanceled(overview) ? QueryState.CANCELED : QueryState.FAILED;
  }
}
