package dev.waybill.protocol;

import dev.waybill.metadata.LocationDelta;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.MetadataCache;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.message.DirectoryEntry;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.message.TableDelta;
import dev.waybill.protocol.message.TableSnapshot;
import dev.waybill.protocol.message.WorkerDescription;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Converts directory entries and location tables to and from their messages. */
public final class MetadataMessages {
  private MetadataMessages() {}

  public static StoreOrigin describeStore(String uri, Instant creationTime) {
    return StoreOrigin.newBuilder()
        .setUri(uri)
        .setCreationMillis(creationTime.toEpochMilli())
        .build();
  }

  public static WorkerDescription describeWorker(
      UUID incarnation, String host, int shufflePort, int slotCount) {
    return WorkerDescription.newBuilder()
        .setIncarnationHigh(incarnation.getMostSignificantBits())
        .setIncarnationLow(incarnation.getLeastSignificantBits())
        .setHost(host)
        .setShufflePort(shufflePort)
        .setSlotCount(slotCount)
        .build();
  }

  public static UUID decodeIncarnation(WorkerDescription worker) {
    return new UUID(worker.getIncarnationHigh(), worker.getIncarnationLow());
  }

  public static DirectoryEntry encodeEntry(WorkerEntry entry) {
    return DirectoryEntry.newBuilder()
        .setWorkerId(entry.workerId())
        .setWorker(
            describeWorker(
                entry.incarnation(), entry.host(), entry.shufflePort(), entry.slotCount()))
        .build();
  }

  public static WorkerEntry decodeEntry(DirectoryEntry entry) {
    WorkerDescription worker = entry.getWorker();
    return new WorkerEntry(
        entry.getWorkerId(),
        decodeIncarnation(worker),
        worker.getHost(),
        worker.getShufflePort(),
        worker.getSlotCount());
  }

  public static TableSnapshot encodeTable(LocationTable table) {
    TableSnapshot.Builder message = encodeHeader(table);
    table.getWorkers().forEach(worker -> message.addWorkers(encodeEntry(worker)));
    IntStream.range(0, table.getMapCount()).map(table::getRecord).forEach(message::addRecords);
    return message.build();
  }

  /** Encodes {@code table} for a worker that has all of its directory entries. */
  public static TableSnapshot encodeCompactTable(LocationTable table) {
    TableSnapshot.Builder message = encodeHeader(table);
    for (WorkerEntry worker : table.getWorkers()) {
      message.addWorkerIds(worker.workerId());
      if (worker.isStoreHolder()) {
        message.addWorkers(encodeEntry(worker));
      }
    }
    int[] runEnds =
        IntStream.rangeClosed(1, table.getMapCount())
            .filter(end ->
                end == table.getMapCount() || table.getRecord(end) != table.getRecord(end - 1))
            .toArray();
    if (2 * runEnds.length > table.getMapCount()) {
      IntStream.range(0, table.getMapCount()).map(table::getRecord).forEach(message::addRecords);
      return message.build();
    }
    int runStart = 0;
    for (int runEnd : runEnds) {
      message.addRecords(table.getRecord(runStart)).addRunLengths(runEnd - runStart);
      runStart = runEnd;
    }
    return message.build();
  }

  /** Decodes either encoding. The result is empty if {@code cache} lacks one of the entries. */
  public static Optional<LocationTable> resolveTable(TableSnapshot message, MetadataCache cache) {
    List<WorkerEntry> sentEntries = decodeEntries(message.getWorkersList(), cache::internEntry);
    if (message.getWorkerIdsCount() == 0) {
      return Optional.of(decodeTable(message, sentEntries));
    }
    Iterator<WorkerEntry> storeHolders = sentEntries.iterator();
    List<WorkerEntry> workers = new ArrayList<>();
    for (int workerId : message.getWorkerIdsList()) {
      WorkerEntry worker = workerId < 0 ? storeHolders.next() : cache.findEntry(workerId);
      if (worker == null) {
        return Optional.empty();
      }
      workers.add(worker);
    }
    return Optional.of(decodeTable(message, workers));
  }

  /** Decodes the result of {@link #encodeTable}. */
  public static LocationTable decodeTable(TableSnapshot message) {
    return decodeTable(message, decodeEntries(message.getWorkersList(), UnaryOperator.identity()));
  }

  public static TableDelta encodeDelta(LocationDelta delta) {
    var message =
        TableDelta.newBuilder()
            .setShuffleId(delta.shuffleId().value())
            .setBaseVersion(delta.baseVersion());
    delta.addedWorkers().forEach(worker -> message.addAddedWorkers(encodeEntry(worker)));
    Arrays.stream(delta.mapIndexes()).forEach(message::addMapIndexes);
    Arrays.stream(delta.workerIds()).forEach(message::addWorkerIds);
    Arrays.stream(delta.attempts()).forEach(message::addAttempts);
    return message.build();
  }

  public static LocationDelta decodeDelta(TableDelta message, UnaryOperator<WorkerEntry> interner) {
    return new LocationDelta(
        new StageId(message.getShuffleId()),
        message.getBaseVersion(),
        decodeEntries(message.getAddedWorkersList(), interner),
        toIntArray(message.getMapIndexesList()),
        toIntArray(message.getWorkerIdsList()),
        toIntArray(message.getAttemptsList()));
  }

  public static int[] toIntArray(List<Integer> values) {
    int[] array = new int[values.size()];
    Arrays.setAll(array, values::get);
    return array;
  }

  private static TableSnapshot.Builder encodeHeader(LocationTable table) {
    return TableSnapshot.newBuilder()
        .setShuffleId(table.getShuffleId().value())
        .setVersion(table.getVersion())
        .setPartitionCount(table.getPartitionCount());
  }

  private static LocationTable decodeTable(TableSnapshot message, List<WorkerEntry> workers) {
    int[] records =
        message.getRunLengthsCount() == 0
            ? toIntArray(message.getRecordsList())
            : IntStream.range(0, message.getRunLengthsCount())
                .flatMap(run ->
                    IntStream.range(0, message.getRunLengths(run))
                        .map(_ -> message.getRecords(run)))
                .toArray();
    return new LocationTable(
        new StageId(message.getShuffleId()),
        message.getVersion(),
        message.getPartitionCount(),
        workers,
        records);
  }

  private static List<WorkerEntry> decodeEntries(
      List<DirectoryEntry> entries, UnaryOperator<WorkerEntry> interner) {
    return entries.stream().map(MetadataMessages::decodeEntry).map(interner).toList();
  }
}
