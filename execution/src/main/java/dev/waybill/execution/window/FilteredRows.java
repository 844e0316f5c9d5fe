package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the rows that IGNORE NULLS and FILTER retain, from one count per block and cached
 * bitmaps.
 */
final class FilteredRows implements CountedRows {
  private static final int WORDS_PER_BLOCK = SortedRows.MAX_BLOCK_SIZE / Long.SIZE;
  private static final int CACHED_BLOCK_COUNT = 8;

  private final SortedRows rows;
  private final @Nullable Operand nonNullOperand;
  private final @Nullable Operand filter;
  private final long[] countsBeforeBlock;
  private final BlockCache cache = new BlockCache(CACHED_BLOCK_COUNT);
  private final long[][] bitmaps = new long[CACHED_BLOCK_COUNT][WORDS_PER_BLOCK];
  private final long[][] countsBeforeWord = new long[CACHED_BLOCK_COUNT][WORDS_PER_BLOCK];

  FilteredRows(SortedRows rows, @Nullable Operand nonNullOperand, @Nullable Operand filter) {
    this.rows = rows;
    this.nonNullOperand = nonNullOperand;
    this.filter = filter;
    countsBeforeBlock = new long[rows.getBlockCount() + 1];
    for (int blockIndex = 0; blockIndex < rows.getBlockCount(); blockIndex++) {
      loadBlock(blockIndex);
    }
  }

  @Override
  public long countRowsBefore(long rowIndex) {
    int offset = rows.getOffsetInBlock(rowIndex);
    if (offset == 0) {
      return countsBeforeBlock[rows.getBlockIndex(rowIndex)];
    }
    int slot = getSlot(rows.getBlockIndex(rowIndex));
    int wordIndex = offset / Long.SIZE;
    return countsBeforeWord[slot][wordIndex]
        + Long.bitCount(bitmaps[slot][wordIndex] & ((1L << offset) - 1));
  }

  @Override
  public long findRow(long ordinal) {
    int blockIndex = findLastAtMost(countsBeforeBlock, ordinal);
    int slot = getSlot(blockIndex);
    int wordIndex = findLastAtMost(countsBeforeWord[slot], ordinal);
    long bit =
        Long.expand(1L << (ordinal - countsBeforeWord[slot][wordIndex]), bitmaps[slot][wordIndex]);
    return rows.getBlockStart(blockIndex)
        + (long) wordIndex * Long.SIZE
        + Long.numberOfTrailingZeros(bit);
  }

  private static int findLastAtMost(long[] counts, long ordinal) {
    int index = 0;
    for (int length = counts.length; length > 1; length -= length / 2) {
      index += counts[index + length / 2] <= ordinal ? length / 2 : 0;
    }
    return index;
  }

  private int getSlot(int blockIndex) {
    int slot = cache.findSlot(blockIndex);
    return slot == BlockCache.ABSENT ? loadBlock(blockIndex) : slot;
  }

  private int loadBlock(int blockIndex) {
    int slot = cache.assignSlot(blockIndex);
    long[] bitmap = bitmaps[slot];
    boolean[] nulls =
        nonNullOperand == null ? null : nonNullOperand.readBlock(rows, blockIndex).nulls();
    Vector condition = filter == null ? null : filter.readBlock(rows, blockIndex);
    int rowCount = rows.getBlockRowCount(blockIndex);
    Arrays.fill(bitmap, 0);
    for (int row = 0; row < rowCount; row++) {
      boolean isCounted = (nulls == null || !nulls[row]) && Operand.passesFilter(condition, row);
      bitmap[row / Long.SIZE] |= (long) (isCounted ? 1 : 0) << row;
    }
    long count = countsBeforeBlock[blockIndex];
    for (int wordIndex = 0; wordIndex < WORDS_PER_BLOCK; wordIndex++) {
      countsBeforeWord[slot][wordIndex] = count;
      count += Long.bitCount(bitmap[wordIndex]);
    }
    countsBeforeBlock[blockIndex + 1] = count;
    return slot;
  }
}
