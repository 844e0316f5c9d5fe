package dev.waybill.shuffle;

import dev.waybill.shuffle.page.Projection;

/**
 * One fetch of the partitions {@code [start, end)} from every source of {@code input}.
 *
 * @param meanWidth the mean number of partitions in the fetches of all readers
 * @param sourceBytes the expected size of the range on each source
 */
public record RangeFetch(
    ShuffleInput input,
    Projection projection,
    int start,
    int end,
    int meanWidth,
    long sourceBytes) {
  public RangeFetch withProjection(Projection newProjection) {
    return new RangeFetch(input, newProjection, start, end, meanWidth, sourceBytes);
  }
}
