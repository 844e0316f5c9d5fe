package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/**
 * May drop a row if at least {@code limit} rows of its group sort strictly before it. It reduces
 * the input of a window whose {@code row_number} or {@code rank} is filtered afterwards.
 */
public record GroupTopN(PlanNode input, List<Column> partitionBy, List<SortKey> orderBy, int limit)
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
