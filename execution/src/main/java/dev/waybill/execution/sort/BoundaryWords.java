package dev.waybill.execution.sort;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.order.NormalizedKeys;
import dev.waybill.function.order.OrderKey;
import dev.waybill.function.order.RowOrder;
import dev.waybill.function.order.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The leading normalized words of sorted range boundaries. Word by word, it narrows the interval of
 * boundaries with which a row ties, so that few rows require a comparison of values. Immutable.
 */
final class BoundaryWords {
  private static final int MAX_LEVEL_COUNT = 16;

  /** The index of the word that precedes a key's value and orders NULL. */
  private static final int NULL_WORD_INDEX = -1;

  /** One word of all boundaries. {@code tieEnds} ends the run that is equal up to this word. */
  private record Level(OrderKey key, int wordIndex, long[] words, int[] tieEnds) {}

  private final List<Level> levels = new ArrayList<>();

  private final int[] groupEnds;

  /** {@code groupEnds} ends, for each boundary, the run that is sorted by {@code order}. */
  BoundaryWords(RowOrder order, Batch boundaries, int[] groupEnds) {
    this.groupEnds = groupEnds;
    for (OrderKey key : order.keys()) {
      Vector vector = boundaries.getColumn(key.columnIndex());
      boolean hasWord = true;
      for (int wordIndex = NULL_WORD_INDEX; hasWord; wordIndex++) {
        // The words of a 128-bit value depend on the other values of its vector.
        if (vector instanceof Int128Vector || levels.size() == MAX_LEVEL_COUNT) {
          return;
        }
        levels.add(createLevel(key, vector, wordIndex, boundaries.rowCount()));
        hasWord = wordIndex == NULL_WORD_INDEX;
        for (long word : levels.getLast().words()) {
          hasWord |= NormalizedKeys.hasNextWord(key, vector, wordIndex, word);
        }
      }
    }
  }

  /**
   * Narrows {@code [starts[row], ends[row])} for each of {@code rows[0, count)}. Keeps the rows
   * whose interval is not empty in {@code rows}, and returns their count. {@code words} is scratch.
   */
  int narrowIntervals(Batch keys, int[] rows, int count, int[] starts, int[] ends, long[] words) {
    int tiedCount = count;
    for (Level level : levels) {
      extractWords(
          level.key(),
          keys.getColumn(level.key().columnIndex()),
          level.wordIndex(),
          rows,
          tiedCount,
          words);
      tiedCount = narrowByWord(level, words, rows, tiedCount, starts, ends);
    }
    return tiedCount;
  }

  private static int narrowByWord(
      Level level, long[] words, int[] rows, int count, int[] starts, int[] ends) {
    long[] boundaryWords = level.words();
    int tiedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      long word = words[index];
      int start = starts[row];
      if (boundaryWords[start] < word) {
        for (int length = ends[row] - start; length > 1; length -= length >> 1) {
          start +=
              (length >> 1) & -ValueOrder.countIfLess(boundaryWords[start + (length >> 1)], word);
        }
        starts[row] = ++start;
      }
      if (start < ends[row] && boundaryWords[start] == word) {
        ends[row] = level.tieEnds()[start];
        rows[tiedCount++] = row;
      }
    }
    return tiedCount;
  }

  private Level createLevel(OrderKey key, Vector vector, int wordIndex, int count) {
    long[] words = new long[count];
    extractWords(key, vector, wordIndex, IntStream.range(0, count).toArray(), count, words);
    int[] tieEnds = new int[count];
    for (int index = count - 1; index >= 0; index--) {
      int previousTieEnd = levels.isEmpty() ? groupEnds[index] : levels.getLast().tieEnds()[index];
      boolean tiesWithNext = index + 1 < previousTieEnd && words[index + 1] == words[index];
      tieEnds[index] = tiesWithNext ? tieEnds[index + 1] : index + 1;
    }
    return new Level(key, wordIndex, words, tieEnds);
  }

  private static void extractWords(
      OrderKey key, Vector vector, int wordIndex, int[] rows, int count, long[] words) {
    if (wordIndex == NULL_WORD_INDEX) {
      Arrays.fill(words, 0, count, 0);
    } else {
      NormalizedKeys.extractWords(key, vector, wordIndex, rows, 0, count, words);
    }
    boolean[] nulls = vector.nulls();
    for (int index = 0; nulls != null && index < count; index++) {
      if (nulls[rows[index]]) {
        words[index] = key.isNullsFirst() ? -1 : 1;
      }
    }
  }
}
