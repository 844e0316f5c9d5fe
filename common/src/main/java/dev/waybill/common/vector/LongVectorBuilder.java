package dev.waybill.common.vector;

import java.util.Arrays;

/** Builds a {@link LongVector}. */
public final class LongVectorBuilder extends VectorBuilder {
  private long[] values = new long[0];

  public void appendLong(long value) {
    reserveRows(1);
    values[rowCount++] = value;
  }

  public void appendDouble(double value) {
    appendLong(Double.doubleToRawLongBits(value));
  }

  @Override
  public LongVector build() {
    return new LongVector(values, getNulls());
  }

  @Override
  long getValueBytes() {
    return (long) Long.BYTES * values.length;
  }

  @Override
  void resizeValues(int newCapacity) {
    values = Arrays.copyOf(values, newCapacity);
  }

  @Override
  void copyRange(Vector source, int startIndex, int count) {
    System.arraycopy(((LongVector) source).values(), startIndex, values, rowCount, count);
  }

  @Override
  void copySelected(Vector source, int[] indexes, int offset, int count) {
    gatherLongs(((LongVector) source).values(), indexes, offset, count, values, rowCount);
  }

  @Override
  void writeEmptyValue() {
    values[rowCount] = 0;
  }
}
