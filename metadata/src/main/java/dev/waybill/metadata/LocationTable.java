package dev.waybill.metadata;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An immutable version of the locations of one shuffle: four bytes per map output, whatever the
 * partition count. A table names exactly one attempt of every map. It cannot represent a lost
 * output, so the next version exists only after recomputation.
 */
public final class LocationTable {
  private static final int WORKER_INDEX_BITS = 14;

  public static final int MAX_WORKER_COUNT = 1 << WORKER_INDEX_BITS;
  public static final int MAX_ATTEMPT = (1 << (Integer.SIZE - WORKER_INDEX_BITS)) - 1;

  private final StageId shuffleId;
  private final int version;
  private final int partitionCount;
  private final List<WorkerEntry> workers;
  private final int[] records;

  /** Takes ownership of {@code records}, whose low bits are indexes into {@code workers}. */
  public LocationTable(
      StageId shuffleId,
      int version,
      int partitionCount,
      List<WorkerEntry> workers,
      int[] records) {
    this.shuffleId = shuffleId;
    this.version = version;
    this.partitionCount = partitionCount;
    this.workers = List.copyOf(workers);
    this.records = records;
    if (workers.stream().mapToInt(WorkerEntry::workerId).distinct().count() != workers.size()) {
      throw new IllegalArgumentException(
          "The table of shuffle " + shuffleId + " repeats a worker id");
    }
    for (int mapIndex = 0; mapIndex < records.length; mapIndex++) {
      Objects.checkIndex(getWorkerIndex(mapIndex), workers.size());
    }
  }

  /** Builds a table whose dictionary holds only the referenced workers. */
  public static LocationTable build(
      StageId shuffleId,
      int version,
      int partitionCount,
      int mapCount,
      IntFunction<WorkerEntry> workerOfMap,
      IntUnaryOperator attemptOfMap) {
    List<WorkerEntry> workers = new ArrayList<>();
    Map<Integer, Integer> indexesByWorkerId = new HashMap<>();
    int[] records = new int[mapCount];
    for (int mapIndex = 0; mapIndex < mapCount; mapIndex++) {
      WorkerEntry worker = workerOfMap.apply(mapIndex);
      int workerIndex = indexesByWorkerId.computeIfAbsent(worker.workerId(), _ -> workers.size());
      if (workerIndex == workers.size()) {
        workers.add(worker);
      }
      int attempt = Objects.checkIndex(attemptOfMap.applyAsInt(mapIndex), MAX_ATTEMPT + 1);
      records[mapIndex] =
          (attempt << WORKER_INDEX_BITS) | Objects.checkIndex(workerIndex, MAX_WORKER_COUNT);
    }
    return new LocationTable(shuffleId, version, partitionCount, workers, records);
  }

  public StageId getShuffleId() {
    return shuffleId;
  }

  public int getVersion() {
    return version;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public int getMapCount() {
    return records.length;
  }

  /** Returns the dictionary of referenced workers. */
  public List<WorkerEntry> getWorkers() {
    return workers;
  }

  public WorkerEntry getWorker(int mapIndex) {
    return workers.get(getWorkerIndex(mapIndex));
  }

  public int getAttempt(int mapIndex) {
    return records[mapIndex] >>> WORKER_INDEX_BITS;
  }

  /** Returns the packed attempt and dictionary index of {@code mapIndex}. */
  public int getRecord(int mapIndex) {
    return records[mapIndex];
  }

  /** Groups all outputs by worker in O(M + W). Callers cache the result per table version. */
  public List<OutputSource> getSources() {
    return getSources(0, records.length);
  }

  /** Groups the outputs of the maps in {@code [mapStart, mapEnd)} by worker. */
  public List<OutputSource> getSources(int mapStart, int mapEnd) {
    return getSources(IntStream.range(mapStart, mapEnd).toArray());
  }

  /** Groups the outputs of the ascending {@code mapIndexes} by worker. */
  public List<OutputSource> getSources(int[] mapIndexes) {
    int[] outputCounts = new int[workers.size()];
    for (int mapIndex : mapIndexes) {
      outputCounts[getWorkerIndex(mapIndex)]++;
    }
    List<OutputSource> sources = new ArrayList<>();
    for (int workerIndex = 0; workerIndex < outputCounts.length; workerIndex++) {
      int outputCount = outputCounts[workerIndex];
      sources.add(
          new OutputSource(workers.get(workerIndex), new int[outputCount], new int[outputCount]));
    }
    for (int index = mapIndexes.length - 1; index >= 0; index--) {
      int mapIndex = mapIndexes[index];
      int workerIndex = getWorkerIndex(mapIndex);
      int outputIndex = --outputCounts[workerIndex];
      sources.get(workerIndex).mapIndexes()[outputIndex] = mapIndex;
      sources.get(workerIndex).attempts()[outputIndex] = getAttempt(mapIndex);
    }
    sources.removeIf(source -> source.mapIndexes().length == 0);
    return sources;
  }

  /** Returns the delta from this table to its successor {@code next}. */
  public LocationDelta computeDelta(LocationTable next) {
    int[] mapIndexes =
        IntStream.range(0, records.length)
            .filter(index ->
                getWorker(index).workerId() != next.getWorker(index).workerId()
                    || getAttempt(index) != next.getAttempt(index))
            .toArray();
    Set<WorkerEntry> knownWorkers = new HashSet<>(workers);
    return new LocationDelta(
        shuffleId,
        version,
        next.workers.stream().filter(worker -> !knownWorkers.contains(worker)).toList(),
        mapIndexes,
        Arrays.stream(mapIndexes).map(index -> next.getWorker(index).workerId()).toArray(),
        Arrays.stream(mapIndexes).map(next::getAttempt).toArray());
  }

  /** Returns the successor of this table, which must be the base of {@code delta}. */
  public LocationTable applyDelta(LocationDelta delta) {
    if (!delta.shuffleId().equals(shuffleId) || delta.baseVersion() != version) {
      throw new IllegalArgumentException(
          "A delta for shuffle %s version %d does not apply to shuffle %s version %d"
              .formatted(delta.shuffleId(), delta.baseVersion(), shuffleId, version));
    }
    Map<Integer, WorkerEntry> workersById =
        Stream.concat(workers.stream(), delta.addedWorkers().stream())
            .collect(Collectors.toMap(WorkerEntry::workerId, Function.identity()));
    WorkerEntry[] writers = new WorkerEntry[records.length];
    int[] attempts = new int[records.length];
    Arrays.setAll(writers, this::getWorker);
    Arrays.setAll(attempts, this::getAttempt);
    for (int changeIndex = 0; changeIndex < delta.mapIndexes().length; changeIndex++) {
      int workerId = delta.workerIds()[changeIndex];
      WorkerEntry writer = workersById.get(workerId);
      if (writer == null) {
        throw new IllegalArgumentException("The delta references the unknown workerId " + workerId);
      }
      writers[delta.mapIndexes()[changeIndex]] = writer;
      attempts[delta.mapIndexes()[changeIndex]] = delta.attempts()[changeIndex];
    }
    return build(
        shuffleId,
        version + 1,
        partitionCount,
        records.length,
        index -> writers[index],
        index -> attempts[index]);
  }

  private int getWorkerIndex(int mapIndex) {
    return records[mapIndex] & (MAX_WORKER_COUNT - 1);
  }
}
