package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;
import java.util.stream.Stream;

/** Groups by {@code keys}. Without keys, the SINGLE and FINAL steps return exactly one row. */
public record Aggregate(PlanNode input, Step step, List<Column> keys, List<AggregateCall> calls)
    implements PlanNode {
  /** What the calls consume and produce. */
  public enum Step {
    /** Arguments to results. */
    SINGLE,
    /** Arguments to state. */
    PARTIAL,
    /** State to state. */
    INTERMEDIATE,
    /** State to results. */
    FINAL,
    /** State to state, with exactly one row per group. */
    MERGE;

    public boolean consumesState() {
      return this != SINGLE && this != PARTIAL;
    }

    /** Returns whether the outputs are state in which a group may be repeated. */
    public boolean producesState() {
      return this == PARTIAL || this == INTERMEDIATE;
    }
  }

  @Override
  public List<Column> outputs() {
    return Stream.concat(keys.stream(), calls.stream().flatMap(call -> call.outputs().stream()))
        .toList();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
