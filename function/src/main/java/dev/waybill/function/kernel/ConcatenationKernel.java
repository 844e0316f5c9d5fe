package dev.waybill.function.kernel;

import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.util.Arrays;

/** Concatenates strings. */
public final class ConcatenationKernel implements Kernel {
  private final boolean propagatesNull;
  private final ResultBuffer nullBuffer = new ResultBuffer();
  private final RowIndexes offsetBuffer = new RowIndexes();
  private byte[] data = new byte[0];

  /** Unless {@code propagatesNull}, a NULL argument is an empty string. */
  public ConcatenationKernel(boolean propagatesNull) {
    this.propagatesNull = propagatesNull;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    int[] offsets = offsetBuffer.reserve(rowCount + 1);
    int size = 0;
    for (int row = 0; row < rowCount; row++) {
      for (Vector argument : arguments) {
        var strings = (StringVector) argument;
        int length = strings.isNull(row) ? 0 : strings.getLength(row);
        if (length > data.length - size) {
          CallErrors.checkStringBytes((long) size + length);
          data = Arrays.copyOf(data, Math.max(size + length, 2 * data.length));
        }
        System.arraycopy(strings.data(), strings.getStart(row), data, size, length);
        size += length;
      }
      offsets[row + 1] = size;
    }
    return new BytesVector(
        data, offsets, propagatesNull ? nullBuffer.mergeNulls(arguments, rowCount) : null);
  }
}
