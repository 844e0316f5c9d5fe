package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/** Skips {@code offset} rows, returns the next {@code count} and stops its input. */
public record Limit(PlanNode input, long offset, long count) implements PlanNode {
  /** The {@code count} of an OFFSET without a LIMIT. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  @Override
  public List<Column> outputs() {
    return input.outputs();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
