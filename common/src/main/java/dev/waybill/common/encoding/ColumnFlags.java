package dev.waybill.common.encoding;

/** The bits of the first byte of an encoded column. */
final class ColumnFlags {
  /** A bitmap of 64-bit words, with one set bit per NULL row, precedes the values. */
  static final int HAS_NULLS = 1;

  /** A block of high words follows the low words of a 128-bit column. */
  static final int HAS_HIGH_WORDS = 2;

  /** A 64-bit column has no values for its NULL rows. */
  static final int OMITS_NULLS = 2;

  /** A string column is a block of ids, an entry count and the entries as plain strings. */
  static final int HAS_DICTIONARY = 4;

  /** The lengths of a string column are followed by {@link StringPacking} columns. */
  static final int HAS_PACKED_STRINGS = 8;

  /**
   * A string column is an {@link dev.waybill.common.vector.IdentifierFormat} and a block of codes.
   */
  static final int HAS_IDENTIFIERS = 16;

  /**
   * A 64-bit column stores its values divided by 1,000, as for timestamps in whole milliseconds.
   */
  static final int IS_IN_THOUSANDS = 8;

  /** A 64-bit column stores its values divided by 1,000,000, as for timestamps in whole seconds. */
  static final int IS_IN_MILLIONS = 16;

  /**
   * The three highest bits of a 64-bit column are one more than its {@link DecimalDoubles} scale.
   */
  private static final int SCALE_SHIFT = 5;

  private ColumnFlags() {}

  static int encodeScale(int scale) {
    return (scale + 1) << SCALE_SHIFT;
  }

  static int getScale(int flags) {
    return ((flags & 0xFF) >> SCALE_SHIFT) - 1;
  }

  /** Returns the factor between the stored and the actual values of a 64-bit column. */
  static long getUnit(int flags) {
    return (flags & IS_IN_MILLIONS) != 0 ? 1_000_000 : (flags & IS_IN_THOUSANDS) != 0 ? 1000 : 1;
  }
}
