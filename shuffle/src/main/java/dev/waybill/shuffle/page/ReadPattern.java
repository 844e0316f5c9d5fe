package dev.waybill.shuffle.page;

/**
 * How all readers of a stage divide a shuffle, from which a source decides whether to merge its
 * runs. It never affects which rows a request returns.
 *
 * @param fetchWidth the mean number of partitions that are fetched together
 * @param decodeWidth the number of partitions that are decoded together
 */
public record ReadPattern(int fetchWidth, int decodeWidth) {
  /** The pattern of a reader of all partitions at once. */
  public static final ReadPattern SEQUENTIAL =
      new ReadPattern(Integer.MAX_VALUE, Integer.MAX_VALUE);

  public ReadPattern {
    if (fetchWidth < 1 || decodeWidth < 1) {
      throw new IllegalArgumentException(
          "Invalid read pattern with fetchWidth %d and decodeWidth %d"
              .formatted(fetchWidth, decodeWidth));
    }
  }

  /** Returns the pattern of readers whose ranges all have the shape of {@code range}. */
  public static ReadPattern of(PartitionRange range) {
    return new ReadPattern(range.end() - range.start(), range.sliceWidth());
  }
}
