package dev.waybill.execution.hash;

import dev.waybill.common.vector.Batch;

/** One thread's batch of fixed-width keys, with the scratch arrays that a lookup requires. */
final class WordBatch {
  /** Word {@code w} of row {@code i} is {@code words[w][i]}. */
  long[][] words = new long[0][];

  long[] hashes = new long[0];
  long[] differences = new long[0];
  int[] pendingRows = new int[0];

  void ensureCapacity(int wordCount, int rowCount) {
    if (words.length < wordCount || hashes.length < rowCount) {
      int length = Math.max(hashes.length, Batch.getScratchLength(rowCount));
      words = new long[wordCount][length];
      hashes = new long[length];
      differences = new long[length];
      pendingRows = new int[length];
    }
  }
}
