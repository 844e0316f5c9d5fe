package dev.waybill.function.kernel;

import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;

/** Changes the letter case of a batch of ASCII strings, eight bytes at a time. */
public final class AsciiCaseKernel implements Kernel {
  private static final int LETTER_COUNT = 26;

  private final char firstChangedLetter;
  private final Kernel unicodeKernel;
  private final StringResultBuffer copy = new StringResultBuffer();

  /** {@code unicodeKernel} handles a batch that has any other character. */
  public AsciiCaseKernel(char firstChangedLetter, Kernel unicodeKernel) {
    this.firstChangedLetter = firstChangedLetter;
    this.unicodeKernel = unicodeKernel;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    var strings = (StringVector) arguments[0];
    copy.startBatch(rowCount);
    for (int row = 0; row < rowCount; row++) {
      copy.appendBytes(strings.data(), strings.getStart(row), strings.getLength(row));
      copy.finishRow(row);
    }
    BytesVector result = copy.finishBatch(strings.nulls());
    return tryChangeCase(result.data(), copy.getByteCount())
        ? result
        : unicodeKernel.apply(arguments, rowCount);
  }

  private boolean tryChangeCase(byte[] data, int byteCount) {
    // Each addend carries into the high bit of a byte from its threshold character upward.
    long firstAddend = (0x80 - firstChangedLetter) * Utf8.LOW_BITS;
    long endAddend = firstAddend - LETTER_COUNT * Utf8.LOW_BITS;
    for (int offset = 0; offset < byteCount; offset += Long.BYTES) {
      long word = Utf8.readWord(data, offset);
      if ((word & Utf8.HIGH_BITS) != 0) {
        return false;
      }
      long letterBits = (word + firstAddend) & ~(word + endAddend) & Utf8.HIGH_BITS;
      Utf8.writeWord(data, offset, word ^ (letterBits >>> 2));
    }
    return true;
  }
}
