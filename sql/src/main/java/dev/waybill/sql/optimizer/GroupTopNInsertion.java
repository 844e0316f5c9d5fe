package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.sql.rewrite.Comparison;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;
import java.util.Set;

/** Reduces the input of a window to the rows that a filter on its rank can keep. */
final class GroupTopNInsertion {
  private static final Set<WindowHandle> RANK_FUNCTIONS =
      Set.of(WindowFunctionKind.ROW_NUMBER, WindowFunctionKind.RANK);
  static final long MAX_LIMIT = 10_000;

  private GroupTopNInsertion() {}

  static PlanNode insertGroupTopN(PlanNode root) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Filter filter
                ? new Filter(limitWindow(filter.input(), filter.condition()), filter.condition())
                : node);
  }

  private static PlanNode limitWindow(PlanNode node, Expression condition) {
    if (node instanceof Project project && project.expressions().equals(project.outputs())) {
      return PlanNodes.mapInputs(node, input -> limitWindow(input, condition));
    }
    if (!(node instanceof Window window)
        || !window.calls().stream().allMatch(call -> RANK_FUNCTIONS.contains(call.function()))) {
      return node;
    }
    List<Expression> ranks = Lists.map(window.calls(), WindowCall::output);
    long limit = Long.MAX_VALUE;
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      Comparison comparison = Comparison.match(conjunct);
      if (comparison != null && ranks.contains(comparison.value())) {
        limit = Math.min(limit, getMaxRank(comparison));
      }
    }
    return limit < 1 || limit > MAX_LIMIT || window.orderBy().isEmpty()
        ? window
        : PlanNodes.replaceInput(
            window,
            new GroupTopN(window.input(), window.partitionBy(), window.orderBy(), (int) limit));
  }

  private static long getMaxRank(Comparison comparison) {
    return switch (comparison.operator()) {
      case EQUAL, LESS_OR_EQUAL -> comparison.literal().low();
      case LESS -> comparison.literal().low() - 1;
      default -> Long.MAX_VALUE;
    };
  }
}
