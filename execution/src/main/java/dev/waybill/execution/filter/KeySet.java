package dev.waybill.execution.filter;

import dev.waybill.common.math.Hashes;
import dev.waybill.common.vector.Selections;
import java.util.stream.LongStream;

/** A superset of a set of 64-bit values. Lookups are thread-safe. */
sealed interface KeySet {
  void addValues(long[] values);

  /**
   * Sets the flag of each row to 1 if its value may be present, and otherwise to 0. The random
   * loads have a loop of their own, so that their cache misses overlap and the other loops are
   * vectorized.
   */
  void flagRows(long[] values, int rowCount, long[] scratch, int[] flags);

  /** One bit per value from {@code minimum}. */
  final class Bitmap implements KeySet {
    private final long minimum;
    private final long[] words;

    /** The last word stays 0, for the values out of range. */
    Bitmap(long minimum, int wordCount) {
      this.minimum = minimum;
      this.words = new long[wordCount + 1];
    }

    @Override
    public void addValues(long[] values) {
      for (long value : values) {
        long bitIndex = value - minimum;
        words[(int) (bitIndex >>> 6)] |= 1L << bitIndex;
      }
    }

    @Override
    public void flagRows(long[] values, int rowCount, long[] scratch, int[] flags) {
      computeWordIndexes(values, rowCount, minimum, words.length - 1, flags);
      Selections.gatherLongs(words, flags, rowCount, scratch);
      testBits(values, rowCount, minimum, scratch, flags);
    }

    private static void computeWordIndexes(
        long[] values, int rowCount, long minimum, long lastIndex, int[] wordIndexes) {
      for (int row = 0; row < rowCount; row++) {
        long excess = ((values[row] - minimum) >>> 6) - lastIndex;
        wordIndexes[row] = (int) (lastIndex + (excess & (excess >> 63)));
      }
    }

    private static void testBits(
        long[] values, int rowCount, long minimum, long[] rowWords, int[] flags) {
      for (int row = 0; row < rowCount; row++) {
        flags[row] = (int) (rowWords[row] >>> (values[row] - minimum)) & 1;
      }
    }
  }

  /**
   * A Bloom filter that sets the bits of a precomputed mask in one word per value. Adjacent values
   * share a cache line, so a table that is clustered by the key causes few cache misses.
   */
  final class Bloom implements KeySet {
    private static final int BITS_PER_MASK = 5;
    private static final int WORDS_PER_LINE = 8;
    private static final int ADJACENT_VALUE_BITS = 5;
    private static final long[] MASKS = LongStream.range(1, 1025).map(Bloom::createMask).toArray();

    private final long[] words;

    Bloom(int wordCount) {
      this.words = new long[Math.ceilDiv(wordCount, WORDS_PER_LINE) * WORDS_PER_LINE];
    }

    @Override
    public void addValues(long[] values) {
      for (long value : values) {
        words[computeWordIndex(value, words.length)] |= getMask(Hashes.hashLong(value));
      }
    }

    @Override
    public void flagRows(long[] values, int rowCount, long[] scratch, int[] flags) {
      computeWordIndexes(values, rowCount, words.length, flags);
      Selections.gatherLongs(words, flags, rowCount, scratch);
      testMasks(values, rowCount, scratch, flags);
    }

    private static int computeWordIndex(long value, int wordCount) {
      int groupIndex = Hashes.getBucket(Hashes.hashLong(value >>> ADJACENT_VALUE_BITS), wordCount);
      return groupIndex ^ ((int) value & (WORDS_PER_LINE - 1));
    }

    private static void computeWordIndexes(
        long[] values, int rowCount, int wordCount, int[] wordIndexes) {
      for (int row = 0; row < rowCount; row++) {
        wordIndexes[row] = computeWordIndex(values[row], wordCount);
      }
    }

    private static void testMasks(long[] values, int rowCount, long[] rowWords, int[] flags) {
      for (int row = 0; row < rowCount; row++) {
        long missingBits = getMask(Hashes.hashLong(values[row])) & ~rowWords[row];
        flags[row] = (Long.bitCount(missingBits) - 1) >>> 31;
      }
    }

    private static long getMask(long hash) {
      return Long.rotateLeft(MASKS[(int) (hash >>> 30) & (MASKS.length - 1)], (int) (hash >>> 24));
    }

    private static long createMask(long seed) {
      long mask = 0;
      for (long hash = seed; Long.bitCount(mask) < BITS_PER_MASK; ) {
        hash = Hashes.hashLong(hash);
        mask |= 1L << (hash >>> 58);
      }
      return mask;
    }
  }
}
