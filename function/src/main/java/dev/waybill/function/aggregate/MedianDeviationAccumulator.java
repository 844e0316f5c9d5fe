package dev.waybill.function.aggregate;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import java.util.Arrays;

/** The median absolute deviation of floating-point values or 64-bit decimals. */
final class MedianDeviationAccumulator implements SortedAccumulator {
  private final Quantile median;
  private final LongVectorBuilder values = new LongVectorBuilder();
  private final LongVectorBuilder center = new LongVectorBuilder();

  MedianDeviationAccumulator(Type type) {
    median = new Quantile(type, true, 0.5);
  }

  @Override
  public void startGroup(long rowCount) {
    values.reset();
    center.reset();
  }

  @Override
  public void addRows(Vector input, int startRow, int endRow) {
    values.appendRange(input, startRow, endRow - startRow);
  }

  @Override
  public void appendResult(VectorBuilder output) {
    if (values.getRowCount() == 0) {
      output.appendNull();
      return;
    }
    appendMedian(center);
    long centerValue = center.build().values()[0];
    long[] deviations = values.build().values();
    for (int row = 0; row < values.getRowCount(); row++) {
      deviations[row] = getDistance(deviations[row], centerValue);
    }
    // The bits of non-negative doubles have the same order as their values.
    Arrays.sort(deviations, 0, values.getRowCount());
    appendMedian(output);
  }

  @Override
  public long getRetainedBytes() {
    return values.getRetainedBytes();
  }

  private long getDistance(long left, long right) {
    if (median.type().isDecimal()) {
      return Math.abs(left - right);
    }
    double distance = Math.abs(Double.longBitsToDouble(left) - Double.longBitsToDouble(right));
    return Double.doubleToLongBits(median.type().equals(Type.REAL) ? (float) distance : distance);
  }

  private void appendMedian(VectorBuilder output) {
    int count = values.getRowCount();
    median.appendResult(
        count,
        values.build(),
        (int) median.getStartIndex(count),
        (int) median.getEndIndex(count),
        output);
  }
}
