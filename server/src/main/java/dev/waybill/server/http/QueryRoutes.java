package dev.waybill.server.http;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.server.TableAccessPolicy;
import dev.waybill.server.api.Submission;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The endpoints that submit and inspect queries. */
final class QueryRoutes {
  static final String QUERY_PATH = "/v1/queries/([\\w-]+)";

  private final TableAccessPolicy tablePolicy;

  QueryRoutes(TableAccessPolicy tablePolicy) {
    this.tablePolicy = tablePolicy;
  }

  List<Route> listRoutes() {
    return List.of(
        Route.of("POST", "/v1/queries", this::submitQuery),
        Route.of("GET", "/v1/queries", this::sendQueries),
        Route.of(
            "GET",
            "/v1/query-history",
            call ->
                call.sendJson(
                    200,
                    call.service()
                        .listQueryHistory(
                            call.parseEndSequence(),
                            call.findQueryParameter("search").orElse("")))),
        Route.of("GET", QUERY_PATH, call -> sendQuery(call, getQueryId(call), call.parseWait())),
        Route.of("DELETE", QUERY_PATH, this::deleteQuery),
        Route.of(
            "POST",
            QUERY_PATH + "/cancel",
            call -> call.sendJson(200, call.service().cancelQuery(getQueryId(call)))),
        Route.of("POST", "/v1/check", this::checkQuery),
        Route.of(
            "POST",
            "/v1/describe",
            call -> call.sendJson(200, call.service().describeStatement(readRequest(call)))),
        Route.of("GET", "/v1/tables", this::sendTables),
        Route.of("GET", "/v1/partitioning", this::sendPartitioning));
  }

  private void sendPartitioning(HttpCall call) throws IOException {
    String name = call.findQueryParameter("table").orElse("").toLowerCase(Locale.ROOT);
    call.sendJson(
        200,
        call.service()
            .findPartitioning(name)
            .orElseThrow(() ->
                new WaybillException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "The built-in catalog has no table '%s'".formatted(name))));
  }

  private void sendTables(HttpCall call) throws IOException {
    boolean isBuiltIn =
        call.findQueryParameter("built_in").map(Boolean::parseBoolean).orElse(false);
    call.sendJson(
        200,
        isBuiltIn
            ? call.service().listCreatedTables().stream()
                .map(name -> new TableInfo(name, false))
                .toList()
            : call.service().listTables());
  }

  private void submitQuery(HttpCall call) throws IOException {
    Duration wait = call.parseWait();
    sendQuery(call, call.service().submitQuery(readRequest(call)).queryId(), wait);
  }

  private void sendQueries(HttpCall call) throws IOException {
    Optional<String> name = call.findQueryParameter("query_name");
    boolean isBrief = call.findQueryParameter("brief").map(Boolean::parseBoolean).orElse(false);
    call.sendJson(
        200,
        call.service().listQueries().stream()
            .filter(query -> name.map(query.name()::equals).orElse(true))
            .map(query ->
                isBrief && query.state() == QueryState.SUCCEEDED ? query.withoutStages() : query)
            .toList());
  }

  private void checkQuery(HttpCall call) throws IOException {
    call.sendJson(200, call.service().checkQuery(readRequest(call)));
  }

  private void deleteQuery(HttpCall call) throws IOException {
    call.service().deleteQuery(getQueryId(call));
    call.sendJson(200, Map.of());
  }

  private void sendQuery(HttpCall call, QueryId queryId, Duration wait) throws IOException {
    call.sendJson(
        200,
        wait.isZero()
            ? call.service().getQuery(queryId)
            : call.service().awaitQuery(queryId, wait));
  }

  private QueryRequest readRequest(HttpCall call) throws IOException {
    QueryRequest request = call.readJson(Submission.class).toRequest();
    tablePolicy.checkTables(request.extraTables(), call.service().getAccess());
    return request;
  }

  static QueryId getQueryId(HttpCall call) {
    return new QueryId(call.pathParameters().getFirst());
  }
}
