package dev.waybill.common.encoding;

/** The bits of the first byte of an encoded column. */
final class ColumnFlags {
  /** A bitmap of 64-bit words, with one set bit per NULL row, precedes the values. */
  static final int HAS_NULLS = 1;

  /** A block of high words follows the low words of a 128-bit column. */
  static final int HAS_HIGH_WORDS = 2;

  /** A string column is a block of ids, an entry count and the entries as plain strings. */
  static final int HAS_DICTIONARY = 4;

  private ColumnFlags() {}
}
