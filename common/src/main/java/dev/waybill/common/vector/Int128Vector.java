package dev.waybill.common.vector;

import org.jspecify.annotations.Nullable;

/** 128-bit values. {@code high} may be null if every value is the sign extension of {@code low}. */
public record Int128Vector(long @Nullable [] high, long[] low, boolean @Nullable [] nulls)
    implements Vector {
  public long getHigh(int rowIndex) {
    return high == null ? low[rowIndex] >> 63 : high[rowIndex];
  }
}
