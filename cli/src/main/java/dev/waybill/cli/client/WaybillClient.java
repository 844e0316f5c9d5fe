package dev.waybill.cli.client;

import dev.waybill.cli.client.LeaderConnection.Request;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.common.type.Field;
import dev.waybill.coordinator.StatementService;
import dev.waybill.coordinator.TablePartitioning;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryPage;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryResult;
import dev.waybill.coordinator.query.ResultFile;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementCheck;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.server.api.ClusterInfo;
import dev.waybill.server.api.ResultLocations;
import dev.waybill.server.api.RunComparison;
import dev.waybill.server.api.RunSubmission;
import dev.waybill.server.api.RunTimeline;
import dev.waybill.server.api.Submission;
import dev.waybill.sql.frontend.StatementDescription;
import dev.waybill.storage.writer.ParquetConcatenator;
import dev.waybill.storage.writer.ParquetPartStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The client of the HTTP API. Methods block, are thread-safe and throw WaybillException. */
public final class WaybillClient implements StatementService {
  /**
   * The coordinator sends a smaller result in less time than a further round trip takes. The many
   * results of a run always bypass it.
   */
  private static final long MIN_DIRECT_INTERACTIVE_BYTES = 1 << 20;

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(8);
  private static final String WAIT_PARAMETER = "?wait=1s";

  private final LeaderConnection connection;
  private volatile boolean isStoreUnreachable;

  public WaybillClient(LeaderConnection connection) {
    this.connection = connection;
  }

  @Override
  public Principal getPrincipal() {
    return exchangeJson("GET", "/v1/session", null, Rights.class).principal();
  }

  @Override
  public QueryInfo awaitQuery(QueryId queryId, Duration timeout) {
    var request =
        new Request(
            "GET",
            getQueryPath(queryId) + "?wait=" + timeout.toMillis() + "ms",
            null,
            READ_TIMEOUT.plus(timeout));
    return connection.sendRequest(
        request, body -> LeaderConnection.parseJson(body, QueryInfo.class));
  }

  @Override
  public QueryInfo getQueryForDownload(QueryId queryId) {
    return exchangeJson(
        "GET", getQueryPath(queryId) + "/result/description", null, QueryInfo.class);
  }

  @Override
  public StatementDescription describeStatement(QueryRequest request) {
    return connection.sendPlanningRequest(
        "/v1/describe", Submission.of(request), StatementDescription.class);
  }

  @Override
  public QueryInfo submitQuery(QueryRequest request) {
    return connection.sendPlanningRequest("/v1/queries", Submission.of(request), QueryInfo.class);
  }

  /** Runs a query to its terminal state, and passes each observed state to {@code observer}. */
  public QueryInfo runQuery(QueryRequest request, Consumer<QueryInfo> observer) {
    QueryInfo query = submitQuery(request);
    observer.accept(query);
    while (!query.state().isTerminal()) {
      query = awaitQuery(query.queryId(), Duration.ofSeconds(1));
      observer.accept(query);
    }
    return query;
  }

  public QueryInfo getQuery(QueryId queryId) {
    return exchangeJson("GET", getQueryPath(queryId), null, QueryInfo.class);
  }

  public List<QueryInfo> listQueries() {
    return List.of(exchangeJson("GET", "/v1/queries", null, QueryInfo[].class));
  }

  /** Like {@link #listQueries}, without the stages of succeeded queries. */
  public List<QueryInfo> listBriefQueries() {
    return List.of(exchangeJson("GET", "/v1/queries?brief=true", null, QueryInfo[].class));
  }

  /**
   * Returns the finished queries that contain {@code searchText}, newest first, and requests each
   * page when the stream reaches it.
   */
  public Stream<QueryInfo> streamQueryHistory(String searchText) {
    return Stream.iterate(
            Optional.of(readQueryPage(Long.MAX_VALUE, searchText)),
            Optional::isPresent,
            page ->
                page.map(QueryPage::nextBefore).map(before -> readQueryPage(before, searchText)))
        .flatMap(page -> page.orElseThrow().queries().stream());
  }

  public QueryPage readQueryPage(long endSequence, String searchText) {
    return exchangeJson(
        "GET",
        "/v1/query-history?before=%d&search=%s"
            .formatted(endSequence, URLEncoder.encode(searchText, StandardCharsets.UTF_8)),
        null,
        QueryPage.class);
  }

  @Override
  public QueryInfo cancelQuery(QueryId queryId) {
    return exchangeJson("POST", getQueryPath(queryId) + "/cancel", Map.of(), QueryInfo.class);
  }

  public void deleteQuery(QueryId queryId) {
    exchangeJson("DELETE", getQueryPath(queryId), null, Object.class);
  }

  @Override
  public List<Field> checkQuery(QueryRequest request) {
    return List.of(
        connection.sendPlanningRequest("/v1/check", Submission.of(request), Field[].class));
  }

  public RunInfo submitRun(RunRequest request) {
    try {
      return connection.sendPlanningRequest("/v1/runs", RunSubmission.of(request), RunInfo.class);
    } catch (WaybillException e) {
      throw e.getCode() == ErrorCode.INVALID_RUN || e.getCode() == ErrorCode.LIMIT_EXCEEDED
          ? new UsageException(e.getMessage())
          : e;
    }
  }

  public List<StatementCheck> checkRun(RunRequest request) {
    return List.of(
        connection.sendPlanningRequest(
            "/v1/runs/check", RunSubmission.of(request), StatementCheck[].class));
  }

  /** Returns the run with all its statements. */
  public RunInfo getRun(SubmissionId submissionId) {
    return exchangeJson("GET", "/v1/runs/" + submissionId, null, RunInfo.class);
  }

  /** Waits briefly, and returns the statements that ended after the first {@code finishedCount}. */
  public RunInfo pollRun(SubmissionId submissionId, int finishedCount) {
    return exchangeJson(
        "GET",
        "/v1/runs/" + submissionId + WAIT_PARAMETER + "&after=" + finishedCount,
        null,
        RunInfo.class);
  }

  public List<RunInfo> listRuns() {
    return List.of(exchangeJson("GET", "/v1/runs", null, RunInfo[].class));
  }

  /** Returns the submissions of {@code runId} of any age, newest first. */
  public List<RunInfo> listSubmissions(RunId runId) {
    return List.of(
        exchangeJson(
            "GET",
            "/v1/runs?run_id=" + URLEncoder.encode(runId.value(), StandardCharsets.UTF_8),
            null,
            RunInfo[].class));
  }

  public RunProfile getProfile(SubmissionId submissionId) {
    return exchangeJson("GET", "/v1/runs/" + submissionId + "/profile", null, RunProfile.class);
  }

  public RunTimeline getTimeline(SubmissionId submissionId) {
    return exchangeJson("GET", "/v1/runs/" + submissionId + "/timeline", null, RunTimeline.class);
  }

  /** Without {@code baselineId}, the coordinator selects the previous similar run. */
  public RunComparison compareRun(SubmissionId submissionId, @Nullable SubmissionId baselineId) {
    String parameters = baselineId == null ? "" : "?baseline=" + baselineId;
    return exchangeJson(
        "GET", "/v1/runs/" + submissionId + "/comparison" + parameters, null, RunComparison.class);
  }

  public RunInfo cancelRun(SubmissionId submissionId) {
    return exchangeJson("POST", "/v1/runs/" + submissionId + "/cancel", Map.of(), RunInfo.class);
  }

  public AccessClient getAccess() {
    return new AccessClient(this);
  }

  @Override
  public List<TableInfo> listTables() {
    return List.of(exchangeJson("GET", "/v1/tables", null, TableInfo[].class));
  }

  @Override
  public Optional<TablePartitioning> findPartitioning(String name) {
    String path = "/v1/partitioning?table=" + URLEncoder.encode(name, StandardCharsets.UTF_8);
    try {
      return Optional.of(exchangeJson("GET", path, null, TablePartitioning.class));
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns the permanent tables that statements have created in the cluster's store. */
  public Set<String> listBuiltInTableNames() {
    return Stream.of(exchangeJson("GET", "/v1/tables?built_in=true", null, TableInfo[].class))
        .map(TableInfo::name)
        .collect(Collectors.toSet());
  }

  /** Returns the view of the first coordinator that answers, which may be a standby. */
  public ClusterInfo getClusterInfo() {
    return exchangeJson("GET", "/v1/cluster", null, ClusterInfo.class);
  }

  public Map<Metric, Long> getMetrics() {
    Map<?, ?> values = exchangeJson("GET", "/v1/metrics", null, Map.class);
    Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
    values.forEach((name, value) ->
        metrics.put(Metric.valueOf(name.toString()), ((Number) value).longValue()));
    return metrics;
  }

  /** Writes the whole result to {@code file}, atomically and durably. */
  public void downloadResult(QueryId queryId, Path file) {
    downloadResult(getQuery(queryId), MIN_DIRECT_INTERACTIVE_BYTES, file);
  }

  /** The same for a result of a run. */
  public void downloadResult(QueryInfo query, Path file) {
    downloadResult(query, /* minDirectBytes= */ 0, file);
  }

  private void downloadResult(QueryInfo query, long minDirectBytes, Path file) {
    QueryResult result = query.requireResult();
    LocalFiles.writeAtomically(
        file,
        temporaryFile -> {
          try (InputStream parts = openParts(query, minDirectBytes);
              OutputStream output = Files.newOutputStream(temporaryFile);
              var concatenator = new ParquetConcatenator(result.fields(), output)) {
            for (ResultFile part : result.getParts()) {
              concatenator.appendFile(parts, part.sizeBytes());
            }
            concatenator.finishFile();
          }
          standardizeIntervals(result, temporaryFile);
        });
  }

  /** Writes the files of a result one by one, and passes each to {@code consumer}. */
  public void downloadResultFiles(
      QueryInfo query, IntFunction<Path> pathOfIndex, LocalFiles.FileAction consumer) {
    downloadResultFiles(query, /* minDirectBytes= */ 0, pathOfIndex, consumer);
  }

  /** Passes each file of a result to {@code printer} as {@code file}, with the least latency. */
  public void printResultFiles(QueryInfo query, Path file, LocalFiles.FileAction printer) {
    downloadResultFiles(query, MIN_DIRECT_INTERACTIVE_BYTES, _ -> file, printer);
  }

  private void downloadResultFiles(
      QueryInfo query,
      long minDirectBytes,
      IntFunction<Path> pathOfIndex,
      LocalFiles.FileAction consumer) {
    List<ResultFile> files = query.requireResult().getParts();
    LocalFiles.runAction(
        "write",
        pathOfIndex.apply(0),
        _ -> {
          try (InputStream parts = openParts(query, minDirectBytes)) {
            for (int index = 0; index < files.size(); index++) {
              Path file = pathOfIndex.apply(index);
              try (OutputStream output = Files.newOutputStream(file)) {
                ParquetPartStream.copyFile(parts, files.get(index).sizeBytes(), output);
              }
              standardizeIntervals(query.requireResult(), file);
              consumer.apply(file);
            }
          }
        });
  }

  private static void standardizeIntervals(QueryResult result, Path file) {
    List<String> uris = List.of(file.toString());
    if (ParquetConcatenator.requiresRewriting(result.fields(), uris)) {
      LocalFiles.writeAtomically(
          file,
          temporaryFile -> {
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
              ParquetConcatenator.rewriteIntervals(result.fields(), uris, output);
            }
          });
    }
  }

  /** Returns URLs of the result's parts from {@code firstIndex} on, if the caller may read it. */
  public ResultLocations getResultLocations(QueryId queryId, int firstIndex) {
    return exchangeJson(
        "GET",
        getQueryPath(queryId) + "/result/locations?first=" + firstIndex,
        null,
        ResultLocations.class);
  }

  private InputStream openParts(QueryInfo query, long minDirectBytes) {
    String path = getQueryPath(query.queryId()) + "/result/parts";
    QueryResult result = query.requireResult();
    return isStoreUnreachable || result.computeSizeBytes() < minDirectBytes
        ? new ResumingDownload(connection, path, 0)
        : new DirectDownload(
            result.getParts(),
            firstIndex -> getResultLocations(query.queryId(), firstIndex),
            position -> {
              isStoreUnreachable = position == 0;
              return new ResumingDownload(connection, path, position);
            });
  }

  <T> T exchangeJson(
      String method, String path, @Nullable Object requestBody, Class<T> responseClass) {
    return connection.sendRequest(
        new Request(method, path, requestBody, READ_TIMEOUT),
        body -> LeaderConnection.parseJson(body, responseClass));
  }

  private static String getQueryPath(QueryId queryId) {
    return "/v1/queries/" + queryId;
  }
}
