package dev.waybill.coordinator.scheduler.stage;

import com.google.protobuf.ByteString;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.setting.QuerySettings.Policy;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.PartitionLayout;
import dev.waybill.coordinator.planning.PlannedStage;
import dev.waybill.coordinator.planning.TaskLayout;
import dev.waybill.coordinator.record.StageLayout;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.metadata.StageId;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.message.SealReply;
import dev.waybill.protocol.message.TaskReport;
import dev.waybill.protocol.worker.PartitionTotals;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A started stage: its tasks and its outputs.
 *
 * <p>Its query refers to it through a {@link StageConsumer} until the query ends, and says when it
 * needs the outputs. Tasks run only then. The {@code StageScheduler} removes the stage afterwards.
 * Only this class changes the {@link StageState}.
 */
public final class StageExecution {
  /**
   * What is fixed when a stage starts.
   *
   * @param queryId the query that starts the stage; {@code plan} and {@code settings} are its own
   * @param inputs the stage of each element of {@code plan.inputStageIds()}
   */
  public record Definition(
      String queryId,
      PlannedStage plan,
      QuerySettings settings,
      List<StageExecution> inputs,
      StageLayout layout) {}

  public final StageId id;
  public final String queryId;
  public final PlannedStage plan;
  public final List<StageExecution> inputs;
  public final TaskLayout layout;

  /** The mean number of values in the entries that one task opens, or 0 if it reads no buckets. */
  public final double valuesPerBucket;

  public final StageTasks tasks;
  public final StageOutputs outputs;
  public final StageCounters counters;
  public final DiskGrant diskGrant;
  public final Policy uploadPolicy;
  final byte[] definitionFrame;

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final TaskLauncher launcher;
  final StageLayout layoutRecord;
  final long layoutChecksum;
  private final CheckpointSchedule checkpoints;
  private final StageInputs inputState;

  /** Null once the query has ended or replaced this stage. */
  private @Nullable StageConsumer consumer;

  /** Whether {@link #consumer} needs the outputs now. */
  private boolean isRequested;

  private StageState state = StageState.SUSPENDED;
  private long stateStartMillis;

  /** Null until the stage is complete and needed. */
  private @Nullable StageSeal seal;

  /** Null without a row limit, and once the stage has completed. */
  @Nullable RowLimit rowLimit;

  /** Describes the values of all outputs. Null until a task has succeeded. */
  @Nullable ByteString outputSummary;

  /** The number of stages that have this one as an input and are not removed. */
  private int readerCount;

  private int launchBlockCount;
  private boolean mayHavePartialOutputs;
  private boolean mayHaveUnusedFiles;

  public StageExecution(
      StageId id,
      Definition definition,
      SchedulerContext context,
      WorkerRegistry workers,
      TaskLauncher launcher) {
    this.id = id;
    this.context = context;
    this.workers = workers;
    this.launcher = launcher;
    queryId = definition.queryId();
    plan = definition.plan();
    inputs = definition.inputs();
    layoutRecord = definition.layout();
    uploadPolicy = definition.settings().get(QuerySettings.SHUFFLE_UPLOAD);
    layout = plan.createLayout(layoutRecord);
    layoutChecksum = layout.computeChecksum();
    valuesPerBucket =
        plan.bucketSources().stream()
            .mapToDouble(source ->
                (double) FileGroup.sumRowCounts(source.groups())
                    * source.layout().columns().size()
                    / source.layout().bucketCount())
            .sum();
    checkpoints = new CheckpointSchedule(layout.getTaskCount(), context.getTickMillis());
    rowLimit =
        layout.getRowLimit() == TaskLayout.NO_ROW_LIMIT
            ? null
            : new RowLimit(layout, context.getTickMillis());

    tasks = new StageTasks(layout, (int) context.getEpochsSince(id));
    outputs = new StageOutputs(id, layout.getTaskCount(), plan.stage().output().partitionCount());
    counters = new StageCounters(layout.getTaskCount(), context.getWallClockMillis());
    definitionFrame = StageMessages.encodeDefinition(id, definition, layout.getTaskCount());
    diskGrant = new DiskGrant(tasks, outputs);
    inputState = new StageInputs(inputs, layout);

    inputs.forEach(input -> input.readerCount++);
    for (ShuffleRead read : plan.reads()) {
      if (read.mode() == ShuffleRead.Mode.SPLITTABLE
          && layout instanceof PartitionLayout partitions) {
        StageExecution input = inputs.get(plan.inputStageIds().indexOf(read.stageId()));
        context.addToCounter(
            Metric.OUTPUTS_LOST, input.discardOutputs(input.outputs.divideUploads(partitions)));
      }
    }
  }

  public StageState getState() {
    return state;
  }

  public List<Integer> getPageGroupEnds() {
    return layoutRecord.getPageGroupEndsList();
  }

  public long getMillisInState() {
    return context.getTickMillis() - stateStartMillis;
  }

  /** Returns whether any task may be launched on any worker: no input has a lost output. */
  public boolean isRunnable() {
    return isUnblocked() && inputState.areComplete();
  }

  /** Returns whether the stage is runnable, or {@link #allowsLaunch} may accept a task anyway. */
  public boolean mayLaunch() {
    return isUnblocked() && inputState.allowsAnyLaunch();
  }

  /** Returns whether the state of the inputs lets {@code worker} make progress with the task. */
  public boolean allowsLaunch(int taskIndex, WorkerState worker) {
    return inputState.allowsLaunch(taskIndex, worker);
  }

  /** Returns whether the task cannot end on {@code worker} before an input is recomputed. */
  boolean awaitsLostOutput(int taskIndex, WorkerState worker) {
    return !inputState.areComplete() && !inputState.isLocal(taskIndex, worker);
  }

  /** Returns whether the stage recomputes outputs that it had published. */
  public boolean isRepairing() {
    return state == StageState.RUNNING && outputs.hasPublishedVersion();
  }

  /** Records that {@code worker} lacks an input, although it may have reported a local copy. */
  public void forgetLocalRange(WorkerState worker) {
    inputState.setLocalRange(worker, FetchRange.EMPTY);
  }

  /** No task is launched while the sum of all {@code count}s is positive. */
  public void addLaunchBlocks(int count) {
    launchBlockCount += count;
    requestQueryUpdate();
  }

  /** Returns the partition totals, which remain valid after outputs are lost, or null. */
  public @Nullable PartitionTotals findTotals() {
    return seal != null && seal.isComplete() ? seal.getTotals() : null;
  }

  public ByteString getOutputSummary() {
    return Objects.requireNonNull(outputSummary);
  }

  /**
   * Records that an attempt's output is unused. Workers keep its files until the stage's release.
   */
  public void markUnusedFiles() {
    mayHaveUnusedFiles = !plan.writesResult();
  }

  public boolean mayHaveUnusedFiles() {
    return mayHaveUnusedFiles;
  }

  /** Returns empty once the query has ended or replaced this stage. */
  public Optional<ConsumingQuery> findQuery() {
    return Optional.ofNullable(consumer).map(bound -> bound.query);
  }

  /** Returns the consumer of a requested stage. */
  StageConsumer getConsumer() {
    return Objects.requireNonNull(consumer);
  }

  public void setConsumer(StageConsumer consumer) {
    this.consumer = consumer;
  }

  public void removeConsumer() {
    consumer = null;
    isRequested = false;
  }

  /** Records that the query needs the outputs, which resumes a suspended stage. */
  public void requestOutputs() {
    isRequested = true;
    advance();
  }

  /** Records that the query does not need the outputs now. */
  public void withdrawRequest() {
    isRequested = false;
  }

  public boolean isRequested() {
    return isRequested;
  }

  /** Updates the query if it needs the outputs now. */
  public void requestQueryUpdate() {
    if (isRequested) {
      getConsumer().query.requestUpdate();
    }
  }

  /** Fails the query if it needs the outputs now. */
  public void failQuery(WaybillException error) {
    if (isRequested) {
      getConsumer().query.fail(error);
    }
  }

  /** Accepts the output of {@code attempt}, and ends all attempts of its task. */
  public void acceptAttempt(Attempt attempt, TaskReport.Success success) {
    int taskIndex = attempt.getTaskIndex();
    if (outputs.forgetWithheldOutput(taskIndex)) {
      context.addToCounter(Metric.OUTPUTS_LOST, 1);
    }
    outputs.acceptOutput(attempt, success);
    inputState.setLocalRange(
        attempt.worker(), new FetchRange(success.getLocalStart(), success.getLocalEnd()));
    boolean isFirstSuccess =
        counters.recordSuccess(
            attempt,
            success,
            context.getTickMillis() - attempt.launchMillis(),
            context.getWallClockMillis());
    attempt.consumer().recordSuccess(attempt, success, isFirstSuccess);
    launcher.workListener.onAccepted(attempt, success, isFirstSuccess);
    if (isFirstSuccess) {
      outputSummary =
          outputSummary == null
              ? success.getOutputSummary()
              : plan.mergeOutputSummaries(outputSummary, success.getOutputSummary());
    }
    launcher.endAttempt(attempt);
    removeTask(taskIndex);
    if (rowLimit != null) {
      rowLimit.addOutput(taskIndex, success.getOutputRowCount());
    }
    advance();
    // The attempts of a canceled query end only after the current batch of events.
    if (rowLimit == null
        && isRequested
        && !outputs.isComplete()
        && !outputs.hasPublishedVersion()
        && checkpoints.claimCheckpoint(
            context.getTickMillis(),
            success.getElapsedNanos(),
            workers.getClusterShape().slotCount())) {

      getConsumer().query.logStage(getConsumer());
    }
  }

  public void addSealReply(int workerId, SealReply reply) {
    if (seal != null) {
      seal.addReply(workerId, reply);
      if (!seal.isAwaitingReplies()) {
        advance();
      }
    }
  }

  /** Makes the done tasks {@code taskIndexes} pending and returns their count. */
  public int discardOutputs(IntStream taskIndexes) {
    if (plan.writesResult()) {
      // Result files are in the store and outlive their writer.
      return 0;
    }
    int[] discardedIndexes = taskIndexes.filter(outputs::hasOutput).toArray();
    for (int taskIndex : discardedIndexes) {
      markUnusedFiles();
      outputs.removeOutput(taskIndex);
      tasks.getPendingTasks().addTask(taskIndex);
    }
    if (discardedIndexes.length > 0 && state.isNeeded()) {
      changeState(StageState.RUNNING);
    }
    return discardedIndexes.length;
  }

  /** Lets readers use the store for the outputs that the selected workers have uploaded. */
  public void moveOutputsToStore(IntPredicate isSelectedWorkerId) {
    int movedCount = outputs.moveOutputsToStore(isSelectedWorkerId, context.getTickMillis());
    context.addToCounter(Metric.OUTPUTS_MOVED_TO_STORE, movedCount);
    if (movedCount > 0 && state.isNeeded()) {
      advance();
    }
  }

  /**
   * Stops using the selected holders. Returns the number of their outputs that the store lacks,
   * whose tasks are pending again.
   */
  public int removeHolders(IntPredicate isSelectedWorkerId) {
    int lostCount =
        discardOutputs(
            outputs
                .findOutputsOn(isSelectedWorkerId)
                .filter(index -> !outputs.hasStoredCopy(index)));
    moveOutputsToStore(isSelectedWorkerId);
    return lostCount;
  }

  /**
   * Runs the tasks again whose published outputs are on the selected workers. Running readers keep
   * using those outputs, and {@link #reinstateOutputs} returns the ones that are not yet replaced.
   */
  public void withholdOutputs(IntPredicate isSelectedWorkerId) {
    int[] taskIndexes = outputs.findOutputsOn(isSelectedWorkerId).toArray();
    IntStream.of(taskIndexes)
        .forEach(index -> outputs.withholdOutput(index, context.getTickMillis()));
    discardOutputs(IntStream.of(taskIndexes));
  }

  public void reinstateOutputs(IntPredicate isSelectedWorkerId) {
    List<Integer> taskIndexes =
        state.isNeeded() ? outputs.reinstateOutputs(isSelectedWorkerId) : List.of();
    if (!taskIndexes.isEmpty()) {
      taskIndexes.forEach(this::removeTask);
      advance();
    }
  }

  /**
   * Ends the attempts unless the query needs the outputs. Returns whether the stage is suspended.
   */
  public boolean trySuspend() {
    if (state.isNeeded() && !isRequested) {
      changeState(StageState.SUSPENDED);
      if (tasks.getRunningCount() > 0) {
        markUnusedFiles();
      }
      tasks.getAttempts().forEach(launcher::endAttempt);
      tasks.clearFailures();
      mayHavePartialOutputs = true;
      finishOnWorkers();
    }
    return state == StageState.SUSPENDED;
  }

  /**
   * Deletes the files of a suspended stage on the workers. Its query keeps the copies in the store.
   */
  public void releaseOutputs() {
    outputs.forgetWithheldOutputs();
    boolean hasFiles =
        mayHavePartialOutputs || outputs.streamHolderIds().anyMatch(holderId -> holderId > 0);
    if (consumer == null) {
      discardOutputs(IntStream.range(0, outputs.getTaskCount()));
    } else {
      removeHolders(holderId -> holderId > 0);
    }
    if (hasFiles) {
      mayHavePartialOutputs = false;
      mayHaveUnusedFiles = false;
      workers.forEachChannel(channel -> channel.releaseStage(id));
    }
  }

  /** Removes a suspended stage unless a query or another stage may need it again. */
  public boolean tryRemove() {
    if (consumer != null || readerCount > 0) {
      return false;
    }
    changeState(StageState.REMOVED);
    inputs.forEach(input -> input.readerCount--);
    workers.forEachChannel(channel -> channel.releaseStage(id));
    return true;
  }

  /** Returns this stage and the transitive inputs that are reached through {@code isIncluded}. */
  public Set<StageExecution> collectLineage(Predicate<StageExecution> isIncluded) {
    Set<StageExecution> lineage = new LinkedHashSet<>();
    Deque<StageExecution> unvisited = new ArrayDeque<>(List.of(this));
    while (!unvisited.isEmpty()) {
      StageExecution stage = unvisited.removeFirst();
      if (lineage.add(stage)) {
        stage.inputs.stream().filter(isIncluded).forEach(unvisited::addLast);
      }
    }
    return lineage;
  }

  public String describeTask(int taskIndex) {
    return "Task " + taskIndex + " of stage " + plan.getId();
  }

  /** Publishes and seals complete outputs, and enters the state that results. */
  private void advance() {
    if (rowLimit != null) {
      applyRowLimit(rowLimit);
    }
    if (outputs.isComplete() && !outputs.isPublished() && !plan.writesResult()) {
      rowLimit = null;
      tasks.getPendingTasks().setWindowEnd(Integer.MAX_VALUE);
      outputs.publishTable();
      context.addToCounter(Metric.TABLE_SERIALIZATIONS, 1);
      finishOnWorkers();
      workers.forEachChannel(channel -> channel.updateTable(outputs.getPublishedTable()));
      if (consumer != null) {
        consumer.query.onStagePublished(consumer);
      }
    }
    if (!isRequested) {
      return;
    }
    if (!outputs.isComplete()) {
      changeState(StageState.RUNNING);
    } else {
      changeState(plan.writesResult() || advanceSeal() ? StageState.AVAILABLE : StageState.SEALING);
    }
  }

  private boolean isUnblocked() {
    return state == StageState.RUNNING
        && launchBlockCount == 0
        && isRequested
        && diskGrant.allowsLaunch();
  }

  private void finishOnWorkers() {
    inputState.clearLocalRanges();
    workers.forEachChannel(channel -> channel.finishStage(id));
  }

  private boolean advanceSeal() {
    if (seal == null) {
      seal =
          new StageSeal(
              outputs.getPublishedTable().locations(),
              counters.getStatistics(),
              context.getTickMillis());
    }
    seal.advance(workers, context.getTickMillis());
    return seal.isComplete();
  }

  private void applyRowLimit(RowLimit limit) {
    if (limit.isReached()) {
      IntStream.range(limit.getPrefixLength(), layout.getTaskCount()).forEach(this::removeTask);
      outputs.truncateTasks(limit.getPrefixLength());
      counters.completeTasks(limit.getPrefixLength());
    } else {
      tasks.getPendingTasks().setWindowEnd(limit.computeWindowEnd(context.getTickMillis()));
    }
  }

  private void removeTask(int taskIndex) {
    tasks.getAttempts(taskIndex).forEach(launcher::cancelAttempt);
    tasks.removeTask(taskIndex);
  }

  private void changeState(StageState nextState) {
    if (state == StageState.REMOVED) {
      throw new IllegalStateException(
          "Stage %s is removed and cannot become %s".formatted(id, nextState));
    }
    if (nextState != state) {
      state = nextState;
      stateStartMillis = context.getTickMillis();
      requestQueryUpdate();
    }
  }
}
