package dev.waybill.common.vector;

import java.util.Arrays;

/** Builds an {@link Int128Vector}. It stores high words only after a value requires them. */
public final class Int128VectorBuilder extends VectorBuilder {
  private long[] high = new long[0];
  private long[] low = new long[0];
  private boolean hasHighWords;

  public void appendInt128(long highWord, long lowWord) {
    reserveRows(1);
    writeValue(highWord, lowWord);
    rowCount++;
  }

  @Override
  public Int128Vector build() {
    return new Int128Vector(hasHighWords ? high : null, low, getNulls());
  }

  @Override
  public void reset() {
    super.reset();
    hasHighWords = false;
  }

  @Override
  long getValueBytes() {
    return Long.BYTES * ((long) high.length + low.length);
  }

  @Override
  void resizeValues(int newCapacity) {
    low = Arrays.copyOf(low, newCapacity);
    if (hasHighWords) {
      high = Arrays.copyOf(high, newCapacity);
    }
  }

  @Override
  void copyRange(Vector source, int startIndex, int count) {
    var vector = (Int128Vector) source;
    System.arraycopy(vector.low(), startIndex, low, rowCount, count);
    if (hasHighWords || vector.high() != null) {
      materializeHighWords();
      for (int index = 0; index < count; index++) {
        high[rowCount + index] = vector.getHigh(startIndex + index);
      }
    }
  }

  @Override
  void copySelected(Vector source, int[] indexes, int offset, int count) {
    var vector = (Int128Vector) source;
    gatherLongs(vector.low(), indexes, offset, count, low, rowCount);
    if (hasHighWords || vector.high() != null) {
      materializeHighWords();
      for (int index = 0; index < count; index++) {
        high[rowCount + index] = vector.getHigh(indexes[offset + index]);
      }
    }
  }

  @Override
  void writeEmptyValue() {
    writeValue(0, 0);
  }

  private void writeValue(long highWord, long lowWord) {
    low[rowCount] = lowWord;
    if (hasHighWords || highWord != lowWord >> 63) {
      materializeHighWords();
      high[rowCount] = highWord;
    }
  }

  private void materializeHighWords() {
    if (hasHighWords) {
      return;
    }
    if (high.length < low.length) {
      high = new long[low.length];
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      high[rowIndex] = low[rowIndex] >> 63;
    }
    hasHighWords = true;
  }
}
