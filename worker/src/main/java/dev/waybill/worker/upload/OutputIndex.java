package dev.waybill.worker.upload;

import com.google.common.collect.Lists;
import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.shuffle.page.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The end of an object with uploaded map outputs. The object starts with their rows, as adjacent
 * {@link Chunk}s in ascending partition order, of which no two have the same row.
 *
 * <pre>
 * int checksum, int version, the writer's incarnation, int outputCount, int chunkCount
 * per output: long outputId
 * per chunk: int partitionStart, int partitionEnd, int byteLength, int headerChecksum
 * int the length of the index, including this field
 * </pre>
 */
record OutputIndex(UUID incarnation, List<Long> outputIds, List<Entry> entries) {
  private static final int VERSION = 1;
  private static final int FIXED_BYTES = 5 * Integer.BYTES + 2 * Long.BYTES;
  private static final int ENTRY_BYTES = 4 * Integer.BYTES;

  /** One chunk. {@code headerChecksum} distinguishes it from the other chunks of its partition. */
  record Entry(
      int partitionStart, int partitionEnd, long offset, int byteLength, int headerChecksum) {}

  byte[] encodeIndex() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            FIXED_BYTES + outputIds.size() * Long.BYTES + entries.size() * ENTRY_BYTES);
    buffer.putInt(0).putInt(VERSION);
    buffer
        .putLong(incarnation.getMostSignificantBits())
        .putLong(incarnation.getLeastSignificantBits());
    buffer.putInt(outputIds.size()).putInt(entries.size());
    outputIds.forEach(buffer::putLong);
    for (Entry entry : entries) {
      buffer.putInt(entry.partitionStart()).putInt(entry.partitionEnd());
      buffer.putInt(entry.byteLength()).putInt(entry.headerChecksum());
    }
    byte[] bytes = buffer.putInt(buffer.capacity()).array();
    Checksums.writeChecksum(bytes, 0, bytes.length, 0);
    return bytes;
  }

  /** Returns the length of the index of an object that ends with {@code tail}. */
  static int decodeLength(byte[] tail, long objectSize) {
    int length =
        tail.length < FIXED_BYTES ? 0 : ByteBuffer.wrap(tail).getInt(tail.length - Integer.BYTES);
    if (length < FIXED_BYTES || length > objectSize) {
      throw new CorruptPageException(
          "An object of %d bytes declares an index of %d bytes".formatted(objectSize, length));
    }
    return length;
  }

  static OutputIndex decodeIndex(byte[] bytes) {
    Checksums.verifyChecksum(bytes, 0, bytes.length, 0, "stored index");
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(Integer.BYTES);
    int version = buffer.getInt();
    if (version != VERSION) {
      throw new CorruptPageException(
          "An output index has the version %d; expected %d".formatted(version, VERSION));
    }
    var incarnation = new UUID(buffer.getLong(), buffer.getLong());
    int outputCount = buffer.getInt();
    int chunkCount = buffer.getInt();
    List<Long> outputIds = Stream.generate(buffer::getLong).limit(outputCount).toList();
    List<Entry> entries = new ArrayList<>();
    for (long offset = 0; entries.size() < chunkCount; offset += entries.getLast().byteLength()) {
      entries.add(
          new Entry(buffer.getInt(), buffer.getInt(), offset, buffer.getInt(), buffer.getInt()));
    }
    return new OutputIndex(incarnation, outputIds, entries);
  }

  /** Returns the chunks that have rows of the partitions {@code [start, end)}. */
  List<Entry> findEntries(int start, int end) {
    return entries.subList(
        countEntries(entry -> entry.partitionEnd() <= start),
        countEntries(entry -> entry.partitionStart() < end));
  }

  /** Returns the length of the prefix of the entries for which {@code isInPrefix} holds. */
  private int countEntries(Predicate<Entry> isInPrefix) {
    return ~Collections.binarySearch(
        Lists.transform(entries, entry -> isInPrefix.test(entry) ? -1 : 1), 0);
  }
}
