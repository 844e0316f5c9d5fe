package dev.waybill.coordinator.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.run.QueryRunner.UnfinishedQuery;
import dev.waybill.coordinator.state.LoggedRun;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
  private Set<String> supersededNames = Set.of();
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
          SupersededInputs.findNames(context, queries, statement)
              .thenCompose(names -> {
                supersededNames = names;
                return new StatementHistory(context.state(), queries, statement).findQueries();
              }),
          this::planInputs,
          this::handleLookupFailure);
    }
  }

  private void handleLookupFailure(WaybillException error) {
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
    if (history.unfinishedQuery() == null && history.committedQueries().isEmpty()) {
      applyRules(history, null);
      return;
    }
    addCallbacks(
        statement.run.planner.preparePlan(statement),
        plan -> compareInputs(history, plan.record().getContentIdsByInputMap()),
        error -> {
          if (error.getCode() == ErrorCode.STORE_UNAVAILABLE) {
            handleLookupFailure(error);
          } else {
            // If the statement must run, its query reports the planning error.
            compareInputs(history, null);
          }
        });
  }

  private void compareInputs(
      StatementHistory.Queries history, @Nullable Map<String, String> contentIds) {
    UnfinishedQuery query = history.unfinishedQuery();
    if (query != null || contentIds == null || !queries.canStartQuery(statement.submission)) {
      statement.run.planner.discardPlan(statement);
    }
    if (query == null) {
      applyRules(history, contentIds);
      return;
    }
    Runnable resolveAfterQuery =
        () -> addCallbacks(query.completion(), _ -> resolveStatement(), this::handleLookupFailure);
    addCallbacks(
        query.plannedInputs(),
        plannedIds -> {
          var queryId = new QueryId(query.submission().getQueryId());
          boolean isEqual =
              plannedIds.equals(contentIds)
                  && RunRecords.hasSameText(query.submission(), statement);
          if (isEqual && context.state().isUnfinished(queryId)) {
            runs.attachToQuery(statement, queryId);
          } else if (isEqual || statement.record.hasWrite()) {
            resolveAfterQuery.run();
          } else {
            applyRules(history, contentIds);
          }
        },
        _ -> resolveAfterQuery.run());
  }

  private void applyRules(
      StatementHistory.Queries history, @Nullable Map<String, String> contentIds) {
    QueryId queryId = statement.deriveQueryId(history.generationCount());
    var rules =
        new RepetitionRules(statement, contentIds, supersededNames, context.state().getCatalog());
    switch (rules.decideRepetition(history.committedQueries())) {
      case RepetitionRules.Execute _ -> {
        Submission.Builder submission = statement.submission.toBuilder();
        if (statement.record.hasWrite()) {
          submission.setRunOwnerId(
              statement
                  .getPrincipal()
                  .deriveId(queries.getClusterId(), statement.run.logged.getRecord().getRunId()));
        }
        history.committedQueries().stream()
            .findFirst()
            .filter(_ -> statement.record.hasWrite())
            .flatMap(write ->
                WrittenVersions.describeRepetition(statement, write, context.state().getCatalog()))
            .ifPresent(submission::setRepeatedWrite);
        startQuery(queryId, submission);
      }
      case RepetitionRules.Refuse(var code, var message) ->
          failStatement(new WaybillException(code, message));
      case RepetitionRules.Reuse(var summary, var changedInputs) -> {
        StatementOutcome.Builder outcome =
            LoggedRun.createOutcome(summary).setIsReused(true).addAllChangedInputs(changedInputs);
        WrittenVersions.findReusedVersion(statement, summary, context.state().getCatalog())
            .ifPresent(outcome::setWrittenVersion);
        runs.finishStatement(statement, outcome);
      }
    }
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
