package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.List;

/**
 * Replaces a top-N that would gather too many rows in one task with a filter on their row numbers,
 * whose window {@link WindowSplitter} divides.
 */
final class LargeLimitRewriter {
  private LargeLimitRewriter() {}

  /** If {@code isOrderObserved}, the rows of {@code node} keep their order. */
  static PlanNode rewriteLimits(PlanNode node, boolean isOrderObserved, OptimizerContext context) {
    if (node instanceof Limit limit
        && limit.input() instanceof Sort sort
        && isOversized(limit, sort, context)) {
      WindowCall number =
          Windows.createCall(
              WindowFunctionKind.ROW_NUMBER,
              List.of(),
              null,
              WindowFrame.DEFAULT,
              context.allocator());
      List<Column> ordered = Lists.union(PlanNodes.getSortColumns(sort.keys()), sort.tieBreakers());
      PlanNode rows =
          PlanNodes.selectColumns(
              rewriteLimits(sort.input(), /* isOrderObserved= */ false, context), sort.outputs());
      var window =
          new Window(
              rows,
              List.of(),
              sort.keys(),
              Lists.union(
                  sort.tieBreakers(),
                  Lists.filter(sort.outputs(), column -> !ordered.contains(column))),
              List.of(number));
      PlanNode selected =
          PlanNodes.selectColumns(
              PlanNodes.createFilter(
                  window,
                  List.of(
                      Expressions.createComparison(
                          ComparisonOperator.GREATER,
                          number.output(),
                          Literal.of(Type.BIGINT, limit.offset())),
                      Expressions.createComparison(
                          ComparisonOperator.LESS_OR_EQUAL,
                          number.output(),
                          Literal.of(Type.BIGINT, limit.getEnd())))),
              limit.outputs());
      return isOrderObserved ? PlanNodes.replaceInput(sort, selected) : selected;
    }
    boolean keepsOrder = node instanceof Project || node instanceof Filter;
    return PlanNodes.mapInputs(
        node,
        input ->
            rewriteLimits(input, keepsOrder ? isOrderObserved : node instanceof Limit, context));
  }

  private static boolean isOversized(Limit limit, Sort sort, OptimizerContext context) {
    return !sort.keys().equals(PlanNodes.findScanOrder(sort.input()))
        && !WorkingTable.isReadBy(sort)
        && context
            .costModel()
            .isOversizedLimit((double) limit.getEnd(), context.estimator().estimateRowCount(sort))
        && context.hasOversizedGroup(sort, List.of());
  }
}
