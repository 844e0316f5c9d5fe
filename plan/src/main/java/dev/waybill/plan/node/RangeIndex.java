package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends the BIGINT index, below {@code rangeCount}, of the sort range that contains each row. The
 * boundaries are quantiles of {@code sample}, a subplan over broadcast reads with one column per
 * key.
 *
 * @param groupKeyCount if positive, that many leading keys form groups, and only the groups of at
 *     least two boundaries are divided. The output is then {@code groupId * rangeCount + index} for
 *     their rows, where {@code groupId} is below {@code rangeCount}, and {@link #UNDIVIDED}
 *     otherwise
 */
public record RangeIndex(
    PlanNode input,
    List<SortKey> keys,
    PlanNode sample,
    int rangeCount,
    Column output,
    int groupKeyCount)
    implements PlanNode {
  public static final long UNDIVIDED = -1;

  public RangeIndex(
      PlanNode input, List<SortKey> keys, PlanNode sample, int rangeCount, Column output) {
    this(input, keys, sample, rangeCount, output, 0);
  }

  @Override
  public List<Column> outputs() {
    return Stream.concat(input.outputs().stream(), Stream.of(output)).toList();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input, sample);
  }
}
