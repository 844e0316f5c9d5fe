package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.List;

/** Keeps the rows for which {@code condition} is TRUE, in order. */
public record Filter(PlanNode input, Expression condition) implements PlanNode {
  @Override
  public List<Column> outputs() {
    return input.outputs();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
