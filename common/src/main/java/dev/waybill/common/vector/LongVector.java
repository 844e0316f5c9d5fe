package dev.waybill.common.vector;

import org.jspecify.annotations.Nullable;

/** Values of any type of at most 64 bits, in the encoding that {@code TypeKind} documents. */
public record LongVector(long[] values, boolean @Nullable [] nulls) implements Vector {
  public double getDouble(int rowIndex) {
    return Double.longBitsToDouble(values[rowIndex]);
  }
}
