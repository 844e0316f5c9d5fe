package dev.waybill.shuffle.page;

import java.util.Arrays;
import java.util.List;

/**
 * Ranges of adjacent partitions that readers are expected to fetch whole. A writer ends its pages
 * at their boundaries, so that no reader receives another's rows. They never affect which rows a
 * request returns. Immutable.
 */
public final class PageGroups {
  public static final PageGroups NONE = new PageGroups(List.of());

  /** The header of a smaller page costs about as much as merging its rows. */
  private static final int MIN_ROWS_PER_GROUP = 64;

  private final int[] ends;

  /** {@code ends} has the exclusive end of each group, in ascending order. */
  public PageGroups(List<Integer> ends) {
    this.ends = ends.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Returns whether a run of {@code rowCount} rows has separate pages for each group. */
  public boolean alignsRun(long rowCount) {
    return ends.length > 0 && rowCount >= (long) MIN_ROWS_PER_GROUP * ends.length;
  }

  public int getCount() {
    return ends.length;
  }

  public int getEnd(int groupIndex) {
    return ends[groupIndex];
  }

  /** Returns the exclusive end of the group of {@code partition}. */
  public int findEnd(int partition) {
    int index = Math.abs(Arrays.binarySearch(ends, partition) + 1);
    return index < ends.length ? ends[index] : Integer.MAX_VALUE;
  }
}
