package dev.waybill.plan.estimate;

/**
 * Estimates for one column. They guide costs and never affect results.
 *
 * @param minimum the smallest value as a number (days for dates and timestamps), or NaN if unknown
 * @param distinctCount the number of distinct values other than NULL
 * @param domainSize the number of values that the distinct values are drawn from. A filter on
 *     another column reduces {@code distinctCount} but not this
 * @param sourceRowCount the row count of the table or aggregate that the column originates from,
 *     which bounds the distinct combinations of that source's columns
 * @param averageWidth the bytes per value in memory
 */
public record ColumnEstimate(
    double minimum,
    double maximum,
    double nullFraction,
    double distinctCount,
    double domainSize,
    double sourceRowCount,
    double averageWidth) {
  public ColumnEstimate {
    distinctCount = Math.max(1, distinctCount);
    domainSize = Math.max(distinctCount, domainSize);
  }

  public boolean hasRange() {
    return Double.isFinite(maximum - minimum);
  }

  public ColumnEstimate withRange(double newMinimum, double newMaximum) {
    return new ColumnEstimate(
        newMinimum,
        newMaximum,
        nullFraction,
        distinctCount,
        domainSize,
        sourceRowCount,
        averageWidth);
  }

  public ColumnEstimate withNullFraction(double newNullFraction) {
    return new ColumnEstimate(
        minimum, maximum, newNullFraction, distinctCount, domainSize, sourceRowCount, averageWidth);
  }

  public ColumnEstimate withSourceRowCount(double newSourceRowCount) {
    return new ColumnEstimate(
        minimum, maximum, nullFraction, distinctCount, domainSize, newSourceRowCount, averageWidth);
  }

  public ColumnEstimate withAverageWidth(double newAverageWidth) {
    return new ColumnEstimate(
        minimum, maximum, nullFraction, distinctCount, domainSize, sourceRowCount, newAverageWidth);
  }

  public ColumnEstimate limitDistinctCount(double limit) {
    return limit >= distinctCount
        ? this
        : new ColumnEstimate(
            minimum, maximum, nullFraction, limit, domainSize, sourceRowCount, averageWidth);
  }

  public ColumnEstimate limitDomainSize(double limit) {
    return new ColumnEstimate(
        minimum,
        maximum,
        nullFraction,
        Math.min(distinctCount, limit),
        Math.min(domainSize, limit),
        sourceRowCount,
        averageWidth);
  }
}
