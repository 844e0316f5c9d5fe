package dev.waybill.execution.hash;

import dev.waybill.common.encoding.LittleEndian;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.VectorBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Represents a string as two words. For a short string, the first word holds 8 bytes, and the
 * second holds 7 more bytes above a 4-bit length.
 */
final class StringWords {
  static final int MAX_SHORT_LENGTH = 15;

  /** A second word that no short string has. The first word is then an id in a string table. */
  static final long REFERENCE_MARKER = MAX_SHORT_LENGTH + 1;

  private static final int LENGTH_BITS = 4;

  private byte[] data = new byte[0];
  private int[] offsets = new int[1];

  /**
   * Encodes the rows {@code rows[0, count)} and returns whether any is long. The first word of a
   * long string is its hash, and its second word is negative.
   */
  static boolean encodeStrings(
      BytesVector source, int[] rows, int count, long[] firstWords, long[] secondWords) {
    byte[] bytes = source.data();
    int[] starts = source.offsets();
    boolean hasLongStrings = false;
    for (int index = 0; index < count; index++) {
      int start = starts[rows[index]];
      int length = starts[rows[index] + 1] - start;
      if (length < Long.BYTES) {
        firstWords[index] = Hashes.readPartialWord(bytes, start, length);
        secondWords[index] = length;
      } else if (length <= MAX_SHORT_LENGTH) {
        long rest = Hashes.readPartialWord(bytes, start + Long.BYTES, length - Long.BYTES);
        firstWords[index] = LittleEndian.getLong(bytes, start);
        secondWords[index] = rest << LENGTH_BITS | length;
      } else {
        firstWords[index] = Hashes.hashBytes(bytes, start, length);
        secondWords[index] = Long.MIN_VALUE | length;
        hasLongStrings = true;
      }
    }
    return hasLongStrings;
  }

  /** Decodes short strings and references to {@code longStrings}. Valid until the next call. */
  BytesVector decodeStrings(
      long[] firstWords,
      long[] secondWords,
      boolean @Nullable [] nulls,
      int count,
      BytesVector longStrings) {
    if (offsets.length <= count) {
      offsets = new int[Batch.getScratchLength(count) + 1];
    }
    long shortStringBytes = 2L * Long.BYTES * count;
    reserveBytes(shortStringBytes);
    int end = 0;
    for (int row = 0; row < count; row++) {
      long secondWord = secondWords[row];
      if (secondWord != REFERENCE_MARKER) {
        LittleEndian.putLong(data, end, firstWords[row]);
        LittleEndian.putLong(data, end + Long.BYTES, secondWord >>> LENGTH_BITS);
        end += (int) secondWord & MAX_SHORT_LENGTH;
      } else if (nulls == null || !nulls[row]) {
        int id = (int) firstWords[row];
        int length = longStrings.getLength(id);
        reserveBytes(shortStringBytes + end + length);
        System.arraycopy(longStrings.data(), longStrings.getStart(id), data, end, length);
        end += length;
      }
      offsets[row + 1] = end;
    }
    return new BytesVector(data, offsets, nulls);
  }

  private void reserveBytes(long length) {
    if (data.length < length) {
      data = Arrays.copyOf(data, VectorBuilder.growLength(data.length, length));
    }
  }
}
