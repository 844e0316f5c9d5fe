package dev.waybill.shuffle.run;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.shuffle.page.Checksums;
import java.util.Arrays;

/** Locates the pages of a run by partition, in eight bytes per page. Immutable. */
public final class PageIndex {
  /** Per page: its last partition, whether it has several partitions (1 bit), its end offset. */
  private final long[] entries;

  private final int firstPartition;
  private final int lastPartition;

  private PageIndex(long[] entries, int firstPartition) {
    this.entries = entries;
    this.firstPartition = firstPartition;
    this.lastPartition = getLastPartition(entries.length - 1);
  }

  /** Collects at least one page, in ascending partition order. */
  public static final class Builder {
    private long[] entries = new long[16];
    private int pageCount;
    private int firstPartition;

    /** A page of several partitions must start a block, which {@link #findEndPage} relies on. */
    public void addPage(int pageFirstPartition, int pageLastPartition, int endOffset) {
      if (pageCount > 0
          && pageFirstPartition < pageLastPartition
          && pageFirstPartition <= entries[pageCount - 1] >>> 33) {
        throw new IllegalArgumentException(
            "A page of the partitions %d to %d continues the block of the previous page"
                .formatted(pageFirstPartition, pageLastPartition));
      }
      if (pageCount == 0) {
        firstPartition = pageFirstPartition;
      } else if (pageCount == entries.length) {
        entries = Arrays.copyOf(entries, 4 * pageCount);
      }
      long hasSeveralPartitions = pageFirstPartition == pageLastPartition ? 0 : 1;
      entries[pageCount++] =
          ((long) pageLastPartition << 33) | (hasSeveralPartitions << 32) | endOffset;
    }

    public PageIndex build() {
      return new PageIndex(Arrays.copyOf(entries, pageCount), firstPartition);
    }
  }

  /** Reads the {@link #getEncodedLength} bytes that {@link #encodeTo} wrote. */
  static PageIndex decodeFrom(byte[] data, int length, int firstPartition, int salt) {
    Checksums.verifyChecksum(data, 0, length, salt, "page index");
    long[] entries = new long[length / Long.BYTES];
    Arrays.setAll(entries, index -> LittleEndian.getLong(data, Integer.BYTES + index * Long.BYTES));
    return new PageIndex(entries, firstPartition);
  }

  void encodeTo(ByteOutput output, int salt) {
    int offset = output.getSize();
    output.writeInt(0);
    Arrays.stream(entries).forEach(output::writeLong);
    Checksums.writeChecksum(output.getArray(), offset, output.getSize(), salt);
  }

  int getEncodedLength() {
    return Integer.BYTES + entries.length * Long.BYTES;
  }

  int getPartitionStart() {
    return firstPartition;
  }

  int getPartitionEnd() {
    return lastPartition + 1;
  }

  /** Returns the total size of the pages. */
  int getByteLength() {
    return getOffset(entries.length);
  }

  /** Returns the offset of a page in the run, or the end of all pages for the page count. */
  int getOffset(int pageIndex) {
    return pageIndex == 0 ? 0 : (int) entries[pageIndex - 1];
  }

  /** Returns the index of the first page that has a partition of at least {@code partition}. */
  int findStartPage(int partition) {
    if (partition <= firstPartition || partition > lastPartition) {
      return partition <= firstPartition ? 0 : entries.length;
    }
    // Hash partitions have similar sizes, so interpolation avoids most cache misses of the search.
    int estimate =
        (int)
            ((long) (partition - firstPartition)
                * entries.length
                / (lastPartition - firstPartition + 1));
    int low = estimate;
    int high = estimate;
    for (int step = 1; low > 0 && getLastPartition(low - 1) >= partition; step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    for (int step = 1; getLastPartition(high) < partition; step *= 2) {
      low = high + 1;
      high = Math.min(entries.length - 1, high + step);
    }
    // No entry equals the key, because end offsets are positive.
    return -Arrays.binarySearch(entries, low, high, (long) partition << 33) - 1;
  }

  /** Returns the index after the last page that may have a partition below {@code partition}. */
  int findEndPage(int partition) {
    int pageIndex = findStartPage(partition);
    if (partition <= firstPartition || pageIndex == entries.length) {
      return pageIndex;
    }

    boolean startsAtPartition = pageIndex > 0 && getLastPartition(pageIndex - 1) == partition - 1;
    return hasSeveralPartitions(pageIndex) && !startsAtPartition ? pageIndex + 1 : pageIndex;
  }

  /**
   * Returns the size of a page that may have a partition outside {@code [start, end)}, or else 0.
   */
  int getBoundaryPageBytes(int pageIndex, int start, int end) {
    int minPartition = pageIndex == 0 ? firstPartition : getLastPartition(pageIndex - 1) + 1;
    return hasSeveralPartitions(pageIndex)
            && (minPartition < start || getLastPartition(pageIndex) >= end)
        ? getOffset(pageIndex + 1) - getOffset(pageIndex)
        : 0;
  }

  private boolean hasSeveralPartitions(int pageIndex) {
    return (entries[pageIndex] & (1L << 32)) != 0;
  }

  private int getLastPartition(int pageIndex) {
    return (int) (entries[pageIndex] >>> 33);
  }
}
