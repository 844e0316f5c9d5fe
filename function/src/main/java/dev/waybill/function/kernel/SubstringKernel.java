package dev.waybill.function.kernel;

import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;

/** {@code substring(text, position[, length])} on UTF-8 bytes. */
public final class SubstringKernel implements Kernel {
  private final StringResultBuffer result = new StringResultBuffer();
  private final ResultBuffer nullBuffer = new ResultBuffer();

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    var strings = (StringVector) arguments[0];
    byte[] data = strings.data();
    long[] positions = Words.getLow(arguments[1]);
    long[] lengths = arguments.length > 2 ? Words.getLow(arguments[2]) : null;
    result.startBatch(rowCount);
    for (int row = 0; row < rowCount; row++) {
      long length = lengths == null ? Integer.MAX_VALUE : clampToInt(lengths[row]);
      appendSubstring(
          data, strings.getStart(row), strings.getEnd(row), clampToInt(positions[row]), length);
      result.finishRow(row);
    }
    return result.finishBatch(nullBuffer.mergeNulls(arguments, rowCount));
  }

  /** A negative position counts from the end, and a negative length extends to the left. */
  private void appendSubstring(byte[] data, int start, int end, long position, long length) {
    long anchor = position >= 0 ? position - 1 : Utf8.countCodePoints(data, start, end) + position;
    long first = Math.max(0, Math.min(anchor, anchor + length));
    long last = Math.max(anchor, anchor + length);
    int firstOffset = Utf8.skipCodePoints(data, start, end, first);
    int lastOffset =
        last >= end - start ? end : Utf8.skipCodePoints(data, firstOffset, end, last - first);
    result.appendBytes(data, firstOffset, lastOffset - firstOffset);
  }

  private static long clampToInt(long value) {
    return Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }
}
