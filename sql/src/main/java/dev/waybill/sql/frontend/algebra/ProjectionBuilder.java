package dev.waybill.sql.frontend.algebra;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.PlanNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Appends computed columns to a plan, for operators whose arguments must be columns. */
public final class ProjectionBuilder {
  private final PlanNode input;
  private final ColumnFactory columnFactory;
  private final Set<Column> inputColumns;
  private final Map<Expression, Column> computedColumns = new LinkedHashMap<>();

  public ProjectionBuilder(PlanNode input, ColumnFactory columnFactory) {
    this.input = input;
    this.columnFactory = columnFactory;
    this.inputColumns = new HashSet<>(input.outputs());
  }

  /** Returns the column of the built plan that holds {@code expression}. */
  public Column addColumn(Expression expression) {
    return expression instanceof Column column && inputColumns.contains(column)
        ? column
        : computedColumns.computeIfAbsent(
            expression, _ -> columnFactory.createColumn(expression.type()));
  }

  public List<Column> addColumns(List<? extends Expression> expressions) {
    return expressions.stream().map(this::addColumn).toList();
  }

  public PlanNode build() {
    return LogicalPlans.appendColumns(
        input, List.copyOf(computedColumns.keySet()), List.copyOf(computedColumns.values()));
  }
}
