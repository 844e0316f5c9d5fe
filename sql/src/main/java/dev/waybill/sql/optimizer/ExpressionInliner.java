package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.sql.rewrite.PlanningBudget;
import java.util.Map;

/** Moves expressions below projections. In a chain of projections they can grow exponentially. */
final class ExpressionInliner {
  private static final int MAX_GROWN_NODE_COUNT = 500;

  private ExpressionInliner() {}

  /** Returns whether substituting {@code assignments} keeps {@code expression} reasonably small. */
  static boolean canInline(Expression expression, Map<Column, Expression> assignments) {
    int nodeCount = countNodes(Expressions.substitute(expression, assignments));
    PlanningBudget.chargeSteps(nodeCount);
    return nodeCount <= MAX_GROWN_NODE_COUNT || nodeCount == countNodes(expression);
  }

  private static int countNodes(Expression expression) {
    int count = 1;
    for (Expression argument : expression.arguments()) {
      count += countNodes(argument);
    }
    return count;
  }
}
