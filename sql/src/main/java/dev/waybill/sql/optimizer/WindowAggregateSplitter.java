package dev.waybill.sql.optimizer;

import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WindowFrame.BoundKind;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.List;

/**
 * Replaces aggregates over a few large window partitions, as in {@code x / sum(x) OVER ()}, with a
 * grouped aggregate that is broadcast and joined to the rows. No task then holds a whole partition.
 */
final class WindowAggregateSplitter {
  private static final double MIN_PARTITION_ROW_COUNT = 1000;

  /** With more partitions, a window is parallel enough that repeating a join costs more. */
  private static final double MAX_PARTITION_COUNT_OVER_JOIN = 64;

  private WindowAggregateSplitter() {}

  static PlanNode splitWindows(PlanNode node, OptimizerContext context) {
    if (node instanceof Window window && canSplit(window)) {
      // Pruning removes the windows below this one, unless its calls read their results.
      PlanNode source =
          ColumnPruner.pruneColumns(
              window.input(), List.copyOf(PlanNodes.findReferencedColumns(window)));
      if (isBeneficial(window, source, context)) {
        return joinTotals(
            window, splitWindows(window.input(), context), source, context.allocator());
      }
    }
    return PlanNodes.mapInputs(node, input -> splitWindows(input, context));
  }

  private static boolean canSplit(Window window) {
    return window.calls().stream()
        .allMatch(call -> coversPartition(call.frame(), window) && isPlainAggregate(call));
  }

  static boolean coversPartition(WindowFrame frame, Window window) {
    boolean allRowsArePeers = window.orderBy().isEmpty() && frame.unit() == WindowFrame.Unit.RANGE;
    return frame.exclusion() == WindowFrame.Exclusion.NO_OTHERS
        && frame.start().kind() == BoundKind.UNBOUNDED_PRECEDING
        && (frame.end().kind() == BoundKind.UNBOUNDED_FOLLOWING
            || (allRowsArePeers && frame.end().kind() == BoundKind.CURRENT_ROW));
  }

  private static boolean isPlainAggregate(WindowCall call) {
    if (!(call.function() instanceof AggregateHandle)
        || call.isDistinct()
        || !call.arguments().stream().allMatch(Column.class::isInstance)) {
      return false;
    }
    AggregateFunction function = Aggregates.getFunction(convertCall(call));
    return function.isDecomposable() && !function.isOrderSensitive();
  }

  private static AggregateCall convertCall(WindowCall call) {
    return Aggregates.createCall(
        (AggregateHandle) call.function(),
        Lists.map(call.arguments(), Column.class::cast),
        call.filter(),
        call.output());
  }

  private static boolean isBeneficial(Window window, PlanNode source, OptimizerContext context) {
    Estimate input = context.estimator().estimateNode(window.input());
    double partitionCount = input.getGroupCount(window.partitionBy());
    List<Column> inputKeys = PlanNodes.findPartitionColumns(window.input());
    boolean isAlreadyPartitioned =
        !inputKeys.isEmpty() && window.partitionBy().containsAll(inputKeys);
    return !isAlreadyPartitioned
        && input.rowCount()
            > Math.max(CostModel.SINGLE_TASK_ROW_COUNT, partitionCount * MIN_PARTITION_ROW_COUNT)
        && context.costModel().allowsBroadcast()
        && isCheapToRepeat(source, partitionCount);
  }

  /** The stages below the last shuffle are shared, so only the operators above it run twice. */
  private static boolean isCheapToRepeat(PlanNode node, double partitionCount) {
    return switch (node) {
      case Scan _, Aggregate _ -> true;
      case Filter _, Project _, Union _ ->
          node.inputs().stream().allMatch(input -> isCheapToRepeat(input, partitionCount));
      case Join _ -> partitionCount <= MAX_PARTITION_COUNT_OVER_JOIN;
      default -> false;
    };
  }

  private static PlanNode joinTotals(
      Window window, PlanNode rows, PlanNode source, ColumnAllocator allocator) {
    List<Column> keys = Lists.union(window.partitionBy(), List.of());
    var aggregate =
        new Aggregate(
            source,
            Aggregate.Step.SINGLE,
            keys,
            Lists.map(window.calls(), WindowAggregateSplitter::convertCall));
    return PlanNodes.selectColumns(
        Joins.appendGroupResults(rows, aggregate, keys, allocator), window.outputs());
  }
}
