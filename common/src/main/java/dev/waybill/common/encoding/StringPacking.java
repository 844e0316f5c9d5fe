package dev.waybill.common.encoding;

import static dev.waybill.common.io.HexDigits.BYTE_ONES;
import static dev.waybill.common.io.HexDigits.LOWER_CASE_OFFSETS;
import static dev.waybill.common.io.HexDigits.UPPER_CASE_OFFSETS;
import static dev.waybill.common.io.HexDigits.formatWord;
import static dev.waybill.common.io.HexDigits.parseWord;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import java.util.Objects;

/**
 * Packs short strings with a regular form, such as identifiers, codes and digests.
 *
 * <p>The strings are divided into columns of 8-byte words. A column stores each word's exclusive-or
 * with a reference word, reduced to the low bits of each byte that differ anywhere, as a {@link
 * BitPacking} block. A byte position that holds only hexadecimal digits of one letter case is first
 * replaced by their values. A common prefix thus takes no bits, and a digit four.
 */
final class StringPacking {
  private static final int MIN_ROW_COUNT = 32;
  private static final int MAX_LENGTH = 64;

  /** A smaller saving does not repay the decoding. */
  private static final double MAX_SIZE_RATIO = 0.75;

  /** The reference word, the letter offsets, the bits per byte and the shift. */
  private static final int HEADER_BYTES = 2 * Long.BYTES + 2;

  private static final long SHORT_ONES = 0x0001000100010001L;
  private static final long INT_ONES = 0x0000000100000001L;

  private long[] words = {};

  /** Appends the packed strings, or nothing and returns false if that would save too little. */
  boolean tryPackStrings(
      byte[] data,
      int[] starts,
      long[] lengths,
      int count,
      BlockEncoder blocks,
      ByteOutput output) {
    long maxLength = 0;
    long plainBytes = 0;
    for (int index = 0; index < count; index++) {
      plainBytes += lengths[index];
      maxLength = Math.max(maxLength, lengths[index]);
    }
    if (count < MIN_ROW_COUNT || maxLength > MAX_LENGTH || 2 * plainBytes <= maxLength * count) {
      return false;
    }
    reserveWords(count);
    int longestIndex = 0;
    while (lengths[longestIndex] < maxLength) {
      longestIndex++;
    }
    int startOffset = output.getSize();
    boolean hasFixedStride =
        plainBytes == maxLength * count && areAdjacent(starts, (int) maxLength, count);
    for (int position = 0; position < maxLength; position += Long.BYTES) {
      long filler = loadWord(data, starts[longestIndex] + position, maxLength - position, 0);
      int loadedCount =
          hasFixedStride
              ? LittleEndian.readStridedWords(
                  data,
                  starts[0] + position,
                  (int) maxLength,
                  (int) maxLength - position,
                  filler,
                  count,
                  words)
              : 0;
      loadWords(data, starts, lengths, loadedCount, count, position, filler);
      packWords(count, blocks, output);
      if (output.getSize() - startOffset > MAX_SIZE_RATIO * (double) plainBytes) {
        output.setSize(startOffset);
        return false;
      }
    }
    return true;
  }

  /**
   * Appends the rows {@code [start, start + count)} of the columns in {@code [offset,
   * column.endOffset)} to {@code output}. Row {@code start + i} begins at {@code
   * offsets[targetIndex + i]}.
   */
  void unpackStrings(
      ColumnDecoder column,
      int offset,
      int start,
      int count,
      int[] offsets,
      int targetIndex,
      ByteOutput output) {
    reserveWords(count);
    int[] columnOffsets = new int[MAX_LENGTH / Long.BYTES];
    int columnCount = 0;
    for (;
        offset < column.endOffset;
        offset = BitPacking.skipBlock(column.data, offset + HEADER_BYTES, column.pageRowCount)) {
      columnOffsets[columnCount++] = offset;
    }
    int endOffset = offsets[targetIndex + count];
    int byteCount = Objects.checkIndex(endOffset - output.getSize(), count * MAX_LENGTH + 1);
    byte[] target = output.reserveBytes((long) byteCount + MAX_LENGTH);
    // A word beyond the end of its string overwrites only bytes that this order writes later.
    for (int columnIndex = columnCount - 1; columnIndex >= 0; columnIndex--) {
      unpackWords(column.data, columnOffsets[columnIndex], start, count);
      storeWords(count, target, offsets, targetIndex, columnIndex * Long.BYTES);
    }
    output.setSize(endOffset);
  }

  private void reserveWords(int count) {
    if (words.length < count) {
      words = new long[2 * count];
    }
  }

  private static boolean areAdjacent(int[] starts, int length, int count) {
    int index = 1;
    while (index < count && starts[index] == starts[index - 1] + length) {
      index++;
    }
    return index == count;
  }

  private void loadWords(
      byte[] data,
      int[] starts,
      long[] lengths,
      int startIndex,
      int count,
      int position,
      long filler) {
    long[] values = words;
    for (int index = startIndex; index < count; index++) {
      values[index] = loadWord(data, starts[index] + position, lengths[index] - position, filler);
    }
  }

  /** Returns up to {@code length} bytes at {@code offset}, followed by those of {@code filler}. */
  private static long loadWord(byte[] data, int offset, long length, long filler) {
    int byteCount = Math.max(0, Math.min((int) length, Long.BYTES));
    long word = 0;
    if (offset <= data.length - Long.BYTES) {
      word = LittleEndian.getLong(data, offset);
    } else {
      for (int index = 0; index < byteCount; index++) {
        word |= (data[offset + index] & 0xFFL) << (Byte.SIZE * index);
      }
    }
    // Two shifts, because a shift by 64 bits has no effect.
    long fillerMask = -1L << (4 * byteCount) << (4 * byteCount);
    return (word & ~fillerMask) | (filler & fillerMask);
  }

  private void storeWords(int count, byte[] target, int[] offsets, int targetIndex, int position) {
    long[] values = words;
    for (int index = 0; index < count; index++) {
      LittleEndian.putLong(target, offsets[targetIndex + index] + position, values[index]);
    }
  }

  private void packWords(int count, BlockEncoder blocks, ByteOutput output) {
    int width = computeBitsPerByte(findDifferingBits(words, count));
    long letterOffsets = width > 4 ? findLetterOffsets(words, count) : 0;
    if (letterOffsets != 0) {
      parseDigits(words, count, getDigitMask(letterOffsets));
    }
    long differingBits = findDifferingBits(words, count);
    width = computeBitsPerByte(differingBits);
    int shift = Long.numberOfTrailingZeros(differingBits) & (Long.SIZE - Byte.SIZE);
    long reference = words[0];
    compactBytes(words, count, reference, width, shift);
    output.writeLong(reference);
    output.writeLong(letterOffsets);
    output.writeByte(width);
    output.writeByte(shift);
    blocks.packValues(words, 0, count, output);
  }

  private void unpackWords(byte[] data, int offset, int start, int count) {
    BitPacking.unpackValues(data, offset + HEADER_BYTES, start, count, words, 0);
    expandBytes(
        words,
        count,
        LittleEndian.getLong(data, offset),
        data[offset + 2 * Long.BYTES],
        data[offset + 2 * Long.BYTES + 1]);
    long letterOffsets = LittleEndian.getLong(data, offset + Long.BYTES);
    if (letterOffsets != 0) {
      formatDigits(words, count, letterOffsets);
    }
  }

  private static long findDifferingBits(long[] words, int count) {
    long reference = words[0];
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= words[index] ^ reference;
    }
    return bits;
  }

  private static int computeBitsPerByte(long bits) {
    bits |= bits >>> 32;
    bits |= bits >>> 16;
    return Long.SIZE - Long.numberOfLeadingZeros((bits | (bits >>> 8)) & 0xFF);
  }

  /** Returns, in each byte that is a hexadecimal digit in all words, the offset of its letters. */
  private static long findLetterOffsets(long[] words, int count) {
    long upperCaseErrors = 0;
    long lowerCaseErrors = 0;
    for (int index = 0; index < count; index++) {
      long digits = parseWord(words[index]);
      upperCaseErrors |= formatWord(digits, UPPER_CASE_OFFSETS) ^ words[index];
      lowerCaseErrors |= formatWord(digits, LOWER_CASE_OFFSETS) ^ words[index];
    }
    long letterOffsets = 0;
    for (long mask = 0xFF; mask != 0; mask <<= Byte.SIZE) {
      if ((upperCaseErrors & mask) == 0) {
        letterOffsets |= UPPER_CASE_OFFSETS & mask;
      } else if ((lowerCaseErrors & mask) == 0) {
        letterOffsets |= LOWER_CASE_OFFSETS & mask;
      }
    }
    return letterOffsets;
  }

  private static long getDigitMask(long letterOffsets) {
    return (letterOffsets & BYTE_ONES) * 0xFF;
  }

  private static void parseDigits(long[] words, int count, long digitMask) {
    for (int index = 0; index < count; index++) {
      words[index] = (parseWord(words[index]) & digitMask) | (words[index] & ~digitMask);
    }
  }

  private static void formatDigits(long[] words, int count, long letterOffsets) {
    long digitMask = getDigitMask(letterOffsets);
    for (int index = 0; index < count; index++) {
      long word = words[index];
      words[index] =
          (formatWord(word & digitMask, letterOffsets) & digitMask) | (word & ~digitMask);
    }
  }

  /** Concatenates the low {@code width} bits of each byte, by pairs, then fours, then eights. */
  private static void compactBytes(long[] words, int count, long reference, int width, int shift) {
    for (int index = 0; index < count; index++) {
      long word = (words[index] ^ reference) >>> shift;
      word = (word & (0xFF * SHORT_ONES)) | (((word >>> 8) & (0xFF * SHORT_ONES)) << width);
      word = (word & (0xFFFF * INT_ONES)) | (((word >>> 16) & (0xFFFF * INT_ONES)) << (2 * width));
      words[index] = (word & 0xFFFFFFFFL) | ((word >>> 32) << (4 * width));
    }
  }

  private static void expandBytes(long[] words, int count, long reference, int width, int shift) {
    long fourByteMask = (1L << (4 * width)) - 1;
    long twoByteMask = ((1L << (2 * width)) - 1) * INT_ONES;
    long oneByteMask = ((1L << width) - 1) * SHORT_ONES;
    for (int index = 0; index < count; index++) {
      long word = words[index];
      word = (word & fourByteMask) | ((word >>> (4 * width)) << 32);
      word = (word & twoByteMask) | (((word >>> (2 * width)) & twoByteMask) << 16);
      word = (word & oneByteMask) | (((word >>> width) & oneByteMask) << 8);
      words[index] = (word << shift) ^ reference;
    }
  }
}
