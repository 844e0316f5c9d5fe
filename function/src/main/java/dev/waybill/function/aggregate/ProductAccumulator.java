package dev.waybill.function.aggregate;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;

/**
 * Multiplies doubles in sorted order, which makes the rounding reproducible. The exponent is kept
 * separately, so the small values that come first cannot cause an underflow.
 */
final class ProductAccumulator implements SortedAccumulator {
  private final boolean isGeometricMean;
  private long rowCount;
  private double significand;
  private long exponent;

  ProductAccumulator(boolean isGeometricMean) {
    this.isGeometricMean = isGeometricMean;
  }

  @Override
  public void startGroup(long groupRowCount) {
    rowCount = groupRowCount;
    significand = 1;
    exponent = 0;
  }

  @Override
  public void addRows(Vector input, int startRow, int endRow) {
    for (int row = startRow; row < endRow; row++) {
      double value = ((LongVector) input).getDouble(row);
      if (isGeometricMean && value <= 0) {
        throw new WaybillException(
            ErrorCode.INVALID_ARGUMENT,
            "The argument of geometric_mean must be positive: " + value);
      }
      significand = extractExponent(significand * extractExponent(value));
    }
  }

  @Override
  public void appendResult(VectorBuilder output) {
    if (rowCount == 0) {
      output.appendNull();
      return;
    }
    double result =
        isGeometricMean
            ? StrictMath.exp(
                (StrictMath.log(significand) + exponent * StrictMath.log(2)) / rowCount)
            : Math.scalb(significand, Math.clamp(exponent, Short.MIN_VALUE, Short.MAX_VALUE));
    ((LongVectorBuilder) output).appendLong(Double.doubleToLongBits(result));
  }

  /** Adds the exponent of {@code value} to the total and returns its significand. */
  private double extractExponent(double value) {
    exponent += Math.getExponent(value);
    return Math.scalb(value, -Math.getExponent(value));
  }
}
