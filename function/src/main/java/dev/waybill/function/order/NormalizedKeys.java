package dev.waybill.function.order;

import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Normalizes a value to a sequence of longs whose signed lexicographic order is the order of a key.
 * Each word of a string holds 7 bytes, then the number of remaining bytes up to 8.
 */
public final class NormalizedKeys {
  private static final VarHandle BIG_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int STRING_BYTES_PER_WORD = Long.BYTES - 1;
  private static final long LENGTH_MASK = 0xFF;

  private NormalizedKeys() {}

  /** Sets {@code words[i]} to word {@code wordIndex} of {@code rows[i]}, for i in [start, end). */
  public static void extractWords(
      OrderKey key, Vector vector, int wordIndex, int[] rows, int start, int end, long[] words) {
    long inversion = key.isDescending() ? -1 : 0;
    if (vector instanceof LongVector longs) {
      if (key.valueOrder() == ValueOrder.DOUBLE) {
        extractDoubles(longs.values(), inversion, rows, start, end, words);
      } else {
        extractLongs(longs.values(), inversion, rows, start, end, words);
      }
    } else if (vector instanceof Int128Vector wide) {
      if (hasOneWord(key, wide)) {
        extractLongs(wide.low(), inversion, rows, start, end, words);
        return;
      }
      ValueOrder order = key.valueOrder();
      for (int index = start; index < end; index++) {
        words[index] =
            inversion
                ^ (wordIndex == 0
                    ? order.getMajorWord(wide, rows[index])
                    : order.getMinorWord(wide, rows[index]));
      }
    } else {
      extractStrings(
          (StringVector) vector,
          wordIndex * STRING_BYTES_PER_WORD,
          inversion ^ Long.MIN_VALUE,
          rows,
          start,
          end,
          words);
    }
  }

  /**
   * Returns whether the values whose word {@code wordIndex} is {@code word} have a further word.
   */
  public static boolean hasNextWord(OrderKey key, Vector vector, int wordIndex, long word) {
    return switch (key.valueOrder()) {
      case LONG, DOUBLE -> false;
      case INT128, INTERVAL -> wordIndex == 0 && !hasOneWord(key, (Int128Vector) vector);
      case BYTES -> ((key.isDescending() ? ~word : word) & LENGTH_MASK) == Long.BYTES;
    };
  }

  /** Writes one word per row that, unlike the first word, is comparable between vectors. */
  static void computePrefixes(OrderKey key, Vector vector, int rowCount, long[] prefixes) {
    if (key.valueOrder() == ValueOrder.INT128
        && vector instanceof Int128Vector wide
        && wide.high() != null) {
      for (int row = 0; row < rowCount; row++) {
        long low = wide.low()[row];
        long saturated =
            wide.getHigh(row) == low >> 63 ? low : (wide.getHigh(row) >> 63) ^ Long.MAX_VALUE;
        prefixes[row] = key.isDescending() ? ~saturated : saturated;
      }
    } else {
      extractWords(key, vector, 0, Selections.getAllRows(), 0, rowCount, prefixes);
    }
    boolean[] nulls = vector.nulls();
    if (nulls != null) {
      long nullPrefix = key.isNullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
      for (int row = 0; row < rowCount; row++) {
        prefixes[row] = nulls[row] ? nullPrefix : prefixes[row];
      }
    }
  }

  private static boolean hasOneWord(OrderKey key, Int128Vector vector) {
    return key.valueOrder() == ValueOrder.INT128 && vector.high() == null;
  }

  private static void extractLongs(
      long[] values, long inversion, int[] rows, int start, int end, long[] words) {
    for (int index = start; index < end; index++) {
      words[index] = values[rows[index]] ^ inversion;
    }
  }

  private static void extractDoubles(
      long[] values, long inversion, int[] rows, int start, int end, long[] words) {
    for (int index = start; index < end; index++) {
      words[index] = ValueOrder.normalizeDouble(values[rows[index]]) ^ inversion;
    }
  }

  private static void extractStrings(
      StringVector strings,
      int byteOffset,
      long inversion,
      int[] rows,
      int start,
      int end,
      long[] words) {
    byte[] data = strings.data();
    for (int index = start; index < end; index++) {
      int row = rows[index];
      int remainingBytes = Math.min(strings.getLength(row) - byteOffset, Long.BYTES);
      words[index] =
          inversion
              ^ (remainingBytes <= 0
                  ? 0
                  : readWord(data, strings.getStart(row) + byteOffset, remainingBytes));
    }
  }

  private static long readWord(byte[] data, int offset, int length) {
    long bytes = 0;
    if (offset <= data.length - Long.BYTES) {
      bytes = (long) BIG_ENDIAN_LONGS.get(data, offset);
    } else {
      for (int index = 0; index < length; index++) {
        bytes |= Byte.toUnsignedLong(data[offset + index]) << (Long.SIZE - Byte.SIZE * (index + 1));
      }
    }
    return (bytes & (-1L << (Long.SIZE - Byte.SIZE * length)) & ~LENGTH_MASK) | length;
  }
}
