package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.With;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The subplans that rules read several times, which become the {@link With} of the plan. */
final class Definitions {
  private final List<PlanNode> plans = new ArrayList<>();
  private final List<List<Column>> keys = new ArrayList<>();

  /** Lets {@code estimator} resolve the reads of present and future definitions. */
  void registerWith(Estimator estimator) {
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

  /** Returns a plan with the outputs of {@code plan} whose copies cost little. */
  PlanNode sharePlan(PlanNode plan) {
    if (isCheapToRepeat(plan)) {
      return plan;
    }
    return hasCheapBranch(plan)
        ? PlanNodes.mapInputs(plan, this::sharePlan)
        : definePlan(plan, List.of());
  }

  /** Returns whether {@code node} is a union, of which only some branches require a definition. */
  private static boolean hasCheapBranch(PlanNode node) {
    return switch (node) {
      case Project project -> hasCheapBranch(project.input());
      case Union _ -> node.inputs().stream().anyMatch(Definitions::isCheapToRepeat);
      default -> false;
    };
  }

  static boolean isCheapToRepeat(PlanNode node) {
    return switch (node) {
      case Scan _, DefinitionRead _, ConstantRows _ -> true;
      case Filter _, Project _, Union _ ->
          node.inputs().stream().allMatch(Definitions::isCheapToRepeat);
      default -> false;
    };
  }

  /** Applies {@code rule} to each definition, except those that it adds. */
  void rewritePlans(UnaryOperator<PlanNode> rule) {
    for (int index = 0, count = plans.size(); index < count; index++) {
      PlanNode rewritten = rule.apply(plans.get(index));
      plans.set(index, PlanNodes.selectColumns(rewritten, plans.get(index).outputs()));
    }
  }

  int getCount() {
    return plans.size();
  }

  PlanNode completePlan(PlanNode body) {
    return plans.isEmpty() ? body : new With(List.copyOf(plans), List.copyOf(keys), body);
  }
}
