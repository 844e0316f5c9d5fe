package dev.waybill.protocol.worker;

import dev.waybill.protocol.message.SealReply;
import java.util.Arrays;

/** The rows and encoded bytes in each partition of a set of map outputs. */
public record PartitionTotals(long[] rowCounts, long[] byteCounts) {
  private static final int MAX_RANGE_COUNT = 2048;

  /** Combines adjacent small partitions of a wide shuffle, so that a reply's size is bounded. */
  public SealReply.Builder encodeReply() {
    long totalWeight = Arrays.stream(rowCounts).sum() + Arrays.stream(byteCounts).sum();
    // Any two adjacent ranges together exceed this weight.
    long maxRangeWeight =
        rowCounts.length <= MAX_RANGE_COUNT ? 0 : 2 * totalWeight / MAX_RANGE_COUNT;
    var reply = SealReply.newBuilder();
    int rangeEnd = 0;
    while (rangeEnd < rowCounts.length) {
      int rangeStart = rangeEnd;
      long rowCount = 0;
      long byteCount = 0;
      do {
        rowCount += rowCounts[rangeEnd];
        byteCount += byteCounts[rangeEnd];
        rangeEnd++;
      } while (rangeEnd < rowCounts.length
          && rowCount + byteCount + rowCounts[rangeEnd] + byteCounts[rangeEnd] <= maxRangeWeight);
      reply.addRangeLengths(rangeEnd - rangeStart).addRowCounts(rowCount).addByteCounts(byteCount);
    }
    return reply;
  }
}
