package dev.waybill.shuffle.page;

import dev.waybill.common.encoding.BitPacking;
import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;

/**
 * The layout of a shuffle page, which holds the rows of a contiguous partition range in ascending
 * partition order.
 *
 * <pre>
 * int checksum, int byteLength, int firstPartition, int lastPartition
 * if they differ: int blockCount, packed partition of each block, packed end row of each block
 * the rows, as one page of PageEncoder
 * </pre>
 */
public final class ShufflePage {
  /** A block with this many rows has its own pages, unless it belongs to a page group. */
  public static final int LARGE_BLOCK_ROWS = 64;

  /** Smaller blocks share a page of about this many rows. */
  public static final int SHARED_PAGE_ROWS = 256;

  private static final int LENGTH_OFFSET = 4;
  private static final int FIRST_PARTITION_OFFSET = 8;
  private static final int LAST_PARTITION_OFFSET = 12;
  static final int HEADER_BYTES = 16;

  private ShufflePage() {}

  /** Appends the header of a page with the first {@code blockCount} elements of both arrays. */
  public static void startPage(
      long[] partitions, long[] rowEnds, int blockCount, ByteOutput output) {
    output.writeLong(0);
    output.writeInt((int) partitions[0]);
    output.writeInt((int) partitions[blockCount - 1]);
    if (blockCount > 1) {
      output.writeInt(blockCount);
      BitPacking.packValues(partitions, 0, blockCount, output);
      BitPacking.packValues(rowEnds, 0, blockCount, output);
    }
  }

  /** Completes the page between {@code pageOffset} and the end of {@code output}. */
  public static void finishPage(int pageOffset, int salt, ByteOutput output) {
    LittleEndian.putInt(
        output.getArray(), pageOffset + LENGTH_OFFSET, output.getSize() - pageOffset);
    Checksums.writeChecksum(output.getArray(), pageOffset, output.getSize(), salt);
  }

  /** Verifies that {@code data[start, end)} consists of intact pages written with {@code salt}. */
  public static void verifyPages(byte[] data, int start, int end, int salt) {
    for (int offset = start; offset < end; ) {
      int length = getLength(data, offset);
      if (length < HEADER_BYTES || length > end - offset) {
        throw new CorruptPageException(
            "A page has the length %d, with %d bytes remaining".formatted(length, end - offset));
      }
      Checksums.verifyChecksum(data, offset, offset + length, salt, "page");
      offset += length;
    }
  }

  public static int getLength(byte[] data, int pageOffset) {
    return LittleEndian.getInt(data, pageOffset + LENGTH_OFFSET);
  }

  public static int getFirstPartition(byte[] data, int pageOffset) {
    return LittleEndian.getInt(data, pageOffset + FIRST_PARTITION_OFFSET);
  }

  public static int getLastPartition(byte[] data, int pageOffset) {
    return LittleEndian.getInt(data, pageOffset + LAST_PARTITION_OFFSET);
  }
}
