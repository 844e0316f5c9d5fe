package dev.waybill.server.api;

import com.google.common.collect.Maps;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.query.StatementInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/runs/ID/summary}: a run whose statements have totals instead of
 * stages, so that it is small enough to poll.
 */
public record RunSummary(
    SubmissionId submissionId,
    @Nullable RunId runId,
    Principal principal,
    Map<String, String> parameters,
    QueryState state,
    Instant submissionTime,
    Duration elapsedTime,
    @Nullable Duration remainingTime,
    List<Statement> statements) {
  /**
   * A {@link StatementInfo} with the same costs as in the report of a run. {@code sharedBytes} are
   * the outputs of the stages that another query started. {@code slotSeconds} omit the filling of
   * buckets.
   */
  public record Statement(
      String name,
      List<String> dependencies,
      @Nullable QueryId queryId,
      QueryState state,
      @Nullable QueryError error,
      @Nullable Long rowCount,
      @Nullable Instant startTime,
      Duration elapsedTime,
      double cpuSeconds,
      double slotSeconds,
      long scannedBytes,
      long downloadedBytes,
      long cachedBytes,
      long sharedBytes,
      long recomputedTaskCount,
      boolean isReused,
      int stageCount,
      long reusedStageCount) {
    public boolean hasComputedResult() {
      return state == QueryState.SUCCEEDED && !isReused;
    }
  }

  public RunSummary withRemainingTime(@Nullable Duration estimate) {
    return new RunSummary(
        submissionId,
        runId,
        principal,
        parameters,
        state,
        submissionTime,
        elapsedTime,
        estimate,
        statements);
  }

  public Map<String, Statement> indexStatementsByName() {
    return Maps.uniqueIndex(statements, Statement::name);
  }

  public static RunSummary of(RunInfo run) {
    return new RunSummary(
        run.submissionId(),
        run.runId(),
        run.principal(),
        run.parameters(),
        run.state(),
        run.submissionTime(),
        run.elapsedTime(),
        run.remainingTime(),
        run.statements().stream().map(RunSummary::summarizeStatement).toList());
  }

  private static Statement summarizeStatement(StatementInfo statement) {
    return new Statement(
        statement.name(),
        statement.dependencies(),
        statement.queryId(),
        statement.state(),
        statement.error(),
        statement.rowCount(),
        statement.startTime(),
        statement.elapsedTime(),
        statement.sumCost(StageInfo::cpuNanos) / 1e9,
        statement.isReused()
            ? 0
            : ProfileNumbers.roundToMillis(RemainingWork.sumOwnSeconds(statement)),
        statement.sumCost(StageInfo::scannedBytes),
        statement.sumCost(StageInfo::downloadedBytes),
        statement.sumCost(StageInfo::cachedBytes),
        statement.sumCost(stage -> stage.isReused() ? stage.outputBytes() : 0),
        statement.sumCost(StageInfo::recomputedTaskCount),
        statement.isReused(),
        statement.stages().size(),
        statement.stages().stream().filter(StageInfo::isReused).count());
  }
}
