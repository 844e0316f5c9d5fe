package dev.waybill.cli.batch;

import com.google.common.collect.Comparators;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.StatementInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows a submitted run. It saves each result as soon as its query ends, and tables last. */
final class BatchRunner {
  private static final int DOWNLOAD_THREAD_COUNT = 16;

  private final WaybillClient client;
  private final RunInfo submittedRun;
  private final @Nullable OutputDirectory output;
  private final @Nullable ResultSaver resultSaver;
  private final ProgressDisplay progress;
  private final boolean downloadsTables;
  private final Map<String, StatementInfo> finishedStatements = new HashMap<>();
  private final Map<String, CompletableFuture<BatchReport.Query>> outcomes = new HashMap<>();

  /**
   * {@code downloadsTables} copies created tables to {@code output}, as a temporary cluster
   * requires. Without {@code output}, nothing is downloaded.
   */
  BatchRunner(
      WaybillClient client,
      RunInfo submittedRun,
      @Nullable OutputDirectory output,
      ProgressDisplay progress,
      boolean downloadsTables,
      long maxFileBytes) {
    resultSaver = output == null ? null : new ResultSaver(client, output, maxFileBytes);
    this.client = client;
    this.submittedRun = submittedRun;
    this.output = output;
    this.progress = progress;
    this.downloadsTables = downloadsTables;
  }

  /** Retires the outputs of earlier runs. {@code pathsByName} has the known SQL files. */
  void prepareOutput(Map<String, Path> pathsByName) {
    if (output != null) {
      for (String name : output.beginRun(submittedRun, pathsByName)) {
        progress.printLine(
            "Moved %s to _previous, because no statement of this run writes it".formatted(name));
      }
    }
  }

  /** Saves the outputs and the report, and returns the exit status. */
  int followRun(
      Map<String, Path> pathsByName, @Nullable Path reportFile, BooleanSupplier isCanceled) {
    prepareOutput(pathsByName);
    BatchReport report = awaitReport(isCanceled, reportFile != null);
    progress.printSummary(report);
    if (reportFile != null) {
      report.writeTo(reportFile);
    }
    if (report.isSuccessful() && output != null) {
      output.finishRun();
    }
    return report.isSuccessful() ? 0 : 1;
  }

  /** Returns when the run has ended and its outputs are saved, or no leader answers any more. */
  private BatchReport awaitReport(BooleanSupplier isCanceled, boolean includesProfile) {
    RunInfo run = submittedRun;
    QueryError pollingError = null;
    try (ExecutorService executor = Executors.newFixedThreadPool(DOWNLOAD_THREAD_COUNT)) {
      try {
        while (finishedStatements.size() < run.statementCount()) {
          if (isCanceled.getAsBoolean()) {
            client.cancelRun(run.submissionId());
          }
          run = client.pollRun(run.submissionId(), finishedStatements.size());
          progress.refreshStatus(run);
          for (StatementInfo statement : run.statements()) {
            finishedStatements.put(statement.name(), statement);
            startSaving(statement, statement.error(), executor);
          }
        }
      } catch (WaybillException e) {
        pollingError = QueryError.of(e);
      }
      for (StatementInfo submitted : submittedRun.statements()) {
        if (!outcomes.containsKey(submitted.name())) {
          startSaving(submitted, pollingError, executor);
        }
      }
      Map<String, QueryError> exportErrors = new TreeMap<>();
      if (output != null) {
        exportErrors.putAll(output.findBlockedResults(submittedRun));
        exportErrors.putAll(
            new TableCopies(client, output, executor)
                .reconcileTables(
                    submittedRun.statements().stream()
                        .map(submitted ->
                            finishedStatements.getOrDefault(submitted.name(), submitted))
                        .toList(),
                    downloadsTables && pollingError == null));
      }
      List<BatchReport.Query> queries = collectOutcomes(exportErrors);
      if (output != null) {
        output.completeOutputs();
      }
      Duration makespan = progress.getElapsedTime();
      RunProfile profile = includesProfile && pollingError == null ? findProfile() : null;
      // The clock of a command that waits for an earlier submission starts late, by one response.
      return BatchReport.of(
          run,
          Comparators.max(makespan, profile == null ? run.elapsedTime() : profile.elapsedTime()),
          profile,
          queries);
    }
  }

  /** A missing profile does not fail a run whose results are saved. */
  private @Nullable RunProfile findProfile() {
    try {
      return client.getProfile(submittedRun.submissionId());
    } catch (WaybillException e) {
      progress.printLine("WARNING: the report has no slot times: " + e.getMessage());
      return null;
    }
  }

  /**
   * Reports each failed export as the error of its table's last successful write, or else of the
   * last successful statement.
   */
  private List<BatchReport.Query> collectOutcomes(Map<String, QueryError> exportErrors) {
    List<StatementInfo> statements = submittedRun.statements();
    List<BatchReport.Query> queries = new ArrayList<>();
    statements.forEach(
        statement -> queries.add(Objects.requireNonNull(outcomes.get(statement.name())).join()));
    exportErrors.forEach((tableName, error) ->
        IntStream.range(0, queries.size())
            .filter(index -> queries.get(index).error() == null)
            .boxed()
            .max(
                Comparator.comparing((Integer index) ->
                        OutputManifest.getOutputName(statements.get(index)).equals(tableName))
                    .thenComparing(Comparator.naturalOrder()))
            .ifPresent(index -> {
              StatementInfo statement =
                  Objects.requireNonNull(finishedStatements.get(statements.get(index).name()));
              queries.set(index, BatchReport.Query.of(statement, error));
              progress.printOutcome(queries.get(index));
            }));
    return queries;
  }

  private void startSaving(StatementInfo statement, @Nullable QueryError error, Executor executor) {
    outcomes.put(
        statement.name(),
        CompletableFuture.supplyAsync(() -> saveOutcome(statement, error), executor));
  }

  private BatchReport.Query saveOutcome(
      StatementInfo statement, @Nullable QueryError statementError) {
    QueryError error = statementError;
    if (output != null && resultSaver != null && !statement.isWrite()) {
      try {
        if (error == null) {
          resultSaver.saveResult(statement.name(), Objects.requireNonNull(statement.queryId()));
        }
      } catch (WaybillException e) {
        error = QueryError.of(e);
      }
      if (error != null) {
        output.retireResult(statement.name());
      }
    }
    var outcome = BatchReport.Query.of(statement, error);
    progress.printOutcome(outcome);
    return outcome;
  }
}
