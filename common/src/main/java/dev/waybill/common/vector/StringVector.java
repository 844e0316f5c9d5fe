package dev.waybill.common.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

/** VARCHAR or VARBINARY values. Consecutive batches of one column may use either encoding. */
public sealed interface StringVector extends Vector permits BytesVector, DictionaryVector {
  /** Returns the array that {@link #getStart} and {@link #getEnd} index. */
  byte[] data();

  int getStart(int rowIndex);

  int getEnd(int rowIndex);

  default int getLength(int rowIndex) {
    return getEnd(rowIndex) - getStart(rowIndex);
  }

  default String getString(int rowIndex) {
    return new String(data(), getStart(rowIndex), getLength(rowIndex), UTF_8);
  }
}
