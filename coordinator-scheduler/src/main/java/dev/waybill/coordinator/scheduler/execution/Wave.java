package dev.waybill.coordinator.scheduler.execution;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.planning.WavePlans;
import dev.waybill.coordinator.record.WaveRecord;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.metadata.LocationTable;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.PlacedRange;
import dev.waybill.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution that caches some buckets of some file groups. A new leader resumes a scan from the
 * {@link WaveLog}. It starts a copy again, whose tasks skip the entries that exist.
 */
final class Wave {
  /** Where the entries come from. */
  enum Source {
    TABLE,
    STORE,
    HOLDERS
  }

  final Source source;

  /** The buckets, and the workers that are to hold them. */
  final StageOutput.Cache target;

  /** The query that reports the work. Null for a resumed wave, and one that copies from holders. */
  final @Nullable QueryExecution requester;

  /** An estimate of the size of the wave's shuffle. */
  final double shuffleBytes;

  private @Nullable QueryExecution execution;
  private @Nullable WaybillException planningFailure;
  private boolean isStopped;
  private boolean isResumed;

  /** The ids of all groups of the scanned snapshot. */
  private Set<String> snapshotGroupIds = Set.of();

  Wave(
      Source source,
      StageOutput.Cache target,
      @Nullable QueryExecution requester,
      double shuffleBytes) {
    this.source = source;
    this.target = target;
    this.requester = requester;
    this.shuffleBytes = shuffleBytes;
  }

  /** Continues the scan that an earlier leader logged in {@code record}. */
  static Wave resume(StageScheduler stages, WaveRecord record, ExecutablePlan plan) {
    StageOutput.Cache target = WavePlans.getTarget(plan);
    double shuffleBytes =
        WavePlans.estimateShuffleBytes(target, plan.tables().values().iterator().next());
    var wave = new Wave(Source.TABLE, target, null, shuffleBytes);
    wave.isResumed = true;
    wave.snapshotGroupIds = WavePlans.collectGroupIds(plan, target.layout());
    wave.execution =
        stages.resumeWave(
            new QueryId(record.getPlan().getQueryId()),
            plan,
            Map.of(record.getScan().getSummary().getPlanStageId(), record.getScan()));
    return wave;
  }

  /**
   * Returns whether an earlier leader started this wave for one of {@code readGroupIds}. Until all
   * workers have attached, a new leader cannot tell which queries wait for it.
   */
  boolean isResumedFor(Map<BucketLayout, Set<String>> readGroupIds) {
    Set<String> groupIds = readGroupIds.getOrDefault(target.layout(), Set.of());
    return isResumed && target.groups().stream().anyMatch(group -> groupIds.contains(group.id()));
  }

  void start(SchedulerContext context, StageScheduler stages, Supplier<ExecutablePlan> planner) {
    context.runInBackground(
        context.environment.plannerPool(),
        () -> {
          ExecutablePlan plan = planner.get();
          return Map.entry(plan, WavePlans.collectGroupIds(plan, target.layout()));
        },
        planned -> {
          if (!isStopped) {
            snapshotGroupIds = planned.getValue();
            execution = stages.startWave(planned.getKey());
          }
        },
        error -> planningFailure = error);
  }

  /** Returns false if the wave has scanned a snapshot without the group {@code groupId}. */
  boolean isInSnapshot(String groupId) {
    return source != Source.TABLE || snapshotGroupIds.contains(groupId);
  }

  BitSet collectBuckets() {
    var bucketIndexes = new BitSet();
    target
        .ranges()
        .forEach(placed -> bucketIndexes.set(placed.range().start(), placed.range().end()));
    return bucketIndexes;
  }

  /** Returns the ranges that some of {@code workers} are writing or have written. */
  List<PlacedRange> listWriters(List<WorkerState> workers) {
    StageExecution stage =
        execution == null
            ? null
            : execution.findStage(execution.getPlan().stages().getLast().getId());
    if (stage == null) {
      return List.of();
    }
    List<PlacedRange> ranges = ((StageOutput.Cache) stage.plan.stage().output()).ranges();
    List<PlacedRange> writers = new ArrayList<>();
    ObjIntConsumer<WorkerState> addWriter =
        (worker, taskIndex) ->
            writers.add(new PlacedRange(ranges.get(taskIndex).range(), worker.getCacheId()));
    stage
        .tasks
        .getAttempts()
        .forEach(attempt -> addWriter.accept(attempt.worker(), attempt.getTaskIndex()));
    for (WorkerState worker : workers) {
      stage.outputs.findOutputsOn(worker.getId()).forEach(index -> addWriter.accept(worker, index));
    }
    return writers;
  }

  /** Returns null during planning. */
  @Nullable QueryExecution findExecution() {
    return execution;
  }

  @Nullable WaybillException findFailure() {
    return execution == null ? planningFailure : execution.getFailure();
  }

  /** Advances the execution, and returns whether it has succeeded or failed. */
  boolean update() {
    if (execution != null) {
      try {
        execution.update();
      } catch (RuntimeException e) {
        execution.fail(WaybillException.from(e));
      }
    }
    return findFailure() != null
        || (execution != null && execution.findCompleteLastStage() != null);
  }

  /** Returns the caches to which the tasks of a successful wave have written their ranges. */
  List<PlacedRange> listHolders(WorkerRegistry workers) {
    StageExecution stage =
        Objects.requireNonNull(Objects.requireNonNull(execution).findCompleteLastStage());
    LocationTable table = stage.outputs.getPublishedTable().locations();
    List<PlacedRange> holders = new ArrayList<>();
    for (PlacedRange placed : ((StageOutput.Cache) stage.plan.stage().output()).ranges()) {
      WorkerState worker = workers.findWorker(table.getWorker(holders.size()).workerId());
      holders.add(
          new PlacedRange(
              placed.range(), worker == null ? TaskLayout.NO_CACHE_ID : worker.getCacheId()));
    }
    return holders;
  }

  /** Releases the shuffle, and adds the counters to the summary of {@code reporter}. */
  void stop(@Nullable QueryExecution reporter) {
    isStopped = true;
    if (execution != null) {
      StageExecution scan = execution.findStage(execution.getPlan().stages().getFirst().getId());
      if (source == Source.TABLE && scan != null && execution.findCompleteLastStage() != null) {
        WavePlans.addSketches(execution.getPlan(), scan.getOutputSummary());
      }
      execution.stop();
      if (reporter != null) {
        reporter.addFillSummaries(execution.createSummaries());
      }
    }
  }
}
