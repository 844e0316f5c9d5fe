package dev.waybill.cli.batch;

import dev.waybill.cli.support.Terminals;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.RunInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/**
 * Prints one line per finished query to standard error and a status line. On a terminal that line
 * is live; otherwise it is printed periodically.
 */
final class ProgressDisplay {
  private static final String ERASE_LINE = "\r\033[K";

  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(30);

  private final boolean isTerminal = Terminals.isInteractive();
  private final Map<String, Path> pathsByName;
  private final long startNanos;
  private String statusLine = "";
  private Duration nextStatusTime = STATUS_INTERVAL;

  /** {@code elapsedTime} has passed since the submission. */
  ProgressDisplay(Map<String, Path> pathsByName, Duration elapsedTime) {
    startNanos = System.nanoTime() - elapsedTime.toNanos();
    this.pathsByName = pathsByName;
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  synchronized void refreshStatus(RunInfo run) {
    String status =
        "%d/%d queries finished, %d in flight with %d/%d tasks complete, %d s%s"
            .formatted(
                run.finishedCount(),
                run.statementCount(),
                run.runningCount(),
                run.completedTaskCount(),
                run.taskCount(),
                getElapsedTime().toSeconds(),
                run.remainingTime() == null
                    ? ""
                    : ", " + Terminals.formatEstimate(run.remainingTime()) + " remaining");
    if (isTerminal) {
      statusLine = status;
      System.err.print(ERASE_LINE + statusLine);
    } else if (!run.state().isTerminal() && getElapsedTime().compareTo(nextStatusTime) >= 0) {
      nextStatusTime = getElapsedTime().plus(STATUS_INTERVAL);
      printLine(status);
    }
  }

  synchronized void printOutcome(BatchReport.Query query) {
    QueryError error = query.error();
    printLine(
        error == null
            ? "SUCCEEDED %s: %d rows in %s%s"
                .formatted(
                    query.name(),
                    query.rowCount(),
                    Terminals.formatDuration(query.elapsedSeconds()),
                    query.isReused() ? " (reused)" : "")
            : "%s %s: %s: %s"
                .formatted(
                    query.state(),
                    Objects.toString(pathsByName.get(query.name()), query.name()),
                    error.code(),
                    error.message()));
    if (!query.changedInputs().isEmpty()) {
      printLine(
          "WARNING %s: the statement is already committed and was not repeated, although these inputs may have changed: %s"
              .formatted(query.name(), String.join(", ", query.changedInputs())));
    }
  }

  synchronized void printSummary(BatchReport report) {
    statusLine = "";
    for (String tableName : report.refreshedTables().keySet()) {
      printLine(
          "WARNING: unfinished queries continued on a new snapshot of %s, because a file was rewritten or the file index was lost"
              .formatted(tableName));
    }
    printLine(
        "%d of %d queries succeeded in %s"
            .formatted(
                report.countSucceededQueries(),
                report.queries().size(),
                Terminals.formatDuration(report.makespanSeconds())));
  }

  synchronized void printLine(String line) {
    System.err.print(
        (isTerminal ? ERASE_LINE : "")
            + Terminals.escapeControlCharacters(line)
            + "\n"
            + statusLine);
  }
}
