package dev.waybill.coordinator.run;

import com.google.common.base.Suppliers;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.migration.Version1Queries;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.StatementOutcome;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.run.ActiveStatement.Phase;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.LoggedRun;
import dev.waybill.coordinator.state.QueryRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the runs of one leader to their end, whether or not a client waits for them.
 *
 * <p>A run is logged once, with all its statements. A statement is admitted when its dependencies
 * have succeeded and the run's concurrency allows, and then becomes a query unless an earlier
 * submission of the run answers it. The terminal record of that query is also the outcome of the
 * statement, so a later leader rebuilds every phase from the log. Methods must be called on the
 * scheduler's thread.
 */
public final class RunManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunManager.class);

  private final RunContext context;
  private final QueryRunner queries;
  private final CrashIsolation isolation;
  private final Version1Queries version1Queries;
  private final RunMetrics metrics = new RunMetrics();
  private final Map<SubmissionId, ActiveRun> runs = new LinkedHashMap<>();
  private final Map<QueryId, List<ActiveStatement>> statementsByQuery = new HashMap<>();
  private final OverlappingSubmissions overlaps = new OverlappingSubmissions();

  /** The runs that may be able to admit a statement, which the next admission event visits. */
  private final Set<ActiveRun> admissibleRuns = new LinkedHashSet<>();

  private final Set<ActiveRun> archivableRuns = new LinkedHashSet<>();
  private CompletableFuture<Void> nextMaintenance = new CompletableFuture<>();
  private boolean isAdmissionRequested;

  /** Resumes the runs of the log. */
  public RunManager(RunContext context, QueryRunner queries) {
    this.context = context;
    this.queries = queries;
    version1Queries = new Version1Queries(new LeaderHistory(context, queries));
    isolation = new CrashIsolation(context);
    for (LoggedRun logged : context.state().getLoggedRuns().getRuns().values()) {
      addRun(logged).submissionDurable.complete(null);
    }
    for (ActiveRun run : runs.values()) {
      for (StatementOutcome outcome : run.logged.getOutcomes()) {
        applyOutcome(run, outcome);
        onOutcomeDurable(run);
      }
    }
    for (DurableState.LoggedQuery query : context.state().getUnfinishedQueries()) {
      ActiveStatement statement = getStatement(query.submission());
      statement.run.pass.restoreMember(statement, query.submission());
      attachToQuery(statement, new QueryId(query.submission().getQueryId()));
    }
    runs.values().forEach(run -> run.statements.forEach(this::cancelDependents));
    // A cancellation is several records, of which the previous leader may have logged only some.
    runs.values().stream()
        .filter(run -> run.logged.getRecord().getIsCanceled())
        .forEach(run -> context.eventLoop().execute(() -> cancelRun(run)));
    runs.values().stream().filter(run -> run.getUnadmittedCount() > 0).forEach(admissibleRuns::add);
    requestAdmission();
  }

  /** Completes, on any thread, when planning the query no longer waits for a listing. */
  public CompletableFuture<?> resolveTables(Submission submission) {
    ActiveStatement statement = getStatement(submission);
    return statement.run.planner.resolveTables(statement);
  }

  /** Returns the plan of a query that this manager started. It completes on any thread. */
  public CompletableFuture<ExecutablePlan> planQuery(Submission submission) {
    ActiveStatement statement = getStatement(submission);
    if (statement.suppliedPlan != null) {
      return CompletableFuture.completedFuture(statement.suppliedPlan);
    }
    return submission.hasRejection()
        ? CompletableFuture.failedFuture(
            QueryRecords.decodeFailure(submission.getRejection()).toException())
        : getUnloggedCommits(submission).verifyReads(statement.run.planner.takePlan(statement));
  }

  public UnloggedCommits getUnloggedCommits(Submission submission) {
    return new UnloggedCommits(context, queries, getStatement(submission));
  }

  public boolean hasDependents(Submission submission) {
    return getStatement(submission).isAwaited();
  }

  /** Admits the statements that waited for the dependency check {@code checkId} of the query. */
  public void onCheckSucceeded(Submission submission, String checkId) {
    ActiveStatement statement = getStatement(submission);
    statement.run.planner.checks.onCheckSucceeded(statement, checkId);
    admissibleRuns.add(statement.run);
    requestAdmission();
  }

  /**
   * Returns whether {@code error} concerns only the buckets of {@code plan}, so that the query is
   * planned again.
   */
  public boolean handleBucketFailure(
      Submission submission, ExecutablePlan plan, WaybillException error) {
    ActiveStatement statement = getStatement(submission);
    // A shared check also reads files that the query does not select.
    boolean mayConcernCheck =
        error.getCode() == ErrorCode.DEPENDENCY_VIOLATED
            || !plan.queryPlan().findCheckId().orElse("").isEmpty();
    if (mayConcernCheck && !statement.hasViolatedDependency) {
      statement.hasViolatedDependency = true;
      return true;
    }
    return statement.run.planner.offers.handleFailure(plan, error);
  }

  /**
   * Returns the number of admitted members of shared passes, which the limit on running queries
   * omits.
   */
  public int countRunningMembers(String poolName) {
    return runs.values().stream()
        .filter(run -> run.getPoolName().equals(poolName))
        .mapToInt(run -> run.pass.getRunningCount())
        .sum();
  }

  /** Returns whether the query should be planned again instead of failing with {@code error}. */
  public boolean refreshInput(Submission submission, WaybillException error) {
    ActiveStatement statement = getStatement(submission);
    return statement.run.planner.refreshInput(statement, error);
  }

  /**
   * Ends the statements of a query whose terminal record was just appended.
   *
   * @param completion completes when that record is durable
   */
  public void onQueryFinished(QuerySummary summary, CompletableFuture<?> completion) {
    ActiveStatement owner = getStatement(summary.getSubmission());
    overlaps.recordCommit(owner, summary);
    if (owner.run.logged.getRecord().getIsCanceled()
        && summary.getFailure().getErrorCode().equals(ErrorCode.CANCELED.name())) {
      // They may have attached again while the cancellation waited for an attempted commit.
      detachLaterStatements(owner, QueryRecords.getQueryId(summary));
    }
    applyOutcome(owner.run, owner.run.logged.getOutcomes().getLast());
    var _ = completion.thenRun(() -> onOutcomeDurable(owner.run));
    for (ActiveStatement statement :
        Objects.requireNonNull(statementsByQuery.remove(QueryRecords.getQueryId(summary)))) {
      if (statement.phase != Phase.FINISHED) {
        finishStatement(
            statement, LoggedRun.createOutcome(summary).setIsReused(summary.hasResult()));
      }
      cancelDependents(statement);
    }
  }

  /** Returns whether an unfinished statement reads the table that {@code queryId} created. */
  public boolean readsTable(QueryId queryId) {
    return runs.values().stream()
        .flatMap(run -> run.statements.stream())
        .anyMatch(statement ->
            statement.phase != Phase.FINISHED
                && InputVersions.of(statement).containsTable(queryId));
  }

  /**
   * Returns a supplier, which may block, of the snapshots of {@code tableName} that unfinished
   * statements read.
   */
  public Supplier<LongStream> findPinnedSnapshots(String tableName) {
    return WrittenVersions.findPinnedSnapshots(
        runs.values(), tableName, context.state().getCatalog(), context.planner());
  }

  public Map<Metric, Long> getMetrics() {
    return metrics.getValues(runs.values(), context.clock().millis());
  }

  public boolean hasUnfinishedRun() {
    return runs.values().stream().anyMatch(run -> !run.logged.isFinished());
  }

  /** Returns the number of statements that wait for a dependency or for admission. */
  public int getUnadmittedCount() {
    return runs.values().stream().mapToInt(ActiveRun::getUnadmittedCount).sum();
  }

  /** Moves finished runs to the archive, and repeats failed lookups. Call it twice per second. */
  public void runMaintenance() {
    CompletableFuture<Void> maintenance = nextMaintenance;
    nextMaintenance = new CompletableFuture<>();
    maintenance.complete(null);
    isolation.checkProgress();
    runs.values().stream().filter(run -> run.pass.hasWaitingMember()).forEach(admissibleRuns::add);
    requestAdmission();
    TemporaryScope.dropExpiredEntries(context);
    archivableRuns.forEach(this::archiveRun);
    archivableRuns.clear();
  }

  /** Logs and starts a run whose submission id has never been used. */
  ActiveRun startRun(RunRecord record) {
    RunRecord.Builder builder = record.toBuilder().setTimeMillis(context.clock().millis());
    builder.setCommitNonce(UUID.randomUUID().toString());
    builder.setOrderKey(
        Math.max(builder.getTimeMillis(), context.state().getLoggedRuns().getMaxOrderKey() + 1));
    InputVersions.addInitialVersions(builder, context.state().getCatalog());
    var submissionId = new SubmissionId(record.getSubmissionId());
    metrics.onRunStarted(record);
    context.appendRecord(
        LogRecord.newBuilder().setRunSubmitted(builder),
        () -> getRun(submissionId).submissionDurable.complete(null));
    ActiveRun run =
        addRun(Objects.requireNonNull(context.state().getLoggedRuns().getRuns().get(submissionId)));
    admitStatements(run);
    return run;
  }

  /**
   * Ends the statements without a query of their own first, so that they report the cancellation
   * itself. A query of another submission continues.
   */
  void cancelRun(ActiveRun run) {
    if (run.logged.isFinished()) {
      return;
    }
    context.appendRecord(
        LogRecord.newBuilder().setCanceledSubmissionId(run.logged.getId().value()), () -> {});
    var error = new WaybillException(ErrorCode.CANCELED, "The run was canceled");
    for (ActiveStatement statement : run.statements) {
      if (statement.phase != Phase.FINISHED && !ownsQuery(statement)) {
        finishStatement(
            statement, StatementOutcome.newBuilder().setFailure(QueryRecords.encodeFailure(error)));
      }
    }
    for (ActiveStatement statement : run.statements) {
      if (statement.phase == Phase.RUNNING) {
        QueryId queryId = Objects.requireNonNull(statement.queryId);
        detachLaterStatements(statement, queryId);
        queries.failQuery(queryId, error);
      }
    }
  }

  /** Returns the runs that are not archived, in submission order. */
  Map<SubmissionId, ActiveRun> getRuns() {
    return runs;
  }

  void attachToQuery(ActiveStatement statement, QueryId queryId) {
    statementsByQuery.computeIfAbsent(queryId, _ -> new ArrayList<>()).add(statement);
    statement.run.assignQuery(statement, queryId);
    requestAdmission();
  }

  /** Logs the outcome of a statement that has no query of its own. */
  void finishStatement(ActiveStatement statement, StatementOutcome.Builder outcome) {
    outcome
        .setSubmissionId(statement.submission.getSubmissionId())
        .setStatementIndex(statement.index)
        .setPlannedValueCount(statement.plannedWork.valueCount())
        .setPlannedCost(statement.plannedWork.cost())
        .setPlannedSortedRowCount(statement.plannedWork.sortedRowCount())
        .setEndTimeMillis(context.clock().millis());
    context.appendRecord(
        LogRecord.newBuilder().setStatementFinished(outcome),
        () -> onOutcomeDurable(statement.run));
    applyOutcome(statement.run, statement.run.logged.getOutcomes().getLast());
  }

  /**
   * Fails those of {@code errorsByStatement} that have not started a query, and their dependents.
   */
  void refuseStatements(Map<ActiveStatement, WaybillException> errorsByStatement) {
    errorsByStatement.forEach((statement, error) -> {
      if (statement.phase != Phase.RUNNING && statement.phase != Phase.FINISHED) {
        finishStatement(
            statement, StatementOutcome.newBuilder().setFailure(QueryRecords.encodeFailure(error)));
      }
    });
    errorsByStatement.keySet().forEach(this::cancelDependents);
  }

  /** Completes after {@code count} calls of {@link #runMaintenance}. */
  CompletableFuture<Void> awaitMaintenance(int count) {
    return count == 1
        ? nextMaintenance
        : nextMaintenance.thenCompose(_ -> awaitMaintenance(count - 1));
  }

  private ActiveRun addRun(LoggedRun logged) {
    var run =
        new ActiveRun(
            logged,
            new StatementPlanner(context, queries, isolation, logged),
            version1Queries,
            new InputRowDigests(context, queries, this),
            created ->
                new SharingPlanner(
                    context,
                    queries,
                    created,
                    SharingGroup.isGrouped(created)
                        ? new SharingGroup(this, queries, created)
                        : null,
                    () -> {
                      admissibleRuns.add(created);
                      requestAdmission();
                    }));
    runs.put(logged.getId(), run);
    run.statements.forEach(overlaps::addStatement);
    return run;
  }

  private ActiveRun getRun(SubmissionId submissionId) {
    return Objects.requireNonNull(runs.get(submissionId), submissionId.value());
  }

  private ActiveStatement getStatement(Submission submission) {
    return getRun(new SubmissionId(submission.getSubmissionId()))
        .statements
        .get(submission.getStatementIndex());
  }

  private boolean ownsQuery(ActiveStatement statement) {
    return statement.phase == Phase.RUNNING
        && Objects.requireNonNull(statementsByQuery.get(statement.queryId))
            .getFirst()
            .equals(statement);
  }

  /**
   * Lets the runs that attached to a query after {@code canceled} start their own. The client of a
   * single query already follows {@code queryId}, so it stays attached.
   */
  private void detachLaterStatements(ActiveStatement canceled, QueryId queryId) {
    List<ActiveStatement> attached = Objects.requireNonNull(statementsByQuery.get(queryId));
    for (ActiveStatement statement :
        attached.stream().skip(attached.indexOf(canceled) + 1L).toList()) {
      if (statement.phase == Phase.RUNNING
          && !statement.run.logged.getRecord().getIsSingleQuery()) {
        attached.remove(statement);
        statement.run.enqueueStatement(statement);
        admissibleRuns.add(statement.run);
      }
    }
  }

  private void applyOutcome(ActiveRun run, StatementOutcome outcome) {
    run.applyOutcome(outcome);
    ActiveStatement statement = run.statements.get(outcome.getStatementIndex());
    overlaps.removeStatement(statement);
    isolation.releasePermit(statement);
    if (run.getUnadmittedCount() > 0) {
      admissibleRuns.add(run);
    }
    requestAdmission();
  }

  private void onOutcomeDurable(ActiveRun run) {
    run.onOutcomeDurable();
    if (!run.completion.isDone()) {
      return;
    }
    metrics.onRunEnded(run.logged);
    if (LoggedRun.requiresArchiving(run.logged.getRecord())) {
      archivableRuns.add(run);
    } else {
      runs.remove(run.logged.getId());
    }
  }

  /** Ends the transitive dependents of {@code root} if it failed. */
  private void cancelDependents(ActiveStatement root) {
    if (root.outcome == null || !root.outcome.hasFailure()) {
      return;
    }
    for (var failedStatements = new ArrayDeque<>(List.of(root)); !failedStatements.isEmpty(); ) {
      ActiveStatement failed = failedStatements.remove();
      for (ActiveStatement dependent : failed.dependents) {
        if (dependent.phase != Phase.FINISHED) {
          var error =
              new WaybillException(
                  ErrorCode.DEPENDENCY_FAILED,
                  "Not run, because %s did not succeed".formatted(failed.record.getName()));
          finishStatement(
              dependent,
              StatementOutcome.newBuilder().setFailure(QueryRecords.encodeFailure(error)));
          failedStatements.add(dependent);
        }
      }
    }
  }

  /** Admits in an event of its own, because callers are iterating over queries or statements. */
  private void requestAdmission() {
    if (!isAdmissionRequested && !admissibleRuns.isEmpty()) {
      isAdmissionRequested = true;
      context
          .eventLoop()
          .execute(() -> {
            isAdmissionRequested = false;
            List.copyOf(admissibleRuns).forEach(this::admitStatements);
          });
    }
  }

  private void admitStatements(ActiveRun run) {
    if (queries.isScalingUp()) {
      admissibleRuns.add(run);
      return;
    }
    admissibleRuns.remove(run);
    Predicate<ActiveStatement> isEligible =
        statement -> {
          boolean isBlocked = overlaps.isBlocked(statement, context.state().getCatalog());
          if (isBlocked) {
            admissibleRuns.add(run);
          }
          return !isBlocked;
        };
    run.sharing.advance();
    Supplier<SharedPass.Budget> budget = Suppliers.memoize(() -> run.pass.computeBudget(queries));
    for (Optional<ActiveStatement> statement = admitNextStatement(run, budget, isEligible);
        statement.isPresent();
        statement = admitNextStatement(run, budget, isEligible)) {
      new StatementResolver(context, queries, this, statement.get()).resolveStatement();
    }
  }

  /**
   * A run without a running member may admit one, so it never depends on the events of other runs.
   */
  private Optional<ActiveStatement> admitNextStatement(
      ActiveRun run, Supplier<SharedPass.Budget> budget, Predicate<ActiveStatement> isEligible) {
    return run.admitStatement(isEligible)
        .or(() ->
            run.pass.getRunningCount() == 0
                    || countRunningMembers(run.getPoolName()) < SharedPass.MAX_RUNNING_COUNT
                ? run.admitMember(budget, isEligible)
                : Optional.empty());
  }

  private void archiveRun(ActiveRun run) {
    context.addCallbacks(
        CompletableFuture.runAsync(
            () -> context.archive().writeRun(run.logged), context.storePool()),
        _ -> {
          runs.remove(run.logged.getId());
          context.appendRecord(
              LogRecord.newBuilder()
                  .setRunArchived(run.logged.createOverview(run.statements.size())),
              () -> {});
        },
        error -> {
          LOGGER.warn("Archiving a run failed and will be repeated: {}", error.getMessage());
          archivableRuns.add(run);
        });
  }
}
