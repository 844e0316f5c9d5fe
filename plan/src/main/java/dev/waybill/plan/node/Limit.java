package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/** Skips {@code offset} rows, returns the next {@code count} and stops its input. */
public record Limit(PlanNode input, long offset, long count) implements PlanNode {
  /** The {@code count} of an OFFSET without a LIMIT. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** Returns the number of input rows up to the last returned one, or {@link #UNLIMITED}. */
  public long getEnd() {
    return offset + Math.min(count, UNLIMITED - offset);
  }

  @Override
  public List<Column> outputs() {
    return input.outputs();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
