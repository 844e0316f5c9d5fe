package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.TaskLauncher;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.metadata.StageId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Owns the started stages of all queries. A {@link QueryExecution} decides which stages it needs,
 * and starts them here. A stage that is no longer needed is suspended after all queries have been
 * updated.
 */
public final class StageScheduler {
  public final DiskLedger disks;
  public final BucketFills fills;
  public final OutputUploads uploads;

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  final TaskLauncher launcher;
  private final Map<StageId, StageExecution> stagesById = new LinkedHashMap<>();

  private final Set<QueryExecution> queries = new LinkedHashSet<>();
  private final OutputRetention retention;

  /** The stages that may have become unneeded since {@link #retireStages} last ran. */
  private final SequencedSet<StageExecution> retirementCandidates = new LinkedHashSet<>();

  public StageScheduler(SchedulerContext context, WorkerRegistry workers, TaskLauncher launcher) {
    this.context = context;
    this.workers = workers;
    this.launcher = launcher;

    disks = new DiskLedger(context, workers, launcher, this);
    fills = new BucketFills(context, workers, launcher.placement, this);
    retention = new OutputRetention(workers);
    uploads = new OutputUploads(context, workers, this);
  }

  /** Returns an execution that starts stages when it is updated. The caller must stop it. */
  public QueryExecution startQuery(QueryId queryId, ExecutablePlan plan) {
    QueryExecution query = addQuery(queryId, plan);
    query.logPlan();
    return query;
  }

  /** Like {@link #startQuery}, for the scheduler's own work. */
  QueryExecution startWave(ExecutablePlan plan) {
    String id = IdDigests.deriveId(List.of("wave", context.allocateStageId().toString()));
    return resumeWave(new QueryId(id), plan, Map.of());
  }

  /** Like {@link #resumeQuery}, for the scheduler's own work. */
  QueryExecution resumeWave(
      QueryId waveId, ExecutablePlan plan, Map<Integer, SealRecord> sealRecords) {
    QueryExecution query = resumeQuery(waveId, plan, sealRecords);
    query.isWave = true;
    query.hasDependents = true;
    disks.requestLayoutRefresh();
    return query;
  }

  /** Continues a query from the stages that an earlier leader sealed. */
  public QueryExecution resumeQuery(
      QueryId queryId, ExecutablePlan plan, Map<Integer, SealRecord> sealRecords) {
    QueryExecution query = addQuery(queryId, plan);
    try {
      query.restoreStages(sealRecords);
    } catch (RuntimeException e) {
      query.stop();
      throw e;
    }
    return query;
  }

  /** Returns the running queries that read buckets. */
  List<QueryExecution> listBucketReaders() {
    return queries.stream().filter(query -> !query.hasEnded() && query.readsBuckets()).toList();
  }

  Collection<QueryExecution> getQueries() {
    return queries;
  }

  public Collection<StageExecution> getStages() {
    return stagesById.values();
  }

  public @Nullable StageExecution findStage(StageId stageId) {
    return stagesById.get(stageId);
  }

  StageExecution addStage(StageId stageId, StageExecution.Definition definition) {
    var stage = new StageExecution(stageId, definition, context, workers, launcher);
    stagesById.put(stageId, stage);
    disks.requestRefresh();
    if (stage.plan.readsBuckets()) {
      fills.blockTasks(stage);
    }

    return stage;
  }

  void onStageUnneeded(StageExecution stage) {
    retirementCandidates.add(stage);
  }

  void onQueryStopped(QueryExecution query) {
    queries.remove(query);
    disks.requestRefresh();
    if (query.readsBuckets()) {
      fills.requestPlanning();
    }
  }

  /** Makes the next updates check timeouts, disk space and the limits on retained outputs. */
  public void requestMaintenance() {

    disks.requestLayoutRefresh();
    Map<Integer, WorkerState> lowWorkers =
        workers.getWorkers().stream()
            .filter(worker ->
                worker.getHeartbeat().getIsDiskLow()
                    || worker.getHeartbeat().getDiskShortageCount() > 0)
            .collect(Collectors.toMap(WorkerState::getId, worker -> worker));
    if (!lowWorkers.isEmpty()) {
      stagesById.values().forEach(stage -> retention.releaseOutputs(stage, lowWorkers));
    }
    fills.requestPlanning();
    queries.forEach(QueryExecution::requestUpdate);
    retirementCandidates.addAll(stagesById.values());
  }

  /** Suspends the stages that no query needs, and releases the outputs that are not retained. */
  public void retireStages() {
    while (!retirementCandidates.isEmpty()) {
      StageExecution stage = retirementCandidates.removeFirst();
      if (stage.trySuspend() && !retention.isRetained(stage)) {
        releaseStage(stage);
      }
    }
  }

  private QueryExecution addQuery(QueryId queryId, ExecutablePlan plan) {
    var query = new QueryExecution(queryId, plan, context, workers, this);
    queries.add(query);
    if (query.readsBuckets()) {
      fills.requestPlanning();
    }

    return query;
  }

  /** Deletes the outputs of a suspended stage. */
  private void releaseStage(StageExecution stage) {
    stage.releaseOutputs();
    if (stage.tryRemove()) {
      stagesById.remove(stage.id);
      uploads.onStageRemoved(stage);

      retirementCandidates.addAll(stage.inputs);
    }
  }
}
