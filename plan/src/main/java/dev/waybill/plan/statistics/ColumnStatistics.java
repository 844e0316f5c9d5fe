package dev.waybill.plan.statistics;

/**
 * Estimates for one column. They guide costs and never affect results.
 *
 * @param minimum the smallest value as a number (days for DATE, microseconds for timestamps), or
 *     NaN if unknown
 * @param distinctCount the number of distinct values other than NULL
 * @param averageWidth the bytes per value in memory
 */
public record ColumnStatistics(
    double minimum,
    double maximum,
    double nullFraction,
    double distinctCount,
    double averageWidth) {
  public boolean hasRange() {
    return Double.isFinite(minimum) && Double.isFinite(maximum);
  }

  public ColumnStatistics withRange(double newMinimum, double newMaximum) {
    return new ColumnStatistics(newMinimum, newMaximum, nullFraction, distinctCount, averageWidth);
  }

  public ColumnStatistics withNullFraction(double newNullFraction) {
    return new ColumnStatistics(minimum, maximum, newNullFraction, distinctCount, averageWidth);
  }

  public ColumnStatistics withDistinctCount(double newDistinctCount) {
    return new ColumnStatistics(
        minimum, maximum, nullFraction, Math.max(1, newDistinctCount), averageWidth);
  }
}
