package dev.waybill.function.cast;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.kernel.Kernel;
import dev.waybill.function.kernel.ResultBuffer;
import dev.waybill.function.kernel.Words;
import dev.waybill.function.time.Timestamps;

/** Converts a timestamp to DATE or TIME, or a DATE to a timestamp (NULL if it is out of range). */
final class TemporalCastKernel implements Kernel {
  private static final long MAX_TIMESTAMP_DAY = Long.MAX_VALUE / Interval.MICROS_PER_DAY;

  private final TypeKind target;
  private final ResultBuffer buffer = new ResultBuffer();

  TemporalCastKernel(Type target) {
    this.target = target.kind();
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    long[] values = Words.getLow(arguments[0]);
    long[] result = buffer.reserveValues(rowCount);
    boolean[] nulls = arguments[0].nulls();
    if (target == TypeKind.DATE || target == TypeKind.TIME) {
      for (int row = 0; row < rowCount; row++) {
        result[row] =
            target == TypeKind.DATE
                ? Timestamps.getEpochDay(values[row])
                : Timestamps.getTimeOfDay(values[row]);
      }
      return new LongVector(result, nulls);
    }
    for (int row = 0; row < rowCount; row++) {
      result[row] = values[row] * Interval.MICROS_PER_DAY;
      if (Math.abs(values[row]) > MAX_TIMESTAMP_DAY) {
        nulls = buffer.copyNulls(nulls, rowCount);
        nulls[row] = true;
      }
    }
    return new LongVector(result, nulls);
  }
}
