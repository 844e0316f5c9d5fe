package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/**
 * Emits the rows of {@code anchor}, and then repeatedly those of {@code step} over the rows of the
 * previous iteration, until an iteration emits none. Columns correspond by position and type.
 *
 * @param isDistinct whether a row that was emitted before is discarded
 * @param firstIteration the iterations that {@code anchor} has completed, which count toward the
 *     limit
 */
public record RecursiveUnion(
    PlanNode anchor, PlanNode step, boolean isDistinct, List<Column> outputs, int firstIteration)
    implements PlanNode {
  public RecursiveUnion(PlanNode anchor, PlanNode step, boolean isDistinct, List<Column> outputs) {
    this(anchor, step, isDistinct, outputs, 0);
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(anchor, step);
  }
}
