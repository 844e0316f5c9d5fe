package dev.waybill.storage.table;

import org.jspecify.annotations.Nullable;

/**
 * Estimates for costing. They come from a sample, so no result may depend on them; in particular
 * {@code minimum} and {@code maximum} are not bounds.
 *
 * @param distinctCount the number of distinct values other than NULL
 * @param minimum a boxed value of the column's type (see {@code Values}), or null if unknown
 * @param averageLength the mean size of a value in memory, in bytes
 * @param storedBytes the compressed size of the column in all files
 * @param topValueFraction the fraction of the rows that have the most frequent value other than
 *     NULL, or 0 if it is too small to measure
 * @param distinctCountErrorFactor the factor by which the files outside the sample can make {@code
 *     distinctCount} too low or too high
 */
public record ColumnStatistics(
    double distinctCount,
    double nullFraction,
    @Nullable Object minimum,
    @Nullable Object maximum,
    double averageLength,
    long storedBytes,
    double topValueFraction,
    double distinctCountErrorFactor) {
  /** Creates the statistics of a column without a frequent value or a known error. */
  public ColumnStatistics(
      double distinctCount,
      double nullFraction,
      @Nullable Object minimum,
      @Nullable Object maximum,
      double averageLength,
      long storedBytes) {
    this(distinctCount, nullFraction, minimum, maximum, averageLength, storedBytes, 0, 1);
  }

  ColumnStatistics withMeasuredDistinctCount(double count) {
    return new ColumnStatistics(
        count,
        nullFraction,
        minimum,
        maximum,
        averageLength,
        storedBytes,
        topValueFraction,
        /* distinctCountErrorFactor= */ 1);
  }
}
