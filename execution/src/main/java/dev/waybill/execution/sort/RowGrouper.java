package dev.waybill.execution.sort;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.order.NormalizedKeys;
import dev.waybill.function.order.OrderKey;
import dev.waybill.function.order.ValueOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first step of a sort by group: a counting sort by group id.
 *
 * <p>Sorting many small groups one by one is dominated by mispredicted branches. If the rows fit in
 * the cache, they are therefore first ordered by one leading digit of the next key. The counting
 * sort is stable, so afterwards only the rows with the same group and digit are tied.
 */
final class RowGrouper {
  private static final int MIN_PRESORTED_ROW_COUNT = 1024;
  private static final int MAX_PRESORTED_ROW_COUNT = 1 << 19;
  private static final int MAX_MEAN_GROUP_SIZE = 256;
  private static final int DIGIT_BITS = 12;

  /** The first and last digit are reserved for NULL. */
  private static final int DIGIT_COUNT = (1 << DIGIT_BITS) + 2;

  private int[] groupOffsets = new int[0];
  private int[] digitOffsets = new int[0];
  private int[] digits = new int[0];
  private int[] rowsByDigit = new int[0];
  private int[] derivedGroupIds = new int[0];

  /**
   * Derives group ids from {@code key} if it is an integer that divides {@code batch} into many
   * small groups. Returns the number of ids, or 0 if it does not.
   */
  int deriveGroupIds(Batch batch, OrderKey key) {
    int rowCount = batch.rowCount();
    Vector vector = batch.getColumn(key.columnIndex());
    if (key.valueOrder() != ValueOrder.LONG
        || key.isDescending()
        || vector.nulls() != null
        || !benefitsFromPresort(rowCount, rowCount)) {
      return 0;
    }
    long[] values = ((LongVector) vector).values();
    long minimum = OrderStatistics.findMinimum(values, 0, rowCount);
    long spread = OrderStatistics.findMaximum(values, 0, rowCount) - minimum;
    if (spread < 0 || spread >= rowCount || !benefitsFromPresort(rowCount, (int) spread)) {
      return 0;
    }
    derivedGroupIds = reserveInts(derivedGroupIds, rowCount);
    for (int row = 0; row < rowCount; row++) {
      derivedGroupIds[row] = (int) (values[row] - minimum);
    }
    return (int) spread + 1;
  }

  int[] getDerivedGroupIds() {
    return derivedGroupIds;
  }

  /** Reorders the rows of {@code sorter}, which are in input order, and adds the tied ranges. */
  void groupRows(
      Batch batch,
      int[] groupIds,
      int groupCount,
      @Nullable OrderKey nextKey,
      RadixSorter sorter,
      RangeList ties) {
    int rowCount = batch.rowCount();
    int[] rows = sorter.getRows();
    groupOffsets = reserveInts(groupOffsets, groupCount + 1);
    if (nextKey == null || !benefitsFromPresort(rowCount, groupCount)) {
      Selections.groupRows(groupIds, rowCount, groupCount, groupOffsets, rows);
      for (int groupId = 0; groupId < groupCount; groupId++) {
        ties.addRange(groupOffsets[groupId], groupOffsets[groupId + 1]);
      }
      return;
    }
    digitOffsets = reserveInts(digitOffsets, DIGIT_COUNT + 1);
    digits = reserveInts(digits, rowCount);
    rowsByDigit = reserveInts(rowsByDigit, rowCount);
    Vector vector = batch.getColumn(nextKey.columnIndex());
    NormalizedKeys.extractWords(nextKey, vector, 0, rows, 0, rowCount, sorter.getWords());
    computeDigits(sorter.getWords(), vector.nulls(), nextKey.isNullsFirst(), rowCount);
    Selections.groupRows(digits, rowCount, DIGIT_COUNT, digitOffsets, rowsByDigit);
    prependGroupIds(groupIds, groupCount, rowCount);
    distributeRows(rowCount, rows);
    findTies(rows, rowCount, ties);
  }

  void markGroupStarts(boolean[] isStart, int rowCount) {
    Arrays.fill(isStart, 0, rowCount, false);
    for (int groupId = 0; groupOffsets[groupId] < rowCount; groupId++) {
      isStart[groupOffsets[groupId]] = true;
    }
  }

  /** The limits also ensure that a group id and a digit fit in one int together. */
  private static boolean benefitsFromPresort(int rowCount, int groupCount) {
    return rowCount >= MIN_PRESORTED_ROW_COUNT
        && Math.max(rowCount, groupCount) <= MAX_PRESORTED_ROW_COUNT
        && rowCount / MAX_MEAN_GROUP_SIZE <= groupCount;
  }

  private static int[] reserveInts(int[] array, int length) {
    return array.length >= length ? array : new int[length + length / 8];
  }

  private void computeDigits(
      long[] words, boolean @Nullable [] nulls, boolean isNullsFirst, int rowCount) {
    if (nulls != null) {
      replaceNullWords(words, nulls, rowCount);
    }
    long minimum = OrderStatistics.findMinimum(words, 0, rowCount);
    long spread = OrderStatistics.findMaximum(words, 0, rowCount) - minimum;
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(spread) - DIGIT_BITS);
    for (int row = 0; row < rowCount; row++) {
      digits[row] = (int) ((words[row] - minimum) >>> shift) + 1;
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      if (nulls[row]) {
        digits[row] = isNullsFirst ? 0 : DIGIT_COUNT - 1;
      }
    }
  }

  /** Keeps the unspecified words of NULL rows from widening the range of the words. */
  private static void replaceNullWords(long[] words, boolean[] nulls, int rowCount) {
    int valueRow = 0;
    while (valueRow < rowCount - 1 && nulls[valueRow]) {
      valueRow++;
    }
    for (int row = 0; row < rowCount; row++) {
      words[row] = words[nulls[row] ? valueRow : row];
    }
  }

  /** Stores each row's group id above its digit, and sets each group's offset to its end. */
  private void prependGroupIds(int[] groupIds, int groupCount, int rowCount) {
    Arrays.fill(groupOffsets, 0, groupCount + 1, 0);
    for (int row = 0; row < rowCount; row++) {
      groupOffsets[groupIds[row]]++;
      digits[row] |= groupIds[row] << (DIGIT_BITS + 1);
    }
    int end = 0;
    for (int groupId = 0; groupId <= groupCount; groupId++) {
      end += groupOffsets[groupId];
      groupOffsets[groupId] = end;
    }
  }

  private void distributeRows(int rowCount, int[] rows) {
    for (int index = rowCount - 1; index >= 0; index--) {
      int row = rowsByDigit[index];
      rows[--groupOffsets[digits[row] >>> (DIGIT_BITS + 1)]] = row;
    }
  }

  private void findTies(int[] rows, int rowCount, RangeList ties) {
    int tieStart = 0;
    int tiedDigit = digits[rows[0]];
    for (int index = 1; index < rowCount; index++) {
      int digit = digits[rows[index]];
      if (digit != tiedDigit) {
        if (index - tieStart > 1) {
          ties.addRange(tieStart, index);
        }
        tieStart = index;
        tiedDigit = digit;
      }
    }
    ties.addRange(tieStart, rowCount);
  }
}
