package dev.waybill.common.vector;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.HexDigits;
import dev.waybill.common.io.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The strings that consist of one prefix and a decimal or hexadecimal number, such as {@code
 * INV-00417}. Each has one 64-bit code, so operators and pages handle it like an integer
 * (journal/identifier-codes.md).
 *
 * <p>A code has four bits per digit. Unless the format has exactly 16 digits, it has up to 15, and
 * a set bit above them marks their count. Every {@code long} decodes to some string, so the code of
 * a NULL row may be arbitrary.
 *
 * @param firstPrefixWord the first 8 bytes of the prefix in little-endian order, padded with zeros
 * @param secondPrefixWord its remaining bytes
 */
public record IdentifierFormat(
    long firstPrefixWord,
    long secondPrefixWord,
    int prefixLength,
    boolean hasSixteenDigits,
    boolean isLowerCase) {
  /** The size of {@link #writeTo}'s output without the prefix. */
  private static final int HEADER_BYTES = 1;

  private static final int MAX_PREFIX_LENGTH = 2 * Long.BYTES;
  private static final int MAX_DIGIT_COUNT = 16;

  /** No identifier is longer. */
  public static final int MAX_LENGTH = MAX_PREFIX_LENGTH + MAX_DIGIT_COUNT;

  private static final int SAMPLE_SIZE = 16;
  private static final int PREFIX_LENGTH_MASK = 0x1F;
  private static final int SIXTEEN_DIGITS_FLAG = 0x20;
  private static final int LOWER_CASE_FLAG = 0x40;

  /**
   * Returns the format of the first strings among the rows {@code [start, start + count)}, or null
   * if they have none in common. Other rows need not match it.
   */
  public static @Nullable IdentifierFormat detectFormat(
      StringVector strings, int start, int count) {
    IdentifierFormat upperCase = detectFormat(strings, start, count, false);
    return upperCase != null ? upperCase : detectFormat(strings, start, count, true);
  }

  /** Reads the output of {@link #writeTo}. */
  public static IdentifierFormat readFrom(byte[] data, int offset) {
    int header = data[offset];
    return createFormat(
        data,
        offset + HEADER_BYTES,
        Math.min(header & PREFIX_LENGTH_MASK, MAX_PREFIX_LENGTH),
        (header & SIXTEEN_DIGITS_FLAG) != 0,
        (header & LOWER_CASE_FLAG) != 0);
  }

  public void writeTo(ByteOutput output) {
    int startOffset = output.getSize();
    output.writeByte(
        prefixLength
            | (hasSixteenDigits ? SIXTEEN_DIGITS_FLAG : 0)
            | (isLowerCase ? LOWER_CASE_FLAG : 0));
    output.writeLong(firstPrefixWord);
    output.writeLong(secondPrefixWord);
    output.setSize(startOffset + getEncodedBytes());
  }

  /** Returns the size of {@link #writeTo}'s output. */
  public int getEncodedBytes() {
    return HEADER_BYTES + prefixLength;
  }

  /** Returns an upper bound of the length of a string. */
  public int getMaxLength() {
    return prefixLength + MAX_DIGIT_COUNT;
  }

  /** Returns a word whose signed order is that of the strings of this format. */
  public long computeSortWord(long code) {
    int digitCount = countDigits(code);
    return Long.MIN_VALUE ^ (hasSixteenDigits ? code : alignDigits(code, digitCount) | digitCount);
  }

  /**
   * Writes the strings of {@code codes[0, count)} to {@code data} from {@code offsets[firstRow]},
   * and their ends to the following offsets. It may overwrite {@link #MAX_LENGTH} further bytes.
   */
  public void writeStrings(long[] codes, int count, byte[] data, int[] offsets, int firstRow) {
    long letterOffsets = getLetterOffsets();
    int offset = offsets[firstRow];
    for (int index = 0; index < count; index++) {
      int digitCount = countDigits(codes[index]);
      long digits = alignDigits(codes[index], digitCount);
      LittleEndian.putLong(data, offset, firstPrefixWord);
      if (prefixLength > Long.BYTES) {
        LittleEndian.putLong(data, offset + Long.BYTES, secondPrefixWord);
      }
      offset += prefixLength;
      LittleEndian.putLong(data, offset, formatEightDigits(digits >>> 32, letterOffsets));
      if (digitCount > Long.BYTES) {
        LittleEndian.putLong(
            data, offset + Long.BYTES, formatEightDigits(digits & 0xFFFFFFFFL, letterOffsets));
      }
      offset += digitCount;
      offsets[firstRow + index + 1] = offset;
    }
  }

  /**
   * Writes the first and the second 8 digits of each code as little-endian characters, followed by
   * zeros, and the number of its digits. Each loop is short enough to be vectorized.
   */
  public void formatWords(
      long[] codes, int count, long[] firstWords, long[] secondWords, long[] digitCounts) {
    if (hasSixteenDigits) {
      Arrays.fill(digitCounts, 0, count, MAX_DIGIT_COUNT);
    } else {
      for (int index = 0; index < count; index++) {
        digitCounts[index] = (63 - Long.numberOfLeadingZeros(codes[index] | 1)) >>> 2;
      }
    }
    splitDigits(codes, digitCounts, count, firstWords, secondWords);
    formatHalves(firstWords, count);
    formatHalves(secondWords, count);
    if (!hasSixteenDigits) {
      clearTails(firstWords, digitCounts, count, Long.BYTES);
      clearTails(secondWords, digitCounts, count, MAX_DIGIT_COUNT);
    }
  }

  private static void splitDigits(
      long[] codes, long[] digitCounts, int count, long[] firstHalves, long[] secondHalves) {
    for (int index = 0; index < count; index++) {
      long digits = codes[index] << (-4 * digitCounts[index]);
      firstHalves[index] = digits >>> 32;
      secondHalves[index] = digits & 0xFFFFFFFFL;
    }
  }

  private void formatHalves(long[] words, int count) {
    for (int index = 0; index < count; index++) {
      words[index] = spreadDigits(words[index]);
    }
    long letterOffsets = getLetterOffsets();
    for (int index = 0; index < count; index++) {
      words[index] = Long.reverseBytes(HexDigits.formatWord(words[index], letterOffsets));
    }
  }

  /** Clears the bytes beyond the digits in the words that end with digit {@code endDigit}. */
  private static void clearTails(long[] words, long[] digitCounts, int count, int endDigit) {
    for (int index = 0; index < count; index++) {
      long halfDistance = 4 * Math.min(Math.max(endDigit - digitCounts[index], 0), Long.BYTES);
      words[index] &= -1L >>> halfDistance >>> halfDistance;
    }
  }

  long getLetterOffsets() {
    return isLowerCase ? HexDigits.LOWER_CASE_OFFSETS : HexDigits.UPPER_CASE_OFFSETS;
  }

  private int countDigits(long code) {
    return hasSixteenDigits ? MAX_DIGIT_COUNT : (63 - Long.numberOfLeadingZeros(code | 1)) >>> 2;
  }

  /** Moves the first digit to the highest bits. */
  private static long alignDigits(long code, int digitCount) {
    // Two shifts, because a shift by 64 bits has no effect.
    int halfDistance = 2 * (MAX_DIGIT_COUNT - digitCount);
    return code << halfDistance << halfDistance;
  }

  private static long formatEightDigits(long bits, long letterOffsets) {
    return Long.reverseBytes(HexDigits.formatWord(spreadDigits(bits), letterOffsets));
  }

  /** Moves each four of 32 bits to a byte. */
  private static long spreadDigits(long bits) {
    long digits = (bits | (bits << 16)) & 0x0000FFFF0000FFFFL;
    digits = (digits | (digits << 8)) & 0x00FF00FF00FF00FFL;
    return (digits | (digits << 4)) & 0x0F0F0F0F0F0F0F0FL;
  }

  private static @Nullable IdentifierFormat detectFormat(
      StringVector strings, int start, int count, boolean isLowerCase) {
    IdentifierFormat format = null;
    int sampledCount = 0;
    for (int row = start; row < start + count && sampledCount < SAMPLE_SIZE; row++) {
      if (!strings.isNull(row)) {
        IdentifierFormat rowFormat = findFormat(strings, row, isLowerCase);
        if (rowFormat == null || (format != null && !format.equals(rowFormat))) {
          return null;
        }
        format = rowFormat;
        sampledCount++;
      }
    }
    return format;
  }

  /** Returns the format with the most digits that one string has, if it ends with a digit. */
  private static @Nullable IdentifierFormat findFormat(
      StringVector strings, int row, boolean isLowerCase) {
    byte[] data = strings.data();
    int end = strings.getEnd(row);
    int maxDigitCount = Math.min(strings.getLength(row), MAX_DIGIT_COUNT);
    int digitCount = 0;
    while (digitCount < maxDigitCount && isDigit(data[end - 1 - digitCount], isLowerCase)) {
      digitCount++;
    }
    int prefixLength = strings.getLength(row) - digitCount;
    return digitCount == 0 || prefixLength > MAX_PREFIX_LENGTH
        ? null
        : createFormat(
            data, strings.getStart(row), prefixLength, digitCount == MAX_DIGIT_COUNT, isLowerCase);
  }

  private static boolean isDigit(int character, boolean isLowerCase) {
    int firstLetter = isLowerCase ? 'a' : 'A';
    return (character >= '0' && character <= '9')
        || (character >= firstLetter && character < firstLetter + 6);
  }

  private static IdentifierFormat createFormat(
      byte[] data, int offset, int prefixLength, boolean hasSixteenDigits, boolean isLowerCase) {
    return new IdentifierFormat(
        readWord(data, offset, prefixLength),
        readWord(data, offset + Long.BYTES, prefixLength - Long.BYTES),
        prefixLength,
        hasSixteenDigits,
        isLowerCase);
  }

  private static long readWord(byte[] data, int offset, int length) {
    return length >= Long.BYTES
        ? LittleEndian.getLong(data, offset)
        : LittleEndian.readPartialWord(data, offset, Math.max(0, length));
  }
}
