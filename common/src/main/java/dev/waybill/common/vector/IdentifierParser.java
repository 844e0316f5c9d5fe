package dev.waybill.common.vector;

import dev.waybill.common.io.HexDigits;
import dev.waybill.common.io.LittleEndian;
import java.util.Arrays;

/**
 * Converts at most one batch of strings at a time to the codes of an {@link IdentifierFormat}. One
 * loop loads the digits, and the following ones are vectorized. Not thread-safe.
 */
public final class IdentifierParser {
  private static final long ZERO_DIGITS = '0' * HexDigits.BYTE_ONES;
  private static final int MAX_DIGIT_COUNT = 2 * Long.BYTES;

  /** By digit count, the bytes that hold digits in the first and in the second word. */
  private static final long[] FIRST_MASKS = computeMasks(0);

  private static final long[] SECOND_MASKS = computeMasks(Long.BYTES);

  private final byte[] paddedString = new byte[IdentifierFormat.MAX_LENGTH];
  private long[] codes = {};
  private long[] secondWords = {};
  private long[] digitCounts = {};
  private long[] mismatches = {};

  /**
   * Parses the rows {@code [start, start + count)}, and returns whether each is NULL or has {@code
   * format}.
   */
  public boolean parseStrings(IdentifierFormat format, StringVector strings, int start, int count) {
    if (codes.length < count) {
      codes = new long[Batch.getScratchLength(count)];
      secondWords = new long[codes.length];
      digitCounts = new long[codes.length];
      mismatches = new long[codes.length];
    }
    IdentifierCodes source = IdentifierCodes.find(strings);
    if (source != null && source.format().equals(format)) {
      System.arraycopy(source.codes(), start, codes, 0, count);
      Arrays.fill(mismatches, 0, count, 0);
      return true;
    }
    boolean hasSecondWords = loadDigits(format, strings, start, count);
    parseWords(codes, count, format.getLetterOffsets(), mismatches);
    packDigits(codes, count);
    if (hasSecondWords) {
      parseWords(secondWords, count, format.getLetterOffsets(), mismatches);
      packDigits(secondWords, count);
    } else {
      Arrays.fill(secondWords, 0, count, 0);
    }
    joinWords(codes, secondWords, count);
    if (!format.hasSixteenDigits()) {
      markDigitCounts(codes, digitCounts, count);
    }
    boolean[] nulls = strings.nulls();
    if (nulls != null) {
      for (int index = 0; index < count; index++) {
        mismatches[index] &= Selections.countIfEqual(nulls[start + index], true) - 1L;
      }
    }
    return reduceToFlags(mismatches, count) == 0;
  }

  /** Returns the codes of the last call from index 0. Those of other strings are arbitrary. */
  public long[] getCodes() {
    return codes;
  }

  /** Returns 1 for each string of the last call that lacks the format, and otherwise 0. */
  public long[] getMismatchFlags() {
    return mismatches;
  }

  /** Checks the prefixes and lengths, and returns whether a string has more than 8 digits. */
  private boolean loadDigits(IdentifierFormat format, StringVector strings, int start, int count) {
    byte[] data = strings.data();
    int[] ids = strings instanceof DictionaryVector encoded ? encoded.ids() : null;
    int[] offsets =
        (strings instanceof DictionaryVector encoded ? encoded.dictionary() : (BytesVector) strings)
            .offsets();
    int prefixLength = format.prefixLength();
    int minDigitCount = format.hasSixteenDigits() ? MAX_DIGIT_COUNT : 0;
    int maxDigitCount = format.hasSixteenDigits() ? MAX_DIGIT_COUNT : MAX_DIGIT_COUNT - 1;
    long firstPrefixMask = FIRST_MASKS[prefixLength];
    long secondPrefixMask = SECOND_MASKS[prefixLength];
    long secondWordBits = 0;
    for (int index = 0; index < count; index++) {
      int entry = ids == null ? start + index : ids[start + index];
      int offset = offsets[entry];
      int length = offsets[entry + 1] - offset;
      byte[] bytes = data;
      if (offset > data.length - IdentifierFormat.MAX_LENGTH) {
        bytes = paddedString;
        System.arraycopy(data, offset, bytes, 0, length);
        offset = 0;
      }
      int digitCount = Math.max(minDigitCount, Math.min(length - prefixLength, maxDigitCount));
      long mismatch =
          (length - prefixLength - digitCount)
              | ((LittleEndian.getLong(bytes, offset) & firstPrefixMask)
                  ^ format.firstPrefixWord());
      if (secondPrefixMask != 0) {
        mismatch |=
            (LittleEndian.getLong(bytes, offset + Long.BYTES) & secondPrefixMask)
                ^ format.secondPrefixWord();
      }
      mismatches[index] = mismatch;
      digitCounts[index] = digitCount;
      codes[index] = loadWord(bytes, offset + prefixLength, FIRST_MASKS[digitCount]);
      long secondMask = SECOND_MASKS[digitCount];
      secondWords[index] = loadWord(bytes, offset + prefixLength + Long.BYTES, secondMask);
      secondWordBits |= secondMask;
    }
    return secondWordBits != 0;
  }

  /** Returns the bytes in {@code mask} and then zero digits, with the first in the highest byte. */
  private static long loadWord(byte[] data, int offset, long mask) {
    return Long.reverseBytes(
        ((LittleEndian.getLong(data, offset) ^ ZERO_DIGITS) & mask) ^ ZERO_DIGITS);
  }

  /** Replaces each character with its value. Only a digit has that value's character. */
  private static void parseWords(long[] words, int count, long letterOffsets, long[] mismatches) {
    for (int index = 0; index < count; index++) {
      long characters = words[index];
      long digits = HexDigits.parseWord(characters);
      mismatches[index] |= HexDigits.formatWord(digits, letterOffsets) ^ characters;
      words[index] = digits;
    }
  }

  private static void packDigits(long[] words, int count) {
    for (int index = 0; index < count; index++) {
      long word = words[index];
      word = (word | (word >>> 4)) & 0x00FF00FF00FF00FFL;
      word = (word | (word >>> 8)) & 0x0000FFFF0000FFFFL;
      words[index] = (word | (word >>> 16)) & 0xFFFFFFFFL;
    }
  }

  private static void joinWords(long[] firstWords, long[] secondWords, int count) {
    for (int index = 0; index < count; index++) {
      firstWords[index] = (firstWords[index] << 32) | secondWords[index];
    }
  }

  private static void markDigitCounts(long[] codes, long[] digitCounts, int count) {
    for (int index = 0; index < count; index++) {
      codes[index] = ((codes[index] >>> 1) | Long.MIN_VALUE) >>> (63 - 4 * digitCounts[index]);
    }
  }

  private static long reduceToFlags(long[] values, int count) {
    long union = 0;
    for (int index = 0; index < count; index++) {
      long flag = (values[index] | -values[index]) >>> 63;
      values[index] = flag;
      union |= flag;
    }
    return union;
  }

  private static long[] computeMasks(int firstByte) {
    long[] masks = new long[MAX_DIGIT_COUNT + 1];
    for (int length = firstByte + 1; length < masks.length; length++) {
      masks[length] = -1L >>> (Byte.SIZE * Math.max(0, firstByte + Long.BYTES - length));
    }
    return masks;
  }
}
