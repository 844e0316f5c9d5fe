package dev.waybill.coordinator.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.run.QueryRunner.UnfinishedQuery;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes an admitted statement through the phase RESOLVING. It ends that phase by reusing a
 * committed query of the statement's run key, attaching to an unfinished one that reads the same
 * inputs, or starting the next generation.
 */
final class StatementResolver {
  private static final int MAX_LOOKUP_FAILURE_COUNT = 10;

  private final RunContext context;
  private final QueryRunner queries;
  private final RunManager runs;
  private final ActiveStatement statement;
  private int lookupFailureCount;

  StatementResolver(
      RunContext context, QueryRunner queries, RunManager runs, ActiveStatement statement) {
    this.context = context;
    this.queries = queries;
    this.runs = runs;
    this.statement = statement;
  }

  void resolveStatement() {
    if (statement.record.hasFailure()) {
      failStatement(QueryRecords.decodeFailure(statement.record.getFailure()).toException());
    } else if (statement.record.getRunKey().isEmpty()) {
      startQuery(getUnkeyedQueryId(), statement.submission.toBuilder());
    } else {
      addCallbacks(
          chooseRerunKeys()
              .thenCompose(_ -> statement.run.commits.loadCommits(context, queries, statement))
              .thenCompose(
                  _ -> new StatementHistory(context.state(), queries, statement).findQueries()),
          this::planInputs,
          this::handleLookupFailure);
    }
  }

  private CompletableFuture<Void> chooseRerunKeys() {
    return statement.run.isRerun
        ? RepetitionPreview.getOrStart(context, queries, statement).completion
        : CompletableFuture.completedFuture(null);
  }

  private void handleLookupFailure(WaybillException error) {
    boolean _ = statement.run.planner.refreshInput(statement, error);
    statement.run.planner.discardPlan(statement);
    if (error.getCode().isRetryable() && ++lookupFailureCount < MAX_LOOKUP_FAILURE_COUNT) {
      addCallbacks(
          runs.awaitMaintenance(2 * lookupFailureCount),
          _ -> resolveStatement(),
          this::handleLookupFailure);
    } else {
      failStatement(error);
    }
  }

  private void planInputs(StatementHistory.Queries history) {
    var comparer =
        new InputComparer(
            context, queries, statement, InputVersions.of(statement), history.committedQueries());
    if (history.unfinishedQuery() == null
        && !statement.requiresComparison(history.committedQueries())) {
      applyRules(history, comparer.skipPlanning());
      return;
    }
    addCallbacks(
        comparer.compareAtAdmission(),
        inputs -> compareInputs(history, inputs),
        this::handleLookupFailure);
  }

  private void compareInputs(StatementHistory.Queries history, InputComparison inputs) {
    UnfinishedQuery query = history.unfinishedQuery();
    PlanRecord plan = inputs.plan();
    if (query != null || plan == null || !queries.canStartQuery(statement.submission)) {
      statement.run.planner.discardPlan(statement);
    }
    if (query == null) {
      applyRules(history, inputs);
      return;
    }
    Runnable resolveAfterQuery =
        () -> addCallbacks(query.completion(), _ -> resolveStatement(), this::handleLookupFailure);
    addCallbacks(
        query.plannedInputs(),
        plannedIds -> {
          var queryId = new QueryId(query.submission().getQueryId());
          boolean isEqual =
              plan != null
                  && !statement.isOfRemovedUser(query.submission())
                  && plannedIds.keySet().equals(plan.getContentIdsByInputMap().keySet())
                  && plannedIds.entrySet().stream()
                      .allMatch(entry ->
                          InputIdentity.areEquivalent(
                              entry.getValue(), plan.getContentIdsByInputOrThrow(entry.getKey())))
                  && RunRecords.hasSameText(query.submission(), statement);
          if (isEqual && context.state().isUnfinished(queryId)) {
            runs.attachToQuery(statement, queryId);
          } else if (isEqual || statement.record.hasWrite()) {
            resolveAfterQuery.run();
          } else {
            applyRules(history, inputs);
          }
        },
        _ -> resolveAfterQuery.run());
  }

  private void applyRules(StatementHistory.Queries history, InputComparison inputs) {
    Catalog catalog = context.state().getCatalog();
    RepetitionPreview preview = statement.preview;
    var rules =
        new RepetitionRules(
            statement,
            inputs,
            new WriteTarget(statement, catalog),
            catalog,
            preview == null ? null : preview.findUnrepeatableWrite(statement));
    switch (rules.decideRepetition(history.committedQueries())) {
      case RepetitionRules.Execute(var repetition, _) -> {
        Submission.Builder submission = statement.createSubmission(queries.getClusterId());
        Optional.ofNullable(repetition).ifPresent(submission::setRepeatedWrite);
        if ((repetition == null || checkConnectedStatements())
            && checkRowDigests(this::planInputIds)) {
          startQuery(statement.deriveQueryId(history.generationCount()), submission);
        }
      }
      case RepetitionRules.Refuse(var error) -> {
        statement.isRefused = true;
        failStatement(error);
      }
      case RepetitionRules.Reuse(var summary, var changedInputs) -> {
        boolean hasCurrentInputs =
            inputs.plan() != null && inputs.isReadable() && inputs.compareInputs(summary).isEmpty();
        if (!hasCurrentInputs
            || checkRowDigests(
                () -> CompletableFuture.completedFuture(summary.getContentIdsByInputMap()))) {
          runs.finishStatement(
              statement,
              WrittenVersions.createReusedOutcome(
                      statement, summary, catalog, InputVersions.findPreviousVersion(statement))
                  .setInheritedRunMillis(summary.getInheritedRunMillis())
                  .addAllChangedInputs(changedInputs));
        }
      }
    }
  }

  /**
   * Returns whether the inputs need no further row digests. Otherwise the statement is resolved
   * again once they are stored.
   */
  private boolean checkRowDigests(Supplier<CompletableFuture<Map<String, String>>> inputIds) {
    if (statement.hasRowDigests || !InputRowDigests.isRequired(statement)) {
      return true;
    }
    addCallbacks(
        inputIds
            .get()
            .thenCompose(ids ->
                new InputComparer(
                        context, queries, statement, InputVersions.of(statement), List.of())
                    .computeRowDigests(ids)),
        _ -> {
          statement.hasRowDigests = true;
          resolveStatement();
        },
        this::handleLookupFailure);
    return false;
  }

  /** The query takes this plan, and reports any error of it. */
  private CompletableFuture<Map<String, String>> planInputIds() {
    return statement
        .run
        .planner
        .preparePlan(statement)
        .handleAsync(
            (plan, _) -> plan == null ? Map.of() : plan.record().getContentIdsByInputMap(),
            context.eventLoop());
  }

  /**
   * Returns whether the write may repeat now. Otherwise it fails beside a refused statement, or is
   * resolved again once that is known.
   */
  private boolean checkConnectedStatements() {
    if (statement.dependents.isEmpty() && statement.record.getDependencyIndexesCount() == 0) {
      return true;
    }
    RepetitionPreview preview = RepetitionPreview.getOrStart(context, queries, statement);
    if (!preview.completion.isDone()) {
      addCallbacks(preview.completion, _ -> resolveStatement(), this::handleLookupFailure);
      return false;
    } else if (preview.getRefusals().isEmpty()) {
      return true;
    }
    Map<ActiveStatement, WaybillException> errors = new LinkedHashMap<>(preview.getRefusals());
    errors.putIfAbsent(
        statement,
        new WaybillException(
            ErrorCode.DEPENDENCY_FAILED,
            "Not repeated, because the connected statement %s is refused"
                .formatted(errors.keySet().iterator().next().record.getName())));
    runs.refuseStatements(errors);
    return false;
  }

  /** Records the failure as a query, like that of a statement that fails in planning. */
  private void failStatement(WaybillException error) {
    QueryId queryId = getUnkeyedQueryId();
    startQuery(
        queryId, statement.submission.toBuilder().setRejection(QueryRecords.encodeFailure(error)));
    queries.failQuery(queryId, error);
  }

  private void startQuery(QueryId queryId, Submission.Builder submission) {
    statement.run.pass.encodeMember(statement).ifPresent(submission::setPassMember);
    queries.submitQuery(
        submission.setQueryId(queryId.value()).setTimeMillis(context.clock().millis()).build());
    runs.attachToQuery(statement, queryId);
  }

  private QueryId getUnkeyedQueryId() {
    return RunRecords.deriveQueryId(statement.run.logged.getRecord(), statement.index);
  }

  /** Skips the callbacks if the statement was canceled meanwhile. */
  private <T> void addCallbacks(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<WaybillException> onFailure) {
    context.addCallbacks(future, skipIfFinished(onSuccess), skipIfFinished(onFailure));
  }

  private <T> Consumer<T> skipIfFinished(Consumer<T> callback) {
    return value -> {
      if (statement.phase == ActiveStatement.Phase.RESOLVING) {
        callback.accept(value);
      }
    };
  }
}
