package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Computes the minimum or maximum of {@link ShortFrames} in constant time per row. A pivot divides
 * each frame: the extreme before it is stored for every start, and the one after it is extended.
 */
final class SlidingExtreme {
  private final ShortFrames shortFrames;

  /** Converts the maximum into a minimum. */
  private final long inversionMask;

  /** At index {@code i}, the minimum of the {@code i} words before the pivot. */
  private final long[] suffixMinimums = new long[ShortFrames.MAX_FRAME_LENGTH + 1];

  private long[] results = new long[0];

  SlidingExtreme(ShortFrames shortFrames, boolean isMaximum) {
    this.shortFrames = shortFrames;
    inversionMask = isMaximum ? -1 : 0;
    suffixMinimums[0] = Long.MAX_VALUE;
  }

  /** Returns null unless {@code frames}, which are those of {@code block}, are short. */
  @Nullable Vector tryEvaluateBlock(WindowBlock block, Frames frames) {
    if (!shortFrames.tryReadWords(block, frames)) {
      return null;
    }
    results = block.reserveArray(results);
    computeExtremes(block.getRowCount());
    return shortFrames.decodeWords(results, block.getRowCount());
  }

  private void computeExtremes(int rowCount) {
    long[] words = shortFrames.getWords();
    int[] starts = shortFrames.getStarts();
    int[] ends = shortFrames.getEnds();
    int pivot = 0;
    int prefixEnd = 0;
    long prefixMinimum = Long.MAX_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (starts[row] > pivot) {
        pivot = ends[row];
        prefixEnd = pivot;
        prefixMinimum = Long.MAX_VALUE;
        for (int length = 1; length <= pivot - starts[row]; length++) {
          suffixMinimums[length] =
              Math.min(suffixMinimums[length - 1], words[pivot - length] ^ inversionMask);
        }
      }
      while (prefixEnd < ends[row]) {
        prefixMinimum = Math.min(prefixMinimum, words[prefixEnd++] ^ inversionMask);
      }
      results[row] = Math.min(suffixMinimums[pivot - starts[row]], prefixMinimum) ^ inversionMask;
    }
  }
}
