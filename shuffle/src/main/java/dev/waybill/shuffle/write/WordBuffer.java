package dev.waybill.shuffle.write;

import dev.waybill.shuffle.page.ArrayPool;

/** One 64-bit word for each row of a run, in pooled arrays. */
final class WordBuffer {
  private final ArrayPool pool;
  private int capacity;
  private long[] words;
  private long[] sortedWords = {};

  WordBuffer(ArrayPool pool, int capacity) {
    this.pool = pool;
    this.capacity = capacity;
    words = pool.acquireLongs(capacity);
  }

  void growCapacity(int rowCount, int newCapacity) {
    capacity = newCapacity;
    words = pool.growArray(words, rowCount, capacity);
  }

  long[] getWords() {
    return words;
  }

  /** Returns the words of {@code range}, valid until the next call or append. */
  long[] sortRange(SortedRange range) {
    if (range.isInOrder()) {
      return words;
    } else if (range.isWholeRun()) {
      // All columns share one spare array.
      long[] target = pool.acquireLongs(capacity);

      range.scatterLongs(words, target);
      pool.releaseArray(words);
      words = target;
      return words;
    }
    if (sortedWords.length < range.rowCount()) {
      pool.releaseArray(sortedWords);
      sortedWords = pool.acquireLongs(range.rowCount());
    }
    range.scatterLongs(words, sortedWords);
    return sortedWords;
  }

  void releaseArrays() {
    pool.releaseArray(words);
    pool.releaseArray(sortedWords);
  }
}
