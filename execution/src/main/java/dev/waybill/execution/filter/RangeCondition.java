package dev.waybill.execution.filter;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.plan.expression.Call;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import java.util.Set;

/** Recognizes the conditions that hold for a whole range of values if they hold for its ends. */
final class RangeCondition {
  private RangeCondition() {}

  /** Returns whether {@code condition} accepts one range of the signed words of one column. */
  static boolean isRange(Expression condition) {
    Set<Column> columns = Expressions.findColumns(condition);
    if (columns.size() != 1) {
      return false;
    }
    Column column = columns.iterator().next();
    return column.type().getPhysicalType() == PhysicalType.LONG
        && !column.type().isFloatingPoint()
        && Expressions.splitConjuncts(condition).stream()
            .allMatch(conjunct -> isBound(conjunct, column));
  }

  private static boolean isBound(Expression conjunct, Column column) {
    return conjunct.equals(Expressions.createNot(Expressions.createIsNull(column)))
        || (conjunct instanceof Call call
            && call.function() instanceof ComparisonOperator operator
            && operator != ComparisonOperator.NOT_EQUAL
            && call.arguments().stream()
                .allMatch(operand -> operand.equals(column) || operand instanceof Literal));
  }
}
