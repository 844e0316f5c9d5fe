package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;

/**
 * May drop the rows whose {@code key} is NULL or absent from {@code source}, a one-column subplan
 * over broadcast reads. Each worker builds the filter once, so it always covers every build task.
 * If {@code source} reads buckets or partitions instead, each slice has its own filter.
 */
public record RuntimeFilter(PlanNode input, Column key, PlanNode source) implements PlanNode {
  @Override
  public List<Column> outputs() {
    return input.outputs();
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input, source);
  }
}
