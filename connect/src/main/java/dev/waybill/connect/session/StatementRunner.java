package dev.waybill.connect.session;

import com.google.common.collect.Streams;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.connect.type.Constant;
import dev.waybill.coordinator.StatementService;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryResult;
import dev.waybill.coordinator.query.ResultFile;
import dev.waybill.coordinator.run.RunRecords;
import dev.waybill.server.SavedResults;
import dev.waybill.sql.frontend.StatementDescription;
import dev.waybill.sql.frontend.parser.SqlLimits;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs the statements of one operation. Their request ids derive from the operation's id, so a
 * repetition of the operation, on any coordinator, finds the logged statements instead of running
 * them again. Only {@link #cancel} may be called from another thread.
 */
public final class StatementRunner {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_RESTART_COUNT = 5;
  private static final int MAX_FETCHED_BYTES = 16 << 20;
  private static final int MAX_FETCHED_VALUE_COUNT = 1_000_000;

  private final StatementService service;
  private final ObjectStore store;
  private final Principal principal;
  private final Session session;
  private final String operationId;
  private final Observations observations = new Observations(this);
  private volatile boolean isCanceled;

  public StatementRunner(
      StatementService service,
      ObjectStore store,
      Principal principal,
      Session session,
      String operationId) {
    this.service = service;
    this.store = store;
    this.principal = principal;
    this.session = session;
    this.operationId = operationId;
  }

  public Session getSession() {
    return session;
  }

  public String getOperationId() {
    return operationId;
  }

  public Principal getPrincipal() {
    return principal;
  }

  public Observations getObservations() {
    return observations;
  }

  public StatementService getService() {
    return service;
  }

  public StatementDescription describeStatement(String sql) {
    checkNotCanceled();
    return service.describeStatement(createRequest("", sql));
  }

  /** Returns the result columns, under names that can repeat. */
  public List<Field> describeQuery(String sql) {
    StatementDescription description = describeStatement(sql);
    return Streams.zip(
            description.writtenNames().stream(),
            description.resultFields().stream(),
            (name, field) -> new Field(name, field.type()))
        .toList();
  }

  /** Runs the statement that is the operation's effect or result. An operation has at most one. */
  public QueryInfo runMainStatement(String sql) {
    return runMainStatement(sql, session.getSettings());
  }

  public QueryInfo runMainStatement(String sql, QuerySettings settings) {
    return runStatement(createRequest("", sql).withSettings(settings));
  }

  /** Returns the outcome of the main statement, if an earlier attempt has submitted it. */
  public Optional<QueryInfo> findMainStatement() {
    return findStep("");
  }

  /** Runs a statement before the main one, once per operation and {@code stepKey}. */
  public QueryInfo runStep(String stepKey, String sql) {
    return runStatement(createRequest(stepKey, sql));
  }

  Optional<QueryInfo> findStep(String stepKey) {
    try {
      return Optional.of(
          runWithRestarts(
              createRequest(stepKey, ""),
              request -> RunRecords.deriveQueryId(RunRecords.encodeQuery(request, principal), 0)));
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.QUERY_NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Runs a statement once for all operations of the session that pass {@code key}. */
  QueryInfo runSharedStatement(String key, String sql) {
    return runStatement(
        createRequestWithId(IdDigests.deriveId(List.of(session.getKey(), key)), sql));
  }

  /** Submits a statement without waiting for it. */
  void startStatement(String sql) {
    var _ = service.submitQuery(createRequest(sql, sql));
  }

  /** Runs a query on which the operation depends, and returns its few rows. */
  public List<List<Constant>> fetchRows(String sql) {
    return readRows(runStep(sql, sql));
  }

  public List<List<Constant>> readRows(QueryInfo query) {
    QueryResult result = authorizeDownload(query.queryId());
    SqlLimits.checkLimit(
        "size of a result that the coordinator formats",
        result.files().stream().mapToLong(ResultFile::sizeBytes).sum(),
        MAX_FETCHED_BYTES);
    SqlLimits.checkLimit(
        "number of values that the coordinator formats",
        result.rowCount() * result.fields().size(),
        MAX_FETCHED_VALUE_COUNT);
    List<Type> types = Lists.map(result.fields(), Field::type);
    List<List<Constant>> rows = new ArrayList<>();
    ParquetFiles.readBatches(
        Lists.map(result.getParts(), file -> store.resolveUri(file.key())),
        batch ->
            Values.getRows(types, batch)
                .forEach(row ->
                    rows.add(
                        IntStream.range(0, types.size())
                            .mapToObj(index -> new Constant(types.get(index), row.get(index)))
                            .toList())));
    return rows;
  }

  /** Returns the result of a succeeded query, if the principal may still read its tables. */
  public QueryResult authorizeDownload(QueryId queryId) {
    QueryInfo query = service.getQueryForDownload(queryId);
    QueryResult result = query.requireResult();
    var _ = SavedResults.checkFilesExist(store, query, result.files());
    return result;
  }

  /** Cancels the running statement within the poll interval, and prevents further ones. */
  public void cancel() {
    isCanceled = true;
  }

  public void checkNotCanceled() {
    if (isCanceled) {
      throw new WaybillException(ErrorCode.CANCELED, "The operation was interrupted");
    }
  }

  private QueryInfo runStatement(QueryRequest request) {
    return runWithRestarts(
        request,
        next -> {
          checkNotCanceled();
          return service.submitQuery(assignSharingGroup(next)).queryId();
        });
  }

  /** The concurrent actions of a session share shuffles, unless it names another group. */
  private QueryRequest assignSharingGroup(QueryRequest request) {
    return request.settings().overrides().containsKey(QuerySettings.REUSE_GROUP.key())
        ? request
        : request.withSettings(
            request
                .settings()
                .withValue(QuerySettings.REUSE_GROUP, session.getRecord().getServerSessionId()));
  }

  /**
   * A query that could have mixed two evaluations of a Python function has failed without an
   * effect. It starts again under the next of a fixed sequence of request ids.
   */
  private QueryInfo runWithRestarts(QueryRequest request, Function<QueryRequest, QueryId> starter) {
    QueryRequest next = request;
    for (int restartCount = 0; ; restartCount++) {
      try {
        return awaitQuery(starter.apply(next));
      } catch (WaybillException e) {
        if (e.getCode() != ErrorCode.PYTHON_RESULT_CHANGED || restartCount == MAX_RESTART_COUNT) {
          throw e;
        }
        next =
            createRequestWithId(IdDigests.deriveId(List.of(next.requestId())), request.sql())
                .withSettings(request.settings());
      }
    }
  }

  private QueryInfo awaitQuery(QueryId queryId) {
    QueryInfo query = service.awaitQuery(queryId, POLL_INTERVAL);
    while (!query.state().isTerminal()) {
      query =
          isCanceled ? service.cancelQuery(queryId) : service.awaitQuery(queryId, POLL_INTERVAL);
    }
    QueryError error = query.error();
    if (error != null) {
      throw error.toException();
    }
    return query;
  }

  private QueryRequest createRequest(String stepKey, String sql) {
    return createRequestWithId(
        IdDigests.deriveId(List.of(session.getKey(), operationId, stepKey)), sql);
  }

  private QueryRequest createRequestWithId(String requestId, String sql) {
    return new QueryRequest(
        requestId,
        session.getRecord().getConfigOrDefault("spark.app.name", "spark-connect"),
        sql,
        Map.of(),
        session.getSettings(),
        Map.of(),
        "");
  }
}
