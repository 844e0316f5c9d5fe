package dev.waybill.common.vector;

import org.jspecify.annotations.Nullable;

/** Row {@code i} is {@code data[offsets[i], offsets[i + 1])}. {@code offsets[0]} need not be 0. */
public record BytesVector(byte[] data, int[] offsets, boolean @Nullable [] nulls)
    implements StringVector {
  @Override
  public int getStart(int rowIndex) {
    return offsets[rowIndex];
  }

  @Override
  public int getEnd(int rowIndex) {
    return offsets[rowIndex + 1];
  }
}
