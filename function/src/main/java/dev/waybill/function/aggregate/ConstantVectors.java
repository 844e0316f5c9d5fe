package dev.waybill.function.aggregate;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.LongVector;
import java.util.Arrays;

/** Shared, read-only state columns of {@link Batch#MAX_ROW_COUNT} equal rows. */
final class ConstantVectors {
  static final LongVector ZEROS = createLongs(0);
  static final LongVector ONES = createLongs(1);
  static final BytesVector EMPTY_BYTES =
      new BytesVector(new byte[0], new int[Batch.MAX_ROW_COUNT + 1], null);

  private ConstantVectors() {}

  private static LongVector createLongs(long value) {
    long[] values = new long[Batch.MAX_ROW_COUNT];
    Arrays.fill(values, value);
    return new LongVector(values, null);
  }
}
