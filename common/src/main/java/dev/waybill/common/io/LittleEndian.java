package dev.waybill.common.io;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

  private LittleEndian() {}

  public static long getLong(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  public static void putLong(byte[] data, int offset, long value) {
    LONGS.set(data, offset, value);
  }

  /**
   * Reads up to {@code count} words that start {@code stride} bytes apart, and replaces their bytes
   * from {@code byteCount} on with those of {@code filler}. Returns the number of words, which
   * excludes those that would end beyond {@code data}.
   */
  public static int readStridedWords(
      byte[] data, int offset, int stride, int byteCount, long filler, int count, long[] words) {
    int wordCount =
        Math.clamp(Math.floorDiv(data.length - Long.BYTES - offset, stride) + 1L, 0, count);
    long mask = byteCount >= Long.BYTES ? -1 : (1L << (byteCount * Byte.SIZE)) - 1;
    long fillerBits = filler & ~mask;
    for (int index = 0; index < wordCount; index++, offset += stride) {
      words[index] = (getLong(data, offset) & mask) | fillerBits;
    }
    return wordCount;
  }

  /** Returns {@code length} bytes, at most 7, as a zero-extended little-endian word. */
  public static long readPartialWord(byte[] data, int offset, int length) {
    if (offset <= data.length - Long.BYTES) {
      return getLong(data, offset) & ((1L << (length * Byte.SIZE)) - 1);
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= (data[offset + index] & 0xFFL) << (index * Byte.SIZE);
    }
    return word;
  }

  public static short getShort(byte[] data, int offset) {
    return (short) SHORTS.get(data, offset);
  }

  public static void putShort(byte[] data, int offset, short value) {
    SHORTS.set(data, offset, value);
  }

  public static int getInt(byte[] data, int offset) {
    return (int) INTS.get(data, offset);
  }

  public static void putInt(byte[] data, int offset, int value) {
    INTS.set(data, offset, value);
  }
}
