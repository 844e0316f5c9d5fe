package dev.waybill.common.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.io.LittleEndian;
import java.util.Arrays;

/** Builds a {@link BytesVector} from strings in either encoding. */
public final class BytesVectorBuilder extends VectorBuilder {
  private static final int SHORT_STRING_BYTES = 4 * Long.BYTES;

  private int[] selectedIds = new int[0];
  private byte[] data = new byte[0];
  private int[] offsets = new int[1];

  public void appendBytes(byte[] source, int start, int length) {
    reserveRows(1);
    copyBytes(source, start, length, offsets[rowCount]);
    offsets[rowCount + 1] = offsets[rowCount] + length;
    rowCount++;
  }

  public int getStringBytes() {
    return offsets[rowCount];
  }

  /** Returns whether strings of {@code byteCount} more bytes fit in the current array. */
  public boolean hasCapacity(long byteCount) {
    return getStringBytes() + byteCount + SHORT_STRING_BYTES <= data.length;
  }

  /** Ensures capacity for strings of {@code byteCount} more bytes. */
  public void reserveStringBytes(long byteCount) {
    reserveBytes(getStringBytes() + byteCount + SHORT_STRING_BYTES);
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
  int getMinCopiedRunLength() {
    return 16;
  }

  @Override
  void resizeValues(int newCapacity) {
    offsets = Arrays.copyOf(offsets, newCapacity + 1);
  }

  @Override
  void copyRange(Vector source, int startIndex, int count) {
    if (source instanceof BytesVector flat) {
      copyRun(flat, startIndex, count);
      return;
    }
    var encoded = (DictionaryVector) source;
    gatherStrings(encoded.dictionary(), encoded.ids(), startIndex, count);
  }

  @Override
  void copySelected(Vector source, int[] indexes, int offset, int count) {
    if (source instanceof BytesVector flat) {
      gatherStrings(flat, indexes, offset, count);
      return;
    }
    var encoded = (DictionaryVector) source;
    if (selectedIds.length < count) {
      selectedIds = new int[Batch.getScratchLength(count)];
    }
    for (int index = 0; index < count; index++) {
      selectedIds[index] = encoded.ids()[indexes[offset + index]];
    }
    gatherStrings(encoded.dictionary(), selectedIds, 0, count);
  }

  @Override
  void writeEmptyValue() {
    offsets[rowCount + 1] = offsets[rowCount];
  }

  private void copyRun(BytesVector source, int firstRow, int count) {
    int[] sourceOffsets = source.offsets();
    int start = sourceOffsets[firstRow];
    copyBytes(source.data(), start, sourceOffsets[firstRow + count] - start, offsets[rowCount]);
    int shift = offsets[rowCount] - start;
    // The JIT vectorizes an update in place, but not a loop over two arrays that may overlap.
    System.arraycopy(sourceOffsets, firstRow + 1, offsets, rowCount + 1, count);
    for (int row = rowCount + 1; row <= rowCount + count; row++) {
      offsets[row] += shift;
    }
  }

  private void gatherStrings(BytesVector source, int[] rows, int offset, int count) {
    reserveBytes(gatherOffsets(source.offsets(), rows, offset, count) + SHORT_STRING_BYTES);
    byte[] sourceData = source.data();
    int[] sourceOffsets = source.offsets();
    for (int index = 0; index < count; index++) {
      int start = sourceOffsets[rows[offset + index]];
      int targetOffset = offsets[rowCount + index];
      int length = offsets[rowCount + index + 1] - targetOffset;
      if (length <= SHORT_STRING_BYTES && start <= sourceData.length - SHORT_STRING_BYTES) {
        // A fixed-size copy has no length-dependent branch. The next string overwrites the excess.
        for (int position = 0; position < SHORT_STRING_BYTES; position += Long.BYTES) {
          LittleEndian.putLong(
              data, targetOffset + position, LittleEndian.getLong(sourceData, start + position));
        }
      } else {
        System.arraycopy(sourceData, start, data, targetOffset, length);
      }
    }
  }

  /** Returns the last offset, without overflow. */
  private long gatherOffsets(int[] sourceOffsets, int[] rows, int offset, int count) {
    long end = offsets[rowCount];
    for (int index = 0; index < count; index++) {
      int row = rows[offset + index];
      end += sourceOffsets[row + 1] - sourceOffsets[row];
      offsets[rowCount + index + 1] = (int) end;
    }
    return end;
  }

  private void copyBytes(byte[] source, int start, int length, int targetOffset) {
    reserveBytes((long) targetOffset + length);
    System.arraycopy(source, start, data, targetOffset, length);
  }

  private void reserveBytes(long requiredLength) {
    if (requiredLength > data.length) {
      data = Arrays.copyOf(data, growLength(data.length, requiredLength));
    }
  }
}
