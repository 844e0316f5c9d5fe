package dev.waybill.plan.node;

import dev.waybill.plan.expression.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * The root of a logical plan that reads some subplans several times. Each of {@code definitions} is
 * computed once, and may read others.
 *
 * @param keys for each definition, the columns by which it is partitioned, or none to leave that to
 *     the stage planner
 */
public record With(List<PlanNode> definitions, List<List<Column>> keys, PlanNode body)
    implements PlanNode {
  @Override
  public List<Column> outputs() {
    return body.outputs();
  }

  @Override
  public List<PlanNode> inputs() {
    return Stream.concat(definitions.stream(), Stream.of(body)).toList();
  }
}
