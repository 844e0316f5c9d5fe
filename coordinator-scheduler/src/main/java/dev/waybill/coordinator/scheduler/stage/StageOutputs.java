package dev.waybill.coordinator.scheduler.stage;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import dev.waybill.coordinator.planning.PartitionLayout;
import dev.waybill.coordinator.record.SavedResult;
import dev.waybill.coordinator.record.StageCheckpoint;
import dev.waybill.coordinator.scheduler.worker.PublishedTable;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.message.OutputUpload;
import dev.waybill.protocol.message.TaskReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accepted attempt of each task of a stage, and the table versions published from them. */
public final class StageOutputs {
  /** A stage stops uploading after this many failed reads, each of which costs a reader a retry. */
  private static final int MAX_STORE_FAILURE_COUNT = 3;

  /** An output that its writer still has, while its task runs again. */
  private record WithheldOutput(WorkerEntry writer, int attempt) {}

  private final StageId stageId;
  private final int partitionCount;
  private final @Nullable WorkerEntry[] writers;
  private final int[] attempts;

  /** The first table version that contains each output. */
  private final int[] firstVersions;

  private final NavigableMap<Integer, SavedResult.File> resultFiles = new TreeMap<>();
  private final Map<Integer, WithheldOutput> withheldOutputs = new LinkedHashMap<>();
  private final Map<Integer, Long> withholdMillisByWorkerId = new HashMap<>();

  /** The current outputs whose upload was requested, and those of them that the store has. */
  private final BitSet requestedTasks = new BitSet();

  private final BitSet storedTasks = new BitSet();

  private final UploadedObjects objects = new UploadedObjects();

  private int taskCount;
  private long scanCount;
  private int outputCount;
  private @Nullable PublishedTable publishedTable;
  private boolean isPublished;
  private int storeFailureCount;

  StageOutputs(StageId stageId, int taskCount, int partitionCount) {
    this.stageId = stageId;
    this.taskCount = taskCount;
    this.partitionCount = partitionCount;
    writers = new WorkerEntry[taskCount];
    attempts = new int[taskCount];
    firstVersions = new int[taskCount];
  }

  /** Accepts the outputs of a logged table, which replace those of a checkpoint. */
  void restoreTable(LocationTable table) {
    IntStream.range(0, taskCount).filter(this::hasOutput).forEach(this::removeOutput);
    for (int mapIndex = 0; mapIndex < taskCount; mapIndex++) {
      acceptOutput(mapIndex, table.getWorker(mapIndex), table.getAttempt(mapIndex));
    }
    publishedTable = PublishedTable.encodeTable(table, null);
    isPublished = true;
  }

  /** Accepts the outputs of {@code checkpoint} for which {@code writerLookup} finds the worker. */
  void restoreCheckpoint(
      StageCheckpoint checkpoint, IntFunction<@Nullable WorkerState> writerLookup) {
    Map<Integer, WorkerEntry> storeHolders =
        checkpoint.getStoreHoldersList().stream()
            .map(DurableState::decodeWorker)
            .collect(Collectors.toMap(WorkerEntry::workerId, holder -> holder));
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      int workerId = checkpoint.getWorkerIds(taskIndex);
      WorkerState worker = writerLookup.apply(workerId);
      WorkerEntry holder = worker == null ? storeHolders.get(workerId) : worker.entry;
      if (holder != null) {
        acceptOutput(taskIndex, holder, checkpoint.getAttempts(taskIndex));
        resultFiles.computeIfAbsent(taskIndex, checkpoint.getResultFilesByTaskMap()::get);
      }
    }
  }

  StageCheckpoint.Builder createCheckpoint() {
    var checkpoint =
        StageCheckpoint.newBuilder()
            .setStageId(stageId.value())
            .putAllResultFilesByTask(resultFiles);
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      WorkerEntry writer = writers[taskIndex];
      checkpoint
          .addWorkerIds(writer == null ? 0 : writer.workerId())
          .addAttempts(attempts[taskIndex]);
    }
    Arrays.stream(writers)
        .filter(holder -> holder != null && holder.isStoreHolder())
        .distinct()
        .map(DurableState::encodeWorker)
        .forEach(checkpoint::addStoreHolders);
    return checkpoint;
  }

  void acceptOutput(Attempt attempt, TaskReport.Success success) {
    acceptOutput(attempt.getTaskIndex(), attempt.worker().entry, attempt.id().attempt());
    if (success.getHasResultFile()) {
      resultFiles.put(
          attempt.getTaskIndex(),
          SavedResult.File.newBuilder()
              .setName(StoreKeys.getResultFileName(attempt.id()))
              .setSizeBytes(success.getOutputBytes())
              .setRowCount(success.getOutputRowCount())
              .build());
    }
  }

  private void acceptOutput(int taskIndex, WorkerEntry writer, int attempt) {
    if (hasOutput(taskIndex)) {
      throw new IllegalStateException(
          "Task %d of stage %s already has an output".formatted(taskIndex, stageId));
    }
    writers[taskIndex] = writer;
    attempts[taskIndex] = attempt;
    firstVersions[taskIndex] = getNextVersion();
    outputCount++;
    requestedTasks.set(taskIndex, writer.isStoreHolder());
    storedTasks.set(taskIndex, writer.isStoreHolder());
  }

  void removeOutput(int taskIndex) {
    writers[taskIndex] = null;
    requestedTasks.clear(taskIndex);
    storedTasks.clear(taskIndex);
    outputCount--;
    isPublished = false;
  }

  /** Returns the number of outputs whose upload was not requested. */
  public int countUploadCandidates() {
    return storeFailureCount >= MAX_STORE_FAILURE_COUNT
        ? 0
        : outputCount - requestedTasks.cardinality();
  }

  /**
   * Returns the requests for those outputs by the id of each selected worker, and records them as
   * requested.
   */
  public ListMultimap<Integer, OutputUpload.Builder> createUploadRequests(
      IntPredicate isSelectedWorkerId) {
    ListMultimap<Integer, Integer> tasksByWorkerId =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (int taskIndex = requestedTasks.nextClearBit(0);
        taskIndex < taskCount;
        taskIndex = requestedTasks.nextClearBit(taskIndex + 1)) {
      WorkerEntry writer = writers[taskIndex];
      if (writer != null && isSelectedWorkerId.test(writer.workerId())) {
        requestedTasks.set(taskIndex);
        tasksByWorkerId.put(writer.workerId(), taskIndex);
      }
    }
    ListMultimap<Integer, OutputUpload.Builder> requests =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (int workerId : tasksByWorkerId.keySet()) {
      for (List<Integer> taskIndexes : objects.groupOutputs(tasksByWorkerId.get(workerId))) {
        requests.put(
            workerId,
            OutputUpload.newBuilder()
                .setShuffleId(stageId.value())
                .addAllMapIndexes(taskIndexes)
                .addAllAttempts(Lists.transform(taskIndexes, index -> attempts[index])));
      }
    }
    return requests;
  }

  /** Records a durable upload. Readers use an object only if they need all of its outputs. */
  public void acceptUpload(int workerId, OutputUpload upload) {
    boolean isCurrent =
        IntStream.range(0, upload.getMapIndexesCount())
            .allMatch(index -> {
              WorkerEntry writer = writers[upload.getMapIndexes(index)];
              return writer != null
                  && writer.workerId() == workerId
                  && attempts[upload.getMapIndexes(index)] == upload.getAttempts(index);
            });
    if (isCurrent
        && storeFailureCount < MAX_STORE_FAILURE_COUNT
        && objects.tryAddObject(upload.getMapIndexesList())) {
      upload.getMapIndexesList().forEach(storedTasks::set);
    }
  }

  /**
   * Forgets all copies after a reader could not use one, because the others would probably fail
   * too. Returns the tasks whose outputs are only in the store.
   */
  public IntStream abandonCopies() {
    storeFailureCount++;
    forgetCopies();
    return findOutputsOn(holderId -> holderId < 0);
  }

  /**
   * Divides later uploads at the maps where the splits of {@code reader} start. Returns the tasks
   * whose outputs are only in an object that spans such a map.
   */
  IntStream divideUploads(PartitionLayout reader) {
    int[] mapStarts =
        IntStream.range(0, reader.getTaskCount())
            .map(index -> reader.getInput(index).mapStart())
            .filter(mapStart -> mapStart > 0)
            .toArray();
    if (mapStarts.length == 0) {
      return IntStream.empty();
    }
    objects.addSplits(mapStarts);
    forgetCopies();
    return findOutputsOn(holderId -> holderId < 0).filter(objects::isInSplitObject);
  }

  private void forgetCopies() {
    findOutputsOn(holderId -> holderId > 0)
        .forEach(taskIndex -> {
          requestedTasks.clear(taskIndex);
          storedTasks.clear(taskIndex);
        });
  }

  /** Allows new requests for the uploads whose replies were lost with a connection. */
  public void forgetUploadRequests(int workerId) {
    findOutputsOn(workerId).filter(index -> !storedTasks.get(index)).forEach(requestedTasks::clear);
  }

  /**
   * Makes the store the holder of the selected workers' uploaded outputs, and returns their count.
   */
  int moveOutputsToStore(IntPredicate isSelectedWorkerId, long nowMillis) {
    Map<WorkerEntry, WorkerEntry> holdersByWriter = new HashMap<>();
    int movedCount = 0;
    for (int taskIndex : storedTasks.stream().toArray()) {
      WorkerEntry writer = Objects.requireNonNull(writers[taskIndex]);
      if (!writer.isStoreHolder() && isSelectedWorkerId.test(writer.workerId())) {
        removeOutput(taskIndex);
        acceptOutput(
            taskIndex,
            holdersByWriter.computeIfAbsent(writer, WorkerEntry::toStoreHolder),
            attempts[taskIndex]);
        withholdMillisByWorkerId.put(writer.workerId(), nowMillis);
        movedCount++;
      }
    }
    return movedCount;
  }

  /** Remembers an output that is about to be removed, although its writer keeps it. */
  void withholdOutput(int taskIndex, long nowMillis) {
    WorkerEntry writer = Objects.requireNonNull(writers[taskIndex]);
    withheldOutputs.put(taskIndex, new WithheldOutput(writer, attempts[taskIndex]));
    withholdMillisByWorkerId.put(writer.workerId(), nowMillis);
  }

  /** Returns whether the task had a withheld output, which can then no longer be reinstated. */
  boolean forgetWithheldOutput(int taskIndex) {
    return withheldOutputs.remove(taskIndex) != null;
  }

  void forgetWithheldOutputs() {
    withheldOutputs.clear();
    withholdMillisByWorkerId.clear();
  }

  /** Accepts the withheld outputs of the selected workers again, and returns their tasks. */
  List<Integer> reinstateOutputs(IntPredicate isSelectedWorkerId) {
    List<Integer> taskIndexes = new ArrayList<>();
    withheldOutputs.forEach((taskIndex, output) -> {
      if (isSelectedWorkerId.test(output.writer().workerId())) {
        acceptOutput(taskIndex, output.writer(), output.attempt());
        taskIndexes.add(taskIndex);
      }
    });
    taskIndexes.forEach(withheldOutputs::remove);
    return taskIndexes;
  }

  /**
   * Returns whether a table from {@code timeMillis} names outputs that were withheld or moved
   * since.
   */
  public boolean wasWithheldSince(int workerId, long timeMillis) {
    return withholdMillisByWorkerId.getOrDefault(workerId, -1L) >= timeMillis;
  }

  /** Returns whether the task's output is both on its writer and in the store. */
  public boolean hasStoredCopy(int taskIndex) {
    return storedTasks.get(taskIndex)
        && !Objects.requireNonNull(writers[taskIndex]).isStoreHolder();
  }

  public boolean hasOutput(int taskIndex) {
    return writers[taskIndex] != null;
  }

  /** Returns the tasks whose output is on {@code workerId}. */
  public IntStream findOutputsOn(int workerId) {
    return findOutputsOn(writerId -> writerId == workerId);
  }

  public IntStream findOutputsOn(IntPredicate isSelectedWorkerId) {
    scanCount++;
    return IntStream.range(0, writers.length)
        .filter(
            index -> writers[index] != null && isSelectedWorkerId.test(writers[index].workerId()));
  }

  /** Returns the worker id of each output. */
  public IntStream streamHolderIds() {
    scanCount++;
    return Arrays.stream(writers).filter(Objects::nonNull).mapToInt(WorkerEntry::workerId);
  }

  /** Returns how often all outputs were searched, which must not happen once per message. */
  public long getScanCount() {
    return scanCount;
  }

  /** Returns whether version {@code tableVersion} contained the task's current output. */
  public boolean isOutputInVersion(int taskIndex, int tableVersion) {
    return firstVersions[taskIndex] <= tableVersion;
  }

  /** Omits the tasks from {@code newTaskCount} on, which exceed the stage's row limit. */
  void truncateTasks(int newTaskCount) {
    IntStream.range(newTaskCount, taskCount).filter(this::hasOutput).forEach(this::removeOutput);
    resultFiles.tailMap(newTaskCount).clear();
    taskCount = newTaskCount;
  }

  /** Returns the accepted result files in task order. */
  public List<SavedResult.File> getResultFiles() {
    return List.copyOf(resultFiles.values());
  }

  public int getTaskCount() {
    return taskCount;
  }

  public int getOutputCount() {
    return outputCount;
  }

  public boolean isComplete() {
    return outputCount == taskCount;
  }

  /** Returns whether the latest table version names exactly the current outputs. */
  public boolean isPublished() {
    return isPublished;
  }

  /** Creates the next table version from the complete outputs. */
  void publishTable() {
    LocationTable table =
        LocationTable.build(
            stageId,
            getNextVersion(),
            partitionCount,
            taskCount,
            index -> Objects.requireNonNull(writers[index]),
            index -> attempts[index]);
    publishedTable = PublishedTable.encodeTable(table, publishedTable);
    isPublished = true;
  }

  public boolean hasPublishedVersion() {
    return publishedTable != null;
  }

  public PublishedTable getPublishedTable() {
    return Objects.requireNonNull(publishedTable);
  }

  /** Returns the size of the arrays, the table and its frame. */
  public long getRetainedBytes() {
    long arrayBytes = (long) Integer.BYTES * writers.length;
    return 3 * arrayBytes
        + objects.getRetainedBytes()
        + (publishedTable == null
            ? 0
            : arrayBytes
                + publishedTable.snapshot().frame().length
                + publishedTable.compactSnapshot().frame().length);
  }

  private int getNextVersion() {
    return publishedTable == null ? 1 : publishedTable.locations().getVersion() + 1;
  }
}
