package dev.waybill.function.kernel;

/** Code point positions in the UTF-8 text {@code data[start, end)}. */
public final class Utf8 {
  private Utf8() {}

  public static int countCodePoints(byte[] data, int start, int end) {
    int count = 0;
    for (int offset = start; offset < end; offset++) {
      count += isContinuation(data[offset]) ? 0 : 1;
    }
    return count;
  }

  /** Returns the offset after {@code count} code points, or {@code end} if there are fewer. */
  public static int skipCodePoints(byte[] data, int start, int end, long count) {
    int offset = start;
    for (int remaining = Math.clamp(count, 0, end - start);
        remaining > 0 && offset < end;
        remaining--) {
      do {
        offset++;
      } while (offset < end && isContinuation(data[offset]));
    }
    return offset;
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xc0) == 0x80;
  }
}
