package dev.waybill.execution.join;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Selections;

/** Up to one batch of (probe row, build row) pairs with equal keys. */
final class RowPairs {
  final int[] probeRows = new int[Batch.MAX_ROW_COUNT];
  final int[] buildRows = new int[Batch.MAX_ROW_COUNT];
  int count;

  /** Whether pair {@code i} has the probe row {@code i}, so that probe columns need no copy. */
  boolean isProbeAligned;

  /** Collects the pairs of a table with unique keys. */
  void collectUniqueMatches(int[] keyIds, int rowCount) {
    isProbeAligned = !containsAbsentKey(keyIds, rowCount);
    if (isProbeAligned) {
      System.arraycopy(Selections.getAllRows(), 0, probeRows, 0, rowCount);
      System.arraycopy(keyIds, 0, buildRows, 0, rowCount);
      count = rowCount;
    } else {
      count = selectPresentKeys(keyIds, rowCount, probeRows);
      Selections.gatherInts(keyIds, probeRows, count, buildRows);
    }
  }

  /** Adds a pair for each of {@code candidates[start, end)} that fits, and returns their count. */
  int addPairs(int probeRow, int[] candidates, int start, int end) {
    int addedCount = Math.min(end - start, Batch.MAX_ROW_COUNT - count);
    // A do-while loop is not unrolled, which suits the few rows of a typical key.
    int target = count;
    int source = start;
    count += addedCount;
    do {
      probeRows[target] = probeRow;
      buildRows[target++] = candidates[source++];
    } while (target != count);
    return addedCount;
  }

  void clear() {
    count = 0;
    isProbeAligned = false;
  }

  /** Keeps the pairs at the ascending {@code indexes[0, retainedCount)}. */
  void retainPairs(int[] indexes, int retainedCount) {
    if (retainedCount < count) {
      Selections.gatherInts(probeRows, indexes, retainedCount, probeRows);
      Selections.gatherInts(buildRows, indexes, retainedCount, buildRows);
      count = retainedCount;
      isProbeAligned = false;
    }
  }

  static int selectPresentKeys(int[] keyIds, int rowCount, int[] rows) {
    int selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[selectedCount] = row;
      selectedCount += ~keyIds[row] >>> 31;
    }
    return selectedCount;
  }

  private static boolean containsAbsentKey(int[] keyIds, int rowCount) {
    int idBits = 0;
    for (int row = 0; row < rowCount; row++) {
      idBits |= keyIds[row];
    }
    return idBits < 0;
  }
}
