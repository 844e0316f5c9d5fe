package dev.waybill.coordinator.log;

import com.google.common.primitives.Bytes;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.ByteReader;
import dev.waybill.common.io.LittleEndian;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A stored log entry or snapshot: format version, epoch, skipped count, index, records and a
 * CRC-32C.
 *
 * @param skippedCount the number of indexes directly before this entry that are not part of the log
 */
record LogObject(long epoch, int skippedCount, long index, List<byte[]> records) {
  private static final int FORMAT_VERSION = 8;

  /** The greatest entry in this order is the end of the log. */
  static final Comparator<LogObject> WRITE_ORDER =
      Comparator.comparingLong(LogObject::epoch).thenComparingLong(LogObject::index);

  LogObject(long epoch, long index, List<byte[]> records) {
    this(epoch, 0, index, records);
  }

  byte[] encode() {
    return Bytes.concat(encodeParts().toArray(byte[][]::new));
  }

  /** Returns the encoding in parts, which share the arrays of the records. */
  List<byte[]> encodeParts() {
    var header = new ByteOutput();
    header.writeInt(FORMAT_VERSION);
    header.writeInt(Math.toIntExact(epoch));
    header.writeInt(skippedCount);
    header.writeLong(index);
    List<byte[]> parts = new ArrayList<>(List.of(header.toByteArray()));
    for (byte[] record : records) {
      var length = new ByteOutput();
      length.writeVarLong(record.length);
      parts.add(length.toByteArray());
      parts.add(record);
    }
    var checksum = new CRC32C();
    parts.forEach(checksum::update);
    var trailer = new ByteOutput();
    trailer.writeInt((int) checksum.getValue());
    parts.add(trailer.toByteArray());
    return parts;
  }

  /** Returns the index of the entry that precedes this one in the log. */
  long getPreviousIndex() {
    return index - 1 - skippedCount;
  }

  static LogObject decode(byte[] bytes, long expectedIndex, String uri) {
    if (!hasValidChecksum(bytes)) {
      throw createCorruptionError(uri, "has a wrong checksum");
    }
    var input = new ByteReader(bytes, 0, bytes.length - Integer.BYTES);
    int formatVersion = input.readInt();
    if (formatVersion > FORMAT_VERSION) {
      throw new WaybillException(
          ErrorCode.UNSUPPORTED_FEATURE,
          "Log object %s has format version %d, which requires a later Waybill; this build reads up to %d"
              .formatted(uri, formatVersion, FORMAT_VERSION));
    }
    long epoch = input.readInt();
    int skippedCount = input.readInt();
    long index = input.readLong();
    if (index != expectedIndex) {
      throw createCorruptionError(uri, "has index %d; expected %d".formatted(index, expectedIndex));
    }
    List<byte[]> records = new ArrayList<>();
    while (input.getRemainingBytes() > 0) {
      records.add(input.readSizedBytes());
    }
    return new LogObject(epoch, skippedCount, index, records);
  }

  /**
   * Returns the records of consecutive {@code entries}. An entry that follows one of a later epoch
   * was never acknowledged: its writer was fenced, after the store had lost its previous entry.
   */
  static List<byte[]> concatenateRecords(List<LogObject> entries) {
    List<byte[]> records = new ArrayList<>();
    long latestEpoch = 0;
    for (LogObject entry : entries) {
      if (entry.epoch() >= latestEpoch) {
        latestEpoch = entry.epoch();
        records.addAll(entry.records());
      }
    }
    return records;
  }

  static boolean hasValidChecksum(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    return length > 0 && LittleEndian.getInt(bytes, length) == computeChecksum(bytes, length);
  }

  static WaybillException createCorruptionError(String uri, String problem) {
    return new WaybillException(ErrorCode.CORRUPT_FILE, "Log object " + uri + " " + problem);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
