package dev.waybill.server.http;

import dev.waybill.common.type.Field;
import dev.waybill.coordinator.TablePartitioning;
import dev.waybill.coordinator.access.AuditEvent;
import dev.waybill.coordinator.access.PoolInfo;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.access.UserInfo;
import dev.waybill.coordinator.cluster.ClusterEvent;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryPage;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.StatementCheck;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.server.api.AccessRequests;
import dev.waybill.server.api.ClusterInfo;
import dev.waybill.server.api.JsonSchemas;
import dev.waybill.server.api.ResultLocations;
import dev.waybill.server.api.RunComparison;
import dev.waybill.server.api.RunSubmission;
import dev.waybill.server.api.RunSummary;
import dev.waybill.server.api.RunTimeline;
import dev.waybill.server.api.ScalingAdvice;
import dev.waybill.server.api.Submission;
import dev.waybill.sql.frontend.StatementDescription;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The OpenAPI 3.1 description of the HTTP API, without the web UI and the Iceberg REST catalog. */
final class OpenApiDescription {
  /** {@code signature} is {@code METHOD PATH[?PARAMETER&...]}. */
  private record Operation(
      String signature,
      String id,
      @Nullable Class<?> requestClass,
      Class<?> responseClass,
      String summary) {}

  private static final Pattern PARAMETER = Pattern.compile("([{?&])(\\w+)");
  private static final Map<String, String> PARAMETER_DESCRIPTIONS =
      Map.ofEntries(
          Map.entry("id", "The id of the query, submission or token"),
          Map.entry("name", "The name of the user or pool"),
          Map.entry("index", "The position among the run's statements, from 0"),
          Map.entry("wait", "A duration such as 30s, at most 1m"),
          Map.entry(
              "after",
              "Returns only the statements that ended after this many, as soon as there is one"),
          Map.entry("brief", "If true, omits the stages of succeeded queries"),
          Map.entry("built_in", "If true, lists only the tables of the built-in catalog"),
          Map.entry("table", "A name that listTables returns"),
          Map.entry("query_name", "Lists only the queries with this name"),
          Map.entry(
              "if_version",
              "The change fails with ACCESS_VERSION_CHANGED unless this is the current access version"),
          Map.entry("request_id", "A repeated change with this id applies once"),
          Map.entry("file", "The index of a result file"),
          Map.entry("first", "The index of the first file among those that have rows"),
          Map.entry("offset", "The first byte to return"),
          Map.entry(
              "before", "The sequence of the last event, or next_before, of the previous page"),
          Map.entry("search", "Returns only the queries that contain this text"),
          Map.entry("since", "The earliest time, in milliseconds since 1970"),
          Map.entry("run_id", "Returns the submissions of this run id, of any age"),
          Map.entry("baseline", "A submission id. The default is the previous similar run"));

  private static final List<Operation> OPERATIONS =
      List.of(
          new Operation(
              "POST /v1/queries?wait",
              "submitQuery",
              Submission.class,
              QueryInfo.class,
              "Submits a statement. Only sql is required"),
          new Operation(
              "GET /v1/queries?brief&query_name",
              "listQueries",
              null,
              QueryInfo[].class,
              "Lists the unfinished and recent queries"),
          new Operation(
              "GET /v1/query-history?before&search",
              "listQueryHistory",
              null,
              QueryPage.class,
              "Returns a page of all finished queries, newest first"),
          new Operation(
              "GET /v1/queries/{id}?wait",
              "getQuery",
              null,
              QueryInfo.class,
              "Returns a query when it ends, or after wait"),
          new Operation(
              "DELETE /v1/queries/{id}",
              "deleteQuery",
              null,
              Map.class,
              "Deletes a finished query and its result"),
          new Operation(
              "POST /v1/queries/{id}/cancel",
              "cancelQuery",
              null,
              QueryInfo.class,
              "Cancels a query"),
          new Operation(
              "GET /v1/queries/{id}/result?file",
              "downloadResult",
              null,
              byte[].class,
              "Streams the result, or one of its files, as Parquet"),
          new Operation(
              "GET /v1/queries/{id}/result/description",
              "describeResult",
              null,
              QueryInfo.class,
              "Returns the query if the caller may download its result"),
          new Operation(
              "GET /v1/queries/{id}/result/locations?first",
              "getResultLocations",
              null,
              ResultLocations.class,
              "Returns temporary URLs of the result's files in the store"),
          new Operation(
              "GET /v1/queries/{id}/result/parts?offset",
              "downloadParts",
              null,
              byte[].class,
              "Streams the result's files in sequence"),
          new Operation(
              "POST /v1/check",
              "checkQuery",
              Submission.class,
              Field[].class,
              "Plans a statement and returns its columns"),
          new Operation(
              "POST /v1/describe",
              "describeStatement",
              Submission.class,
              StatementDescription.class,
              "Returns the columns and parameters of a statement"),
          new Operation(
              "GET /v1/tables?built_in",
              "listTables",
              null,
              TableInfo[].class,
              "Lists the readable tables and views"),
          new Operation(
              "GET /v1/partitioning?table",
              "getPartitioning",
              null,
              TablePartitioning.class,
              "Returns the partition fields of a table in the built-in catalog"),
          new Operation(
              "POST /v1/runs",
              "submitRun",
              RunSubmission.class,
              RunInfo.class,
              "Submits a run. Only statements is required"),
          new Operation(
              "POST /v1/runs/check",
              "checkRun",
              RunSubmission.class,
              StatementCheck[].class,
              "Plans the statements of a run"),
          new Operation(
              "GET /v1/runs?run_id",
              "listRuns",
              null,
              RunInfo[].class,
              "Lists the unfinished and recent runs"),
          new Operation(
              "GET /v1/runs/{id}?wait&after",
              "getRun",
              null,
              RunInfo.class,
              "Returns a submission when it ends, or after wait"),
          new Operation(
              "GET /v1/runs/{id}/summary",
              "getRunSummary",
              null,
              RunSummary.class,
              "Returns each statement with its total cost"),
          new Operation(
              "GET /v1/runs/{id}/timeline",
              "getRunTimeline",
              null,
              RunTimeline.class,
              "Returns the times of the statements, the critical path and the cluster's events"),
          new Operation(
              "GET /v1/runs/{id}/profile",
              "getRunProfile",
              null,
              RunProfile.class,
              "Returns where the time of a run went, by state, cause, phase and worker"),
          new Operation(
              "GET /v1/runs/{id}/comparison?baseline",
              "compareRun",
              null,
              RunComparison.class,
              "Compares the cost of each statement with an earlier run"),
          new Operation(
              "GET /v1/runs/{id}/statements/{index}",
              "getStatement",
              null,
              Map.class,
              "Returns the sql of a statement that has no query"),
          new Operation(
              "POST /v1/runs/{id}/cancel",
              "cancelRun",
              null,
              RunInfo.class,
              "Cancels the unfinished statements"),
          new Operation(
              "GET /v1/access-version",
              "getAccessVersion",
              null,
              AccessRequests.Version.class,
              "Returns the version of the users and pools"),
          new Operation("GET /v1/users", "listUsers", null, UserInfo[].class, "Lists the users"),
          new Operation(
              "PUT /v1/users/{name}?if_version&request_id",
              "putUser",
              AccessRequests.User.class,
              Map.class,
              "Creates a user or replaces its pools"),
          new Operation(
              "DELETE /v1/users/{name}?if_version&request_id",
              "deleteUser",
              null,
              Map.class,
              "Removes a user"),
          new Operation(
              "POST /v1/users/{name}/grants?if_version&request_id",
              "changeGrant",
              AccessRequests.GrantChange.class,
              Map.class,
              "Grants read, write or admin; a null privilege revokes"),
          new Operation(
              "POST /v1/users/{name}/tokens?if_version&request_id",
              "createToken",
              AccessRequests.Token.class,
              UserInfo.Token.class,
              "Creates a token"),
          new Operation(
              "DELETE /v1/users/{name}/tokens/{id}?if_version&request_id",
              "revokeToken",
              null,
              Map.class,
              "Revokes a token"),
          new Operation("GET /v1/pools", "listPools", null, PoolInfo[].class, "Lists the pools"),
          new Operation(
              "PUT /v1/pools/{name}?if_version&request_id",
              "putPool",
              AccessRequests.Pool.class,
              Map.class,
              "Creates or replaces a pool"),
          new Operation(
              "DELETE /v1/pools/{name}?if_version&request_id",
              "deletePool",
              null,
              Map.class,
              "Removes a pool"),
          new Operation(
              "GET /v1/audit?before",
              "listAuditEvents",
              null,
              AuditEvent[].class,
              "Returns a page of the audit log, newest first"),
          new Operation(
              "GET /v1/session",
              "getSession",
              null,
              Rights.class,
              "Returns the caller and its rights"),
          new Operation(
              "POST /v1/session",
              "createSession",
              null,
              Map.class,
              "Sets a session cookie and returns its csrf_token"),
          new Operation(
              "DELETE /v1/session", "deleteSession", null, Map.class, "Signs a browser out"),
          new Operation(
              "GET /v1/cluster",
              "getCluster",
              null,
              ClusterInfo.class,
              "Returns the leader and the workers"),
          new Operation(
              "GET /v1/scaling",
              "getScalingAdvice",
              null,
              ScalingAdvice.class,
              "Returns the desired worker count, and the workers that are cheapest to remove"),
          new Operation(
              "GET /v1/events?since",
              "listEvents",
              null,
              ClusterEvent[].class,
              "Lists the changes of the leader and the workers"),
          new Operation(
              "GET /v1/metrics", "getMetrics", null, Map.class, "Returns the value of each metric"),
          new Operation(
              "GET /v1/openapi.json", "getDescription", null, Map.class, "Returns this document"),
          new Operation(
              "GET /metrics",
              "scrapeMetrics",
              null,
              String.class,
              "Returns the metrics for Prometheus"),
          new Operation(
              "GET /health", "getHealth", null, Map.class, "Succeeds while the coordinator runs"),
          new Operation(
              "GET /ready",
              "getReadiness",
              null,
              Map.class,
              "Succeeds on a leader with an active worker, and is otherwise 503"));

  private final JsonSchemas schemas = new JsonSchemas();

  static Route createRoute() {
    return Route.of(
        "GET",
        "/v1/openapi.json",
        call -> call.sendJson(200, new OpenApiDescription().createDocument()));
  }

  private Map<String, Object> createDocument() {
    Map<String, Map<String, Object>> paths = new LinkedHashMap<>();
    for (Operation operation : OPERATIONS) {
      String[] parts = operation.signature().split("[ ?]", -1);
      paths
          .computeIfAbsent(parts[1], _ -> new LinkedHashMap<>())
          .put(parts[0].toLowerCase(Locale.ROOT), describeOperation(operation));
    }
    return Map.of(
        "openapi", "3.1.0",
        "info", Map.of("title", "Waybill", "version", "1"),
        "paths", paths,
        "security", List.of(Map.of("bearer", List.of())),
        "components",
            Map.of(
                "schemas",
                schemas.getComponents(),
                "securitySchemes",
                Map.of("bearer", Map.of("type", "http", "scheme", "bearer"))));
  }

  private Map<String, Object> describeOperation(Operation operation) {
    Map<String, Object> description = new LinkedHashMap<>();
    description.put("operationId", operation.id());
    description.put("summary", operation.summary());
    description.put(
        "parameters",
        PARAMETER
            .matcher(operation.signature())
            .results()
            .map(match -> describeParameter(match.group(2), match.group(1).equals("{")))
            .toList());
    Class<?> requestClass = operation.requestClass();
    if (requestClass != null) {
      description.put(
          "requestBody", Map.of("required", true, "content", describeContent(requestClass, true)));
    }
    if (Set.of("GET /health", "GET /ready").contains(operation.signature())) {
      description.put("security", List.of());
    }
    description.put(
        "responses",
        Map.of(
            "200",
                Map.of(
                    "description",
                    "Success",
                    "content",
                    describeContent(operation.responseClass(), false)),
            "default",
                Map.of(
                    "description", "Error", "content", describeContent(QueryError.class, false))));
    return description;
  }

  private static Map<String, Object> describeParameter(String name, boolean isInPath) {
    return Map.of(
        "name",
        name,
        "in",
        isInPath ? "path" : "query",
        "required",
        isInPath,
        "description",
        Objects.requireNonNull(PARAMETER_DESCRIPTIONS.get(name)),
        "schema",
        Map.of("type", "string"));
  }

  private Map<String, Object> describeContent(Class<?> bodyClass, boolean isRequest) {
    if (bodyClass == byte[].class || bodyClass == String.class) {
      return Map.of(bodyClass == String.class ? "text/plain" : "application/*", Map.of());
    }
    return Map.of(
        "application/json", Map.of("schema", schemas.describeClass(bodyClass, isRequest)));
  }
}
