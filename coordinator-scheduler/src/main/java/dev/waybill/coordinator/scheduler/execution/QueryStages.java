package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.planning.PlannedStage;
import dev.waybill.coordinator.record.SealRecord;
import dev.waybill.coordinator.record.StageLayout;
import dev.waybill.coordinator.record.StageSummary;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.StageConsumer;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.stage.StageRecords;
import dev.waybill.coordinator.scheduler.stage.StageTasks;
import dev.waybill.coordinator.scheduler.worker.PublishedTable;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.plan.node.PlanStageId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one query's plan that are bound to a {@link StageExecution}. The inputs of a bound
 * stage are bound to that execution's inputs, so the query can recompute everything that it reads,
 * also after a failover.
 */
final class QueryStages {
  private final QueryExecution query;
  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final StageScheduler scheduler;
  private final StageSizer sizer;

  /** Each consumer follows its inputs. */
  private final Map<PlanStageId, StageConsumer> consumers = new LinkedHashMap<>();

  QueryStages(
      QueryExecution query,
      SchedulerContext context,
      WorkerRegistry workers,
      StageScheduler scheduler) {
    this.query = query;
    this.context = context;
    this.workers = workers;
    this.scheduler = scheduler;
    sizer = new StageSizer(query, context, workers, scheduler.launcher.placement, this::getStage);
  }

  Collection<StageConsumer> getConsumers() {
    return consumers.values();
  }

  /** Returns the stages that a revision must keep: the started ones, and those that they await. */
  Set<PlanStageId> findFixedStageIds() {
    Set<PlanStageId> stageIds = new TreeSet<>(consumers.keySet());
    for (PlannedStage planned : query.getPlan().stages().reversed()) {
      if (stageIds.contains(planned.getId())) {
        stageIds.addAll(planned.inputStageIds());
        stageIds.addAll(planned.stage().awaitedStageIds());
      }
    }
    return stageIds;
  }

  boolean isBound(PlannedStage planned) {
    return findStage(planned.getId()) != null;
  }

  boolean hasCompletedOnce(PlanStageId stageId) {
    StageExecution stage = findStage(stageId);
    return stage != null && stage.outputs.hasPublishedVersion();
  }

  boolean isReleased(PlanStageId stageId) {
    return hasCompletedOnce(stageId) && getStage(stageId).outputs.getOutputCount() == 0;
  }

  boolean isSealed(PlanStageId stageId) {
    StageExecution stage = findStage(stageId);
    return stage != null && stage.findTotals() != null;
  }

  @Nullable StageExecution findStage(PlanStageId stageId) {
    StageConsumer consumer = consumers.get(stageId);
    return consumer == null ? null : consumer.stage;
  }

  StageExecution getStage(PlanStageId stageId) {
    return Objects.requireNonNull(findStage(stageId));
  }

  /** Starts {@code planned}, whose inputs are sealed. */
  void startStage(PlannedStage planned) {
    StageLayout layout = sizer.planLayout(planned);
    context.addToCounter(
        Metric.TASKS_SPLIT,
        layout.getRanges().getMapEndsList().stream().filter(mapEnd -> mapEnd > 0).count());
    StageExecution stage = addStage(context.allocateStageId(), planned, layout);
    bindStage(planned, stage, StageConsumer.describeStage(planned).build());
  }

  /** Restarts stages that have too few tasks under new ids, unless another stage has read them. */
  void widenStages() {
    for (StageConsumer consumer : List.copyOf(consumers.values())) {
      StageExecution stage = consumer.stage;
      StageLayout layout =
          stage.outputs.hasPublishedVersion() ? null : sizer.findWiderLayout(stage);
      if (layout != null) {
        stage.removeConsumer();
        scheduler.onStageUnneeded(stage);
        bindStage(
            consumer.plan,
            addStage(context.allocateStageId(), consumer.plan, layout),
            StageConsumer.describeStage(consumer.plan)
                .setCpuNanos(consumer.createSummary(context.getWallClockMillis()).getCpuNanos())
                .build());
        context.addToCounter(Metric.STAGES_WIDENED, 1);
      }
    }
  }

  /** Binds {@code planned} to the stage of {@code record}. */
  void restoreStage(PlannedStage planned, SealRecord record) {
    LocationTable table =
        record.hasCheckpoint()
            ? null
            : PublishedTable.decodeSnapshotFrame(record.getLocationTable());
    StageId stageId =
        table == null ? new StageId(record.getCheckpoint().getStageId()) : table.getShuffleId();
    if (context.getEpochsSince(stageId) > StageTasks.MAX_EPOCH_DISTANCE) {
      throw new IllegalStateException("Stage " + planned.getId() + " is too many epochs old");
    }
    StageExecution stage = addStage(stageId, planned, record.getLayout());
    bindStage(planned, stage, record.getSummary());
    if (table == null) {
      StageRecords.restoreCheckpoint(stage, record, workers);
    } else {
      StageRecords.restoreTable(stage, record, table, workers);
    }
  }

  private StageExecution addStage(StageId stageId, PlannedStage planned, StageLayout layout) {
    ExecutablePlan plan = query.getPlan();
    return scheduler.addStage(
        stageId,
        new StageExecution.Definition(
            query.queryId.value(),
            planned,
            plan.settings(),
            planned.inputStageIds().stream().map(this::getStage).toList(),
            layout));
  }

  private StageConsumer bindStage(
      PlannedStage planned, StageExecution stage, StageSummary summary) {
    var consumer = new StageConsumer(query, planned, stage, summary);
    consumers.put(planned.getId(), consumer);
    stage.setConsumer(consumer);
    return consumer;
  }
}
