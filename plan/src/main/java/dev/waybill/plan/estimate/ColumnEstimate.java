package dev.waybill.plan.estimate;

/**
 * Estimates for one column. They guide costs and never affect results.
 *
 * @param minimum the smallest value as a number (days for DATE, microseconds for timestamps), or
 *     NaN if unknown
 * @param distinctCount the number of distinct values other than NULL
 * @param averageWidth the bytes per value in memory
 */
public record ColumnEstimate(
    double minimum,
    double maximum,
    double nullFraction,
    double distinctCount,
    double averageWidth) {
  public boolean hasRange() {
    return Double.isFinite(minimum) && Double.isFinite(maximum);
  }

  public ColumnEstimate withRange(double newMinimum, double newMaximum) {
    return new ColumnEstimate(newMinimum, newMaximum, nullFraction, distinctCount, averageWidth);
  }

  public ColumnEstimate withNullFraction(double newNullFraction) {
    return new ColumnEstimate(minimum, maximum, newNullFraction, distinctCount, averageWidth);
  }

  public ColumnEstimate withDistinctCount(double newDistinctCount) {
    return new ColumnEstimate(
        minimum, maximum, nullFraction, Math.max(1, newDistinctCount), averageWidth);
  }
}
