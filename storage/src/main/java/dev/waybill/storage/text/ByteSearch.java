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

  static boolean isAscii(byte[] data, int start, int end) {
    int wordCount = (end - start) / Long.BYTES;
    long bits = 0;
    for (int index = 0; index < wordCount; index++) {
      bits |= LittleEndian.getLong(data, start + index * Long.BYTES);
    }
    for (int index = start + wordCount * Long.BYTES; index < end; index++) {
      bits |= data[index];
    }
    return (bits & HIGH_BITS) == 0;
  }

  /** Like {@link #findByte}, for a quote, a backslash or a byte from 0 to 31. */
  static int findJsonStringEnd(byte[] data, int start, int end) {
    for (int index = start; index < end; index += Long.BYTES) {
      long word = loadWord(data, index);
      long matches =
          matchByte(word, '"')
              | matchByte(word, '\\')
              | ((word - ' ' * BYTE_ONES) & ~word & HIGH_BITS);
      if (matches != 0) {
        return Math.min(end, index + (Long.numberOfTrailingZeros(matches) >>> 3));
      }
    }
    return Math.max(start, end);
  }

  /** Returns the number of bytes in {@code data[start, end)} that equal {@code value}. */
  static int countBytes(byte[] data, int start, int end, int value) {
    int wordCount = (end - start) / Long.BYTES;
    long count = 0;
    for (int index = 0; index < wordCount; index++) {
      count +=
          Long.bitCount(
              matchAllBytes(LittleEndian.getLong(data, start + index * Long.BYTES), value));
    }
    for (int index = start + wordCount * Long.BYTES; index < end; index++) {
      count += data[index] == (byte) value ? 1 : 0;
    }
    return (int) count;
  }

  /** Returns the index of the last line break in {@code data[start, end)}, or {@code start - 1}. */
  static int findLastLineBreak(byte[] data, int start, int end) {
    int index = end - 1;
    while (index >= start && data[index] != '\n' && data[index] != '\r') {
      index--;
    }
    return Math.max(index, start - 1);
  }

  /** Returns the high bit of each byte of {@code word} that equals {@code value}. */
  static long matchAllBytes(long word, int value) {
    long differences = word ^ ((value & 0xFF) * BYTE_ONES);
    return ~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS;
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
