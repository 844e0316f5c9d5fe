package dev.waybill.common.encoding;

import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.BatchSink;
import java.util.Arrays;
import java.util.List;

/**
 * Decodes many buffered pages one column after another. It keeps its position in each page, because
 * skipping the earlier columns again would cost a cache miss for each. Not thread-safe.
 */
public final class PageColumns {
  private final byte[][] pages;
  private final int[] rowCounts;
  private int[] startOffsets;
  private int[] endOffsets;

  /** Each page starts at offset 0. */
  public PageColumns(List<byte[]> pageList) {
    pages = pageList.toArray(byte[][]::new);
    rowCounts = pageList.stream().mapToInt(page -> PageDecoder.readRowCount(page, 0)).toArray();
    startOffsets = new int[pages.length];
    endOffsets = new int[pages.length];
    Arrays.fill(endOffsets, Integer.BYTES);
  }

  /** Pushes the next column to {@code sink}. {@code decoder} has only that column's type. */
  public void decodeNextColumn(PageDecoder decoder, BatchSink sink) {
    int[] previousOffsets = startOffsets;
    startOffsets = endOffsets;
    endOffsets = previousOffsets;
    // In a loop of their own, the cache misses of these loads overlap.
    for (int index = 0; index < pages.length; index++) {
      endOffsets[index] =
          startOffsets[index] + LittleEndian.getInt(pages[index], startOffsets[index]);
    }
    for (int index = 0; index < pages.length; index++) {
      if (decoder.getRowCount() > 0
          && (decoder.isBatchFull() || decoder.getRemainingRowCount() < rowCounts[index])) {
        sink.addBatch(decoder.takeBatch());
      }
      decoder.appendOnlyColumn(pages[index], startOffsets[index], rowCounts[index]);
    }
    if (decoder.getRowCount() > 0) {
      sink.addBatch(decoder.takeBatch());
    }
  }
}
