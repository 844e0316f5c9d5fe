package dev.waybill.plan.estimate;

import dev.waybill.plan.expression.Expression;
import java.util.List;

/**
 * Estimates for a scanned table.
 *
 * @param columns the estimate of each element of {@code columnNames}
 * @param predicates the filters on scans of the table that were evaluated on a sample
 */
public record TableEstimate(
    String tableName,
    long rowCount,
    int fileCount,
    List<String> columnNames,
    List<ColumnEstimate> columns,
    List<SampledPredicate> predicates) {
  /**
   * The plausible fractions of the table's rows that satisfy {@code condition}, whose column ids
   * are indexes into {@code columnNames}.
   */
  public record SampledPredicate(
      Expression condition, double minSelectivity, double maxSelectivity) {}
}
