package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.With;
import dev.waybill.sql.cost.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The subplans that rules read several times, which become the {@link With} of the plan. */
final class Definitions {
  private final List<PlanNode> plans = new ArrayList<>();
  private final List<List<Column>> keys = new ArrayList<>();

  Definitions(Estimator estimator) {
    estimator.setDefinitions(plans);
  }

  /**
   * Returns a read of {@code plan} with the same outputs. Its copies compute nothing again.
   *
   * @param partitionKeys the columns by which most readers group, if any
   */
  DefinitionRead definePlan(PlanNode plan, List<Column> partitionKeys) {
    plans.add(plan);
    keys.add(partitionKeys);
    return new DefinitionRead(
        plans.size() - 1,
        IntStream.range(0, plan.outputs().size()).boxed().toList(),
        plan.outputs());
  }

  PlanNode completePlan(PlanNode body) {
    return plans.isEmpty() ? body : new With(List.copyOf(plans), List.copyOf(keys), body);
  }
}
