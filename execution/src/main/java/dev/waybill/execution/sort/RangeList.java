package dev.waybill.execution.sort;

import java.util.Arrays;

/** A reusable list of disjoint index ranges, in no particular order. */
final class RangeList {
  private int[] bounds = new int[16];
  private int rangeCount;
  private int totalLength;

  int getRangeCount() {
    return rangeCount;
  }

  int getTotalLength() {
    return totalLength;
  }

  int getStart(int rangeIndex) {
    return bounds[2 * rangeIndex];
  }

  int getEnd(int rangeIndex) {
    return bounds[2 * rangeIndex + 1];
  }

  /** Adds {@code [start, end)} unless it is too short to require sorting. */
  void addRange(int start, int end) {
    if (2 * rangeCount == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    bounds[2 * rangeCount] = start;
    bounds[2 * rangeCount + 1] = end;
    int increment = (1 - (end - start)) >>> 31;
    rangeCount += increment;
    totalLength += increment * (end - start);
  }

  void removeLastRange() {
    rangeCount--;
    totalLength -= getEnd(rangeCount) - getStart(rangeCount);
  }

  void clear() {
    rangeCount = 0;
    totalLength = 0;
  }
}
