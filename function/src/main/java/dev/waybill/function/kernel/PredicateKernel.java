package dev.waybill.function.kernel;

import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import java.util.Arrays;

/**
 * A BOOLEAN function that cannot fail and is NULL exactly when an argument is NULL. It produces
 * selections directly, and its values are derived from them.
 */
public abstract class PredicateKernel implements Kernel {
  private final ResultBuffer result = new ResultBuffer();
  private final RowIndexes trueRows = new RowIndexes();

  /**
   * Copies the ascending {@code rows[0, count)} for which the function equals {@code expected} to
   * {@code output}, which may be {@code rows}, and returns their count. {@code count} is positive.
   * NULL flags are ignored: the caller removes those rows.
   */
  public abstract int selectRows(
      Vector[] arguments, boolean expected, int[] rows, int count, int[] output);

  @Override
  public final Vector apply(Vector[] arguments, int rowCount) {
    int[] rows = trueRows.reserve(rowCount);
    int trueCount =
        rowCount == 0
            ? 0
            : selectRows(arguments, true, RowIndexes.getIdentity(rowCount), rowCount, rows);
    long[] values = result.reserveValues(rowCount);
    Arrays.fill(values, 0, rowCount, 0);
    for (int index = 0; index < trueCount; index++) {
      values[rows[index]] = 1;
    }
    return new LongVector(values, result.mergeNulls(arguments, rowCount));
  }
}
