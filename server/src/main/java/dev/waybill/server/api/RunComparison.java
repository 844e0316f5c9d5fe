package dev.waybill.server.api;

import com.google.common.collect.Sets;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/runs/ID/comparison}: a run beside an earlier one.
 *
 * @param baseline null if no earlier run is similar
 * @param statements those of the run, in its order
 * @param removedNames the statements that only the baseline has
 */
public record RunComparison(
    Totals run, @Nullable Totals baseline, List<Statement> statements, List<String> removedNames) {
  /** The cost of a run, to which reused results add nothing. */
  public record Totals(
      SubmissionId submissionId,
      @Nullable RunId runId,
      Instant submissionTime,
      Duration elapsedTime,
      double cpuSeconds,
      long scannedBytes,
      long downloadedBytes) {
    static Totals of(RunSummary run) {
      List<RunSummary.Statement> statements = run.statements();
      return new Totals(
          run.submissionId(),
          run.runId(),
          run.submissionTime(),
          run.elapsedTime(),
          statements.stream().mapToDouble(RunSummary.Statement::cpuSeconds).sum(),
          statements.stream().mapToLong(RunSummary.Statement::scannedBytes).sum(),
          statements.stream().mapToLong(RunSummary.Statement::downloadedBytes).sum());
    }
  }

  /** A statement in one of the two runs. */
  public record Outcome(
      @Nullable QueryId queryId,
      QueryState state,
      @Nullable ErrorCode errorCode,
      boolean isReused,
      Duration elapsedTime,
      double cpuSeconds) {
    static Outcome of(RunSummary.Statement statement) {
      QueryError error = statement.error();
      return new Outcome(
          statement.queryId(),
          statement.state(),
          error == null ? null : error.code(),
          statement.isReused(),
          statement.elapsedTime(),
          statement.cpuSeconds());
    }
  }

  /** The increase of a statement's cost since the baseline. */
  public record Change(Duration elapsedTime, double cpuSeconds) {}

  /**
   * The statements of one name.
   *
   * @param baseline null if the baseline lacks the name
   * @param change null unless both runs computed a result
   */
  public record Statement(
      String name, Outcome outcome, @Nullable Outcome baseline, @Nullable Change change) {}

  public static RunComparison of(RunSummary run, @Nullable RunSummary baseline) {
    Map<String, RunSummary.Statement> previous =
        baseline == null ? Map.of() : baseline.indexStatementsByName();
    return new RunComparison(
        Totals.of(run),
        baseline == null ? null : Totals.of(baseline),
        run.statements().stream()
            .map(statement -> compareStatement(statement, previous.get(statement.name())))
            .toList(),
        List.copyOf(Sets.difference(previous.keySet(), run.indexStatementsByName().keySet())));
  }

  private static Statement compareStatement(
      RunSummary.Statement current, RunSummary.@Nullable Statement previous) {
    return new Statement(
        current.name(),
        Outcome.of(current),
        previous == null ? null : Outcome.of(previous),
        previous != null && previous.hasComputedResult() && current.hasComputedResult()
            ? new Change(
                current.elapsedTime().minus(previous.elapsedTime()),
                current.cpuSeconds() - previous.cpuSeconds())
            : null);
  }
}
