package dev.waybill.common.vector;

import dev.waybill.common.simd.Simd;
import dev.waybill.common.simd.SimdNulls;
import dev.waybill.common.simd.SimdSelections;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Operations on the row indexes and flags of one batch. */
public final class Selections {
  private static final int[] ALL_ROWS = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();
  private static final boolean[] ALL_FALSE = new boolean[Batch.MAX_ROW_COUNT];

  private Selections() {}

  /** Returns the shared array 0, 1, 2, ..., which the caller must not modify. */
  public static int[] getAllRows() {
    return ALL_ROWS;
  }

  /**
   * Sorts the row indexes stably by their {@code groups}. The rows of group {@code g} become {@code
   * rows[offsets[g], offsets[g + 1])}.
   */
  public static void groupRows(
      int[] groups, int rowCount, int groupCount, int[] offsets, int[] rows) {
    Arrays.fill(offsets, 0, groupCount + 1, 0);
    for (int row = 0; row < rowCount; row++) {
      offsets[groups[row]]++;
    }
    for (int group = 1; group <= groupCount; group++) {
      offsets[group] += offsets[group - 1];
    }
    for (int row = rowCount - 1; row >= 0; row--) {
      rows[--offsets[groups[row]]] = row;
    }
  }

  /** Replaces flags of 0 or 1 with the indexes of the rows flagged 1, and returns their count. */
  public static int selectFlaggedRows(int[] flags, int rowCount) {
    return selectByBit(flags, rowCount, 0, 1, flags);
  }

  /**
   * Writes the rows whose value is negative, or those whose value is not, to {@code rows} and
   * returns their count.
   */
  public static int selectBySign(int[] values, int rowCount, boolean isNegative, int[] rows) {
    return selectByBit(values, rowCount, Integer.SIZE - 1, isNegative ? 1 : 0, rows);
  }

  private static int selectByBit(
      int[] values, int rowCount, int bitIndex, int expectedBit, int[] rows) {
    int start = Simd.countKernelRows(rowCount);
    int selectedCount =
        start == 0
            ? 0
            : SimdSelections.selectMaskedInts(
                values, start, 1 << bitIndex, expectedBit << bitIndex, rows);
    int inversion = expectedBit - 1;
    for (int row = start; row < rowCount; row++) {
      int value = values[row];
      rows[selectedCount] = row;
      selectedCount += ((value ^ inversion) >>> bitIndex) & 1;
    }
    return selectedCount;
  }

  /** Removes the NULL rows from {@code rows[0, count)}, and returns the remaining count. */
  public static int removeNullRows(boolean[] nulls, int[] rows, int count) {
    int remainingCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rows[remainingCount] = row;
      remainingCount += countIfEqual(nulls[row], false);
    }
    return remainingCount;
  }

  /** Copies {@code values} to {@code target}, with {@code replacement} in the NULL rows. */
  public static void replaceNulls(
      long[] values, boolean[] nulls, int rowCount, long replacement, long[] target) {
    int start = Simd.countKernelRows(rowCount);
    if (start > 0) {
      SimdNulls.replaceNulls(values, nulls, start, replacement, target);
    }
    for (int row = start; row < rowCount; row++) {
      long value = values[row];
      // A mask replaces the branch, which is unpredictable if NULLs are frequent.
      target[row] = value ^ ((value ^ replacement) & -(nulls[row] ? 1 : 0));
    }
  }

  /**
   * Moves the {@code valueCount} values from {@code values[start]} to those of the {@code rowCount}
   * rows from {@code start} that are not NULL. The NULL rows get any value.
   */
  public static void spreadValues(
      long[] values, boolean[] nulls, int start, int valueCount, int rowCount) {
    int kernelRowCount = Simd.countKernelRows(rowCount);
    int sourceEnd = start + valueCount;
    for (int row = start + rowCount - 1; row >= start + kernelRowCount; row--) {
      sourceEnd -= countIfEqual(nulls[row], false);
      values[row] = values[sourceEnd];
    }
    if (kernelRowCount > 0) {
      SimdNulls.spreadValues(values, nulls, start, sourceEnd, kernelRowCount);
    }
  }

  public static void gatherLongs(long[] source, int[] indexes, int count, long[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[indexes[index]];
    }
  }

  public static void gatherFlags(boolean[] source, int[] indexes, int count, boolean[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[indexes[index]];
    }
  }

  /**
   * Returns 1 or 0. C2 compiles this without a branch, unlike most conditional expressions of a
   * flag.
   */
  public static int countIfEqual(boolean flag, boolean expected) {
    return (flag ? 1 : 0) ^ (expected ? 0 : 1);
  }

  public static boolean containsTrue(boolean[] flags, int rowCount) {
    return containsTrue(flags, 0, rowCount);
  }

  static boolean containsTrue(boolean[] flags, int start, int count) {
    for (int offset = start; offset < start + count; offset += ALL_FALSE.length) {
      int length = Math.min(ALL_FALSE.length, start + count - offset);
      if (!Arrays.equals(flags, offset, offset + length, ALL_FALSE, 0, length)) {
        return true;
      }
    }
    return false;
  }

  /** Writes the rows whose flag equals {@code expected} to {@code rows} and returns their count. */
  public static int selectRows(boolean[] flags, int rowCount, boolean expected, int[] rows) {
    int start = Simd.countKernelRows(rowCount);
    int selectedCount = start == 0 ? 0 : SimdSelections.selectFlags(flags, start, expected, rows);
    for (int row = start; row < rowCount; row++) {
      rows[selectedCount] = row;
      selectedCount += countIfEqual(flags[row], expected);
    }
    return selectedCount;
  }

  /**
   * Sets {@code target[i] = source[indexes[i]]}. Ascending indexes permit {@code target == source}.
   */
  public static void gatherInts(int[] source, int[] indexes, int count, int[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[indexes[index]];
    }
  }
}
