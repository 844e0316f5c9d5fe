package dev.waybill.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.thread.ThreadPools;
import dev.waybill.metadata.FetchActivity;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.MetadataMessages;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.TaskInput;
import dev.waybill.protocol.message.DiskStatus;
import dev.waybill.protocol.message.HeldBuckets;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.message.StoreToken;
import dev.waybill.protocol.worker.PartitionTotals;
import dev.waybill.protocol.worker.ResourceUsage;
import dev.waybill.protocol.worker.StageContext;
import dev.waybill.protocol.worker.TaskAssignment;
import dev.waybill.protocol.worker.TaskOutcome;
import dev.waybill.protocol.worker.WorkerBackend;
import dev.waybill.protocol.worker.WorkerSession;
import dev.waybill.shuffle.ShuffleService;
import dev.waybill.shuffle.SourceWaitPolicy;
import dev.waybill.shuffle.output.OutputSet;
import dev.waybill.storage.store.MountGuard;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.MetadataRequests;
import dev.waybill.worker.upload.OutputUploader;
import dev.waybill.worker.upload.UploadedOutputs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the leader's commands into attempts, which {@link TaskThreads} runs. */
final class TaskRunner implements WorkerBackend, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = ThreadPools.STOP_TIMEOUT.toSeconds();

  /** Waiting tasks are replaced only while operators hold less than this share of their memory. */
  private static final int SPARE_MEMORY_DIVISOR = 2;

  /** With this many queued tasks, the worker does not need its next launch at once. */
  private static final int LONG_QUEUE_TASKS_PER_THREAD = 16;

  /**
   * The leader queues more tasks that read buckets only while it expects them to last long enough.
   */
  private static final int LONG_QUEUE_BUCKET_TASKS_PER_THREAD = 3;

  private final TaskEnvironment environment;
  private final ShuffleService shuffle;
  private final int threadCount;
  private final TaskThreads threads;

  private final SourceWaits sourceWaits;
  private final OutputUploader outputUploader;
  private final UploadedOutputs uploadedOutputs;
  private final OutcomeBatcher outcomes = new OutcomeBatcher();
  private final ThreadCpuMeter cpuMeter = new ThreadCpuMeter();
  private final Map<StageId, RunningStage> stages = new ConcurrentHashMap<>();

  /** The queued and running attempts, whose number the leader bounds. */
  private final Map<AttemptId, TaskAttempt> attempts = new ConcurrentHashMap<>();

  private volatile @Nullable MountGuard mountGuard;

  TaskRunner(TaskEnvironment environment, int threadCount) {
    this.environment = environment;
    this.threadCount = threadCount;
    this.shuffle = environment.shuffle();

    MemoryPool pool = environment.memoryPool();
    this.threads =
        new TaskThreads(
            threadCount,
            () -> pool.getReservedBytes() < pool.getLimitBytes() / SPARE_MEMORY_DIVISOR);
    sourceWaits = new SourceWaits(threads::isQueueBlockedDuringWait);
    outputUploader = new OutputUploader(environment.store(), shuffle, environment.uploader());
    uploadedOutputs = new UploadedOutputs(environment.store());
    shuffle.getSourceResolver().attachStore(uploadedOutputs::createSource);
  }

  @Override
  public UUID getIncarnation() {
    return shuffle.getStore().getIncarnation();
  }

  @Override
  public void restartIncarnation() {
    shuffle.restartIncarnation();
  }

  @Override
  public String readClusterId() {
    ObjectStore store = environment.store();
    String clusterId =
        store.readObject(StoreKeys.CLUSTER_ID).map(bytes -> new String(bytes, UTF_8)).orElse("");
    if (!clusterId.isEmpty() && mountGuard == null) {
      mountGuard = MountGuard.open(store, StoreKeys.CLUSTER_ID, clusterId);
    }
    return clusterId;
  }

  @Override
  public StoreOrigin readStoreOrigin() {
    return MountGuard.findCreationTime(environment.store(), StoreKeys.CLUSTER_ID)
        .map(time -> MetadataMessages.describeStore(environment.store().getUri(), time))
        .orElse(StoreOrigin.getDefaultInstance());
  }

  @Override
  public boolean hasStoreToken(StoreToken token) {
    return environment
        .store()
        .readObject(token.getKey())
        .map(ByteString::copyFrom)
        .filter(token.getContent()::equals)
        .isPresent();
  }

  @Override
  public void launchTasks(
      StageContext context,
      Map<PlanStageId, LocationTable> inputTables,
      List<TaskAssignment> tasks) {
    environment.directories().getDiskSpace().assignStage(context.stageId(), context.queryId());
    RunningStage stage =
        stages.computeIfAbsent(context.stageId(), _ -> new RunningStage(context, shuffle));
    // The first task of a shared fetch starts early, so that fetching and computing overlap.
    List<TaskThreads.Task> orderedAttempts = new ArrayList<>();
    Deque<List<TaskThreads.Task>> deferredGroups = new ArrayDeque<>();
    Map<ShuffleRead, SharedFetches.Range> previousRanges = Map.of();
    for (TaskAssignment task : tasks) {
      Map<ShuffleRead, SharedFetches.Range> ranges = stage.joinSharedFetches(task, inputTables);
      TaskThreads.Task attempt =
          createAttempt(
              stage, task, new TaskInputReader(shuffle, stage, inputTables, task.input(), ranges));
      if (!ranges.isEmpty() && ranges.equals(previousRanges)) {
        deferredGroups.getLast().add(attempt);
      } else {
        while (deferredGroups.size() > (ranges.isEmpty() ? 0 : threadCount / 2)) {
          orderedAttempts.addAll(deferredGroups.removeFirst());
        }
        orderedAttempts.add(attempt);
        deferredGroups.addLast(new ArrayList<>());
      }
      previousRanges = ranges;
    }
    deferredGroups.forEach(orderedAttempts::addAll);
    if (stage.readsBuckets()) {
      threads.submitBucketTasks(context.queryId(), orderedAttempts);
    } else {
      threads.submitTasks(context.queryId(), orderedAttempts);
    }
  }

  @Override
  public void cancelTask(AttemptId id) {
    TaskAttempt attempt = attempts.get(id);
    if (attempt != null) {
      attempt.cancel();
    }
  }

  @Override
  public CompletableFuture<PartitionTotals> sealShuffle(
      StageId shuffleId, int[] mapIndexes, int[] attempts) {
    return shuffle.computeTotals(
        OutputSet.of(getIncarnation(), shuffleId, mapIndexes, attempts), PartitionTotals::new);
  }

  @Override
  public CompletableFuture<Long> uploadOutputs(
      StageId shuffleId, int[] mapIndexes, int[] attempts, double value) {
    // A directory store may share the disk, and then the copy would take the space of needed files.
    if (!ObjectStores.isRemote(environment.store().getUri())
        && environment.directories().isSpaceLow()) {
      return CompletableFuture.failedFuture(
          new WaybillException(ErrorCode.DISK_FULL, "No copy is written beside a low disk"));
    }
    return outputUploader.uploadOutputs(
        OutputSet.of(getIncarnation(), shuffleId, mapIndexes, attempts), value);
  }

  @Override
  public void followTables(Function<StageId, @Nullable LocationTable> tableLookup) {
    shuffle.getSourceResolver().followTables(tableLookup);
  }

  @Override
  public FetchRange findLocalRange(StageId stageId, TaskInput task) {
    RunningStage stage = stages.get(stageId);
    return stage == null ? FetchRange.EMPTY : stage.findLocalRange(task);
  }

  @Override
  public void finishStage(StageId stageId) {
    RunningStage stage = stages.remove(stageId);
    if (stage != null) {
      stage.release();
    }
    if (stages.isEmpty()) {
      environment.frameCache().clear();
    }
  }

  @Override
  public void releaseShuffle(StageId shuffleId) {
    shuffle.getStore().releaseShuffle(shuffleId);
    outputUploader.cancelUploads(shuffleId);
    environment.directories().getDiskSpace().forgetStage(shuffleId);
  }

  @Override
  public void disconnectWorker(WorkerEntry worker) {
    shuffle.disconnectWorker(worker);
  }

  @Override
  public CompletableFuture<Boolean> probePeer(WorkerEntry peer) {
    return shuffle.probePeer(peer);
  }

  @Override
  public CompletableFuture<byte[]> serveIndexRequest(byte[] request) {
    return MetadataRequests.startRequest(request);
  }

  @Override
  public FetchActivity pollFetchActivity() {
    FetchActivity activity = sourceWaits.reportSources(shuffle.pollFetchActivity());
    // A slow source costs nothing while other tasks use the slots.
    return threads.hasIdleSlot() ? activity : activity.withoutBusySources();
  }

  @Override
  public DiskStatus getDiskStatus() {
    return environment.directories().describeSpace(environment.cache()).toBuilder()
        .setUploadedBytes(environment.heldEntries().getUploadedBytes())
        .setDownloadedBytes(environment.heldEntries().getDownloadedBytes())
        .build();
  }

  @Override
  public void pinHeldBuckets(HeldBuckets held) {
    environment.heldEntries().holdEntries(held);
  }

  @Override
  public void pinLayouts(Set<String> layoutIds) {
    environment.heldEntries().pinLayouts(layoutIds);
  }

  @Override
  public ResourceUsage getResourceUsage() {
    DataDirectories directories = environment.directories();
    return new ResourceUsage(
        environment.memoryPool().getReservedBytes(),
        directories.getDiskSpace().getUsedBytes(),
        directories.isSpaceLow(),
        directories.getDiskSpace().isLimitedByOtherFiles(),
        directories.getDiskSpace().getShortage());
  }

  @Override
  public List<Long> measureCpuMillis() {
    return cpuMeter.measureCpuMillis();
  }

  @Override
  public Map<AttemptId, TaskOutcome.Succeeded> measureRunningTasks() {
    Map<AttemptId, TaskOutcome.Succeeded> measurements = new HashMap<>();
    attempts.forEach((id, attempt) ->
        attempt
            .measureProgress()
            .filter(counters ->
                TimeUnit.NANOSECONDS.toMillis(counters.elapsedNanos())
                    >= WorkerSession.HEARTBEAT_INTERVAL_MILLIS)
            .ifPresent(counters -> measurements.put(id, counters)));
    return measurements;
  }

  @Override
  public void close() {
    attempts.values().forEach(TaskAttempt::cancel);
    stages.keySet().forEach(this::finishStage);

    try {
      if (!threads.awaitShutdown(Duration.ofSeconds(SHUTDOWN_TIMEOUT_SECONDS))) {
        LOGGER.warn(
            "{} canceled attempts did not stop within {} s",
            attempts.size(),
            SHUTDOWN_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    uploadedOutputs.close();
    Optional.ofNullable(mountGuard).ifPresent(MountGuard::close);
  }

  private TaskThreads.Task createAttempt(
      RunningStage stage, TaskAssignment task, TaskInputReader inputs) {
    var attempt = new TaskAttempt(environment, stage, task, inputs);
    attempts.put(task.id(), attempt);
    SourceWaits.Policy waitPolicy =
        sourceWaits.createPolicy(
            () -> attempt.measureProgress().map(TaskOutcome.Succeeded::cpuNanos).orElse(0L));
    return new TaskThreads.Task() {
      @Override
      public void run(boolean hasSlot) {
        ScopedValue.where(SourceWaitPolicy.CURRENT, waitPolicy)
            .run(() -> runAttempt(stage, task, attempt, hasSlot));
      }

      @Override
      public void preempt() {
        attempt.preempt();
      }

      @Override
      public StageId findStageId() {
        return task.id().stageId();
      }

      @Override
      public boolean awaitsLostSource() {
        return waitPolicy.isWaiting();
      }
    };
  }

  private void runAttempt(
      RunningStage stage, TaskAssignment task, TaskAttempt attempt, boolean hasSlot) {
    TaskOutcome outcome = attempt.runToCompletion(hasSlot);
    attempts.remove(task.id());
    int longQueueSize =
        threadCount
            * (stage.readsBuckets()
                ? LONG_QUEUE_BUCKET_TASKS_PER_THREAD
                : LONG_QUEUE_TASKS_PER_THREAD);
    outcomes.addReport(
        () -> task.outcomeListener().accept(outcome),
        outcome instanceof TaskOutcome.Succeeded && attempts.size() > longQueueSize);
  }
}
