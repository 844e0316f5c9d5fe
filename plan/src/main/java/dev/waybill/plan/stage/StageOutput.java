package dev.waybill.plan.stage;

import dev.waybill.common.type.Field;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.bucket.PlacedRange;
import dev.waybill.plan.expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The destination of the rows of a stage. */
public sealed interface StageOutput {
  /** Returns the number of shuffle partitions, or 0 for a result. */
  int partitionCount();

  /** A shuffle by the hash of {@code keys}. Without keys, all rows go to partition 0. */
  record Hash(List<Column> keys, int partitionCount) implements StageOutput {}

  /**
   * The shuffle of the files of {@code target}'s groups, with one partition per range. A row has
   * the columns of the layout and the index of its file. The rows of other buckets are omitted.
   */
  record Buckets(Cache target) implements StageOutput {
    @Override
    public int partitionCount() {
      return target.ranges().size();
    }
  }

  /**
   * An empty shuffle. Each task puts the entries of one of {@code ranges} into its worker's cache.
   * It builds them if the root reads a shuffle, and otherwise copies them from their holders.
   *
   * @param groups in the order of their files
   */
  record Cache(BucketLayout layout, List<FileGroup> groups, List<PlacedRange> ranges)
      implements StageOutput {
    public int countBuckets() {
      return ranges.stream().mapToInt(placed -> placed.range().getBucketCount()).sum();
    }

    public double estimateRowCount() {
      return (double) FileGroup.sumRowCounts(groups) * countBuckets() / layout.bucketCount();
    }

    @Override
    public int partitionCount() {
      return 1;
    }
  }

  /** A shuffle to the partition that {@code partitionIndex} holds. */
  record Indexed(Column partitionIndex, int partitionCount) implements StageOutput {}

  /**
   * At most one Parquet file per task. The result is their concatenation in task order.
   *
   * @param table if present, the rows go to its files, which the result then describes
   */
  record Result(List<Field> fields, @Nullable TableOutput table) implements StageOutput {
    public Result(List<Field> fields) {
      this(fields, null);
    }

    @Override
    public int partitionCount() {
      return 0;
    }
  }
}
