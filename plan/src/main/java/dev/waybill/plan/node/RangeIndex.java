package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends the BIGINT index, below {@code rangeCount}, of the sort range that contains each row. The
 * boundaries are quantiles of {@code sample}, a subplan over broadcast reads with one column per
 * key.
 */
public record RangeIndex(
    PlanNode input, List<SortKey> keys, PlanNode sample, int rangeCount, Column output)
    implements PlanNode {
  @Override
  public List<Column> outputs() {
    return Stream.concat(input.outputs().stream(), Stream.of(output)).toList();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input, sample);
  }
}
