package dev.waybill.common.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Builds a {@link BytesVector} from strings in either encoding. */
public final class BytesVectorBuilder extends VectorBuilder {
  private byte[] data = new byte[0];
  private int[] offsets = new int[1];

  public void appendBytes(byte[] source, int start, int length) {
    reserveRows(1);
    writeValue(rowCount, source, start, length);
    rowCount++;
  }

  public void appendString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    appendBytes(bytes, 0, bytes.length);
  }

  @Override
  public BytesVector build() {
    return new BytesVector(data, offsets, getNulls());
  }

  @Override
  long getValueBytes() {
    return data.length + (long) Integer.BYTES * offsets.length;
  }

  @Override
  void resizeValues(int newCapacity) {
    offsets = Arrays.copyOf(offsets, newCapacity + 1);
  }

  @Override
  void copyRange(Vector source, int startIndex, int count) {
    if (source instanceof BytesVector(byte[] sourceData, int[] sourceOffsets, var _)) {
      int start = sourceOffsets[startIndex];
      copyBytes(sourceData, start, sourceOffsets[startIndex + count] - start, offsets[rowCount]);
      int shift = offsets[rowCount] - start;
      for (int index = 1; index <= count; index++) {
        offsets[rowCount + index] = sourceOffsets[startIndex + index] + shift;
      }
      return;
    }
    for (int index = 0; index < count; index++) {
      copyValue((StringVector) source, startIndex + index, rowCount + index);
    }
  }

  @Override
  void copySelected(Vector source, int[] indexes, int offset, int count) {
    for (int index = 0; index < count; index++) {
      copyValue((StringVector) source, indexes[offset + index], rowCount + index);
    }
  }

  @Override
  void writeEmptyValue() {
    offsets[rowCount + 1] = offsets[rowCount];
  }

  private void copyValue(StringVector source, int sourceIndex, int targetIndex) {
    int length = source.isNull(sourceIndex) ? 0 : source.getLength(sourceIndex);
    writeValue(targetIndex, source.data(), source.getStart(sourceIndex), length);
  }

  private void writeValue(int rowIndex, byte[] source, int start, int length) {
    copyBytes(source, start, length, offsets[rowIndex]);
    offsets[rowIndex + 1] = offsets[rowIndex] + length;
  }

  private void copyBytes(byte[] source, int start, int length, int targetOffset) {
    if (length > data.length - targetOffset) {
      data = Arrays.copyOf(data, growLength(data.length, (long) targetOffset + length));
    }
    System.arraycopy(source, start, data, targetOffset, length);
  }
}
