package dev.waybill.common.simd;

import static dev.waybill.common.simd.Species.LONGS;
import static dev.waybill.common.simd.Species.LONG_COUNT;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/** Kernels for the NULL flags of a column. See {@link Simd}. */
public final class SimdNulls {
  private SimdNulls() {}

  public static void replaceNulls(
      long[] values, boolean[] nulls, int rowCount, long replacement, long[] target) {
    for (int row = 0; row < rowCount; row += LONG_COUNT) {
      LongVector.fromArray(LONGS, values, row)
          .blend(replacement, VectorMask.fromArray(LONGS, nulls, row))
          .intoArray(target, row);
    }
  }

  /**
   * Moves {@code values[start, sourceEnd)} to those of the {@code rowCount} rows from {@code start}
   * that are not NULL.
   */
  public static void spreadValues(
      long[] values, boolean[] nulls, int start, int sourceEnd, int rowCount) {
    for (int row = start + rowCount - LONG_COUNT; row >= start; row -= LONG_COUNT) {
      VectorMask<Long> hasValue = VectorMask.fromArray(LONGS, nulls, row).not();
      sourceEnd -= hasValue.trueCount();
      LongVector.fromArray(LONGS, values, sourceEnd).expand(hasValue).intoArray(values, row);
    }
  }
}
