package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/** Emits each input row once per element of {@code projections}, as grouping sets require. */
public record Expand(PlanNode input, List<List<Expression>> projections, List<Column> outputs)
    implements PlanNode {
  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
