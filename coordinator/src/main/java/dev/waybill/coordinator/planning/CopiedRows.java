package dev.waybill.coordinator.planning;

import dev.waybill.coordinator.record.WritePlan.RowCopy;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Union;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The rows of a table that a plan returns unchanged.
 *
 * @param columns the outputs that have the table's columns
 * @param isFiltered whether a condition on those columns removes some rows
 */
record CopiedRows(List<Column> columns, boolean isFiltered) {
  /** {@code root} must not be optimized, so that its scans have every column. */
  static RowCopy classifyCopy(PlanNode root, String tableName) {
    return findRows(root, tableName)
        .map(rows -> rows.isFiltered ? RowCopy.FILTERED_ROWS : RowCopy.ALL_ROWS)
        .orElse(RowCopy.UNKNOWN_ROWS);
  }

  private static Optional<CopiedRows> findRows(PlanNode node, String tableName) {
    return switch (node) {
      case Scan scan when scan.tableName().equals(tableName) ->
          Optional.of(new CopiedRows(scan.outputs(), false));
      case Sort sort -> findRows(sort.input(), tableName);
      case Filter filter ->
          findRows(filter.input(), tableName).map(rows -> new CopiedRows(rows.columns, true));
      case Aggregate aggregate ->
          findRows(aggregate.input(), tableName)
              .filter(rows -> aggregate.keys().containsAll(rows.columns));
      case Project project ->
          findRows(project.input(), tableName)
              .flatMap(rows -> rows.mapColumns(project.expressions(), project.outputs()));
      case Union union ->
          union.inputs().stream()
              .flatMap(input ->
                  findRows(input, tableName)
                      .flatMap(rows -> rows.mapColumns(input.outputs(), union.outputs()))
                      .stream())
              .min(Comparator.comparing(CopiedRows::isFiltered));
      default -> Optional.empty();
    };
  }

  /** Returns nothing unless each column is one of {@code expressions}, apart from a cast. */
  private Optional<CopiedRows> mapColumns(
      List<? extends Expression> expressions, List<Column> outputs) {
    List<Expression> sources = expressions.stream().map(CopiedRows::removeCast).toList();
    return sources.containsAll(columns)
        ? Optional.of(
            new CopiedRows(
                columns.stream().map(column -> outputs.get(sources.indexOf(column))).toList(),
                isFiltered))
        : Optional.empty();
  }

  private static Expression removeCast(Expression expression) {
    return expression instanceof SpecialForm cast && cast.form() == SpecialForm.Form.CAST
        ? cast.arguments().getFirst()
        : expression;
  }
}
