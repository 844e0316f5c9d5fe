package dev.waybill.coordinator.scheduler.stage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.planning.CacheLayout;
import dev.waybill.coordinator.planning.PartitionLayout;
import dev.waybill.coordinator.planning.ScanLayout;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.worker.BucketPlacement;
import dev.waybill.coordinator.scheduler.worker.WorkerChannel;
import dev.waybill.coordinator.scheduler.worker.WorkerPool;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.state.BucketHolders;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.MetadataMessages;
import dev.waybill.protocol.TaskMessages;
import dev.waybill.protocol.message.CancelTask;
import dev.waybill.protocol.message.CoordinatorMessage;
import dev.waybill.protocol.message.TaskLaunch;
import dev.waybill.protocol.message.TaskReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/** Starts and ends attempts, keeping the stage, the worker and the worker pool consistent. */
public final class TaskLauncher {
  /** An upper bound on the bytes of a launch besides its tasks and table versions. */
  private static final int LAUNCH_HEADER_BYTES = 44;

  /** An upper bound on the tag and length of a task, and on a table version. */
  private static final int FIELD_BYTES = 5;

  /** Pools take turns by launches, so a launch combines only tasks that take this long together. */
  private static final long CONTENDED_LAUNCH_NANOS = 200_000_000;

  /**
   * A shorter task that reads buckets occupies a proportional share of a slot, so that a worker's
   * queue outlasts a delay of the coordinator (journal/cluster-overheads.md).
   */
  private static final long BUCKET_SLOT_NANOS = 100_000_000;

  private static final int MAX_BUCKET_TASKS_PER_SLOT = 16;

  private static final SequencedMap<AttemptId, Attempt> NO_ATTEMPTS =
      Collections.unmodifiableSequencedMap(new LinkedHashMap<>());

  public final PoolShares shares;
  public WorkListener workListener = WorkListener.NONE;
  public final TaskReservations disks = new TaskReservations();
  public final BucketPlacement placement;

  private final SchedulerContext context;
  private final WorkerPool pool;
  private final Map<WorkerState, SequencedMap<AttemptId, Attempt>> attemptsByWorker =
      new HashMap<>();

  /** The attempts that wait for a lost output. Their weight is not part of their worker's load. */
  private final Set<Attempt> stalledAttempts = new LinkedHashSet<>();

  /** The query id of each launched attempt that may write a result file. */
  private final Multiset<String> resultAttemptQueryIds = HashMultiset.create();

  public TaskLauncher(SchedulerContext context, WorkerPool pool, BucketPlacement placement) {
    this.placement = placement;
    this.context = context;
    this.pool = pool;
    shares = new PoolShares(context);
  }

  /** Returns the share of a slot that one task of {@code stage} occupies. */
  public static long getTaskWeight(StageExecution stage) {
    if (!stage.plan.readsBuckets()) {
      return WorkerPool.SLOT_WEIGHT / stage.layout.getTasksPerLaunch();
    }
    long taskNanos =
        Math.clamp(
            stage.counters.getMeanTaskNanos().orElse(BUCKET_SLOT_NANOS),
            BUCKET_SLOT_NANOS / MAX_BUCKET_TASKS_PER_SLOT,
            BUCKET_SLOT_NANOS);
    return WorkerPool.SLOT_WEIGHT * taskNanos / BUCKET_SLOT_NANOS;
  }

  /** Returns the queued and running attempts of {@code worker}, in launch order. */
  public SequencedMap<AttemptId, Attempt> getAttempts(WorkerState worker) {
    return attemptsByWorker.getOrDefault(worker, NO_ATTEMPTS);
  }

  /** Returns whether {@code worker} has a slot that is idle, or waits for a lost output. */
  public boolean hasIdleCore(WorkerState worker) {
    return worker.getLoad() < WorkerPool.EXCLUSIVE_WEIGHT
        && getAttempts(worker).values().stream()
                .filter(
                    attempt -> !attempt.stage().awaitsLostOutput(attempt.getTaskIndex(), worker))
                .count()
            < worker.entry.slotCount();
  }

  /** Returns the weight that {@code attempt} adds to the load of its worker and of its pool. */
  public long getEffectiveWeight(Attempt attempt) {
    return stalledAttempts.contains(attempt) ? 0 : attempt.weight();
  }

  /**
   * Frees the queue space of the attempts of {@code stages} that wait for a lost output, so that
   * their workers receive other tasks, and takes it back from those that can continue.
   */
  public void updateStalledAttempts(Collection<StageExecution> stages) {
    Set<Attempt> currentAttempts = new LinkedHashSet<>();
    for (StageExecution stage : stages) {
      if (stage.tasks.getRunningCount() > 0 && !stage.isRunnable()) {
        stage.tasks.getAttempts().stream()
            .filter(attempt ->
                !attempt.isExclusive()
                    && stage.awaitsLostOutput(attempt.getTaskIndex(), attempt.worker()))
            .forEach(currentAttempts::add);
      }
    }
    Sets.difference(stalledAttempts, currentAttempts).forEach(attempt -> addWeight(attempt, 1));
    Sets.difference(currentAttempts, stalledAttempts).forEach(attempt -> addWeight(attempt, -1));
    stalledAttempts.clear();
    stalledAttempts.addAll(currentAttempts);
  }

  /**
   * Returns false if the stage waits for an input, its pool or disk space, or if the launch cannot
   * be encoded.
   */
  public boolean launchTasks(StageExecution stage, int[] taskIndexes, WorkerState worker) {
    if (!stage.allowsLaunch(taskIndexes[0], worker)
        || !shares.allowsLaunch(stage)
        || !disks.allowsLaunch(stage, worker)) {
      return false;
    }
    if (!shares.isContended()) {
      return launchTasks(stage, taskIndexes, worker, getTaskWeight(stage));
    }
    if (shares.exceedsShare(stage.getConsumer().query) && WorkerPool.getQueuedWeight(worker) >= 0) {
      // The worker's queue stays free for the next stage of a pool that is behind.
      return false;
    }
    int maxCount =
        Math.clamp(
            CONTENDED_LAUNCH_NANOS
                / stage.counters.getMeanTaskNanos().orElse(CONTENDED_LAUNCH_NANOS),
            1,
            stage.layout.getTasksPerLaunch());
    return launchTasks(
        stage,
        Arrays.copyOf(taskIndexes, Math.min(maxCount, taskIndexes.length)),
        worker,
        WorkerPool.SLOT_WEIGHT / maxCount);
  }

  /**
   * Launches as many of {@code taskIndexes} as fit in one message, each with {@code weight}. If the
   * first cannot be encoded, fails the stage's consumers and returns false.
   */
  public boolean launchTasks(
      StageExecution stage, int[] taskIndexes, WorkerState worker, long weight) {
    List<TaskLaunch> tasks;
    try {
      tasks = encodeTasks(stage, taskIndexes, worker);
    } catch (RuntimeException e) {
      stage.failQuery(WaybillException.from(e));
      return false;
    }
    int launchBytes =
        Objects.requireNonNull(worker.findAttachedChannel())
            .sendLaunch(
                stage.id,
                stage.definitionFrame,
                stage.inputs.stream().map(input -> input.outputs.getPublishedTable()).toList(),
                tasks,
                findFetchRange(stage, tasks, worker));
    context.addToCounter(
        stage.layout instanceof ScanLayout ? Metric.SCAN_LAUNCH_BYTES : Metric.REDUCE_LAUNCH_BYTES,
        launchBytes);
    for (TaskLaunch task : tasks) {
      var attempt =
          new Attempt(
              new AttemptId(stage.id, task.getTaskIndex(), task.getAttempt()),
              stage.getConsumer(),
              worker,
              weight,
              context.getTickMillis());
      stage.tasks.addAttempt(attempt);
      shares.addLoad(attempt, 1);
      attemptsByWorker
          .computeIfAbsent(worker, _ -> new LinkedHashMap<>())
          .put(attempt.id(), attempt);
    }
    addLoad(stage, worker, tasks.size(), weight * tasks.size());
    if (worker.equals(
        pool.findPreferredWorker(stage.layout, stage.layout.getPreferredCacheId(taskIndexes[0])))) {
      pool.markCacheOwner(worker);
    }
    disks.reserveTasks(stage, worker, tasks.size());
    stage.getConsumer().addAttempts(tasks.size());
    if (stage.plan.writesResult()) {
      resultAttemptQueryIds.add(stage.queryId, tasks.size());
    }
    context.addToCounter(Metric.TASKS_LAUNCHED, tasks.size());
    if (stage.layout instanceof PartitionLayout) {
      context.addToCounter(Metric.REDUCE_TASKS_LAUNCHED, tasks.size());
    }
    return true;
  }

  /**
   * Returns and forgets the number of attempts that may have written result files of a finished
   * query.
   */
  public int removeResultAttemptCount(String queryId) {
    return resultAttemptQueryIds.setCount(queryId, 0);
  }

  /** Accounts for what a running or just succeeded attempt has used since its previous counters. */
  public void recordProgress(Attempt attempt, TaskReport.Success counters) {
    TaskReport.Success previous = attempt.consumer().recordProgress(attempt, counters);
    workListener.onProgress(attempt, previous, counters);
    shares.addCpuTime(attempt, counters.getCpuNanos() - previous.getCpuNanos());
    BiConsumer<Metric, ToLongFunction<TaskReport.Success>> addIncrease =
        (metric, counter) ->
            context.addToCounter(
                metric, Math.max(0, counter.applyAsLong(counters) - counter.applyAsLong(previous)));
    addIncrease.accept(Metric.TASK_CPU_NANOSECONDS, TaskReport.Success::getCpuNanos);
    addIncrease.accept(Metric.SCANNED_BYTES, TaskReport.Success::getScannedBytes);
    addIncrease.accept(Metric.CACHED_BYTES, attempt.consumer()::computeCachedBytes);
    addIncrease.accept(Metric.DOWNLOADED_BYTES, TaskReport.Success::getDownloadedBytes);
    addIncrease.accept(Metric.SHUFFLE_READ_BYTES, TaskReport.Success::getShuffleReadBytes);
    addIncrease.accept(Metric.SPILLED_BYTES, TaskReport.Success::getSpilledBytes);
  }

  /** Removes an attempt that no longer runs. Any later report about it is ignored. */
  public void endAttempt(Attempt attempt) {
    getAttempts(attempt.worker()).remove(attempt.id());
    attemptsByWorker.remove(attempt.worker(), NO_ATTEMPTS);
    attempt.stage().tasks.removeAttempt(attempt);
    TaskReport.Success progress = attempt.consumer().onAttemptEnded(attempt);
    if (progress != null) {
      workListener.onAborted(attempt, progress);
    }
    if (!stalledAttempts.remove(attempt)) {
      addWeight(attempt, -1);
    }
    pool.addLoad(attempt.worker(), -1, 0);
  }

  /** Cancels an attempt that has not started, which the stage's counters then omit. */
  public void withdrawAttempt(Attempt attempt) {
    cancelAttempt(attempt);
    attempt.consumer().addAttempts(-1);
  }

  public void cancelAttempt(Attempt attempt) {
    attempt.stage().markUnusedFiles();
    endAttempt(attempt);
    WorkerChannel channel = attempt.worker().findAttachedChannel();
    if (channel != null) {
      channel.sendMessage(
          CoordinatorMessage.newBuilder()
              .setCancelTask(
                  CancelTask.newBuilder()
                      .setStageId(attempt.id().stageId().value())
                      .setTaskIndex(attempt.getTaskIndex())
                      .setAttempt(attempt.id().attempt())));
    }
  }

  /**
   * Returns the partitions of {@code tasks}, and of the adjacent pending buckets of their owner.
   */
  private FetchRange findFetchRange(
      StageExecution stage, List<TaskLaunch> tasks, WorkerState worker) {
    if (!(stage.layout instanceof PartitionLayout layout)) {
      return FetchRange.EMPTY;
    }
    int firstIndex = tasks.stream().mapToInt(TaskLaunch::getTaskIndex).min().orElseThrow();
    int lastIndex = tasks.stream().mapToInt(TaskLaunch::getTaskIndex).max().orElseThrow();
    if (stage.plan.readsBuckets()) {
      BucketHolders owners = placement.getOwners(layout.getTaskCount());
      IntPredicate isExpected =
          index ->
              index >= 0
                  && stage.tasks.getPendingTasks().containsTask(index)
                  && owners.getCacheId(index) == worker.getCacheId();
      while (isExpected.test(firstIndex - 1)) {
        firstIndex--;
      }
      while (isExpected.test(lastIndex + 1)) {
        lastIndex++;
      }
    }
    return new FetchRange(
        layout.getInput(firstIndex).partitionStart(), layout.getInput(lastIndex).partitionEnd());
  }

  private void addWeight(Attempt attempt, int sign) {
    shares.addLoad(attempt, sign);
    addLoad(attempt.stage(), attempt.worker(), 0, sign * attempt.weight());
  }

  private void addLoad(StageExecution stage, WorkerState worker, int attemptCount, long weight) {
    pool.addLoad(worker, attemptCount, weight);
    worker.bucketLoad += stage.plan.readsBuckets() ? weight : 0;
  }

  private List<TaskLaunch> encodeTasks(
      StageExecution stage, int[] taskIndexes, WorkerState worker) {
    List<TaskLaunch> tasks = new ArrayList<>(taskIndexes.length);
    int messageBytes = LAUNCH_HEADER_BYTES + FIELD_BYTES * stage.inputs.size();
    for (int taskIndex : taskIndexes) {
      if (stage.tasks.getAttemptCount(taskIndex) == StageTasks.MAX_ATTEMPT_COUNT) {
        throw new WaybillException(
            ErrorCode.RETRIES_EXHAUSTED,
            "%s reached the limit of %d attempts"
                .formatted(stage.describeTask(taskIndex), StageTasks.MAX_ATTEMPT_COUNT));
      }
      TaskLaunch task =
          TaskMessages.encodeLaunch(
              taskIndex, stage.tasks.getNextAttempt(taskIndex), stage.layout.getInput(taskIndex));
      for (WorkerState peer : listBucketPeers(stage, taskIndex, worker)) {
        task = task.toBuilder().addBucketPeers(MetadataMessages.encodeEntry(peer.entry)).build();
      }
      messageBytes += FIELD_BYTES + task.getSerializedSize();
      if (messageBytes > context.options.maxLaunchBytes()) {
        break;
      }
      tasks.add(task);
    }
    if (tasks.isEmpty()) {
      throw new WaybillException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s needs a launch message of %d bytes; the limit is %d"
              .formatted(
                  stage.describeTask(taskIndexes[0]),
                  messageBytes,
                  context.options.maxLaunchBytes()));
    }
    return tasks;
  }

  private List<WorkerState> listBucketPeers(
      StageExecution stage, int taskIndex, WorkerState worker) {
    if (stage.layout instanceof CacheLayout(var output, var isCopy) && isCopy) {
      return placement.listPeers(
          List.of(output.layout()), output.ranges().get(taskIndex).range(), worker);
    }
    return placement.listPeers(
        Lists.transform(stage.plan.bucketSources(), BucketSource::layout),
        new BucketRange(taskIndex, taskIndex + 1),
        worker);
  }
}
