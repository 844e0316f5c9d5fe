package dev.waybill.coordinator.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.common.setting.Deadline;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.migration.Version3Records;
import dev.waybill.coordinator.query.PlannedWork;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.coordinator.query.UnfinishedRun;
import dev.waybill.coordinator.record.RunOverview;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.state.LoggedRun;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The requests of clients that concern runs. Methods must be called on the scheduler's thread. A
 * future completes only when everything that its value reveals is durable.
 */
public final class RunRequests {
  private record OrderedRun(long orderKey, RunInfo info) {}

  private final RunContext context;
  private final QueryRunner queries;
  private final RunManager runs;
  private final int maxQueuedCount;

  /** The submissions that are checking the archive for their id. */
  private final Map<SubmissionId, CompletableFuture<Void>> pendingSubmissions = new HashMap<>();

  public RunRequests(RunContext context, QueryRunner queries, RunManager runs, int maxQueuedCount) {
    this.context = context;
    this.queries = queries;
    this.runs = runs;
    this.maxQueuedCount = maxQueuedCount;
  }

  /** Starts {@code run}, unless an earlier request with the same id did. */
  public CompletableFuture<Void> submitRun(RunRecord run) {
    var submissionId = new SubmissionId(run.getSubmissionId());
    ActiveRun existing = runs.getRuns().get(submissionId);
    if (existing != null) {
      return existing.submissionDurable;
    }
    CompletableFuture<Void> submission =
        pendingSubmissions.computeIfAbsent(
            submissionId,
            _ ->
                wasSubmitted(run)
                    .thenCompose(isRepeated ->
                        isRepeated ? CompletableFuture.completedFuture(null) : startRun(run)));
    return submission.whenComplete((_, _) -> pendingSubmissions.remove(submissionId, submission));
  }

  /** Returns the id of the query of a submitted single query, which a run key can delay. */
  public CompletableFuture<QueryId> findQueryId(RunRecord record) {
    var submissionId = new SubmissionId(record.getSubmissionId());
    ActiveRun run = runs.getRuns().get(submissionId);
    if (run != null) {
      ActiveStatement statement = run.statements.getFirst();
      return statement.started.thenApply(
          _ -> Objects.requireNonNullElseGet(statement.queryId, () -> getOnlyQueryId(run.logged)));
    }
    // An earlier request with this id determines the query, whether or not it had a run key.
    QueryId unkeyedId = RunRecords.deriveQueryId(record, 0);
    return isKnownQuery(unkeyedId)
        .thenCompose(isKnown ->
            isKnown
                ? CompletableFuture.completedFuture(unkeyedId)
                : readArchivedRun(submissionId).thenApply(RunRequests::getOnlyQueryId));
  }

  /**
   * Describes a run with all its statements or, given {@code finishedCount}, with those that ended
   * after the first that many.
   */
  public CompletableFuture<RunInfo> getRun(SubmissionId submissionId, OptionalInt finishedCount) {
    ActiveRun run = runs.getRuns().get(submissionId);
    return run != null
        ? run.submissionDurable.thenApply(_ -> describeActiveRun(run, finishedCount))
        : readArchivedRun(submissionId)
            .thenApply(logged ->
                describeRun(
                    logged,
                    logged.getOutcomes().size(),
                    Map.of(),
                    _ -> PlannedWork.NONE,
                    0,
                    finishedCount));
  }

  public CompletableFuture<String> getStatementText(SubmissionId submissionId, int statementIndex) {
    ActiveRun run = runs.getRuns().get(submissionId);
    return (run != null
            ? run.submissionDurable.thenApply(_ -> run.logged)
            : readArchivedRun(submissionId))
        .thenApply(logged ->
            logged.getRecord().getStatementsList().stream()
                .skip(statementIndex)
                .findFirst()
                .orElseThrow(() ->
                    new WaybillException(
                        ErrorCode.QUERY_NOT_FOUND,
                        "Run %s has no statement %d".formatted(submissionId, statementIndex)))
                .getSql());
  }

  /** Completes when the run ends, or when more than {@code finishedCount} statements have ended. */
  public CompletableFuture<Void> awaitProgress(
      SubmissionId submissionId, OptionalInt finishedCount) {
    ActiveRun run = runs.getRuns().get(submissionId);
    if (run == null) {
      return CompletableFuture.completedFuture(null);
    }
    return finishedCount.isPresent() ? run.awaitOutcome(finishedCount.getAsInt()) : run.completion;
  }

  /** Cancels the unfinished statements of a run, and completes when the run has ended. */
  public CompletableFuture<Void> cancelRun(SubmissionId submissionId) {
    Optional.ofNullable(runs.getRuns().get(submissionId)).ifPresent(runs::cancelRun);
    return awaitProgress(submissionId, OptionalInt.empty());
  }

  /** Returns the unfinished and recent runs without their statements, newest first. */
  public List<RunInfo> listRuns() {
    return sortRuns(listRecentRuns().stream());
  }

  public List<UnfinishedRun> listUnfinishedRuns() {
    return runs.getRuns().values().stream()
        .filter(run -> run.submissionDurable.isDone() && !run.logged.isFinished())
        .map(run -> {
          RunInfo info = describeActiveRun(run, OptionalInt.empty());
          Deadline deadline =
              Deadline.parseDeadline(
                  run.logged
                      .getRecord()
                      .getSettingsOrDefault(QuerySettings.RUN_DEADLINE.key(), "none"));
          return new UnfinishedRun(info, deadline.resolveTime(info.submissionTime()).orElse(null));
        })
        .toList();
  }

  /** Returns all submissions of {@code runId} without their statements, newest first. */
  public CompletableFuture<List<RunInfo>> listSubmissions(RunId runId) {
    List<OrderedRun> recentRuns =
        listRecentRuns().stream().filter(run -> runId.equals(run.info().runId())).toList();
    return context
        .callStore(() -> context.archive().readOverviews(runId))
        .thenApply(overviews ->
            sortRuns(
                Stream.concat(
                    recentRuns.stream(), overviews.stream().map(this::describeOverview))));
  }

  private List<OrderedRun> listRecentRuns() {
    Stream<OrderedRun> activeRuns =
        runs.getRuns().values().stream()
            .filter(
                run -> run.submissionDurable.isDone() && !run.logged.getRecord().getIsSingleQuery())
            .map(run ->
                new OrderedRun(
                    Version3Records.getOrderKey(run.logged.getRecord()),
                    describeActiveRun(run, OptionalInt.of(run.statements.size()))));
    return Stream.concat(
            activeRuns,
            context.state().getLoggedRuns().getArchivedRuns().stream().map(this::describeOverview))
        .toList();
  }

  private OrderedRun describeOverview(RunOverview overview) {
    return new OrderedRun(
        Version3Records.getOrderKey(overview.getRun()),
        RunDescriptions.describeRun(
            overview, Map.of(), context.clock().millis(), List.of(), 0, List.of()));
  }

  private static List<RunInfo> sortRuns(Stream<OrderedRun> orderedRuns) {
    Map<SubmissionId, OrderedRun> runsById = new LinkedHashMap<>();
    orderedRuns.forEach(run -> runsById.putIfAbsent(run.info().submissionId(), run));
    return runsById.values().stream()
        .sorted(Comparator.comparingLong(OrderedRun::orderKey).reversed())
        .map(OrderedRun::info)
        .toList();
  }

  private CompletableFuture<Boolean> wasSubmitted(RunRecord run) {
    // An earlier single query with this request id may or may not have had a run key.
    QueryId queryId = RunRecords.deriveQueryId(run, 0);
    if (run.getIsSingleQuery()
        && (queries.findUnfinishedQuery(queryId) != null
            || context.state().getFinishedQueries().containsKey(queryId))) {
      return CompletableFuture.completedFuture(true);
    }
    return context.callStore(() ->
        (run.getIsSingleQuery() && context.archive().readSummary(queryId).isPresent())
            || context.archive().readRun(new SubmissionId(run.getSubmissionId())).isPresent());
  }

  private CompletableFuture<Boolean> isKnownQuery(QueryId queryId) {
    return queries.findUnfinishedQuery(queryId) != null
        ? CompletableFuture.completedFuture(true)
        : queries.findSummary(queryId).thenApply(Optional::isPresent);
  }

  private CompletableFuture<Void> startRun(RunRecord run) {
    long sizeBytes = RunRecords.computeSize(run);
    if (sizeBytes > RunRequest.MAX_SIZE_BYTES) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statements of the run, each with its parameters and settings, have at least %d bytes; the limit is %d"
              .formatted(sizeBytes, RunRequest.MAX_SIZE_BYTES));
    }
    new QueueLimits(runs, queries, maxQueuedCount).checkRun(run, sizeBytes);
    return runs.startRun(run).submissionDurable;
  }

  private CompletableFuture<LoggedRun> readArchivedRun(SubmissionId submissionId) {
    return context.callStore(() ->
        context
            .archive()
            .readRun(submissionId)
            .orElseThrow(() ->
                new WaybillException(
                    ErrorCode.RUN_NOT_FOUND, "Run " + submissionId + " does not exist")));
  }

  private RunInfo describeActiveRun(ActiveRun run, OptionalInt finishedCount) {
    Map<Integer, QueryInfo> runningQueries = new HashMap<>();
    for (ActiveStatement statement : run.statements) {
      Optional.ofNullable(statement.queryId)
          .filter(_ -> statement.outcome == null || !statement.outcome.getQueryId().isEmpty())
          .flatMap(queries::describeUnfinishedQuery)
          .ifPresent(query -> runningQueries.put(statement.index, query));
    }
    return describeRun(
        run.logged,
        run.getDurableOutcomeCount(),
        runningQueries,
        index -> run.statements.get(index).plannedWork,
        run.planner.offers.countUnfilledValues(),
        finishedCount);
  }

  private RunInfo describeRun(
      LoggedRun run,
      int outcomeCount,
      Map<Integer, QueryInfo> runningQueries,
      IntFunction<PlannedWork> plannedWork,
      long unfilledValueCount,
      OptionalInt finishedCount) {
    RunRecord record = run.getRecord();
    Map<Integer, StatementInfo> statements =
        finishedCount.isPresent() ? new LinkedHashMap<>() : new TreeMap<>();
    for (StatementOutcome outcome :
        run.getOutcomes().subList(Math.min(finishedCount.orElse(0), outcomeCount), outcomeCount)) {
      statements.put(outcome.getStatementIndex(), RunDescriptions.describeOutcome(record, outcome));
    }
    for (int index = 0; finishedCount.isEmpty() && index < record.getStatementsCount(); index++) {
      statements.computeIfAbsent(
          index,
          key ->
              RunDescriptions.describeUnfinishedStatement(
                  record, key, runningQueries.get(key), plannedWork.apply(key)));
    }
    return RunDescriptions.describeRun(
        run.createOverview(outcomeCount),
        record.getParametersMap(),
        context.clock().millis(),
        List.copyOf(runningQueries.values()),
        unfilledValueCount,
        List.copyOf(statements.values()));
  }

  private static QueryId getOnlyQueryId(LoggedRun run) {
    return new QueryId(run.getOutcomes().getFirst().getQueryId());
  }
}
