package dev.waybill.execution.sort;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts ranges of (word, row) pairs by signed word with a most-significant-digit radix sort. Each
 * pass takes its digit from the range of the words present, so constant bits cost nothing.
 */
final class RadixSorter {
  /** The two arrays and their buffers. */
  static final int BYTES_PER_ROW = 2 * (Long.BYTES + Integer.BYTES);

  private static final int MAX_INSERTION_SORT_LENGTH = 24;
  private static final int MAX_DIGIT_BITS = 11;

  private final List<int[]> bucketEndsByDepth = new ArrayList<>();
  private long[] words = new long[0];
  private int[] rows = new int[0];
  private long[] wordBuffer = new long[0];
  private int[] rowBuffer = new int[0];

  long[] getWords() {
    return words;
  }

  int[] getRows() {
    return rows;
  }

  /** Ensures that both arrays have {@code length} elements, without preserving their contents. */
  void reserveRows(int length) {
    if (rows.length < length) {
      // Later slices have similar sizes, so a margin avoids most reallocations.
      rows = new int[length + length / 8];
      words = new long[rows.length];
    }
  }

  void sortRange(int start, int end) {
    if (end - start <= MAX_INSERTION_SORT_LENGTH) {
      sortByInsertion(words, rows, start, end);
    } else {
      sortByDigit(start, end, 0);
    }
  }

  private void sortByDigit(int start, int end, int depth) {
    if (isSorted(words, start, end)) {
      return;
    }
    long minimum = OrderStatistics.findMinimum(words, start, end);
    long spread = OrderStatistics.findMaximum(words, start, end) - minimum;
    int digitBits =
        Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(end - start) + 1);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(spread) - digitBits);
    int bucketCount = (int) (spread >>> shift) + 1;
    if (depth == bucketEndsByDepth.size()) {
      bucketEndsByDepth.add(new int[1 << MAX_DIGIT_BITS]);
    }
    int[] bucketEnds = bucketEndsByDepth.get(depth);
    Arrays.fill(bucketEnds, 0, bucketCount, 0);
    countDigits(words, start, end, minimum, shift, bucketEnds);
    int maxBucketSize = convertCountsToStarts(bucketEnds, bucketCount);
    distributePairs(start, end, minimum, shift, bucketEnds);
    if (shift > 0) {
      sortBuckets(
          start,
          end,
          bucketEnds,
          maxBucketSize > MAX_INSERTION_SORT_LENGTH ? bucketCount : 0,
          depth);
    }
  }

  /** Sorts the large buckets recursively, and each run of small buckets with one insertion sort. */
  private void sortBuckets(int start, int end, int[] bucketEnds, int bucketCount, int depth) {
    int unsortedStart = start;
    int bucketStart = start;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int bucketEnd = start + bucketEnds[bucket];
      if (bucketEnd - bucketStart > MAX_INSERTION_SORT_LENGTH) {
        sortByInsertion(words, rows, unsortedStart, bucketStart);
        sortByDigit(bucketStart, bucketEnd, depth + 1);
        unsortedStart = bucketEnd;
      }
      bucketStart = bucketEnd;
    }
    sortByInsertion(words, rows, unsortedStart, end);
  }

  /** Replaces each count with the sum of the preceding counts, and returns the largest count. */
  private static int convertCountsToStarts(int[] counts, int length) {
    int total = 0;
    int maxCount = 0;
    for (int index = 0; index < length; index++) {
      int count = counts[index];
      counts[index] = total;
      total += count;
      maxCount = Math.max(maxCount, count);
    }
    return maxCount;
  }

  private void distributePairs(int start, int end, long minimum, int shift, int[] offsets) {
    if (rowBuffer.length < end - start) {
      rowBuffer = new int[(int) Math.min(rows.length, 2L * (end - start))];
      wordBuffer = new long[rowBuffer.length];
    }
    for (int index = start; index < end; index++) {
      long word = words[index];
      int target = offsets[(int) ((word - minimum) >>> shift)]++;
      wordBuffer[target] = word;
      rowBuffer[target] = rows[index];
    }
    System.arraycopy(wordBuffer, 0, words, start, end - start);
    System.arraycopy(rowBuffer, 0, rows, start, end - start);
  }

  private static void countDigits(
      long[] words, int start, int end, long minimum, int shift, int[] counts) {
    for (int index = start; index < end; index++) {
      counts[(int) ((words[index] - minimum) >>> shift)]++;
    }
  }

  private static boolean isSorted(long[] words, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (words[index - 1] > words[index]) {
        return false;
      }
    }
    return true;
  }

  private static void sortByInsertion(long[] words, int[] rows, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long word = words[index];
      if (words[index - 1] > word) {
        int row = rows[index];
        int target = index;
        do {
          words[target] = words[target - 1];
          rows[target] = rows[target - 1];
          target--;
        } while (target > start && words[target - 1] > word);
        words[target] = word;
        rows[target] = row;
      }
    }
  }
}
