package dev.waybill.sql.frontend.algebra;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies a logical plan with new column ids, and replaces its references to outer columns. */
public final class PlanCopier {
  private final ColumnFactory columnFactory;
  private final Map<Column, Expression> outerReplacements;
  private final Map<Column, Column> copiedColumns = new HashMap<>();

  public PlanCopier(ColumnFactory columnFactory, Map<Column, Expression> outerReplacements) {
    this.columnFactory = columnFactory;
    this.outerReplacements = outerReplacements;
  }

  public PlanNode copyPlan(PlanNode node) {
    return switch (node) {
      case Scan scan ->
          new Scan(
              scan.tableName(), scan.tableUri(), scan.columnNames(), copyColumns(scan.outputs()));
      case ConstantRows constant ->
          new ConstantRows(constant.rows(), copyColumns(constant.outputs()));
      case Filter filter ->
          new Filter(copyPlan(filter.input()), copyExpression(filter.condition()));
      case Project project ->
          new Project(
              copyPlan(project.input()),
              copyExpressions(project.expressions()),
              copyColumns(project.outputs()));
      case Join join -> copyJoin(join);
      case Aggregate aggregate ->
          new Aggregate(
              copyPlan(aggregate.input()),
              aggregate.step(),
              copyColumns(aggregate.keys()),
              aggregate.calls().stream().map(this::copyAggregateCall).toList());
      case Expand expand ->
          new Expand(
              copyPlan(expand.input()),
              expand.projections().stream().map(this::copyExpressions).toList(),
              copyColumns(expand.outputs()));
      case Window window ->
          new Window(
              copyPlan(window.input()),
              copyColumns(window.partitionBy()),
              copySortKeys(window.orderBy()),
              copyColumns(window.tieBreakers()),
              window.calls().stream().map(this::copyWindowCall).toList());
      case Sort sort ->
          new Sort(
              copyPlan(sort.input()), copySortKeys(sort.keys()), copyColumns(sort.tieBreakers()));
      case Limit limit -> new Limit(copyPlan(limit.input()), limit.offset(), limit.count());
      case Union union ->
          new Union(
              union.inputs().stream().map(this::copyPlan).toList(), copyColumns(union.outputs()));
      default -> throw new IllegalArgumentException("Not a logical operator: " + node.getClass());
    };
  }

  /** Rewrites an expression over the original plan to one over the copy. */
  public Expression copyExpression(Expression expression) {
    return Expressions.replaceColumns(
        expression,
        column ->
            copiedColumns.containsKey(column)
                ? copyColumn(column)
                : outerReplacements.getOrDefault(column, column));
  }

  public Column copyColumn(Column column) {
    return copiedColumns.computeIfAbsent(column, _ -> columnFactory.createColumn(column.type()));
  }

  private PlanNode copyJoin(Join join) {
    Join.Mark mark = join.mark();
    return new Join(
        join.type(),
        copyPlan(join.left()),
        copyPlan(join.right()),
        List.of(),
        copyCondition(join.residual()),
        mark == null
            ? null
            : new Join.Mark(copyColumn(mark.output()), copyCondition(mark.condition())),
        copyColumns(join.outputs()));
  }

  private AggregateCall copyAggregateCall(AggregateCall call) {
    return new AggregateCall(
        call.name(),
        call.argumentTypes(),
        copyColumns(call.inputs()),
        call.isDistinct(),
        copyOptionalColumn(call.filter()),
        copySortKeys(call.orderBy()),
        copyColumns(call.outputs()));
  }

  private WindowCall copyWindowCall(WindowCall call) {
    WindowFrame frame = call.frame();
    return new WindowCall(
        call.name(),
        copyExpressions(call.arguments()),
        call.isDistinct(),
        call.ignoresNulls(),
        copyOptionalColumn(call.filter()),
        new WindowFrame(
            frame.unit(), copyBound(frame.start()), copyBound(frame.end()), frame.exclusion()),
        copyColumn(call.output()));
  }

  private WindowFrame.Bound copyBound(WindowFrame.Bound bound) {
    return new WindowFrame.Bound(bound.kind(), copyOptionalColumn(bound.value()));
  }

  private List<SortKey> copySortKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(copyColumn(key.column()), key.isDescending(), key.isNullsFirst()))
        .toList();
  }

  private List<Expression> copyExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::copyExpression).toList();
  }

  private List<Column> copyColumns(List<Column> columns) {
    return columns.stream().map(this::copyColumn).toList();
  }

  private @Nullable Expression copyCondition(@Nullable Expression condition) {
    return condition == null ? null : copyExpression(condition);
  }

  private @Nullable Column copyOptionalColumn(@Nullable Column column) {
    return column == null ? null : copyColumn(column);
  }
}
