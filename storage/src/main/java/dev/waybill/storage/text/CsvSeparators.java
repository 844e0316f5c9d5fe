package dev.waybill.storage.text;

import dev.waybill.common.io.LittleEndian;

/**
 * A bitmap of the delimiters, quotes and line breaks in a buffer. Finding the end of a field then
 * takes one load, and no branch that depends on its length.
 */
final class CsvSeparators {
  /** The bits of the bitmap that one unaligned load returns at least. */
  private static final int WINDOW_BITS = Long.SIZE - Byte.SIZE;

  /** Moves the high bit of each byte to the highest byte of the product. */
  private static final long BIT_GATHERER = 0x0002040810204081L;

  private final char delimiter;
  private final long[] matches = new long[512];
  private byte[] bitmap = new byte[0];

  CsvSeparators(char delimiter) {
    this.delimiter = delimiter;
  }

  /** Replaces the bitmap with that of {@code data[0, limit)}, after which a word must follow. */
  void indexBytes(byte[] data, int limit) {
    int wordCount = limit / Long.BYTES + 1;
    if (bitmap.length < wordCount + Long.BYTES) {
      bitmap = new byte[data.length / Long.BYTES + Long.BYTES];
    }
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex += matches.length) {
      int count = Math.min(matches.length, wordCount - wordIndex);
      matchWords(data, wordIndex * Long.BYTES, count);
      packMatches(wordIndex, count);
    }
    int limitBit = 1 << (limit % Byte.SIZE);
    bitmap[wordCount - 1] = (byte) ((bitmap[wordCount - 1] & (limitBit - 1)) | limitBit);
  }

  /** Returns the index of the first separator from {@code start} on, or else the limit. */
  int findNext(int start) {
    for (int index = start; ; index += WINDOW_BITS) {
      long bits = LittleEndian.getLong(bitmap, index >>> 3) >>> (index & 7);
      if (bits != 0) {
        return index + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  /** The compiler vectorizes this loop, but not one that also packs the bits. */
  private void matchWords(byte[] data, int offset, int count) {
    long[] target = matches;
    int delimiterByte = delimiter;
    for (int index = 0; index < count; index++) {
      long word = LittleEndian.getLong(data, offset + index * Long.BYTES);
      target[index] =
          ByteSearch.matchAllBytes(word, delimiterByte)
              | ByteSearch.matchAllBytes(word, '"')
              | ByteSearch.matchAllBytes(word, '\n')
              | ByteSearch.matchAllBytes(word, '\r');
    }
  }

  private void packMatches(int wordIndex, int count) {
    for (int index = 0; index < count; index++) {
      bitmap[wordIndex + index] = (byte) ((matches[index] * BIT_GATHERER) >>> WINDOW_BITS);
    }
  }
}
