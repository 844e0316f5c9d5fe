package dev.waybill.sql.cost;

import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The estimated output of a plan node.
 *
 * @param maxRowCount a row count that the output cannot exceed
 */
public record Estimate(double rowCount, double maxRowCount, Map<Column, ColumnEstimate> columns) {
  /** Keeps the products of many joins finite. */
  private static final double ROW_COUNT_LIMIT = 1e30;

  public Estimate {
    maxRowCount = Math.clamp(maxRowCount, 1, ROW_COUNT_LIMIT);
    rowCount = Math.clamp(rowCount, 1, maxRowCount);
  }

  public ColumnEstimate getColumn(Column column) {
    ColumnEstimate estimate = columns.get(column);
    if (estimate == null) {
      throw new IllegalArgumentException("Column " + column + " is not among " + columns.keySet());
    }
    return estimate.limitDistinctCount(rowCount);
  }

  public boolean isExact() {
    return rowCount == maxRowCount;
  }

  /** Returns the bytes per row in memory. */
  public double getRowWidth() {
    double width = 0;
    for (ColumnEstimate column : columns.values()) {
      width += column.averageWidth();
    }
    return width;
  }

  /** Returns the bytes per row of the values of {@code expressions}. */
  public double getWidth(Collection<? extends Expression> expressions) {
    return expressions.stream()
        .mapToDouble(
            expression -> ExpressionEstimator.estimateExpression(expression, this).averageWidth())
        .sum();
  }

  public double getByteCount() {
    return rowCount * getRowWidth();
  }

  /** Returns the number of distinct combinations of {@code keys}. */
  public double getGroupCount(Collection<Column> keys) {
    Map<Double, Double> combinationsBySource = new HashMap<>();
    double largestDistinctCount = 1;
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      largestDistinctCount = Math.max(largestDistinctCount, column.distinctCount());
      combinationsBySource.merge(
          column.sourceRowCount(),
          column.distinctCount(),
          (first, second) -> Math.min(first * second, Math.max(1, column.sourceRowCount())));
    }
    double combinationCount = 1;
    for (double sourceCombinations : combinationsBySource.values()) {
      combinationCount = Math.min(combinationCount * sourceCombinations, ROW_COUNT_LIMIT);
    }
    // The expected number of distinct values among rowCount uniform draws.
    return Math.max(
        largestDistinctCount, -combinationCount * Math.expm1(-rowCount / combinationCount));
  }

  /** Returns whether no value of {@code keys} has more than {@code maxFraction} of the rows. */
  public boolean isEvenlySpread(Collection<Column> keys, double maxFraction) {
    // The frequent values of different columns may coincide.
    return keys.stream().anyMatch(key -> getColumn(key).getLargestGroupFraction() <= maxFraction);
  }

  /**
   * Returns the fraction of the rows in the largest group of {@code keys}: those with the most
   * frequent value of one key, divided evenly by the others.
   *
   * @param assumesSkew whether a value of unknown distribution counts as skewed
   */
  public double getLargestGroupFraction(Collection<Column> keys, boolean assumesSkew) {
    double groupCount = getGroupCount(keys);
    double upperBound = 1;
    double largest = 1 / groupCount;
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      boolean isUnknown =
          column.topValueFraction() == ExpressionEstimator.UNKNOWN_TOP_VALUE_FRACTION;
      double fraction =
          (isUnknown && !assumesSkew ? column.withTopValueFraction(0) : column)
              .getLargestGroupFraction();
      upperBound = Math.min(upperBound, fraction);
      largest = Math.max(largest, fraction * column.distinctCount() / groupCount);
    }
    return Math.min(upperBound, largest);
  }

  /**
   * Estimates {@code key} in the {@code groupCount} groups by {@code keys}, where a frequent value
   * is rarer.
   */
  ColumnEstimate estimateGroupedKey(Column key, List<Column> keys, double groupCount) {
    double maxFraction = 1 / groupCount;
    for (int index = 0; index < keys.size() && maxFraction < 1; index++) {
      maxFraction *= keys.get(index).equals(key) ? 1 : getColumn(keys.get(index)).distinctCount();
    }
    ColumnEstimate column = getColumn(key);
    return column
        .withNullFraction(Math.min(maxFraction, column.nullFraction()))
        .withTopValueFraction(Math.min(maxFraction, column.topValueFraction()));
  }

  public Estimate withRowCount(double newRowCount) {
    return new Estimate(newRowCount, maxRowCount, columns);
  }

  public Estimate withColumn(Column column, ColumnEstimate estimate) {
    Map<Column, ColumnEstimate> newColumns = new LinkedHashMap<>(columns);
    newColumns.put(column, estimate);
    return new Estimate(rowCount, maxRowCount, newColumns);
  }

  public Estimate selectColumns(Collection<Column> selected) {
    Map<Column, ColumnEstimate> newColumns = new LinkedHashMap<>();
    for (Column column : selected) {
      newColumns.put(column, getColumn(column));
    }
    return new Estimate(rowCount, maxRowCount, newColumns);
  }
}
