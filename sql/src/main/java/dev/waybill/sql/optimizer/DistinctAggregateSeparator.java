package dev.waybill.sql.optimizer;

import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes calls with different DISTINCT arguments in separate aggregates, each over its own scan.
 * Their hash tables have narrower keys than one table over expanded rows, and each decides by
 * itself whether partial aggregation is effective.
 */
final class DistinctAggregateSeparator {
  /** Below this selectivity, repeating the scan costs more than expanding its few rows. */
  private static final double MIN_SELECTIVITY = 0.15;

  private DistinctAggregateSeparator() {}

  static boolean isBeneficial(Aggregate aggregate, Estimator estimator) {
    PlanNode input = aggregate.input();
    return groupCalls(aggregate).size() > 1
        && PlanNodes.isScanPipeline(input)
        && estimator.estimateRowCount(input)
            > Math.max(
                CostModel.SINGLE_TASK_ROW_COUNT,
                MIN_SELECTIVITY * estimator.estimateNode(input).maxRowCount());
  }

  /**
   * Groups the calls so that {@link DistinctAggregateSplitter} needs no expansion for any group.
   */
  private static Collection<List<AggregateCall>> groupCalls(Aggregate aggregate) {
    List<Column> firstArguments =
        aggregate.calls().stream()
            .filter(AggregateCall::isDistinct)
            .map(AggregateCall::inputs)
            .findFirst()
            .orElse(List.of());
    Map<List<Column>, List<AggregateCall>> callsByArguments = new LinkedHashMap<>();
    for (AggregateCall call : aggregate.calls()) {
      List<Column> arguments = call.inputs();
      if (!call.isDistinct()) {
        arguments =
            DistinctAggregateSplitter.getMergeFunction(call) == null ? List.of() : firstArguments;
      }
      callsByArguments.computeIfAbsent(arguments, _ -> new ArrayList<>()).add(call);
    }
    return callsByArguments.values();
  }

  static PlanNode separateCalls(Aggregate aggregate, ColumnAllocator allocator) {
    return Aggregates.combineResults(
        aggregate,
        Lists.map(
            groupCalls(aggregate),
            calls ->
                new Aggregate(aggregate.input(), Aggregate.Step.SINGLE, aggregate.keys(), calls)),
        allocator);
  }
}
