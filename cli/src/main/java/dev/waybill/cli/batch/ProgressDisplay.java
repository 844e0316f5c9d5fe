package dev.waybill.cli.batch;

import dev.waybill.cli.support.Terminals;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.StageInfo;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Prints one line per finished query to standard error and, on a terminal, a live status line. */
final class ProgressDisplay {
  private static final String ERASE_LINE = "\r\033[K";

  private final boolean isTerminal = Terminals.isInteractive();
  private final int queryCount;
  private final Collection<QueryInfo> runningQueries;
  private final long startNanos = System.nanoTime();
  private int finishedCount;

  /** {@code runningQueries} is a live view. */
  ProgressDisplay(int queryCount, Collection<QueryInfo> runningQueries) {
    this.queryCount = queryCount;
    this.runningQueries = runningQueries;
  }

  synchronized void refreshStatus() {
    if (isTerminal) {
      List<StageInfo> stages =
          runningQueries.stream().flatMap(query -> query.stages().stream()).toList();
      System.err.printf(
          Locale.ROOT,
          "%s%d/%d queries finished, %d in flight with %d/%d tasks complete, %d s",
          ERASE_LINE,
          finishedCount,
          queryCount,
          runningQueries.size(),
          stages.stream().mapToLong(StageInfo::completedTaskCount).sum(),
          stages.stream().mapToLong(StageInfo::taskCount).sum(),
          TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    }
  }

  synchronized void printOutcome(SqlFile file, BatchReport.Query query) {
    finishedCount++;
    QueryError error = query.error();
    printLine(
        error == null
            ? String.format(
                Locale.ROOT,
                "SUCCEEDED %s: %d rows in %s",
                query.name(),
                query.rowCount(),
                Terminals.formatDuration(query.elapsedSeconds()))
            : "%s %s: %s: %s".formatted(query.state(), file.path(), error.code(), error.message()));
    refreshStatus();
  }

  synchronized void printSummary(BatchReport report) {
    printLine(
        String.format(
            Locale.ROOT,
            "%d of %d queries succeeded in %s",
            report.countSucceededQueries(),
            queryCount,
            Terminals.formatDuration(report.makespanSeconds())));
  }

  private void printLine(String line) {
    System.err.println((isTerminal ? ERASE_LINE : "") + Terminals.escapeControlCharacters(line));
  }
}
