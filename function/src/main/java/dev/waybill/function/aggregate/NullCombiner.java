package dev.waybill.function.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.NullVectors;
import dev.waybill.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Computes the union of NULL flags in a reused array. */
public final class NullCombiner {
  private boolean[] union = new boolean[0];

  /** Returns the flags that are set in either input. {@code left} may be an earlier result. */
  public boolean @Nullable [] combineNulls(
      boolean @Nullable [] left, boolean @Nullable [] right, int rowCount) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    if (union.length == 0) {
      union = new boolean[Batch.MAX_ROW_COUNT];
    }
    System.arraycopy(left, 0, union, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      union[row] |= right[row];
    }
    return union;
  }

  /** Returns the flags of the rows in which any of {@code columns} is NULL. */
  public boolean @Nullable [] combineNulls(Vector[] columns, int rowCount) {
    boolean[] nulls = null;
    for (Vector column : columns) {
      nulls = combineNulls(nulls, column.nulls(), rowCount);
    }
    return nulls;
  }

  /** Returns a view of {@code vector} that is also NULL where {@code flags} are set. */
  public Vector addNulls(Vector vector, boolean @Nullable [] flags, int rowCount) {
    return flags == null
        ? vector
        : NullVectors.replaceNulls(vector, combineNulls(vector.nulls(), flags, rowCount));
  }
}
