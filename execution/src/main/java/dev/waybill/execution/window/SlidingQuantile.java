package dev.waybill.execution.window;

import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.function.aggregate.Quantile;
import dev.waybill.function.order.ValueOrder;
import org.jspecify.annotations.Nullable;

/** Computes a quantile of {@link ShortFrames} from a sorted array of the current frame's words. */
final class SlidingQuantile {
  private final ShortFrames shortFrames;

  /** The frame's words from index 1, between the smallest and the largest word as sentinels. */
  private final long[] sortedWords = new long[ShortFrames.MAX_FRAME_LENGTH + 2];

  /** For each frame length, the indexes in {@link #sortedWords} that are interpolated. */
  private final int[] startIndexes = new int[ShortFrames.MAX_FRAME_LENGTH + 1];

  private final int[] endIndexes = new int[startIndexes.length];
  private @Nullable Quantile indexedQuantile;
  private long[] startWords = new long[0];
  private long[] endWords = new long[0];
  private int length;

  SlidingQuantile(ShortFrames shortFrames) {
    this.shortFrames = shortFrames;
    sortedWords[0] = Long.MIN_VALUE;
  }

  /** Returns null unless {@code frames}, which are those of {@code block}, are short. */
  @Nullable Vector tryEvaluateBlock(
      WindowBlock block, Frames frames, Quantile quantile, VectorBuilder results) {
    if (!shortFrames.tryReadWords(block, frames)) {
      return null;
    }
    if (!quantile.equals(indexedQuantile)) {
      indexedQuantile = quantile;
      for (int count = 1; count < startIndexes.length; count++) {
        startIndexes[count] = (int) quantile.getStartIndex(count) + 1;
        endIndexes[count] = (int) quantile.getEndIndex(count) + 1;
      }
    }
    startWords = block.reserveArray(startWords);
    endWords = block.reserveArray(endWords);
    selectWords(block.getRowCount());
    return quantile.isContinuous()
        ? interpolateWords(quantile, block.getRowCount(), results)
        : shortFrames.decodeWords(startWords, block.getRowCount());
  }

  private void selectWords(int rowCount) {
    int[] starts = shortFrames.getStarts();
    int[] ends = shortFrames.getEnds();
    int start = 0;
    int end = 0;
    for (int row = 0; row < rowCount; row++) {
      if (starts[row] >= end) {
        start = starts[row];
        end = start;
        length = 0;
      }
      moveFrame(start, starts[row], end, ends[row]);
      start = starts[row];
      end = ends[row];
      startWords[row] = sortedWords[startIndexes[length]];
      endWords[row] = sortedWords[endIndexes[length]];
    }
  }

  private void moveFrame(int oldStart, int newStart, int oldEnd, int newEnd) {
    long[] words = shortFrames.getWords();
    int end = oldEnd;
    for (int start = oldStart; start < newStart; start++) {
      int index = findWord(words[start]);
      if (end < newEnd) {
        replaceWord(index, words[end++]);
      } else {
        // This also moves the upper sentinel.
        System.arraycopy(sortedWords, index + 1, sortedWords, index, length-- - index + 1);
      }
    }
    while (end < newEnd) {
      sortedWords[++length + 1] = Long.MAX_VALUE;
      replaceWord(length, words[end++]);
    }
  }

  /** Returns the last index of {@code word}, which the frame contains. */
  private int findWord(long word) {
    int index = 1;
    for (int count = length; count > 1; count -= count >> 1) {
      index += (count >> 1) & (ValueOrder.countIfLess(word, sortedWords[index + (count >> 1)]) - 1);
    }
    return index;
  }

  private void replaceWord(int replacedIndex, long word) {
    int index = replacedIndex;
    for (; sortedWords[index - 1] > word; index--) {
      sortedWords[index] = sortedWords[index - 1];
    }
    for (; sortedWords[index + 1] < word; index++) {
      sortedWords[index] = sortedWords[index + 1];
    }
    sortedWords[index] = word;
  }

  private Vector interpolateWords(Quantile quantile, int rowCount, VectorBuilder results) {
    var pair = new LongVector(new long[2], null);
    results.reset();
    for (int row = 0; row < rowCount; row++) {
      int count = shortFrames.getEnds()[row] - shortFrames.getStarts()[row];
      if (count == 0) {
        results.appendNull();
      } else {
        pair.values()[0] = shortFrames.decodeWord(startWords[row]);
        pair.values()[1] = shortFrames.decodeWord(endWords[row]);
        quantile.appendResult(count, pair, 0, 1, results);
      }
    }
    return results.build();
  }
}
