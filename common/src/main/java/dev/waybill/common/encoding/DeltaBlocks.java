package dev.waybill.common.encoding;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;

/**
 * A {@link BitPacking} block for values that mostly ascend. It is {@link #MARKER}, a width, a base,
 * and a block of the difference between each value and its predecessor, or the base. Differences
 * wrap at the width, so a descent is only a large step.
 */
final class DeltaBlocks {
  /** Replaces the width byte. */
  static final byte MARKER = Byte.MIN_VALUE + 2;

  private static final int DIFFERENCES_OFFSET = 2 + Long.BYTES;

  private DeltaBlocks() {}

  /**
   * Appends the header for {@code values[start, start + count)}, which exceed {@code base} by at
   * most {@code width} bits. The caller appends the block of {@code differences[0, count)}.
   */
  static void startBlock(
      long[] values,
      int start,
      int count,
      long base,
      int width,
      long[] differences,
      ByteOutput output) {
    output.writeByte(MARKER);
    output.writeByte(width);
    output.writeLong(base);
    long mask = BitPacking.getMask(width);
    long previous = base;
    for (int index = 0; index < count; index++) {
      long value = values[start + index];
      differences[index] = (value - previous) & mask;
      previous = value;
    }
  }

  static void unpackValues(
      byte[] data, int offset, int start, int count, long[] target, int targetOffset) {
    long sum = 0;
    // The target range is the scratch space for the differences that precede it.
    for (int index = 0; index < start; index += count) {
      int length = Math.min(count, start - index);
      BitPacking.unpackValues(
          data, offset + DIFFERENCES_OFFSET, index, length, target, targetOffset);
      for (int position = targetOffset; position < targetOffset + length; position++) {
        sum += target[position];
      }
    }
    BitPacking.unpackValues(data, offset + DIFFERENCES_OFFSET, start, count, target, targetOffset);
    long mask = BitPacking.getMask(data[offset + 1]);
    long base = LittleEndian.getLong(data, offset + 2);
    for (int index = targetOffset; index < targetOffset + count; index++) {
      sum += target[index];
      target[index] = base + (sum & mask);
    }
  }

  static int skipBlock(byte[] data, int offset, int count) {
    return BitPacking.skipBlock(data, offset + DIFFERENCES_OFFSET, count);
  }
}
