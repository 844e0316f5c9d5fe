package dev.waybill.execution.hash;

import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.Selections;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Converts one thread's batch of strings to words, without branches on their lengths.
 *
 * <p>The words of a short string are its length in one byte, then its bytes, then zeros. More zero
 * words do not change it, so a table can widen its keys when a longer string arrives. A long string
 * has one word, which {@link #encodeReference} creates from a value that the caller chooses.
 */
final class StringWords {
  static final int MAX_WORD_COUNT = 6;
  static final int MAX_SHORT_LENGTH = MAX_WORD_COUNT * Long.BYTES - 1;

  /** The length byte of a long string, and the mask of that byte in the first word. */
  static final int REFERENCE_MARKER = 0xFF;

  /** The mask of a word's bytes, by the signed count of a string's remaining bytes modulo 128. */
  private static final long[] BYTE_MASKS =
      IntStream.range(0, 128).mapToLong(StringWords::computeByteMask).toArray();

  private static final byte[] NO_BYTES = {};

  private byte[] data = NO_BYTES;
  private int[] gatheredStarts = new int[0];
  private int[] starts = gatheredStarts;
  private int[] lengths = new int[0];
  private int[] longIndexes = new int[0];
  private int stringCount;
  private int longCount;
  private int maxShortLength;

  /**
   * Whether the strings are adjacent and short, and have one positive length, as many identifiers
   * do.
   */
  private boolean hasFixedStride;

  /** Returns the first word of a long string, from the low 56 bits of {@code value}. */
  static long encodeReference(long value) {
    return value << Byte.SIZE | REFERENCE_MARKER;
  }

  /** Returns the index in a string of the first byte of word {@code wordIndex}, at least 1. */
  static int getByteOffset(int wordIndex) {
    return wordIndex * Long.BYTES - 1;
  }

  /** Makes the rows {@code rows[0, count)} of {@code source} the current batch. */
  @SuppressWarnings("ReferenceEquality") // The shared array identifies consecutive rows.
  void selectRows(BytesVector source, int[] rows, int count) {
    if (lengths.length < count) {
      lengths = new int[Batch.getScratchLength(count)];
      gatheredStarts = new int[lengths.length];
      longIndexes = new int[lengths.length];
    }
    data =
        source.data().length < Long.BYTES
            ? Arrays.copyOf(source.data(), Long.BYTES)
            : source.data();
    stringCount = count;
    boolean isConsecutive = rows == Selections.getAllRows();
    starts = isConsecutive ? source.offsets() : gatheredStarts;
    maxShortLength =
        isConsecutive
            ? computeLengths(starts, count, lengths)
            : gatherRanges(source.offsets(), rows, count, starts, lengths);
    hasFixedStride =
        isConsecutive
            && maxShortLength > 0
            && maxShortLength <= MAX_SHORT_LENGTH
            && starts[count] - starts[0] == count * maxShortLength;
    longCount = 0;
    if (maxShortLength > MAX_SHORT_LENGTH) {
      maxShortLength = flagLongStrings(lengths, count, longIndexes);
      longCount = Selections.selectFlaggedRows(longIndexes, count);
    }
  }

  /** Ends the current batch, so that its source, which may be a dictionary, can be collected. */
  void releaseSource() {
    data = NO_BYTES;
    starts = gatheredStarts;
  }

  /** Returns the number of words that the current batch requires. */
  int getWordCount() {
    return maxShortLength / Long.BYTES + 1;
  }

  int getLongCount() {
    return longCount;
  }

  /** Returns the ascending indexes in the current batch of its long strings. */
  int[] getLongIndexes() {
    return longIndexes;
  }

  /** Writes word {@code wordIndex} of each short string, and 0 for each long one. */
  void readWords(int wordIndex, long[] words) {
    int byteOffset = Math.max(0, getByteOffset(wordIndex));
    int startIndex =
        hasFixedStride && byteOffset < maxShortLength
            ? LittleEndian.readStridedWords(
                data,
                starts[0] + byteOffset,
                maxShortLength,
                maxShortLength - byteOffset,
                0,
                stringCount,
                words)
            : 0;
    readBytes(data, starts, lengths, byteOffset, startIndex, stringCount, words);
    if (wordIndex == 0) {
      prependLengths(lengths, stringCount, words);
    }
  }

  private static long computeByteMask(int byteCount) {
    if (byteCount > MAX_SHORT_LENGTH) {
      return 0;
    }
    return byteCount < Long.BYTES ? (1L << (byteCount * Byte.SIZE)) - 1 : -1;
  }

  /** Returns the maximum length. */
  private static int computeLengths(int[] offsets, int count, int[] lengths) {
    int maxLength = 0;
    for (int index = 0; index < count; index++) {
      int length = offsets[index + 1] - offsets[index];
      lengths[index] = length;
      maxLength = Math.max(maxLength, length);
    }
    return maxLength;
  }

  /** Returns the maximum length. */
  private static int gatherRanges(
      int[] offsets, int[] rows, int count, int[] starts, int[] lengths) {
    int maxLength = 0;
    for (int index = 0; index < count; index++) {
      int start = offsets[rows[index]];
      int length = offsets[rows[index] + 1] - start;
      starts[index] = start;
      lengths[index] = length;
      maxLength = Math.max(maxLength, length);
    }
    return maxLength;
  }

  /** Flags the long strings and sets their lengths to 0. Returns the maximum remaining length. */
  private static int flagLongStrings(int[] lengths, int count, int[] flags) {
    int maxLength = 0;
    for (int index = 0; index < count; index++) {
      int shortMask = (lengths[index] - (MAX_SHORT_LENGTH + 1)) >> 31;
      int length = lengths[index] & shortMask;
      lengths[index] = length;
      flags[index] = shortMask + 1;
      maxLength = Math.max(maxLength, length);
    }
    return maxLength;
  }

  /** Reads 8 bytes from {@code byteOffset} of each string, with zeros beyond its end. */
  private static void readBytes(
      byte[] data,
      int[] starts,
      int[] lengths,
      int byteOffset,
      int startIndex,
      int count,
      long[] words) {
    long lastBytes = LittleEndian.getLong(data, data.length - Long.BYTES);
    int lastStart = data.length - Long.BYTES - byteOffset;
    for (int index = startIndex; index < count; index++) {
      int start = starts[index];
      long bytes =
          start <= lastStart
              ? LittleEndian.getLong(data, start + byteOffset)
              : lastBytes >>> ((start - lastStart) * Byte.SIZE);
      words[index] = bytes & BYTE_MASKS[(lengths[index] - byteOffset) & (BYTE_MASKS.length - 1)];
    }
  }

  private static void prependLengths(int[] lengths, int count, long[] words) {
    for (int index = 0; index < count; index++) {
      words[index] = words[index] << Byte.SIZE | lengths[index];
    }
  }
}
