package dev.waybill.shuffle.write;

import static dev.waybill.shuffle.page.ShufflePage.LARGE_BLOCK_ROWS;
import static dev.waybill.shuffle.page.ShufflePage.SHARED_PAGE_ROWS;

import dev.waybill.common.encoding.PageEncoder;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.shuffle.page.PageGroups;
import dev.waybill.shuffle.page.ShufflePage;
import dev.waybill.shuffle.run.BlockSizes;
import dev.waybill.shuffle.run.PageIndex;

/** Divides the sorted rows of one run into pages. */
final class RunEncoder {
  /** A block with this many bytes has its own pages, however few rows it has. */
  private static final int LARGE_BLOCK_BYTES = 8 * 1024;

  private static final int MAX_PAGE_BYTES = 128 * 1024;
  private static final int MAX_BLOCKS_PER_PAGE = SHARED_PAGE_ROWS;
  private static final int MIN_PAGE_WIDTH_LIMIT = 16;

  private final PageEncoder pageEncoder;
  private final PartitionBuffer.SortedRows rows;
  private final BlockSizes blocks;
  private final int salt;
  private final ByteOutput output;
  private final PageIndex.Builder index = new PageIndex.Builder();
  private final PageGroups groups;
  private final long[] pagePartitions = new long[MAX_BLOCKS_PER_PAGE];
  private final long[] pageRowEnds = new long[MAX_BLOCKS_PER_PAGE];
  private Vector[] columns = {};
  private int rowOffset;

  RunEncoder(
      PageEncoder pageEncoder,
      PartitionBuffer.SortedRows rows,
      PageGroups groups,
      int salt,
      ByteOutput output) {
    this.pageEncoder = pageEncoder;
    this.rows = rows;
    blocks = rows.blocks();
    this.groups = groups.alignsRun(rows.rowCount()) ? groups : PageGroups.NONE;
    this.salt = salt;
    this.output = output;
  }

  /** Writes the pages and the block sizes. {@code meanRowBytes} is the size before encoding. */
  PageIndex encodeRun(long meanRowBytes) {
    int largeBlockRows =
        Math.clamp(
            LARGE_BLOCK_BYTES / meanRowBytes, 1, isGrouped() ? SHARED_PAGE_ROWS : LARGE_BLOCK_ROWS);
    int maxPageRows = Math.clamp(MAX_PAGE_BYTES / meanRowBytes, 1, Batch.MAX_ROW_COUNT);
    // The last block of a shared page adds fewer than largeBlockRows.
    int sharedPageRows =
        isGrouped()
            ? Math.max(1, maxPageRows - largeBlockRows)
            : Math.clamp(2 * LARGE_BLOCK_BYTES / meanRowBytes, 2, SHARED_PAGE_ROWS);
    rows.ranges()
        .accept((rangeColumns, blockStart, blockEnd) -> {
          columns = rangeColumns;
          rowOffset = 0;
          for (int blockIndex = blockStart; blockIndex < blockEnd; ) {
            if (blocks.rowCounts()[blockIndex] >= largeBlockRows) {
              encodeLargeBlock(blockIndex++, maxPageRows);
            } else {
              blockIndex += encodeSmallBlocks(blockIndex, blockEnd, largeBlockRows, sharedPageRows);
            }
          }
        });
    blocks.encodeTo(output);
    return index.build();
  }

  private void encodeLargeBlock(int blockIndex, int maxPageRows) {
    pagePartitions[0] = blocks.partitions()[blockIndex];
    blocks.byteCounts()[blockIndex] = 0;
    // A page that continues a block must have one partition in the index.
    int nextBlockIndex = blocks.rowCounts()[blockIndex] > maxPageRows ? blockIndex : blockIndex + 1;
    for (int remainingCount = (int) blocks.rowCounts()[blockIndex];
        remainingCount > 0;
        remainingCount -= maxPageRows) {
      blocks.byteCounts()[blockIndex] +=
          encodePage(1, Math.min(remainingCount, maxPageRows), nextBlockIndex);
    }
  }

  /** Writes one page of consecutive small blocks and returns their number. */
  private int encodeSmallBlocks(
      int blockStart, int maxBlockEnd, int largeBlockRows, int sharedPageRows) {
    long firstPartition = blocks.partitions()[blockStart];
    long partitionEnd =
        Math.min(
            groups.findEnd((int) firstPartition),
            firstPartition + computeMaxPageWidth(sharedPageRows));

    long[] rowCounts = blocks.rowCounts();
    int blockEnd = blockStart;
    int rowCount = 0;
    while (blockEnd < maxBlockEnd
        && rowCounts[blockEnd] < largeBlockRows
        && blocks.partitions()[blockEnd] < partitionEnd
        && blockEnd - blockStart < MAX_BLOCKS_PER_PAGE
        && rowCount < sharedPageRows) {
      rowCount += (int) rowCounts[blockEnd];
      pagePartitions[blockEnd - blockStart] = blocks.partitions()[blockEnd];
      pageRowEnds[blockEnd - blockStart] = rowCount;
      blockEnd++;
    }
    double rowBytes = (double) encodePage(blockEnd - blockStart, rowCount, blockEnd) / rowCount;
    for (int blockIndex = blockStart; blockIndex < blockEnd; blockIndex++) {
      blocks.byteCounts()[blockIndex] = (long) (rowBytes * (int) rowCounts[blockIndex]) + 1;
    }
    return blockEnd - blockStart;
  }

  /**
   * Returns the most partitions that a shared page spans. The reader of each receives the page, so
   * the few outliers of a skewed run must not share one.
   */
  private long computeMaxPageWidth(int sharedPageRows) {
    long runWidth = blocks.partitions()[blocks.blockCount() - 1] - blocks.partitions()[0] + 1;
    return Math.max(MIN_PAGE_WIDTH_LIMIT, 2 * runWidth * sharedPageRows / rows.rowCount());
  }

  private boolean isGrouped() {
    return groups.getCount() > 0;
  }

  /**
   * Writes the next {@code rowCount} rows as one page and returns its size. The index attributes no
   * partition from that of the block {@code nextBlockIndex} on to it, unless it has rows of it.
   */
  private int encodePage(int blockCount, int rowCount, int nextBlockIndex) {
    int pageOffset = output.getSize();
    ShufflePage.startPage(pagePartitions, pageRowEnds, blockCount, output);
    pageEncoder.encodePage(columns, rowOffset, rowCount, blockCount == 1 || isGrouped(), output);
    ShufflePage.finishPage(pageOffset, salt, output);
    int lastPartition = (int) pagePartitions[blockCount - 1];
    int groupEnd = groups.findEnd(lastPartition);
    // The index attributes the empty partitions at the end of a group to its last page. Otherwise
    // they might be in the next page, which the group's reader would receive too.
    boolean endsGroup =
        groupEnd != Integer.MAX_VALUE
            && (nextBlockIndex == blocks.blockCount()
                || blocks.partitions()[nextBlockIndex] >= groupEnd);
    index.addPage(
        (int) pagePartitions[0], endsGroup ? groupEnd - 1 : lastPartition, output.getSize());
    rowOffset += rowCount;
    return output.getSize() - pageOffset;
  }
}
