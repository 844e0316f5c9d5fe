package dev.waybill.function.kernel;

import dev.waybill.common.thread.Cancellation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Searches the UTF-8 text {@code data[start, end)}, eight bytes at a time where possible. */
public final class Utf8 {
  /** The search for a longer part can take quadratic time, so it checks for cancellation. */
  private static final int MAX_UNCHECKED_PART_BYTES = 256;

  static final long LOW_BITS = 0x0101_0101_0101_0101L;
  static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** Within this length, comparing words is faster than a call of the JDK's mismatch search. */
  private static final int COMPARED_PREFIX_BYTES = 2 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Utf8() {}

  public static int countCodePoints(byte[] data, int start, int end) {
    int count = end - start;
    int offset = start;
    for (; offset < end && offset <= data.length - Long.BYTES; offset += Long.BYTES) {
      long word = readWord(data, offset) << (Byte.SIZE * Math.max(0, offset + Long.BYTES - end));
      count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }
    for (; offset < end; offset++) {
      count -= isContinuation(data[offset]) ? 1 : 0;
    }
    return count;
  }

  /** Returns the offset after {@code count} code points, or {@code end} if there are fewer. */
  public static int skipCodePoints(byte[] data, int start, int end, long count) {
    int remainingCount = (int) Math.max(0, Math.min(count, end - start));
    if (remainingCount <= Long.BYTES
        && start <= data.length - Long.BYTES
        && (readWord(data, start) & HIGH_BITS) == 0) {
      return start + remainingCount;
    }
    int offset = start;
    for (; remainingCount > 0 && offset < end; remainingCount--) {
      do {
        offset++;
      } while (offset < end && isContinuation(data[offset]));
    }
    return offset;
  }

  /** Returns the offset of the first occurrence of the nonempty {@code part}, or -1. */
  public static int findBytes(byte[] data, int start, int end, byte[] part) {
    int middleIndex = part.length / 2;
    int lastIndex = part.length - 1;
    long firstBytes = (part[0] & 0xff) * LOW_BITS;
    long middleBytes = (part[middleIndex] & 0xff) * LOW_BITS;
    long lastBytes = (part[lastIndex] & 0xff) * LOW_BITS;
    int limit = end - lastIndex;
    int wordLimit = Math.min(limit, data.length - lastIndex - Long.BYTES);
    int offset = start;
    while (offset < limit) {
      // A zero byte marks an offset at which three bytes of the part match.
      for (; offset < wordLimit; offset += Long.BYTES) {
        long difference =
            (readWord(data, offset) ^ firstBytes)
                | (readWord(data, offset + middleIndex) ^ middleBytes)
                | (readWord(data, offset + lastIndex) ^ lastBytes);
        long zeroBytes = (difference - LOW_BITS) & ~difference & HIGH_BITS;
        if (zeroBytes != 0) {
          offset += Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
          break;
        }
      }
      if (offset < limit && matchesAt(data, offset, part)) {
        return offset;
      }
      if (part.length > MAX_UNCHECKED_PART_BYTES) {
        Cancellation.checkCurrent();
      }
      offset++;
    }
    return -1;
  }

  /** Compares two strings by their unsigned bytes, which is the order of their code points. */
  public static int compareBytes(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    if (leftStart <= left.length - COMPARED_PREFIX_BYTES
        && rightStart <= right.length - COMPARED_PREFIX_BYTES) {
      int firstBits =
          Long.numberOfTrailingZeros(readWord(left, leftStart) ^ readWord(right, rightStart));
      int secondBits =
          Long.numberOfTrailingZeros(
              readWord(left, leftStart + Long.BYTES) ^ readWord(right, rightStart + Long.BYTES));
      // The second words count only if the first ones are equal.
      int equalLength = (firstBits + firstBits / Long.SIZE * secondBits) / Byte.SIZE;
      if (equalLength >= Math.min(leftEnd - leftStart, rightEnd - rightStart)) {
        return (leftEnd - leftStart) - (rightEnd - rightStart);
      }
      if (equalLength < COMPARED_PREFIX_BYTES) {
        return Byte.compareUnsigned(left[leftStart + equalLength], right[rightStart + equalLength]);
      }
    }
    return Arrays.compareUnsigned(left, leftStart, leftEnd, right, rightStart, rightEnd);
  }

  public static boolean matchesAt(byte[] data, int offset, byte[] part) {
    for (int index = 0; index < part.length; index++) {
      if (data[offset + index] != part[index]) {
        return false;
      }
    }
    return true;
  }

  static long readWord(byte[] data, int offset) {
    return (long) WORDS.get(data, offset);
  }

  static void writeWord(byte[] data, int offset, long word) {
    WORDS.set(data, offset, word);
  }

  private static boolean isContinuation(byte value) {
    return (value & 0xc0) == 0x80;
  }
}
