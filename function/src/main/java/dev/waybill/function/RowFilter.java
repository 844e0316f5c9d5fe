package dev.waybill.function;

import dev.waybill.common.vector.Batch;

/** Finds the rows for which a condition is TRUE. Not thread-safe. */
public interface RowFilter {
  /**
   * Writes the ascending indexes of the matching rows to {@code selectedRows}, which requires
   * {@code batch.rowCount()} elements, and returns their count.
   */
  int selectRows(Batch batch, int[] selectedRows);

  /**
   * Like {@link #selectRows(Batch, int[])}, but tests only the ascending indexes {@code
   * candidateRows[0, candidateCount)}. The two arrays may be the same.
   */
  int selectRows(Batch batch, int[] candidateRows, int candidateCount, int[] selectedRows);
}
