package dev.waybill.execution.filter;

import dev.waybill.common.math.Hashes;
import dev.waybill.common.simd.Simd;
import dev.waybill.common.simd.SimdKeySets;
import dev.waybill.common.simd.SimdSelections;
import dev.waybill.common.vector.Selections;
import java.util.Arrays;

/** A superset of a set of 64-bit values. Lookups are thread-safe. */
sealed interface KeySet {
  /**
   * Writes the rows whose value may be present to {@code rows}, and returns their count. The random
   * loads have a loop of their own, so that their cache misses overlap and the other loops are
   * vectorized.
   */
  int selectRows(long[] values, int rowCount, long[] scratch, int[] rows);

  /** All values from {@code minimum} to {@code minimum + span}, such as the days of a period. */
  record Range(long minimum, long span) implements KeySet {
    @Override
    public int selectRows(long[] values, int rowCount, long[] scratch, int[] rows) {
      int start = Simd.countKernelRows(rowCount);
      int count = start == 0 ? 0 : SimdSelections.selectRange(values, start, minimum, span, rows);
      for (int row = start; row < rowCount; row++) {
        long offset = values[row] - minimum;
        rows[count] = row;
        count += (int) (~(offset | (span - offset)) >>> 63);
      }
      return count;
    }
  }

  /** One bit per value from {@code minimum}. */
  final class Bitmap implements KeySet {
    private final long minimum;
    private final long[] words;

    /** The last word stays 0, for the values out of range. */
    Bitmap(long minimum, int wordCount) {
      this.minimum = minimum;
      this.words = new long[wordCount + 1];
    }

    void addValues(long[] values) {
      for (long value : values) {
        long bitIndex = value - minimum;
        words[(int) (bitIndex >>> 6)] |= 1L << bitIndex;
      }
    }

    /**
     * Returns an equal set without memory accesses if this one has no gap up to {@code maximum}.
     */
    KeySet simplifyToRange(long maximum) {
      return Arrays.stream(words).map(Long::bitCount).sum() - 1 == maximum - minimum
          ? new Range(minimum, maximum - minimum)
          : this;
    }

    @Override
    public int selectRows(long[] values, int rowCount, long[] scratch, int[] rows) {
      computeWordIndexes(values, rowCount, minimum, words.length - 1, rows);
      Selections.gatherLongs(words, rows, rowCount, scratch);
      int start = Simd.countKernelRows(rowCount);
      int count =
          start == 0 ? 0 : SimdKeySets.selectByOffset(values, scratch, start, minimum, rows);
      for (int row = start; row < rowCount; row++) {
        rows[count] = row;
        count += (int) (scratch[row] >>> (values[row] - minimum)) & 1;
      }
      return count;
    }

    private static void computeWordIndexes(
        long[] values, int rowCount, long minimum, long lastIndex, int[] wordIndexes) {
      for (int row = 0; row < rowCount; row++) {
        long excess = ((values[row] - minimum) >>> 6) - lastIndex;
        wordIndexes[row] = (int) (lastIndex + (excess & (excess >> 63)));
      }
    }
  }

  /**
   * A Bloom filter that sets five bits of one word per value. Adjacent values share a cache line,
   * so a table that is clustered by the key causes few cache misses.
   */
  final class Bloom implements KeySet {
    private static final int WORDS_PER_LINE = 8;
    private static final int ADJACENT_VALUE_BITS = 5;

    private final long[] words;

    Bloom(int wordCount) {
      this.words = new long[Math.ceilDiv(wordCount, WORDS_PER_LINE) * WORDS_PER_LINE];
    }

    void addValues(long[] values) {
      for (long value : values) {
        words[computeWordIndex(value, words.length)] |= getMask(value);
      }
    }

    @Override
    public int selectRows(long[] values, int rowCount, long[] scratch, int[] rows) {
      computeWordIndexes(values, rowCount, words.length, rows);
      Selections.gatherLongs(words, rows, rowCount, scratch);
      int start = Simd.countKernelRows(rowCount);
      int count = start == 0 ? 0 : SimdKeySets.selectByHash(values, scratch, start, rows);
      for (int row = start; row < rowCount; row++) {
        rows[count] = row;
        count += (Long.bitCount(getMask(values[row]) & ~scratch[row]) - 1) >>> 31;
      }
      return count;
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

    /** Returns the bits that {@link SimdKeySets#selectByHash} tests. */
    private static long getMask(long value) {
      long hash = Hashes.hashLong(value);
      return 1L << (hash >>> 58)
          | 1L << (hash >>> 52)
          | 1L << (hash >>> 46)
          | 1L << (hash >>> 40)
          | 1L << (hash >>> 34);
    }
  }
}
