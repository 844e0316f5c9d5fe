package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;
import dev.waybill.function.order.OrderKey;

/**
 * Locates the bounds of RANGE frames. A row matches if its key compares with the bound's value as
 * at least {@code minComparison}: 0 for the start of a frame and 1 for its end.
 */
record KeySearch(SortedRows rows, OrderKey key, Vector values, int minComparison) {
  /**
   * Returns the first matching row in {@code [start, end)}, or {@code end}. The search is
   * exponential from {@code hint}, so its cost is logarithmic in the distance to the result.
   */
  long findFirstMatch(int valueIndex, long start, long end, long hint) {
    long low = hint;
    long high = hint;
    for (long step = 1; high < end && !matchesRow(high, valueIndex); step *= 2) {
      low = high + 1;
      high = Math.min(end, high + step);
    }
    if (high == hint) {
      for (long step = 1; low > start && matchesRow(low - 1, valueIndex); step *= 2) {
        high = low - 1;
        low = Math.max(start, low - step);
      }
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (matchesRow(middle, valueIndex)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private boolean matchesRow(long rowIndex, int valueIndex) {
    return rows.compareKey(key, rowIndex, values, valueIndex) >= minComparison;
  }
}
