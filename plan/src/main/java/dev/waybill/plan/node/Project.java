package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/**
 * Computes one expression per output, in row order. A column that passes through may keep its id.
 */
public record Project(PlanNode input, List<Expression> expressions, List<Column> outputs)
    implements PlanNode {
  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
