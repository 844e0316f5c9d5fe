package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/**
 * Orders rows by {@code keys}, then by {@code tieBreakers} ascending with NULL last, then by the
 * raw bits of those columns. Under a {@link Limit} it is evaluated as a top-N.
 */
public record Sort(PlanNode input, List<SortKey> keys, List<Column> tieBreakers)
    implements PlanNode {
  @Override
  public List<Column> outputs() {
    return input.outputs();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
