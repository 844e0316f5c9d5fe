package dev.waybill.coordinator.run;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.sql.cost.ClusterShape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells late data from input files that were rewritten with equal rows. Before a write of a rerun
 * executes, a query computes a digest of the rows that it reads from each input, which is stored
 * under the id of the selected files. If a later submission selects other files, it computes their
 * digest, and an equal one proves that the input is unchanged.
 *
 * <p>That query is a run of its own, so that it has the usual limits and recovery. Its plan exists
 * only under this leader. Futures complete on the scheduler's thread.
 */
record InputRowDigests(RunContext context, QueryRunner queries, RunManager runs) {
  static final String UNKNOWN = "unknown";

  private static final Logger LOGGER = LoggerFactory.getLogger(InputRowDigests.class);

  /** Returns whether a change of {@code statement} could begin a new rerun. */
  static boolean isRequired(ActiveStatement statement) {
    return statement.run.isRerun
        && statement.record.hasWrite()
        && Streams.stream(
                Traverser.<ActiveStatement>forGraph(earlier -> earlier.dependents)
                    .breadthFirst(statement))
            .anyMatch(later -> later.isInNamedFile() && later.record.hasWrite());
  }

  /**
   * Returns the digests of the inputs that have {@code inputIds}, and first stores those that are
   * missing. The current rows must be the ones that those ids identify. An input whose rows cannot
   * be read has the digest {@link #UNKNOWN}.
   */
  CompletableFuture<Map<String, String>> computeDigests(
      ActiveStatement statement,
      Map<String, String> inputIds,
      Supplier<CompletableFuture<Catalog>> catalog) {
    Map<String, String> keys = deriveKeys(statement, inputIds);
    return readDigests(statement, inputIds)
        .thenCompose(stored -> {
          Set<String> names = Set.copyOf(Sets.difference(keys.keySet(), stored.keySet()));
          if (names.isEmpty()) {
            return CompletableFuture.completedFuture(stored);
          }
          return catalog
              .get()
              .thenComposeAsync(tables -> planQuery(statement, tables, names), context.eventLoop())
              .thenComposeAsync(plan -> runQuery(statement, plan), context.eventLoop())
              .thenCompose(summary ->
                  context.callStore(() -> context.planner().readRowDigests(summary, names)))
              .exceptionallyAsync(
                  failure -> handleFailure(statement, WaybillException.from(failure), names),
                  context.eventLoop())
              .thenCompose(computed ->
                  context.callStore(() -> {
                    computed.forEach((name, digest) ->
                        context
                            .archive()
                            .writeRowDigest(Objects.requireNonNull(keys.get(name)), digest));
                    stored.putAll(computed);
                    return stored;
                  }));
        });
  }

  /** Returns the stored digests of the inputs that have {@code inputIds}. */
  CompletableFuture<Map<String, String>> readDigests(
      ActiveStatement statement, Map<String, String> inputIds) {
    Map<String, String> keys = deriveKeys(statement, inputIds);
    Map<String, String> digests = new HashMap<>();
    return keys.isEmpty()
        ? CompletableFuture.completedFuture(digests)
        : context.callStore(() -> {
          keys.forEach((name, key) ->
              context.archive().readRowDigest(key).ifPresent(digest -> digests.put(name, digest)));
          return digests;
        });
  }

  /**
   * The statement itself may never read a row on which the query fails, as below a LIMIT. One that
   * has ended needs no digests.
   */
  private static Map<String, String> handleFailure(
      ActiveStatement statement, WaybillException error, Set<String> names) {
    if (statement.isPlanningCanceled || statement.started.isDone()) {
      return Map.of();
    } else if (error.getCode().isRetryable() || error.getCode() == ErrorCode.CANCELED) {
      throw error;
    }
    LOGGER.warn("The inputs of {} have no row digests: {}", statement, error.getMessage());
    return Maps.toMap(names, _ -> UNKNOWN);
  }

  private CompletableFuture<ExecutablePlan> planQuery(
      ActiveStatement statement, Catalog catalog, Set<String> names) {
    ClusterShape shape = queries.getClusterShape();
    return statement.run.planner.runPlanner(
        statement,
        statement.record.getReadNamesList(),
        snapshots ->
            context
                .planner()
                .planRowDigests(statement.submission, snapshots, catalog, shape, names));
  }

  private CompletableFuture<QuerySummary> runQuery(ActiveStatement statement, ExecutablePlan plan) {
    var request =
        new QueryRequest(
            UUID.randomUUID().toString(),
            statement.record.getName() + " (row digests)",
            "SELECT 'The row digests of the inputs of a rerun'",
            Map.of(),
            QuerySettings.ofValidEntries(statement.submission.getSettingsMap())
                .withValue(QuerySettings.REUSE_ENABLED, "false"),
            Map.of(),
            "");
    ActiveRun run = runs.startRun(RunRecords.encodeQuery(request, statement.getPrincipal()));
    run.statements.getFirst().suppliedPlan = plan;
    var _ = statement.started.thenRunAsync(() -> runs.cancelRun(run), context.eventLoop());
    QueryId queryId = RunRecords.deriveQueryId(run.logged.getRecord(), 0);
    return run.completion
        .thenComposeAsync(_ -> queries.findSummary(queryId), context.eventLoop())
        .thenApply(found -> {
          QuerySummary summary = found.orElseThrow();
          if (summary.hasFailure()) {
            throw QueryRecords.decodeFailure(summary.getFailure()).toException();
          }
          return summary;
        });
  }

  /** Views and the tables that the run identifies by their writes have no selection of files. */
  private static Map<String, String> deriveKeys(
      ActiveStatement statement, Map<String, String> inputIds) {
    Map<String, String> keys = new HashMap<>();
    inputIds.forEach((name, inputId) -> {
      String filesId = InputIdentity.parseText(inputId).filteredId();
      if (!filesId.isEmpty()) {
        keys.put(
            name,
            IdDigests.deriveId(
                List.of(
                    statement.deriveQueryId(0).value(),
                    statement.submission.getStatementDigest(),
                    name,
                    filesId)));
      }
    });
    return keys;
  }
}
