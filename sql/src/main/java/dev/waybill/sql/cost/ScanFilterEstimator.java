package dev.waybill.sql.cost;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.function.ExpressionCompiler;
import dev.waybill.function.kernel.EvaluationBudget;
import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.estimate.TableEstimate;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.TableSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Estimates the filters of one table, whose column ids are indexes into {@code columnNames}.
 *
 * <p>A sample of a few files says little about a date range, so the conditions that select files
 * are estimated from the row counts and bounds of those files. The sample estimates the other
 * conditions.
 */
record ScanFilterEstimator(
    TableSnapshot snapshot, List<String> columnNames, Estimate table, Set<String> sampledNames) {
  /**
   * A column with more values per row identifies entities, such as orders, that belong to a period.
   */
  private static final double MIN_IDENTIFIER_DISTINCT_RATIO = 0.02;

  /** With fewer matching sample rows than this, a sample only bounds the selectivity. */
  private static final int MIN_MATCH_COUNT = 4;

  TableEstimate.ScanFilter estimateFilter(Expression condition) {
    List<Expression> conjuncts = Expressions.splitConjuncts(condition);
    List<Column> columns = List.copyOf(table.columns().keySet());
    FileSelection files =
        FilePruner.selectFiles(
            new Scan(snapshot.name(), snapshot.handle(), columnNames, columns),
            conjuncts,
            snapshot,
            /* usesBounds= */ true);
    List<Expression> remaining = new ArrayList<>(conjuncts);
    Estimate selected =
        files.getRowCount() < snapshot.getRowCount() ? estimateSelection(files, remaining) : table;
    Estimate filtered = applySample(selected, remaining);
    return new TableEstimate.ScanFilter(
        condition,
        filtered.rowCount(),
        filtered.maxRowCount(),
        Lists.map(columns, filtered::getColumn));
  }

  /**
   * Estimates the conjuncts that have selected {@code files}, and removes them from {@code
   * conjuncts}.
   */
  private Estimate estimateSelection(FileSelection files, List<Expression> conjuncts) {
    double fileRowCount = (double) files.getRowCount();
    Map<Column, ColumnEstimate> narrowedColumns = new HashMap<>();
    double rowCount = fileRowCount;

    // A condition on a time also narrows the partition columns that derive from it.
    List<String> partitionNames = Lists.map(snapshot.schema().getPartitionFields(), Field::name);
    for (Column column :
        Lists.union(
            Expressions.findColumns(conjuncts),
            Lists.filter(
                table.columns().keySet(),
                other -> partitionNames.contains(columnNames.get(other.id()))))) {
      int fieldIndex = snapshot.schema().findFieldIndex(columnNames.get(column.id()));
      ColumnEstimate narrowed =
          narrowColumn(table.getColumn(column), files.computeBounds(fieldIndex));
      List<Expression> own =
          Lists.filter(conjuncts, conjunct -> Joins.readsOnly(conjunct, List.of(column)));
      if (snapshot.schema().isPartitionField(fieldIndex)) {
        narrowedColumns.put(column, narrowed.limitDomainSize(files.getFileCount()));
        conjuncts.removeAll(own);
      } else if (!narrowed.equals(table.getColumn(column)) && isTemporalOrIdentifier(column)) {
        Estimate filtered =
            FilterEstimator.estimateFilter(
                new Estimate(fileRowCount, fileRowCount, Map.of(column, narrowed)), own);
        narrowedColumns.put(column, filtered.getColumn(column));
        conjuncts.removeAll(own);
        // The columns that files are clustered by are correlated.
        rowCount = Math.min(rowCount, filtered.rowCount());
      }
    }
    double fraction = rowCount / table.rowCount();
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>(table.columns());
    columns.replaceAll((column, estimate) ->
        isIdentifier(column)
            ? estimate.limitDomainSize(estimate.domainSize() * fraction)
            : estimate);
    columns.putAll(narrowedColumns);
    return new Estimate(rowCount, fileRowCount, columns);
  }

  private boolean isIdentifier(Column column) {
    return table.getColumn(column).distinctCount()
        >= MIN_IDENTIFIER_DISTINCT_RATIO * table.rowCount();
  }

  /** The bounds of a measure also differ between files, but its values are far from uniform. */
  private boolean isTemporalOrIdentifier(Column column) {
    Type type = column.type();
    return !type.isNumeric() || (type.isInteger() && isIdentifier(column));
  }

  private static ColumnEstimate narrowColumn(ColumnEstimate column, ColumnBounds bounds) {
    double minimum = ExpressionEstimator.convertToNumber(bounds.minimum());
    double maximum = ExpressionEstimator.convertToNumber(bounds.maximum());
    double fraction = (maximum - minimum) / (column.maximum() - column.minimum());
    return fraction < 1
        ? column
            .withRange(minimum, maximum)
            .limitDomainSize(1 + (column.domainSize() - 1) * fraction)
        : column;
  }

  private Estimate applySample(Estimate input, List<Expression> conjuncts) {
    Estimate filtered = FilterEstimator.estimateFilter(input, conjuncts);
    List<Column> columns = List.copyOf(Expressions.findColumns(conjuncts));
    List<String> names = Lists.map(columns, column -> columnNames.get(column.id()));
    Batch sample =
        names.isEmpty() || !sampledNames.containsAll(names)
            ? null
            : snapshot.statistics().getSampleRows(names).orElse(null);
    if (sample == null || sample.rowCount() == 0) {
      return filtered;
    }
    int matchCount;
    try {
      matchCount =
          EvaluationBudget.evaluateWithin(
              EvaluationBudget.MAX_UNIT_COUNT,
              () ->
                  ExpressionCompiler.compileFilter(Expressions.createAnd(conjuncts), columns)
                      .selectRows(sample, new int[sample.rowCount()]));
    } catch (WaybillException _) {
      // An error in a sample row fails the query only if execution evaluates that row too.
      return filtered;
    }
    boolean isReliable =
        matchCount >= MIN_MATCH_COUNT || sample.rowCount() == snapshot.getRowCount();
    double rowsPerMatch = input.rowCount() / sample.rowCount();
    return filtered.withRowCount(
        isReliable
            ? rowsPerMatch * matchCount
            : Math.clamp(
                filtered.rowCount(),
                rowsPerMatch * matchCount / 2,
                rowsPerMatch * (matchCount + 1)));
  }
}
