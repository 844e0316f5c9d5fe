package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/**
 * Reads a definition of the plan's {@link With}. The stage planner replaces it with a shuffle read.
 *
 * @param columnIndexes the index of each element of {@code outputs} among those of the definition
 */
public record DefinitionRead(int definitionIndex, List<Integer> columnIndexes, List<Column> outputs)
    implements PlanNode {
  @Override
  public List<PlanNode> inputs() {
    return List.of();
  }
}
