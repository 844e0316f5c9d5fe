package dev.waybill.storage.text;

import dev.waybill.common.io.LittleEndian;
import java.util.Arrays;

/** Finds bytes eight at a time. */
final class ByteSearch {
  private static final long BYTE_ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = BYTE_ONES << 7;

  private ByteSearch() {}

  /** Returns the index of the first of three bytes in {@code data[start, end)}, or {@code end}. */
  static int findByte(byte[] data, int start, int end, int first, int second, int third) {
    for (int index = start; index < end; index += Long.BYTES) {
      long word = loadWord(data, index);
      long matches = matchByte(word, first) | matchByte(word, second) | matchByte(word, third);
      if (matches != 0) {
        return Math.min(end, index + (Long.numberOfTrailingZeros(matches) >>> 3));
      }
    }
    return Math.max(start, end);
  }

  /** May also return false for a byte among the seven after {@code end}. */
  static boolean isAscii(byte[] data, int start, int end) {
    long bits = 0;
    for (int index = start; index < end; index += Long.BYTES) {
      bits |= loadWord(data, index);
    }
    return (bits & HIGH_BITS) == 0;
  }

  /** Returns whether {@code data[start, end)} has a byte from 0 to 31. */
  static boolean hasControlCharacter(byte[] data, int start, int end) {
    for (int index = start; index < end; index += Long.BYTES) {
      long word = loadWord(data, index);
      long matches = (word - ' ' * BYTE_ONES) & ~word & HIGH_BITS;
      if (matches != 0) {
        return index + (Long.numberOfTrailingZeros(matches) >>> 3) < end;
      }
    }
    return false;
  }

  /** Returns the eight bytes at {@code index}, with zeros for those beyond the array. */
  static long loadWord(byte[] data, int index) {
    return index <= data.length - Long.BYTES
        ? LittleEndian.getLong(data, index)
        : LittleEndian.getLong(Arrays.copyOfRange(data, index, index + Long.BYTES), 0);
  }

  /** The lowest set bit of the result is in the first byte that equals {@code value}. */
  private static long matchByte(long word, int value) {
    long differences = word ^ ((value & 0xFF) * BYTE_ONES);
    return (differences - BYTE_ONES) & ~differences & HIGH_BITS;
  }
}
