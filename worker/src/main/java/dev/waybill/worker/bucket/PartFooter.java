package dev.waybill.worker.bucket;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * The last frame of a part, from which a reader learns the pages and the bounds of the values
 * without reading a column. It has the row count of each slice, then two bounds per column.
 */
final class PartFooter {
  private static final int BOUNDS_BYTES = 2 * Long.BYTES;

  private final byte[] data;
  private final int sliceCount;

  PartFooter(byte[] data, int sliceCount) {
    this.data = data;
    this.sliceCount = sliceCount;
  }

  /** An element of {@code bounds} is null for a column without them. */
  static void writeFooter(int[] rowCounts, @Nullable LongVector[] bounds, ByteOutput output) {
    for (int rowCount : rowCounts) {
      output.writeInt(rowCount);
    }
    for (LongVector range : bounds) {
      output.writeLong(range == null ? Long.MAX_VALUE : range.values()[0]);
      output.writeLong(range == null ? Long.MIN_VALUE : range.values()[1]);
    }
  }

  /** Returns the rows of the next page of a frame, so that its pages have similar sizes. */
  static int computePageRowCount(int remainingRowCount) {
    return Math.ceilDiv(remainingRowCount, Math.ceilDiv(remainingRowCount, Batch.MAX_ROW_COUNT));
  }

  int getRowCount(int sliceIndex) {
    return LittleEndian.getInt(data, sliceIndex * Integer.BYTES);
  }

  @Nullable LongVector getBounds(int columnIndex) {
    int offset = sliceCount * Integer.BYTES + columnIndex * BOUNDS_BYTES;
    long minimum = LittleEndian.getLong(data, offset);
    long maximum = LittleEndian.getLong(data, offset + Long.BYTES);
    return minimum > maximum ? null : new LongVector(new long[] {minimum, maximum}, null);
  }
}
