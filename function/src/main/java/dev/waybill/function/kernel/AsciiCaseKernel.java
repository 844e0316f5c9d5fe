package dev.waybill.function.kernel;

import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.Vector;

/** Changes the letter case of a batch of ASCII strings in one pass over its bytes. */
public final class AsciiCaseKernel implements Kernel {
  private static final int CASE_BIT = 0x20;

  private final char firstChangedLetter;
  private final Kernel unicodeKernel;
  private final BytesVectorBuilder copy = new BytesVectorBuilder();

  /** {@code unicodeKernel} handles a batch that has any other character. */
  public AsciiCaseKernel(char firstChangedLetter, Kernel unicodeKernel) {
    this.firstChangedLetter = firstChangedLetter;
    this.unicodeKernel = unicodeKernel;
  }

  @Override
  public Vector apply(Vector[] arguments, int rowCount) {
    copy.reset();
    copy.appendRange(arguments[0], 0, rowCount);
    BytesVector result = copy.build();
    byte[] data = result.data();
    int byteCount = result.offsets()[rowCount];
    int allBits = 0;
    for (int offset = 0; offset < byteCount; offset++) {
      int value = data[offset];
      int letterIndex = value - firstChangedLetter;
      int letterMask = ~((letterIndex | ('z' - 'a' - letterIndex)) >> 31);
      data[offset] = (byte) (value ^ (letterMask & CASE_BIT));
      allBits |= value;
    }
    return allBits >= 0 ? result : unicodeKernel.apply(arguments, rowCount);
  }
}
