package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Literal;
import java.util.List;

/** Produces {@code rows}, which may be empty, each time it is evaluated. */
public record ConstantRows(List<List<Literal>> rows, List<Column> outputs) implements PlanNode {
  @Override
  public List<PlanNode> inputs() {
    return List.of();
  }
}
