package dev.waybill.sql.bucket;

import dev.waybill.sql.cost.ClusterShape;

/** Chooses the bucket, slice and file group counts of a layout. */
public final class BucketGeometry {
  private static final int BUCKETS_PER_SLOT = 4;

  /** Every query runs a task per bucket, and smaller ones would mostly cost scheduling. */
  private static final double MIN_BUCKET_ROW_COUNT = 1_250_000;

  /** A task has a fixed cost of about 2 ms, and a bucket of this size fits in the frame cache. */
  private static final double PREFERRED_BUCKET_ROW_COUNT = 4 << 20;

  private static final int MAX_BUCKET_COUNT = 1 << 15;

  /** The hash tables of a slice then fit in the processor cache. */
  private static final double SLICE_ROW_COUNT = 256 << 10;

  private static final int MAX_SLICE_COUNT = 128;

  /**
   * The rows of one file group in one slice, which are read with one system call per column.
   * Smaller groups let a query skip more rows (journal/bucket-waves.md).
   */
  private static final long MIN_FRAME_ROW_COUNT = 2048;

  /** A task opens one file per group. */
  private static final int MAX_GROUP_COUNT = 64;

  private BucketGeometry() {}

  /** Returns the bucket count of the layouts whose largest table has {@code rowCount} rows. */
  static int chooseBucketCount(ClusterShape shape, double rowCount) {
    return (int)
        Math.min(
            MAX_BUCKET_COUNT,
            roundUpToPowerOfTwo(
                Math.max(
                    Math.clamp(
                        rowCount / MIN_BUCKET_ROW_COUNT,
                        shape.slotCount(),
                        (double) BUCKETS_PER_SLOT * shape.slotCount()),
                    rowCount / PREFERRED_BUCKET_ROW_COUNT)));
  }

  /** Returns the slice count of the layouts whose largest table has {@code rowCount} rows. */
  static int chooseSliceCount(int bucketCount, double rowCount) {
    return (int)
        Math.min(MAX_SLICE_COUNT, roundUpToPowerOfTwo(rowCount / bucketCount / SLICE_ROW_COUNT));
  }

  /** Returns the mean row count of a file group of a table with {@code rowCount} rows. */
  static long chooseGroupRowCount(int bucketCount, int sliceCount, double rowCount) {
    return Math.max(
        MIN_FRAME_ROW_COUNT * bucketCount * sliceCount,
        roundUpToPowerOfTwo(rowCount / MAX_GROUP_COUNT));
  }

  private static long roundUpToPowerOfTwo(double value) {
    return Long.highestOneBit(2 * Math.max(1, (long) Math.ceil(value)) - 1);
  }
}
