package dev.waybill.function.kernel;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The lazily allocated, reused arrays of one fixed-width result. */
public final class ResultBuffer {
  private long[] values = new long[0];
  private boolean[] nulls = new boolean[0];

  /** Returns an array of at least {@code rowCount} elements, with unspecified contents. */
  public long[] reserveValues(int rowCount) {
    if (values.length < rowCount) {
      values = new long[roundUpCapacity(rowCount)];
    }
    return values;
  }

  /** Returns writable NULL flags that start as a copy of {@code source}. */
  @SuppressWarnings("ReferenceEquality") // The source may be an earlier result.
  public boolean[] copyNulls(boolean @Nullable [] source, int rowCount) {
    if (nulls.length < rowCount) {
      nulls = new boolean[roundUpCapacity(rowCount)];
    }
    if (source == null) {
      Arrays.fill(nulls, 0, rowCount, false);
    } else if (source != nulls) {
      System.arraycopy(source, 0, nulls, 0, rowCount);
    }
    return nulls;
  }

  /** Returns read-only flags of the rows in which any of {@code arguments} is NULL. */
  public boolean @Nullable [] mergeNulls(Vector[] arguments, int rowCount) {
    boolean[] merged = null;
    for (Vector argument : arguments) {
      boolean[] argumentNulls = argument.nulls();
      if (merged == null) {
        merged = argumentNulls;
      } else if (argumentNulls != null) {
        merged = copyNulls(merged, rowCount);
        for (int row = 0; row < rowCount; row++) {
          merged[row] |= argumentNulls[row];
        }
      }
    }
    return merged;
  }

  /** Rounds a batch size up to a power of two, so that growing batches rarely reallocate. */
  public static int roundUpCapacity(int rowCount) {
    return rowCount <= 1 || rowCount > Batch.MAX_ROW_COUNT
        ? rowCount
        : Integer.highestOneBit(rowCount - 1) << 1;
  }
}
