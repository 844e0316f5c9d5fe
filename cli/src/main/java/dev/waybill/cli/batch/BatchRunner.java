package dev.waybill.cli.batch;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryResult;
import dev.waybill.coordinator.query.QueryState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the statements of a batch in dependency order and saves their outputs. */
final class BatchRunner {
  private static final QueryError RUN_CANCELED =
      new QueryError(ErrorCode.CANCELED, "The run was interrupted");

  private final WaybillClient client;
  private final Function<SqlFile, QueryRequest> requestFactory;
  private final OutputDirectory output;
  private final boolean downloadsTables;
  private final Map<String, QueryInfo> runningQueries = new ConcurrentHashMap<>();
  private volatile boolean isCanceled;

  /**
   * {@code downloadsTables} copies created tables to {@code output}, as a temporary cluster
   * requires.
   */
  BatchRunner(
      WaybillClient client,
      Function<SqlFile, QueryRequest> requestFactory,
      OutputDirectory output,
      boolean downloadsTables) {
    this.client = client;
    this.requestFactory = requestFactory;
    this.output = output;
    this.downloadsTables = downloadsTables;
  }

  BatchReport runBatch(StatementGraph graph, int concurrency) {
    var progress = new ProgressDisplay(graph.getOrderedFiles().size(), runningQueries.values());
    Map<SqlFile, CompletableFuture<BatchReport.Query>> outcomes = new LinkedHashMap<>();
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(concurrency)) {
      for (SqlFile file : graph.getOrderedFiles()) {
        List<CompletableFuture<BatchReport.Query>> prerequisites =
            graph.getPrerequisites(file).stream().map(outcomes::get).toList();
        outcomes.put(
            file,
            CompletableFuture.allOf(prerequisites.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                    _ ->
                        runFile(
                            file,
                            prerequisites.stream().map(CompletableFuture::join).toList(),
                            progress),
                    executor));
      }
      List<BatchReport.Query> queries =
          outcomes.values().stream().map(CompletableFuture::join).toList();
      var report = new BatchReport(Duration.ofNanos(System.nanoTime() - startNanos), queries);
      progress.printSummary(report);
      return report;
    }
  }

  /** Cancels the running queries, each when its state is next observed, and starts no others. */
  void cancelBatch() {
    isCanceled = true;
  }

  private BatchReport.Query runFile(
      SqlFile file, List<BatchReport.Query> prerequisites, ProgressDisplay progress) {
    long startNanos = System.nanoTime();
    QueryError error = findReasonToSkip(file, prerequisites);
    try {
      if (error == null) {
        error = executeFile(file, progress);
      }
    } catch (WaybillException e) {
      error = new QueryError(e.getCode(), e.getMessage());
    }
    if (error != null) {
      output.retireOutput(file);
    }
    Optional<QueryInfo> query = Optional.ofNullable(runningQueries.remove(file.name()));
    var outcome =
        new BatchReport.Query(
            file.name(),
            query.map(QueryInfo::queryId).orElse(null),
            getState(error),
            error,
            query.map(QueryInfo::result).map(QueryResult::rowCount).orElse(null),
            Duration.ofNanos(System.nanoTime() - startNanos),
            query.map(QueryInfo::stages).orElse(List.of()));
    progress.printOutcome(file, outcome);
    return outcome;
  }

  private @Nullable QueryError findReasonToSkip(
      SqlFile file, List<BatchReport.Query> prerequisites) {
    if (isCanceled) {
      return RUN_CANCELED;
    }
    return prerequisites.stream()
        .filter(query -> query.state() != QueryState.SUCCEEDED)
        .findFirst()
        .map(query ->
            new QueryError(
                ErrorCode.DEPENDENCY_FAILED,
                "Not run, because %s did not succeed".formatted(query.name())))
        .orElse(file.error());
  }

  private @Nullable QueryError executeFile(SqlFile file, ProgressDisplay progress) {
    QueryInfo query =
        client.runQuery(
            requestFactory.apply(file),
            observed -> {
              runningQueries.put(file.name(), observed);
              progress.refreshStatus();
              if (isCanceled && !observed.state().isTerminal()) {
                client.cancelQuery(observed.queryId());
              }
            });
    QueryResult result = query.result();
    if (result == null) {
      return Objects.requireNonNullElse(query.error(), RUN_CANCELED);
    }
    String createdTable = result.createdTable();
    if (!file.isDefinition()) {
      client.downloadResult(query.queryId(), output.getResultFile(file.name()));
      return null;
    }
    output.retireObsoleteOutput(file);
    if (createdTable != null && downloadsTables) {
      output.writeTable(
          createdTable,
          directory ->
              IntStream.range(0, result.files().size())
                  .parallel()
                  .forEach(fileIndex ->
                      client.downloadResultFile(
                          query.queryId(),
                          fileIndex,
                          directory.resolve("part-%05d.parquet".formatted(fileIndex)))));
    }
    return null;
  }

  private static QueryState getState(@Nullable QueryError error) {
    if (error == null) {
      return QueryState.SUCCEEDED;
    }
    return error.code() == ErrorCode.CANCELED || error.code() == ErrorCode.DEPENDENCY_FAILED
        ? QueryState.CANCELED
        : QueryState.FAILED;
  }
}
