package dev.waybill.execution.window;

import dev.waybill.common.vector.Batch;
import dev.waybill.execution.window.SortedRows.SegmentKind;

/**
 * The bounds of the partition or peer group of each row of the current block, computed on demand. A
 * caller that reads the starts of one block must read those of every block.
 */
final class Segments {
  private final WindowBlock block;
  private final SegmentKind kind;
  private boolean[] isStart = new boolean[0];
  private long[] starts = new long[0];
  private long[] ends = new long[0];
  private boolean hasStarts;
  private boolean hasEnds;
  private long lastStart;
  private long lastEnd;

  Segments(WindowBlock block, SegmentKind kind) {
    this.block = block;
    this.kind = kind;
  }

  /** Invalidates the bounds after the block has moved. */
  void invalidateBounds() {
    hasStarts = false;
    hasEnds = false;
    if (block.getIndex() == 0) {
      lastEnd = 0;
    }
    if (isStart.length < block.getRowCount()) {
      isStart = new boolean[Batch.getScratchLength(block.getRowCount())];
    }
  }

  /** Returns the index of the first row of each row's segment. */
  long[] getStarts() {
    if (!hasStarts) {
      starts = block.reserveArray(starts);
      block.getRows().readSegmentStarts(kind, block.getIndex(), isStart);
      lastStart =
          computeStarts(isStart, block.getStartRow(), block.getRowCount(), lastStart, starts);
      hasStarts = true;
    }
    return starts;
  }

  /** Returns the index after the last row of each row's segment. */
  long[] getEnds() {
    if (!hasEnds) {
      ends = block.reserveArray(ends);
      if (lastEnd < block.getStartRow() + block.getRowCount()) {
        lastEnd = findStartAfterBlock();
      }
      block.getRows().readSegmentStarts(kind, block.getIndex(), isStart);
      computeEnds(isStart, block.getStartRow(), block.getRowCount(), lastEnd, ends);
      hasEnds = true;
    }
    return ends;
  }

  private static long computeStarts(
      boolean[] isStart, long startRow, int rowCount, long firstStart, long[] starts) {
    long start = firstStart;
    for (int row = 0; row < rowCount; row++) {
      // A mask replaces the branch, which is unpredictable for short segments.
      start += (startRow + row - start) & -(long) (isStart[row] ? 1 : 0);
      starts[row] = start;
    }
    return start;
  }

  private static void computeEnds(
      boolean[] isStart, long startRow, int rowCount, long finalEnd, long[] ends) {
    long end = finalEnd;
    for (int row = rowCount - 1; row >= 0; row--) {
      ends[row] = end;
      end += (startRow + row - end) & -(long) (isStart[row] ? 1 : 0);
    }
  }

  private long findStartAfterBlock() {
    SortedRows rows = block.getRows();
    for (int blockIndex = block.getIndex() + 1; blockIndex < rows.getBlockCount(); blockIndex++) {
      rows.readSegmentStarts(kind, blockIndex, isStart);
      int rowCount = rows.getBlockRowCount(blockIndex);
      for (int row = 0; row < rowCount; row++) {
        if (isStart[row]) {
          return rows.getBlockStart(blockIndex) + row;
        }
      }
    }
    return rows.getRowCount();
  }
}
