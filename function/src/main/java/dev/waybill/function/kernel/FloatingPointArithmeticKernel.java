package dev.waybill.function.kernel;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import dev.waybill.common.type.TypeKind;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.plan.expression.Call;

/** IEEE 754 arithmetic on DOUBLE or REAL values. */
public final class FloatingPointArithmeticKernel implements Kernel {
  private final char operator;
  private final boolean isReal;
  private final ResultBuffer buffer = new ResultBuffer();

  /** The name of {@code call} is {@code +}, {@code -}, {@code *} or {@code /}. */
  public FloatingPointArithmeticKernel(Call call) {
    operator = call.name().charAt(0);
    isReal = call.type().kind() == TypeKind.REAL;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    long[] left = Words.getLow(arguments[0]);
    long[] right = Words.getLow(arguments[1]);
    long[] result = buffer.reserveValues(rowCount);
    switch (operator) {
      case '+' -> addValues(left, right, result, rowCount);
      case '-' -> subtractValues(left, right, result, rowCount);
      case '*' -> multiplyValues(left, right, result, rowCount);
      default -> divideValues(left, right, result, rowCount);
    }
    if (isReal) {
      // A double has over twice the digits of a float, so rounding twice equals rounding once.
      for (int row = 0; row < rowCount; row++) {
        result[row] = doubleToRawLongBits((float) longBitsToDouble(result[row]));
      }
    }
    return new LongVector(result, buffer.mergeNulls(arguments, rowCount));
  }

  private static void addValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(left[row]) + longBitsToDouble(right[row]));
    }
  }

  private static void subtractValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(left[row]) - longBitsToDouble(right[row]));
    }
  }

  private static void multiplyValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(left[row]) * longBitsToDouble(right[row]));
    }
  }

  private static void divideValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      result[row] = doubleToRawLongBits(longBitsToDouble(left[row]) / longBitsToDouble(right[row]));
    }
  }
}
