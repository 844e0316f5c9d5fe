package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Sort;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.Map;

/**
 * Removes the sorts whose order nothing observes. Each remaining sort is directly below a limit, or
 * below only projections at the root.
 */
final class OrderNormalizer {
  private OrderNormalizer() {}

  static PlanNode normalizeOrder(PlanNode root) {
    return normalizeNode(root, true);
  }

  private static PlanNode normalizeNode(PlanNode node, boolean isOrderObserved) {
    return switch (node) {
      case Sort sort when !isOrderObserved -> normalizeNode(sort.input(), false);
      case Limit limit ->
          applyLimit(normalizeNode(limit.input(), true), limit.offset(), limit.count());
      case Project project ->
          PlanNodes.replaceInput(project, normalizeNode(project.input(), isOrderObserved));
      case Filter filter ->
          applyFilter(normalizeNode(filter.input(), isOrderObserved), filter.condition());
      default -> PlanNodes.mapInputs(node, input -> normalizeNode(input, false));
    };
  }

  private static PlanNode applyLimit(PlanNode node, long offset, long count) {
    return switch (node) {
      case Project project ->
          PlanNodes.replaceInput(project, applyLimit(project.input(), offset, count));
      case Limit inner -> {
        long remainingCount =
            inner.count() == Limit.UNLIMITED
                ? Limit.UNLIMITED
                : Math.max(0, inner.count() - offset);
        long totalOffset = inner.offset() + Math.min(offset, Long.MAX_VALUE - inner.offset());
        yield new Limit(inner.input(), totalOffset, Math.min(count, remainingCount));
      }
      default -> new Limit(node, offset, count);
    };
  }

  private static PlanNode applyFilter(PlanNode node, Expression condition) {
    Map<Column, Expression> assignments =
        node instanceof Project project ? PlanNodes.getAssignments(project) : Map.of();
    if (!isSorted(node) || !ExpressionInliner.canInline(condition, assignments)) {
      return new Filter(node, condition);
    }
    Expression inputCondition = Expressions.substitute(condition, assignments);
    return PlanNodes.mapInputs(node, input -> applyFilter(input, inputCondition));
  }

  private static boolean isSorted(PlanNode node) {
    return node instanceof Sort || (node instanceof Project project && isSorted(project.input()));
  }
}
