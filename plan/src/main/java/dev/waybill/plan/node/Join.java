package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash join, or a nested-loop join if {@code keys} is empty. A pair of rows matches if all keys
 * are equal and {@code residual} is absent or TRUE.
 *
 * @param mark present only for {@link JoinType#MARK}
 * @param outputs any subset, in any order, of the columns that {@code type} provides
 */
public record Join(
    JoinType type,
    PlanNode left,
    PlanNode right,
    List<Key> keys,
    @Nullable Expression residual,
    @Nullable Mark mark,
    List<Column> outputs)
    implements PlanNode {
  /** Two columns of the same type. NULL matches NULL only if {@code isNullSafe}. */
  public record Key(Column left, Column right, boolean isNullSafe) {}

  /**
   * The three-valued OR of {@code condition} over the matching right rows, as IN and ANY require.
   * Without a condition it is whether a match exists. An equality of a left and a right column is
   * evaluated by hashing.
   */
  public record Mark(Column output, @Nullable Expression condition) {}

  @Override
  public List<PlanNode> inputs() {
    return List.of(left, right);
  }
}
