package dev.waybill.execution.hash;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The minimum and maximum of each of the {@link KeyFields}. */
final class FieldRanges {
  private final long[] minimums;
  private final long[] maximums;

  FieldRanges(int fieldCount) {
    minimums = new long[fieldCount];
    maximums = new long[fieldCount];
    Arrays.fill(minimums, Long.MAX_VALUE);
    Arrays.fill(maximums, Long.MIN_VALUE);
  }

  int getFieldCount() {
    return minimums.length;
  }

  void addFields(KeyFields fields, int rowCount) {
    for (int fieldIndex = 0; fieldIndex < minimums.length; fieldIndex++) {
      long[] values = fields.values[fieldIndex];
      if (values == null) {
        addRange(fieldIndex, 0, 0);
      } else {
        addValues(fieldIndex, values, fields.ignoredRows[fieldIndex], rowCount);
      }
    }
  }

  /** Returns the bits that a field requires, such that exceeding them enlarges its range by 1/8. */
  int computeWidth(int fieldIndex) {
    if (minimums[fieldIndex] > maximums[fieldIndex]) {
      return 0;
    }
    long span = maximums[fieldIndex] - minimums[fieldIndex];
    if (span < 0) {
      return Long.SIZE;
    }
    int width = countBits(span + (span >> 2));
    return minimums[fieldIndex] >= 0 ? Math.min(width, countBits(maximums[fieldIndex])) : width;
  }

  /** Returns the first of {@code 2^width} consecutive values that include the field's range. */
  long computeBase(int fieldIndex, int width) {
    long minimum = minimums[fieldIndex];
    long maximum = maximums[fieldIndex];
    if (minimum > maximum || width == Long.SIZE || (minimum >= 0 && maximum >>> width == 0)) {
      return 0;
    }
    return minimum - (((1L << width) - 1 - (maximum - minimum)) >>> 1);
  }

  private void addValues(
      int fieldIndex, long[] values, boolean @Nullable [] ignoredRows, int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (ignoredRows == null || !ignoredRows[row]) {
        minimum = Math.min(minimum, values[row]);
        maximum = Math.max(maximum, values[row]);
      }
    }
    addRange(fieldIndex, minimum, maximum);
  }

  private void addRange(int fieldIndex, long minimum, long maximum) {
    minimums[fieldIndex] = Math.min(minimums[fieldIndex], minimum);
    maximums[fieldIndex] = Math.max(maximums[fieldIndex], maximum);
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
