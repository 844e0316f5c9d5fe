package dev.waybill.execution.sort;

import dev.waybill.function.order.ValueOrder;
import java.util.Arrays;

/** Finds the k-th smallest of a range of longs in expected linear time. */
public final class OrderStatistics {
  private OrderStatistics() {}

  public static long findMinimum(long[] values, int start, int end) {
    long minimum = Long.MAX_VALUE;
    for (int index = start; index < end; index++) {
      minimum = Math.min(minimum, values[index]);
    }
    return minimum;
  }

  public static long findMaximum(long[] values, int start, int end) {
    long maximum = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      maximum = Math.max(maximum, values[index]);
    }
    return maximum;
  }

  /**
   * Reorders {@code values[start, end)} so that no value before {@code targetIndex} is larger than
   * the one at that index and no value after it is smaller.
   */
  public static void selectValue(long[] values, int start, int end, int targetIndex) {
    int low = start;
    int high = end;
    int remainingPassCount = 3 * (Integer.SIZE - Integer.numberOfLeadingZeros(end - start));
    while (high - low > 1) {
      if (remainingPassCount-- == 0) {
        // Sorting bounds the time for inputs that defeat the choice of the pivot.
        Arrays.sort(values, low, high);
        return;
      }
      long first = values[low];
      long middle = values[(low + high) >>> 1];
      long pivot =
          Math.max(Math.min(first, middle), Math.min(Math.max(first, middle), values[high - 1]));
      int smallerEnd = moveSmallerValues(values, low, high, pivot);
      if (targetIndex < smallerEnd) {
        high = smallerEnd;
      } else if (smallerEnd > low) {
        low = smallerEnd;
      } else {
        // The pivot is the minimum, so separating its duplicates ensures progress.
        low = pivot == Long.MAX_VALUE ? high : moveSmallerValues(values, low, high, pivot + 1);
        if (targetIndex < low) {
          return;
        }
      }
    }
  }

  /** Moves the values below {@code pivot} to the front without branches, and returns their end. */
  private static int moveSmallerValues(long[] values, int start, int end, long pivot) {
    int boundary = start;
    for (int index = start; index < end; index++) {
      long value = values[index];
      values[index] = values[boundary];
      values[boundary] = value;
      boundary += ValueOrder.countIfLess(value, pivot);
    }
    return boundary;
  }
}
