package dev.waybill.protocol;

import dev.waybill.common.io.FileSplit;
import dev.waybill.metadata.WorkerEntry;
import java.util.List;

/**
 * The part of a stage's input that one task reads.
 *
 * @param partitionStart with {@code partitionEnd} (exclusive), the range of every partitioned read;
 *     empty if the stage has none
 * @param partitionsPerSlice at least 1; the last slice may be shorter
 * @param mapStart with {@code mapEnd} (exclusive), the maps of the SPLITTABLE read if {@link
 *     #hasMapRange}. Other reads cover all maps
 * @param bucketPeers the other workers that hold some of the buckets of this task
 */
public record TaskInput(
    List<FileSplit> splits,
    int partitionStart,
    int partitionEnd,
    int partitionsPerSlice,
    int mapStart,
    int mapEnd,
    List<WorkerEntry> bucketPeers) {
  public TaskInput(
      List<FileSplit> splits,
      int partitionStart,
      int partitionEnd,
      int partitionsPerSlice,
      int mapStart,
      int mapEnd) {
    this(splits, partitionStart, partitionEnd, partitionsPerSlice, mapStart, mapEnd, List.of());
  }

  public static TaskInput ofSplits(List<FileSplit> splits) {
    return new TaskInput(splits, 0, 0, 1, 0, 0);
  }

  public boolean hasMapRange() {
    return mapEnd > 0;
  }

  public int getSliceCount() {
    return Math.max(1, Math.ceilDiv(partitionEnd - partitionStart, partitionsPerSlice));
  }
}
