package dev.waybill.execution.hash;

import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;

/**
 * Hashes strings from their bytes or from their codes, with equal results. A string that is short
 * enough to be an identifier has one term per word, and zeros after its end add nothing, so
 * vectorized loops hash codes without writing their bytes. Not thread-safe.
 */
final class StringHasher {
  private long[] firstDigits = {};
  private long[] secondDigits = {};

  /** Writes the hash of row {@code rows[i]} to {@code hashes[i]}. */
  static void hashStrings(BytesVector strings, int[] rows, int count, long[] hashes) {
    byte[] data = strings.data();
    int[] offsets = strings.offsets();
    for (int index = 0; index < count; index++) {
      int start = offsets[rows[index]];
      int length = offsets[rows[index] + 1] - start;
      hashes[index] =
          length > IdentifierFormat.MAX_LENGTH
              ? Hashes.hashBytes(data, start, length)
              : hashShortString(data, start, length);
    }
  }

  void hashCodes(IdentifierCodes identifiers, int count, long[] hashes) {
    if (firstDigits.length < count) {
      firstDigits = new long[Batch.getScratchLength(count)];
      secondDigits = new long[firstDigits.length];
    }
    IdentifierFormat format = identifiers.format();
    format.formatWords(identifiers.codes(), count, firstDigits, secondDigits, hashes);
    long[] prefixWords = {format.firstPrefixWord(), format.secondPrefixWord(), 0};
    int wordIndex = format.prefixLength() / Long.BYTES;
    int shift = format.prefixLength() % Long.BYTES * Byte.SIZE;
    long prefixHash = format.prefixLength();
    for (int index = 0; index < wordIndex; index++) {
      prefixHash += hashWord(prefixWords[index], index);
    }
    addFirstTerms(firstDigits, count, shift, prefixWords[wordIndex], wordIndex, prefixHash, hashes);
    addTerms(firstDigits, secondDigits, count, shift, wordIndex + 1, hashes);
    if (shift > 0) {
      addLastTerms(secondDigits, count, shift, wordIndex + 2, hashes);
    }
  }

  private static long hashShortString(byte[] data, int start, int length) {
    if (length < Long.BYTES) {
      return length + hashWord(LittleEndian.readPartialWord(data, start, length), 0);
    }
    long hash = length + hashWord(LittleEndian.getLong(data, start), 0);
    // The words have constant indexes, because a loop's setup would cost more than hashing them.
    long tail = LittleEndian.getLong(data, start + length - Long.BYTES) >>> (-length * Byte.SIZE);
    if (length <= 2 * Long.BYTES) {
      return length == Long.BYTES ? hash : hash + hashWord(tail, 1);
    }
    hash += hashWord(LittleEndian.getLong(data, start + Long.BYTES), 1);
    return length <= 3 * Long.BYTES
        ? hash + hashWord(tail, 2)
        : hash
            + hashWord(LittleEndian.getLong(data, start + 2 * Long.BYTES), 2)
            + hashWord(tail, 3);
  }

  /** Returns 0 for the word 0. */
  private static long hashWord(long word, int wordIndex) {
    long product = word * Hashes.FIRST_MULTIPLIER;
    long multiplier = Hashes.SECOND_MULTIPLIER + 2 * wordIndex * Hashes.FIRST_MULTIPLIER;
    return (product ^ (product >>> 32)) * multiplier;
  }

  private static void addFirstTerms(
      long[] digits, int count, int shift, long prefix, int wordIndex, long addend, long[] hashes) {
    for (int row = 0; row < count; row++) {
      hashes[row] += addend + hashWord(prefix | (digits[row] << shift), wordIndex);
    }
  }

  private static void addTerms(
      long[] previous, long[] digits, int count, int shift, int wordIndex, long[] hashes) {
    for (int row = 0; row < count; row++) {
      // Two shifts, because a shift by 64 bits has no effect.
      long word = (previous[row] >>> 1 >>> (63 - shift)) | (digits[row] << shift);
      hashes[row] += hashWord(word, wordIndex);
    }
  }

  private static void addLastTerms(
      long[] digits, int count, int shift, int wordIndex, long[] hashes) {
    for (int row = 0; row < count; row++) {
      hashes[row] += hashWord(digits[row] >>> (Long.SIZE - shift), wordIndex);
    }
  }
}
