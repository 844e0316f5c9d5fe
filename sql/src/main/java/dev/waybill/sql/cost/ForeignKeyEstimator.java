package dev.waybill.sql.cost;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.ScanColumn;
import dev.waybill.storage.table.ColumnStatistics;
import dev.waybill.storage.table.TableSnapshot;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Corrects uncertain distinct counts by the joins of a query. A sample of a few files cannot tell
 * how many files share the values of a column. If the query joins that column with a unique one
 * whose count is within the error of the sample, both are assumed to have the same values.
 */
final class ForeignKeyEstimator {
  private static final double MIN_UNIQUE_FRACTION = 0.9;

  /** The bounds of an uncertain count are extrapolations too. */
  private static final double BOUND_ERROR_FACTOR = 4;

  private final Map<String, TableSnapshot> snapshots;
  private final Map<String, Set<String>> sampledNamesByTable;
  private final Map<TableColumn, Double> distinctCounts = new HashMap<>();

  private record TableColumn(String tableName, String columnName) {}

  ForeignKeyEstimator(
      PlanNode root,
      Map<String, TableSnapshot> snapshots,
      Map<String, Set<String>> sampledNamesByTable) {
    this.snapshots = snapshots;
    this.sampledNamesByTable = sampledNamesByTable;
    for (Join join : root.findNodes(Join.class)) {
      for (Joins.Equality equality : Joins.findEqualities(join)) {
        TableColumn left = findSampledColumn(join.left(), equality.left());
        TableColumn right = findSampledColumn(join.right(), equality.right());
        if (left != null && right != null) {
          addReference(left, right);
          addReference(right, left);
        }
      }
    }
  }

  double estimateDistinctCount(String tableName, String columnName) {
    var column = new TableColumn(tableName, columnName);
    return distinctCounts.getOrDefault(column, getStatistics(column).distinctCount());
  }

  private @Nullable TableColumn findSampledColumn(PlanNode input, Expression key) {
    ScanColumn source =
        ExpressionProperties.removeWideningCast(key) instanceof Column column
            ? ScanColumn.traceColumn(input, column)
            : null;
    return source != null
            && sampledNamesByTable
                .getOrDefault(source.scan().tableName(), Set.of())
                .contains(source.getName())
        ? new TableColumn(source.scan().tableName(), source.getName())
        : null;
  }

  private void addReference(TableColumn foreignKey, TableColumn primaryKey) {
    if (getRowCount(foreignKey) == 0 || getRowCount(primaryKey) == 0) {
      return;
    }
    ColumnStatistics foreign = getStatistics(foreignKey);
    double keyCount = getStatistics(primaryKey).distinctCount();
    double ratio = keyCount / foreign.distinctCount();
    if (keyCount >= MIN_UNIQUE_FRACTION * getRowCount(primaryKey)
        && keyCount <= getRowCount(foreignKey)
        && foreign.distinctCountErrorFactor() > 1
        && Math.max(ratio, 1 / ratio) < BOUND_ERROR_FACTOR * foreign.distinctCountErrorFactor()) {
      distinctCounts.putIfAbsent(foreignKey, keyCount);
    }
  }

  private double getRowCount(TableColumn column) {
    return (double) Objects.requireNonNull(snapshots.get(column.tableName())).getRowCount();
  }

  private ColumnStatistics getStatistics(TableColumn column) {
    return Objects.requireNonNull(snapshots.get(column.tableName()))
        .statistics()
        .getColumnStatistics(column.columnName());
  }
}
