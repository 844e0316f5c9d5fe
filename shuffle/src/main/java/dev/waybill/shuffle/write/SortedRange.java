package dev.waybill.shuffle.write;

import java.util.Arrays;

/**
 * The rows of some adjacent partitions in the buffer of a run. Row {@code i} of a piece moves to
 * {@code positions[i] - firstPosition}.
 *
 * @param pieceBounds the start and end of each piece of the buffer that has these rows
 * @param isWholeRun whether there is no other range, so that the buffer is not read again
 * @param isInOrder whether it is the whole run, and no row moves
 */
record SortedRange(
    int[] pieceBounds,
    int[] positions,
    int firstPosition,
    int rowCount,
    boolean isWholeRun,
    boolean isInOrder) {
  private static final int LONGS_PER_CACHE_LINE = 8;

  void scatterLongs(long[] source, long[] target) {
    // Sequential accesses load both arrays into the processor cache faster than the scatter does.
    Arrays.fill(target, 0, rowCount, 0);
    for (int piece = 0; piece < pieceBounds.length && !isWholeRun; piece += 2) {
      long sum = 0;
      for (int row = pieceBounds[piece], end = pieceBounds[piece + 1];
          row < end;
          row += LONGS_PER_CACHE_LINE) {
        sum += source[row];
      }
      target[0] = sum;
    }
    for (int piece = 0; piece < pieceBounds.length; piece += 2) {
      for (int row = pieceBounds[piece], end = pieceBounds[piece + 1]; row < end; row++) {
        target[positions[row] - firstPosition] = source[row];
      }
    }
  }

  void scatterInts(int[] source, int[] target) {
    for (int piece = 0; piece < pieceBounds.length; piece += 2) {
      for (int row = pieceBounds[piece], end = pieceBounds[piece + 1]; row < end; row++) {
        target[positions[row] - firstPosition] = source[row];
      }
    }
  }

  void scatterFlags(boolean[] source, boolean[] target) {
    for (int piece = 0; piece < pieceBounds.length; piece += 2) {
      for (int row = pieceBounds[piece], end = pieceBounds[piece + 1]; row < end; row++) {
        target[positions[row] - firstPosition] = source[row];
      }
    }
  }
}
