package dev.waybill.shuffle.page;

/** The partitions {@code [start, end)}, which are read in slices of {@code sliceWidth}. */
public record PartitionRange(int start, int end, int sliceWidth) {
  public PartitionRange {
    if (start < 0 || end <= start || sliceWidth < 1) {
      throw new IllegalArgumentException(
          "Invalid partition range [%d, %d) with sliceWidth %d".formatted(start, end, sliceWidth));
    }
  }

  public static PartitionRange ofSingleSlice(int start, int end) {
    return new PartitionRange(start, end, end - start);
  }

  public int getSliceCount() {
    return Math.ceilDiv(end - start, sliceWidth);
  }

  /** Returns the first partition of a slice, or {@code end} if there is no such slice. */
  public int getSliceStart(int sliceIndex) {
    return (int) Math.min(end, start + (long) sliceIndex * sliceWidth);
  }

  public PartitionRange withStart(int newStart) {
    return new PartitionRange(newStart, end, sliceWidth);
  }
}
