package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.thread.Cancellation;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.planning.InputTable;
import dev.waybill.coordinator.planning.PlannedStage;
import dev.waybill.coordinator.record.InputSnapshot;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.PlanRecord;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.record.StageSummary;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.ConsumingQuery;
import dev.waybill.coordinator.scheduler.stage.StageConsumer;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.StageRecords;
import dev.waybill.coordinator.scheduler.stage.StageState;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.state.QueryRecords;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.cost.ClusterShape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which stages a running query needs, and revises its plan as they complete.
 *
 * <p>One rule covers first execution, recursive recomputation, release and recovery: the last stage
 * is needed, and so is every input of a needed stage that lacks an output. {@link #update} starts
 * each needed stage when its inputs are sealed and its buckets are filled. The {@link
 * StageScheduler} suspends the stages that no query needs.
 */
public final class QueryExecution implements ConsumingQuery {
  /**
   * The lifecycle of an execution.
   *
   * <pre>
   * RUNNING      -> REVISION_DUE  a stage that triggers replanning has completed
   * REVISION_DUE -> REVISING      a worker is attached, so the cluster's shape is known
   * REVISING     -> RUNNING       the planner has returned the revision
   * any of them  -> FAILED        a needed stage or the planner has failed
   * any state    -> STOPPED       the owner has ended the query
   * </pre>
   */
  private enum State {
    RUNNING,
    /** No stage is bound in this state or the next, so the planner's input stays valid. */
    REVISION_DUE,
    REVISING,
    FAILED,
    STOPPED
  }

  /** Whether other statements wait for this query, which gives its tasks priority. */
  public boolean hasDependents;

  /** Receives the id of the plan's dependency check when it has succeeded. */
  public Consumer<String> checkListener = _ -> {};

  final QueryId queryId;

  /** Whether this is the execution of a {@link Wave} instead of a query. */
  boolean isWave;

  boolean isAwaitingBuckets;

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final StageScheduler scheduler;
  private final QueryStages stages;
  private final String poolName;

  private final QueryReport report;

  /** The statistics that the latest revision received. */
  private Map<PlanStageId, StageStatistics> revisedStatistics = Map.of();

  /** A planner thread reads it, to abandon the revision of an ended query. */
  private volatile State state = State.RUNNING;

  private ExecutablePlan plan;
  private List<StageExecution> runnableStages = List.of();
  private List<StageExecution> runnableBucketStages = List.of();
  private @Nullable WaybillException failure;
  private @Nullable SavedResult result;
  private boolean isUpdateRequested = true;

  QueryExecution(
      QueryId queryId,
      ExecutablePlan plan,
      SchedulerContext context,
      WorkerRegistry workers,
      StageScheduler scheduler) {
    this.queryId = queryId;
    this.plan = plan;
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    poolName = plan.settings().get(QuerySettings.QUERY_POOL);
    stages = new QueryStages(this, context, workers, scheduler);
    report = new QueryReport(context, stages);
  }

  /** Appends the plan and its input snapshots, which must precede the seal records. */
  void logPlan() {
    context.appendRecord(LogRecord.newBuilder().setQueryPlanned(logInputs()));
  }

  /** Appends the input snapshots that the log lacks, and returns the plan that refers to them. */
  PlanRecord.Builder logInputs() {
    for (InputTable table : plan.tables().values()) {
      if (!context.state.getInputSnapshots().containsKey(table.digest())) {
        context.appendRecord(
            LogRecord.newBuilder()
                .setInputSnapshot(
                    InputSnapshot.newBuilder()
                        .setDigest(table.digest())
                        .setContent(table.content())));
      }
    }
    return plan.record().toBuilder()
        .setQueryId(queryId.value())
        .setBuildId(context.environment.buildId());
  }

  /** Continues from the stages that an earlier leader logged. The others restart under new ids. */
  void restoreStages(Map<Integer, SealRecord> sealRecords) {
    for (PlannedStage planned : plan.stages()) {
      SealRecord record = sealRecords.get(planned.getId().value());
      if (record != null) {
        stages.restoreStage(planned, record);
      }
    }
  }

  @Override
  public QueryId getQueryId() {
    return queryId;
  }

  @Override
  public String getPoolName() {
    return poolName;
  }

  /** Returns the buckets that the stages read which have not started or lack outputs. */
  public List<BucketSource> listUnfinishedBucketSources() {
    return plan.stages().stream()
        .filter(planned -> {
          StageExecution stage = stages.findStage(planned.getId());
          return stage == null || stage.getState() == StageState.RUNNING;
        })
        .flatMap(planned -> planned.bucketSources().stream())
        .toList();
  }

  @Override
  public ExecutablePlan getPlan() {
    return plan;
  }

  /**
   * Returns the needed stages that were runnable at the last update and read no buckets, in plan
   * order.
   */
  public List<StageExecution> getRunnableStages() {
    return runnableStages;
  }

  /** Returns the runnable stages whose tasks run on the owners of their buckets. */
  public List<StageExecution> getRunnableBucketStages() {
    return hasEnded() ? List.of() : runnableBucketStages;
  }

  @Override
  public boolean mayNeedAnyStage() {
    return isAwaitingRevision() || (isUpdateRequested && !hasEnded());
  }

  /** Returns whether another execution of this plan could need less disk space. */
  public boolean mayHaveUnusedFiles() {
    return stages.getConsumers().stream().anyMatch(consumer -> consumer.stage.mayHaveUnusedFiles());
  }

  /** Returns the running time of the accepted attempts that were charged to this query. */
  public long getTaskNanos() {
    return stages.getConsumers().stream().mapToLong(StageConsumer::getTaskNanos).sum();
  }

  @Override
  public void requestUpdate() {
    isUpdateRequested = true;
  }

  @Override
  public void fail(WaybillException error) {
    if (!hasEnded()) {
      state = State.FAILED;
      failure = error;
      runnableStages = List.of();
    }
  }

  public @Nullable WaybillException getFailure() {
    return failure;
  }

  Collection<StageConsumer> getConsumers() {
    return stages.getConsumers();
  }

  /** Returns whether a stage that writes a shuffle has not started. */
  boolean hasUnstartedShuffle() {
    return plan.stages().stream()
        .anyMatch(stage -> !stage.writesResult() && !stages.isBound(stage));
  }

  /** Returns whether a wave must build buckets that the query reads. */
  public boolean isAwaitingBuckets() {
    return isAwaitingBuckets;
  }

  boolean readsBuckets() {
    return plan.stages().stream().anyMatch(PlannedStage::readsBuckets);
  }

  @Nullable StageExecution findStage(PlanStageId stageId) {
    return stages.findStage(stageId);
  }

  public @Nullable StageExecution findCompleteLastStage() {
    PlanStageId stageId = plan.stages().getLast().getId();
    return stages.hasCompletedOnce(stageId) ? stages.getStage(stageId) : null;
  }

  void addFillSummaries(List<StageSummary> summaries) {
    report.addFillSummaries(summaries);
  }

  /**
   * Returns the result if every task of the last stage had an accepted attempt at the last update.
   */
  public @Nullable SavedResult findResult() {
    return result;
  }

  private @Nullable SavedResult collectResult() {
    StageExecution resultStage = stages.findStage(plan.stages().getLast().getId());
    return resultStage != null
            && resultStage.plan.writesResult()
            && resultStage.outputs.isComplete()
        ? QueryRecords.encodeResult(plan.getResultFields(), resultStage.outputs.getResultFiles())
        : null;
  }

  /** Applies the consequences of completed stages, seal replies and lost outputs. */
  public void update() {
    while (isUpdateRequested && !hasEnded()) {
      isUpdateRequested = false;
      if (plan.record().getIsExplainAnalyze() && collectResult() != null) {
        plan = report.addAnalysisStage(plan, workers.getClusterShape());
      }
      if (state == State.RUNNING && isRevisionDue()) {
        state = State.REVISION_DUE;
      }
      // After a failover, the memory of the workers is unknown until one reattaches.
      if (state == State.REVISION_DUE && workers.hasUsableWorker()) {
        startRevision();
      }
      stages.widenStages();
      List<PlannedStage> neededStages = findNeededStages();
      if (state == State.RUNNING && startStages(neededStages)) {
        requestUpdate();
      } else {
        activateStages(neededStages);
      }
      result = collectResult();
    }
  }

  /** Leaves all stages, which then end. */
  public void stop() {
    if (state == State.STOPPED) {
      return;
    }
    state = State.STOPPED;
    runnableStages = List.of();
    for (StageConsumer consumer : stages.getConsumers()) {
      consumer.stage.removeConsumer();
      scheduler.onStageUnneeded(consumer.stage);
    }
    scheduler.onQueryStopped(this);
  }

  /**
   * Returns the counters of the reported waves, of started stages that a revision dropped, and of
   * the plan's stages.
   */
  public List<StageSummary> createSummaries() {
    return report.createSummaries(plan);
  }

  @Override
  public void onStagePublished(StageConsumer consumer) {
    requestUpdate();
    logStage(consumer);
    Optional.ofNullable(consumer.plan.stage().findCheckId()).ifPresent(checkListener);
  }

  @Override
  public void logStage(StageConsumer consumer) {
    if (!isWave) {
      context.appendRecord(LogRecord.newBuilder().setStageSealed(createSealRecord(consumer)));
    } else if (consumer.plan.stage().output() instanceof StageOutput.Buckets) {
      new WaveLog(context).logScan(this, createSealRecord(consumer));
    }
  }

  private SealRecord.Builder createSealRecord(StageConsumer consumer) {
    return StageRecords.createRecord(consumer.stage)
        .setQueryId(queryId.value())
        .setSummary(consumer.createSummary(context.getWallClockMillis()));
  }

  private boolean isAwaitingRevision() {
    return state == State.REVISION_DUE || state == State.REVISING;
  }

  @Override
  public boolean hasEnded() {
    return state == State.FAILED || state == State.STOPPED;
  }

  /** Returns the needed stages, each before its inputs. */
  private List<PlannedStage> findNeededStages() {
    List<PlannedStage> neededStages = new ArrayList<>();
    Set<PlanStageId> neededIds = new HashSet<>(Set.of(plan.stages().getLast().getId()));
    for (PlannedStage planned : plan.stages().reversed()) {
      if (!neededIds.contains(planned.getId())) {
        continue;
      }
      neededStages.add(planned);
      StageExecution stage = stages.findStage(planned.getId());
      if (stage == null) {
        // The revision may replace this stage, so recomputation waits for it.
        planned.inputStageIds().stream()
            .filter(inputId -> !isAwaitingRevision() || !stages.isReleased(inputId))
            .forEach(neededIds::add);
        planned.stage().awaitedStageIds().stream()
            .filter(awaitedId -> !stages.hasCompletedOnce(awaitedId))
            .forEach(neededIds::add);
      } else if (!stage.outputs.isComplete()) {
        neededIds.addAll(planned.inputStageIds());
      }
    }
    return neededStages;
  }

  /** Starts those of {@code neededStages} whose inputs are sealed, and returns whether any was. */
  private boolean startStages(List<PlannedStage> neededStages) {
    List<PlannedStage> readyStages =
        neededStages.reversed().stream().filter(this::canStart).toList();
    for (PlannedStage planned : readyStages) {
      stages.startStage(planned);
      report.onStageStarted(planned);
    }
    return !readyStages.isEmpty();
  }

  private void activateStages(List<PlannedStage> neededStages) {
    Set<PlanStageId> neededIds =
        neededStages.stream().map(PlannedStage::getId).collect(Collectors.toSet());
    for (StageConsumer consumer : stages.getConsumers()) {
      if (neededIds.contains(consumer.plan.getId())) {
        consumer.stage.requestOutputs();
      } else {
        consumer.stage.withdrawRequest();
        scheduler.onStageUnneeded(consumer.stage);
      }
    }
    List<StageExecution> allRunnableStages =
        neededStages.reversed().stream()
            .filter(stages::isBound)
            .map(planned -> stages.getStage(planned.getId()))
            .filter(StageExecution::mayLaunch)
            .toList();
    runnableStages =
        allRunnableStages.stream().filter(stage -> !stage.plan.readsBuckets()).toList();
    runnableBucketStages =
        allRunnableStages.stream().filter(stage -> stage.plan.readsBuckets()).toList();
  }

  private boolean canStart(PlannedStage planned) {
    return !stages.isBound(planned)
        && planned.inputStageIds().stream().allMatch(stages::isSealed)
        && planned.stage().awaitedStageIds().stream().allMatch(stages::hasCompletedOnce)
        && scheduler.fills.isFilled(planned);
  }

  private boolean isRevisionDue() {
    return stages.getConsumers().stream()
        .map(consumer -> consumer.plan.stage())
        .anyMatch(stage ->
            stage.triggersReplan()
                && !revisedStatistics.containsKey(stage.id())
                && stages.hasCompletedOnce(stage.id()));
  }

  private void startRevision() {
    state = State.REVISING;
    ExecutablePlan currentPlan = plan;
    Set<PlanStageId> startedStageIds = stages.findFixedStageIds();
    Map<PlanStageId, StageStatistics> statistics =
        startedStageIds.stream()
            .filter(stages::hasCompletedOnce)
            .collect(
                Collectors.toMap(
                    Function.identity(),
                    stageId -> stages.getStage(stageId).counters.getStatistics()));
    revisedStatistics = statistics;
    ClusterShape shape = workers.getClusterShape();
    context.runInBackground(
        context.environment.plannerPool(),
        () ->
            Cancellation.runCancelable(
                this::hasEnded,
                () ->
                    context
                        .environment
                        .planner()
                        .replanQuery(currentPlan, startedStageIds, statistics, shape)),
        this::applyRevision,
        this::fail);
  }

  private void applyRevision(ExecutablePlan revisedPlan) {
    if (hasEnded()) {
      return;
    }
    state = State.RUNNING;
    requestUpdate();
    if (!revisedPlan.record().equals(plan.record())) {
      plan = revisedPlan;
      logPlan();
    }
  }
}
