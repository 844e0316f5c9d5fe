package dev.waybill.function.kernel;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;

/**
 * Maps 64-bit values to integers in SQL order. For floating-point types, -0.0 equals 0.0, and NaN
 * equals itself and exceeds every other value.
 */
final class OrderKeys {
  static final long INFINITY_BITS = 0x7ff0_0000_0000_0000L;

  private final boolean isFloatingPoint;
  private final ResultBuffer buffer = new ResultBuffer();

  OrderKeys(Type type) {
    isFloatingPoint = type.isFloatingPoint();
  }

  static long getKey(Type type, long value) {
    return type.isFloatingPoint() ? getDoubleKey(value) : value;
  }

  long[] getKeys(Vector vector, int rowCount) {
    long[] values = Words.getLow(vector);
    if (!isFloatingPoint) {
      return values;
    }
    long[] keys = buffer.reserveValues(rowCount);
    for (int row = 0; row < rowCount; row++) {
      keys[row] = getDoubleKey(values[row]);
    }
    return keys;
  }

  private static long getDoubleKey(long bits) {
    long magnitude = bits & Long.MAX_VALUE;
    long signMask = bits >> 63;
    long nanMask = (INFINITY_BITS - magnitude) >> 63;
    return (((magnitude ^ signMask) - signMask) & ~nanMask) | (nanMask >>> 1);
  }
}
