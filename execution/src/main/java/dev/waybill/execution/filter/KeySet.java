package dev.waybill.execution.filter;

import dev.waybill.execution.hash.Hashes;

/** A superset of a set of 64-bit values. Lookups are thread-safe. */
sealed interface KeySet {
  void addValues(long[] values);

  /** Writes the rows whose values may be present to {@code rows}, and returns their count. */
  int selectRows(long[] values, int rowCount, int[] rows);

  /** One bit per value from {@code minimum}. The last bit stays 0, for the values out of range. */
  final class Bitmap implements KeySet {
    private final long minimum;
    private final long[] words;

    Bitmap(long minimum, int wordCount) {
      this.minimum = minimum;
      this.words = new long[wordCount];
    }

    @Override
    public void addValues(long[] values) {
      for (long value : values) {
        long bitIndex = value - minimum;
        words[(int) (bitIndex >>> 6)] |= 1L << bitIndex;
      }
    }

    @Override
    public int selectRows(long[] values, int rowCount, int[] rows) {
      long lastBitIndex = (long) words.length * Long.SIZE - 1;
      int selectedCount = 0;
      for (int row = 0; row < rowCount; row++) {
        long offset = values[row] - minimum;
        long outOfRangeMask = (offset | (lastBitIndex - offset)) >> 63;
        long bitIndex = offset ^ ((offset ^ lastBitIndex) & outOfRangeMask);
        rows[selectedCount] = row;
        selectedCount += (int) (words[(int) (bitIndex >>> 6)] >>> bitIndex) & 1;
      }
      return selectedCount;
    }
  }

  /** A Bloom filter that sets four bits of one word per value. */
  final class Bloom implements KeySet {
    private final long[] words;

    Bloom(int wordCount) {
      this.words = new long[wordCount];
    }

    @Override
    public void addValues(long[] values) {
      for (long value : values) {
        long hash = Hashes.hashLong(value);
        words[Hashes.getBucket(hash, words.length)] |= computeMask(hash);
      }
    }

    @Override
    public int selectRows(long[] values, int rowCount, int[] rows) {
      int selectedCount = 0;
      for (int row = 0; row < rowCount; row++) {
        long hash = Hashes.hashLong(values[row]);
        long missingBits = computeMask(hash) & ~words[Hashes.getBucket(hash, words.length)];
        rows[selectedCount] = row;
        selectedCount += (Long.bitCount(missingBits) - 1) >>> 31;
      }
      return selectedCount;
    }

    private static long computeMask(long hash) {
      return 1L << (hash >>> 14) | 1L << (hash >>> 20) | 1L << (hash >>> 26) | 1L << (hash >>> 32);
    }
  }
}
