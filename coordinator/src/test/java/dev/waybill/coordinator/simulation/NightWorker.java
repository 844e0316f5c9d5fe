package dev.waybill.coordinator.simulation;

import com.google.protobuf.ByteString;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.thread.TaskTimes;
import dev.waybill.coordinator.simulation.NightPlanner.StageSize;
import dev.waybill.metadata.FetchActivity;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.plan.bucket.MissingBucketException;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.protocol.AttemptId;
import dev.waybill.protocol.FetchRange;
import dev.waybill.protocol.TaskInput;
import dev.waybill.protocol.message.DiskStatus;
import dev.waybill.protocol.message.HeldBuckets;
import dev.waybill.protocol.worker.PartitionTotals;
import dev.waybill.protocol.worker.ResourceUsage;
import dev.waybill.protocol.worker.StageContext;
import dev.waybill.protocol.worker.TaskAssignment;
import dev.waybill.protocol.worker.TaskOutcome;
import dev.waybill.protocol.worker.WorkerBackend;
import dev.waybill.protocol.worker.WorkerProperties;
import dev.waybill.protocol.worker.WorkerSession;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A worker whose tasks compute nothing, and take the time and disk space of their stage's size. */
final class NightWorker implements WorkerBackend {
  /** An invented size may not make a single task large, which the planner prevents. */
  private static final int MIN_TASKS_PER_DISK = 20;

  private static final long OUTPUT_BYTES_PER_MILLISECOND = 100_000;
  private static final long ROW_GROUP_BYTES = 2 << 20;
  private static final long MAX_TASK_MILLIS = 5000;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long MAX_BLOCKING_MILLIS = 500;
  private static final long MAX_WAIT_MILLIS = 20_000;
  private static final long STORE_LATENCY_MILLIS = 100;
  private static final long UPLOAD_MILLIS_PER_OBJECT = 5;
  private static final long UPLOAD_BYTES_PER_MILLISECOND = 50_000;
  private static final double BUCKET_UPLOAD_VALUE = 20;

  /** What a new JVM loses on a real host, in its compilers and in code that is not compiled yet. */
  private static final long COMPILATION_MILLIS = 45_000;

  static final long MEMORY_BYTES_PER_SLOT = 800L << 20;

  /** What the workers of one cluster share. */
  static final class Records {
    final Map<StageId, StageSize> sizesByStage = new HashMap<>();
    final Map<StageId, Long> outputBytesByStage = new HashMap<>();
    final Map<StageId, BitSet> finishedTasksByStage = new HashMap<>();
    final Map<String, NightBuckets.Group> groupsByKey = new HashMap<>();

    /**
     * The most that a worker's shuffles and the buckets that it cannot evict have filled of its
     * disk.
     */
    double maxDiskShare;

    /** The parts of files that a worker read for the first time, whatever their columns. */
    long downloadedBytes;

    /**
     * Whether a download costs as much as an upload, and a new worker compiles
     * (journal/loss-cost.md).
     */
    boolean chargesRealCosts;

    /** The bucket entries that workers have copied from each other or from the store. */
    long copiedBytes;

    long uploadedBucketBytes;

    long taskMillis;

    /** The part of {@link #taskMillis} that computed an output or a bucket again. */
    long repeatedMillis;

    /** The time of the attempts that a lost source ended, and of the uploads of shuffles. */
    long restartedMillis;

    long uploadMillis;

    /** The parts of {@link #taskMillis} by the kind of stage, with repetitions apart. */
    final Map<String, Long> millisByKind = new TreeMap<>();

    final Set<UUID> lostIncarnations = new HashSet<>();
  }

  record Task(
      StageContext context, Map<PlanStageId, LocationTable> tables, TaskAssignment assignment) {}

  private record Upload(
      double value, long byteCount, boolean isBucket, CompletableFuture<Long> result) {}

  private final SimulatedCluster cluster;
  private final NightPlanner planner;
  private final Records records;
  private final SimulatedProcess process;
  private final WorkerSession session;
  private final UUID incarnation;
  private final int slotCount;
  private final long diskBytes;
  private final LinkedHashMap<AttemptId, Task> queuedTasks = new LinkedHashMap<>();
  private final Map<AttemptId, Task> runningTasks = new HashMap<>();
  private final Set<AttemptId> runningIds = runningTasks.keySet();

  private final Map<StageId, Long> bytesByStage = new HashMap<>();
  private final NightBuckets buckets;
  private final Map<String, BitSet> cachedRowGroupsByUri = new HashMap<>();
  private final NightInputs inputs;

  /** The lost source of each running attempt that waits. */
  private final Map<AttemptId, Integer> awaitedSourceIds = new HashMap<>();

  /** The processor time of uploads, by which the next task is delayed. */
  private long pendingUploadMillis;

  private final Queue<Upload> queuedUploads =
      new PriorityQueue<>(Comparator.comparingDouble(Upload::value).reversed());
  private boolean isUploading;
  private SimulatedNetwork.Endpoint endpoint;
  private long shuffleBytes;
  private long remainingCompilationMillis = COMPILATION_MILLIS;

  NightWorker(
      SimulatedCluster cluster,
      NightPlanner planner,
      Records records,
      int index,
      int slotCount,
      long diskBytes) {
    this.cluster = cluster;
    this.planner = planner;
    this.records = records;
    this.slotCount = slotCount;
    this.diskBytes = diskBytes;
    incarnation = new UUID(1, index);
    buckets = new NightBuckets(records.groupsByKey);
    inputs = new NightInputs(records.lostIncarnations);
    process = new SimulatedProcess(cluster.events, "worker-" + index);
    session =
        new WorkerSession(
            new WorkerProperties(
                process.host,
                9000,
                slotCount,
                slotCount * MEMORY_BYTES_PER_SLOT,
                cluster.buildId,
                index,
                "",
                index + 1,
                diskBytes),
            this,
            process);
    process.scheduleRepeatedly(WorkerSession.HEARTBEAT_INTERVAL_MILLIS, this::sendHeartbeat);
  }

  /** Ends the process, and loses its disk. */
  void kill() {
    records.lostIncarnations.add(incarnation);
    process.crash();
  }

  /** Drains the worker, and kills it when that is complete or after {@code noticeMillis}. */
  void drain(long noticeMillis) {
    var _ = session.startDraining().thenRun(() -> process.execute(this::kill));
    process.schedule(noticeMillis, this::kill);
  }

  @Override
  public UUID getIncarnation() {
    return incarnation;
  }

  @Override
  public void restartIncarnation() {
    cluster.events.checkInvariant(false, "%s was removed", process.host);
  }

  @Override
  public String readClusterId() {
    return SimulatedCluster.CLUSTER_ID;
  }

  @Override
  public void launchTasks(
      StageContext stage, Map<PlanStageId, LocationTable> inputTables, List<TaskAssignment> tasks) {
    tasks.forEach(task -> queuedTasks.put(task.id(), new Task(stage, inputTables, task)));
    startTasks();
  }

  @Override
  public void cancelTask(AttemptId id) {
    queuedTasks.remove(id);
    awaitedSourceIds.remove(id);
    runningIds.remove(id);
    process.execute(this::startTasks);
  }

  @Override
  public CompletableFuture<PartitionTotals> sealShuffle(
      StageId shuffleId, int[] mapIndexes, int[] attempts) {
    // The coordinator divides what no worker reports evenly.
    return CompletableFuture.completedFuture(new PartitionTotals(new long[1], new long[1]));
  }

  @Override
  public void finishStage(StageId stageId) {
    inputs.finishStage(stageId);
  }

  @Override
  public void followTables(Function<StageId, LocationTable> tableLookup) {
    inputs.latestTables = tableLookup;
  }

  @Override
  public FetchRange findLocalRange(StageId stageId, TaskInput task) {
    return inputs.getLocalRange(stageId);
  }

  @Override
  public CompletableFuture<Long> uploadOutputs(
      StageId shuffleId, int[] mapIndexes, int[] attempts, double value) {
    long byteCount = mapIndexes.length * records.outputBytesByStage.get(shuffleId);
    return submitUpload(value, byteCount, /* isBucket= */ false);
  }

  private CompletableFuture<Long> submitUpload(double value, long byteCount, boolean isBucket) {
    var upload = new Upload(value, byteCount, isBucket, new CompletableFuture<>());
    queuedUploads.add(upload);
    process.schedule(STORE_LATENCY_MILLIS, this::startUpload);
    return upload.result();
  }

  private void startUpload() {
    if (isUploading || queuedUploads.isEmpty()) {
      return;
    }
    Upload upload = queuedUploads.remove();
    long durationMillis =
        UPLOAD_MILLIS_PER_OBJECT + upload.byteCount() / UPLOAD_BYTES_PER_MILLISECOND;
    isUploading = true;
    pendingUploadMillis += runningIds.isEmpty() ? 0 : durationMillis;
    records.uploadMillis += upload.isBucket() ? 0 : durationMillis;
    records.uploadedBucketBytes += upload.isBucket() ? upload.byteCount() : 0;
    process.schedule(
        durationMillis,
        () -> {
          isUploading = false;
          upload.result().complete(upload.byteCount());
          startUpload();
        });
  }

  @Override
  public void releaseShuffle(StageId shuffleId) {
    shuffleBytes -= Objects.requireNonNullElse(bytesByStage.remove(shuffleId), 0L);
  }

  @Override
  public void disconnectWorker(WorkerEntry worker) {}

  @Override
  public CompletableFuture<Boolean> probePeer(WorkerEntry peer) {
    return CompletableFuture.completedFuture(
        !records.lostIncarnations.contains(peer.incarnation()));
  }

  @Override
  public FetchActivity pollFetchActivity() {
    return FetchActivity.NONE.withUnreachableSources(List.copyOf(awaitedSourceIds.values()));
  }

  @Override
  public ResourceUsage getResourceUsage() {
    return new ResourceUsage(
        0, shuffleBytes, shuffleBytes > diskBytes - getUnevictableBytes(), false, Map.of());
  }

  @Override
  public DiskStatus getDiskStatus() {
    return DiskStatus.newBuilder()
        .setLimitBytes(diskBytes)
        .setFreeBytes(diskBytes)
        .setUsedBytes(shuffleBytes + buckets.getCachedBytes())
        .setUnevictableBytes(getUnevictableBytes())
        .putAllPinnedBytesByLayout(buckets.getPinnedBytesByLayout())
        .build();
  }

  @Override
  public void pinLayouts(Set<String> layoutIds) {
    buckets.pinLayouts(layoutIds);
  }

  @Override
  public void pinHeldBuckets(HeldBuckets held) {
    buckets.pinHeldBuckets(
        held, byteCount -> submitUpload(BUCKET_UPLOAD_VALUE, byteCount, /* isBucket= */ true));
  }

  private long getUnevictableBytes() {
    return shuffleBytes
        + buckets.getPinnedBytesByLayout().values().stream().mapToLong(Long::longValue).sum();
  }

  private void sendHeartbeat() {
    if (endpoint == null || endpoint.isClosed()) {
      endpoint = cluster.network.connect(process, session, cluster.coordinators.getFirst());
    }
    session.sendHeartbeat();
  }

  /** While a task waits for a source, one of another stage starts on an additional thread. */
  private void startTasks() {
    while (hasIdleCore() && runningIds.size() < slotCount + Math.max(3, slotCount + 1)) {
      Task task = findStartableTask();
      if (task == null) {
        return;
      }
      queuedTasks.remove(task.assignment().id());
      runningTasks.put(task.assignment().id(), task);
      awaitSources(task, 0, 0);
    }
  }

  private Task findStartableTask() {
    return queuedTasks.values().stream()
        .filter(task ->
            awaitedSourceIds.keySet().stream()
                .noneMatch(id -> id.stageId().equals(task.context().stageId())))
        .findFirst()
        .orElse(null);
  }

  private boolean hasIdleCore() {
    return runningIds.size() - awaitedSourceIds.size() < slotCount;
  }

  private void awaitSources(Task task, long waitingMillis, long blockingMillis) {
    AttemptId id = task.assignment().id();
    if (!runningIds.contains(id)) {
      return;
    }
    TaskOutcome.FetchFailed failure = inputs.findFailure(task);
    if (failure == null && (waitingMillis == 0 || hasIdleCore())) {
      awaitedSourceIds.remove(id);
      computeTask(task);
      return;
    }
    if (failure != null
        && (blockingMillis >= MAX_BLOCKING_MILLIS || waitingMillis >= MAX_WAIT_MILLIS)) {
      failTask(task, failure);
      return;
    }
    if (failure != null) {
      awaitedSourceIds.put(id, failure.sourceWorkerId());
    }
    process.schedule(
        POLL_INTERVAL_MILLIS,
        () -> {
          boolean isBlocking = hasIdleCore() && findStartableTask() != null;
          awaitSources(
              task,
              waitingMillis + POLL_INTERVAL_MILLIS,
              blockingMillis + (isBlocking ? POLL_INTERVAL_MILLIS : 0));
        });
  }

  /** A task fetches during its first half. */
  private void computeTask(Task task) {
    List<String> missingKeys = buckets.findMissingGroupKeys(task);
    if (!missingKeys.isEmpty()) {
      var failure = new TaskOutcome.Failed(new MissingBucketException("simulated", missingKeys));
      process.schedule(
          STORE_LATENCY_MILLIS,
          () -> {
            if (runningIds.contains(task.assignment().id())) {
              failTask(task, failure);
            }
          });
      return;
    }
    StageContext context = task.context();
    StageSize size =
        records.sizesByStage.computeIfAbsent(
            context.stageId(), _ -> planner.getSize(context.stage()));
    double meanMillis =
        Math.min(MAX_TASK_MILLIS, size.taskNanos() / context.taskCount() / 1e6)
            + (double) computeTaskBytes(context, size) / OUTPUT_BYTES_PER_MILLISECOND;
    long computeMillis = (long) (cluster.events.random.nextDouble(0.7, 1.3) * meanMillis);
    NightBuckets.Copy copy = buckets.copyEntries(task);
    records.copiedBytes += copy.byteCount();
    long durationMillis =
        1
            + computeMillis
            + (records.chargesRealCosts
                ? chargeRealCosts(task, copy, computeMillis)
                : copy.durationMillis());
    recordDiskUse();
    long delayMillis = pendingUploadMillis + (inputs.readsStore(task) ? STORE_LATENCY_MILLIS : 0);
    pendingUploadMillis = 0;
    if (!records.lostIncarnations.isEmpty() && inputs.requiresFetch(task)) {
      process.schedule(
          durationMillis / 2,
          () -> {
            TaskOutcome.FetchFailed failure = inputs.findFailure(task);
            if (failure != null
                && runningIds.contains(task.assignment().id())
                && cluster.events.drawBoolean(NightInputs.computeRestartProbability(task))) {
              records.restartedMillis += durationMillis / 2;
              failTask(task, failure);
            }
          });
    }
    process.schedule(delayMillis + durationMillis, () -> finishTask(task, size, durationMillis));
  }

  /** Returns the time for the transfers of {@code task}, and for compiling its code. */
  private long chargeRealCosts(Task task, NightBuckets.Copy copy, long computeMillis) {
    long previousBytes = records.downloadedBytes;
    task.assignment().input().splits().forEach(this::downloadSplit);
    long compilationMillis = Math.min(computeMillis, remainingCompilationMillis);
    remainingCompilationMillis -= compilationMillis;
    return compilationMillis
        + (copy.byteCount() + records.downloadedBytes - previousBytes)
            / UPLOAD_BYTES_PER_MILLISECOND;
  }

  private void failTask(Task task, TaskOutcome failure) {
    runningIds.remove(task.assignment().id());
    awaitedSourceIds.remove(task.assignment().id());
    task.assignment().outcomeListener().accept(failure);
    startTasks();
  }

  private long computeTaskBytes(StageContext context, StageSize size) {
    return Math.min(
        diskBytes / MIN_TASKS_PER_DISK / slotCount,
        (long) (size.byteCount() / context.taskCount()));
  }

  private void finishTask(Task task, StageSize size, long durationMillis) {
    AttemptId id = task.assignment().id();
    if (!runningIds.remove(id)) {
      return;
    }
    inputs.completeFetch(task);
    StageContext context = task.context();
    long byteCount = computeTaskBytes(context, size);
    BitSet finishedTasks =
        records.finishedTasksByStage.computeIfAbsent(id.stageId(), _ -> new BitSet());
    boolean isRepeated = finishedTasks.get(id.taskIndex());
    finishedTasks.set(id.taskIndex());
    switch (context.stage().output()) {
      case StageOutput.Result _ -> {}
      case StageOutput.Cache output -> {
        boolean isCopy = context.stage().getInputIds().isEmpty();
        cluster.events.checkInvariant(
            buckets.getPinnedBytesByLayout().containsKey(output.layout().id()),
            "%s is not pinned",
            output.layout());
        isRepeated |= buckets.addEntries(output, id.taskIndex(), isCopy) && !isCopy;
      }
      default -> {
        bytesByStage.merge(id.stageId(), byteCount, Long::sum);
        records.outputBytesByStage.put(id.stageId(), byteCount);
        shuffleBytes += byteCount;
      }
    }
    task.assignment().input().splits().forEach(this::downloadSplit);
    records.taskMillis += durationMillis;
    records.repeatedMillis += isRepeated ? durationMillis : 0;
    records.millisByKind.merge(
        (isRepeated ? "repeated " : "") + describeKind(task), durationMillis, Long::sum);
    recordDiskUse();
    long nanos = TimeUnit.MILLISECONDS.toNanos(durationMillis);
    task.assignment()
        .outcomeListener()
        .accept(
            new TaskOutcome.Succeeded(
                (long) (size.rowCount() / context.taskCount()),
                byteCount,
                0,
                0,
                0,
                0,
                nanos,
                nanos,
                false,
                ByteString.EMPTY,
                List.of(),
                TaskTimes.NONE));
    startTasks();
  }

  /** Unpinned buckets fill the disk too, until they are evicted. */
  private void recordDiskUse() {
    buckets.evictEntries(diskBytes - shuffleBytes, runningTasks.values());
    long totalBytes = shuffleBytes + buckets.getCachedBytes();
    long byteCount = totalBytes > diskBytes ? totalBytes : getUnevictableBytes();
    records.maxDiskShare = Math.max(records.maxDiskShare, (double) byteCount / (double) diskBytes);
  }

  private static String describeKind(Task task) {
    Stage stage = task.context().stage();
    return switch (stage.output()) {
      case StageOutput.Cache _ -> task.tables().isEmpty() ? "copy" : "fill";
      case StageOutput.Buckets _ -> "fill";
      default -> {
        if (!Scan.findBucketSources(stage.root()).isEmpty()) {
          yield "bucket";
        }
        yield task.assignment().input().splits().isEmpty() ? "reduce" : "scan";
      }
    };
  }

  private void downloadSplit(FileSplit split) {
    BitSet cachedRowGroups = cachedRowGroupsByUri.computeIfAbsent(split.uri(), _ -> new BitSet());
    int previousCount = cachedRowGroups.cardinality();
    cachedRowGroups.set(
        (int) (split.offset() / ROW_GROUP_BYTES),
        (int) ((split.offset() + split.length()) / ROW_GROUP_BYTES));
    records.downloadedBytes += ROW_GROUP_BYTES * (cachedRowGroups.cardinality() - previousCount);
  }
}
