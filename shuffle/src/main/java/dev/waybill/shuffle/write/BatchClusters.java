package dev.waybill.shuffle.write;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Selections;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first of two sorting steps. It orders each batch of a run by clusters of adjacent partitions
 * while the batch is in the processor cache. The rows of a cluster are then a few long pieces,
 * which the second step sorts within the cache too (journal/dense-pages.md).
 */
final class BatchClusters {
  static final int CLUSTER_COUNT = 32;

  /** Bounds the offsets of a run to about four bytes per row. */
  private static final int MIN_MEAN_BATCH_ROWS = 32;

  private final boolean isEnabled;
  private final int shift;
  private final int maxBatchCount;
  private final int[] batchOffsets = new int[CLUSTER_COUNT + 1];

  /** For each batch, the first row of each cluster and then the end of the batch. */
  private int[] offsets = {};

  private int batchCount;
  private int rowOffset;
  private int rowCount;
  private int[] selectedRows = {};
  private int[] scratchInts = {};
  private long[] scratchLongs = {};
  private boolean[] scratchFlags = {};

  /** Unless it {@code isEnabled}, it keeps the order of the rows. */
  BatchClusters(boolean isEnabled, int partitionCount, int capacity) {
    this.isEnabled = isEnabled;
    shift = Integer.SIZE - Integer.numberOfLeadingZeros((partitionCount - 1) / CLUSTER_COUNT);
    maxBatchCount = capacity / MIN_MEAN_BATCH_ROWS;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  boolean isFull() {
    return isEnabled && batchCount == maxBatchCount;
  }

  int getCluster(long partition) {
    return (int) (partition >>> shift);
  }

  /** Starts a batch whose rows the copy methods write to the run from {@code newRowOffset}. */
  void startBatch(int[] partitions, int count, int newRowOffset) {
    rowOffset = newRowOffset;
    rowCount = count;
    if (!isEnabled) {
      return;
    }
    if (selectedRows.length < count) {
      int length = Batch.getScratchLength(count);
      selectedRows = new int[length];
      scratchInts = new int[length];
      scratchLongs = new long[length];
      scratchFlags = new boolean[length];
    }
    for (int row = 0; row < count; row++) {
      scratchInts[row] = partitions[row] >>> shift;
    }
    Selections.groupRows(scratchInts, count, CLUSTER_COUNT, batchOffsets, selectedRows);
    int start = batchCount++ * batchOffsets.length;
    if (start == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * start + batchOffsets.length);
    }
    for (int cluster = 0; cluster <= CLUSTER_COUNT; cluster++) {
      offsets[start + cluster] = rowOffset + batchOffsets[cluster];
    }
  }

  /** Returns the rows of the batch in their new order, or null if they keep theirs. */
  int @Nullable [] getSelectedRows() {
    return isEnabled ? selectedRows : null;
  }

  void copyLongs(long[] batchValues, long[] runValues) {
    if (isEnabled) {
      Selections.gatherLongs(batchValues, selectedRows, rowCount, scratchLongs);
    }
    System.arraycopy(isEnabled ? scratchLongs : batchValues, 0, runValues, rowOffset, rowCount);
  }

  void copyInts(int[] batchValues, int[] runValues) {
    if (isEnabled) {
      Selections.gatherInts(batchValues, selectedRows, rowCount, scratchInts);
    }
    System.arraycopy(isEnabled ? scratchInts : batchValues, 0, runValues, rowOffset, rowCount);
  }

  void copyFlags(boolean[] batchValues, boolean[] runValues) {
    if (isEnabled) {
      Selections.gatherFlags(batchValues, selectedRows, rowCount, scratchFlags);
    }
    System.arraycopy(isEnabled ? scratchFlags : batchValues, 0, runValues, rowOffset, rowCount);
  }

  /** Returns the start and end of each batch's rows in {@code [startCluster, endCluster)}. */
  int[] listPieces(int startCluster, int endCluster) {
    int[] bounds = new int[2 * batchCount];
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      bounds[2 * batchIndex] = offsets[batchIndex * batchOffsets.length + startCluster];
      bounds[2 * batchIndex + 1] = offsets[batchIndex * batchOffsets.length + endCluster];
    }
    return bounds;
  }

  void startRun() {
    batchCount = 0;
  }
}
