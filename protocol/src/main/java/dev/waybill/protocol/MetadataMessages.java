package dev.waybill.protocol;

import dev.waybill.metadata.LocationDelta;
import dev.waybill.metadata.LocationTable;
import dev.waybill.metadata.StageId;
import dev.waybill.metadata.WorkerEntry;
import dev.waybill.protocol.message.DirectoryEntry;
import dev.waybill.protocol.message.StoreOrigin;
import dev.waybill.protocol.message.TableDelta;
import dev.waybill.protocol.message.TableSnapshot;
import dev.waybill.protocol.message.WorkerDescription;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;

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
    var message =
        TableSnapshot.newBuilder()
            .setShuffleId(table.getShuffleId().value())
            .setVersion(table.getVersion())
            .setPartitionCount(table.getPartitionCount());
    table.getWorkers().forEach(worker -> message.addWorkers(encodeEntry(worker)));
    for (int mapIndex = 0; mapIndex < table.getMapCount(); mapIndex++) {
      message.addRecords(table.getRecord(mapIndex));
    }
    return message.build();
  }

  public static LocationTable decodeTable(
      TableSnapshot message, UnaryOperator<WorkerEntry> interner) {
    return new LocationTable(
        new StageId(message.getShuffleId()),
        message.getVersion(),
        message.getPartitionCount(),
        decodeEntries(message.getWorkersList(), interner),
        toIntArray(message.getRecordsList()));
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

  private static List<WorkerEntry> decodeEntries(
      List<DirectoryEntry> entries, UnaryOperator<WorkerEntry> interner) {
    return entries.stream().map(MetadataMessages::decodeEntry).map(interner).toList();
  }
}
