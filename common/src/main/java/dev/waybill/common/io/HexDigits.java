package dev.waybill.common.io;

/** Converts the eight bytes of a word between hexadecimal digits and their characters. */
public final class HexDigits {
  public static final long BYTE_ONES = 0x0101010101010101L;

  /** In each byte, the distance of the first letter from the character after {@code 9}. */
  public static final long UPPER_CASE_OFFSETS = ('A' - '9' - 1) * BYTE_ONES;

  public static final long LOWER_CASE_OFFSETS = ('a' - '9' - 1) * BYTE_ONES;

  private HexDigits() {}

  /** A character that is no digit also gets a value below 16. */
  public static long parseWord(long characters) {
    long letters = (characters >>> 6) & BYTE_ONES;
    return ((characters & (15 * BYTE_ONES)) + ((letters << 3) | letters)) & (15 * BYTE_ONES);
  }

  /** Each byte of {@code digits} is below 16. */
  public static long formatWord(long digits, long letterOffsets) {
    long letters = ((digits + 6 * BYTE_ONES) >>> 4) & BYTE_ONES;
    return digits + '0' * BYTE_ONES + (((letters << Byte.SIZE) - letters) & letterOffsets);
  }
}
