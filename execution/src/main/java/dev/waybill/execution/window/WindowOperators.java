package dev.waybill.execution.window;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.Operator;
import dev.waybill.execution.TaskContext;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.function.aggregate.AggregateFunctions;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates window operators, and selects the algorithm for each call. */
public final class WindowOperators {
  private WindowOperators() {}

  /** Creates an operator that produces only {@code outputs}, a subset of the node's columns. */
  public static Operator create(
      Window node, List<Column> outputs, TaskContext context, BatchSink output) {
    return node.isUnorderedNumbering()
        ? new RowNumberingOperator(node, outputs, context, output)
        : createBufferingOperator(node, WindowOrder.of(node), outputs, context, output);
  }

  static Operator createBufferingOperator(
      Window node, WindowOrder order, List<Column> outputs, TaskContext context, BatchSink output) {
    return new WindowOperator(
        node,
        order,
        outputs,
        node.calls().stream().map(call -> createEvaluator(node, call, context)).toList(),
        context,
        output);
  }

  private static WindowEvaluator createEvaluator(
      Window node, WindowCall call, TaskContext context) {
    if (!(call.function() instanceof WindowFunctionKind kind)) {
      List<Type> argumentTypes = call.arguments().stream().map(Expression::type).toList();
      return createAggregateEvaluator(
          node,
          call,
          AggregateFunctions.resolve((AggregateHandle) call.function(), argumentTypes),
          context);
    }
    return switch (kind) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> new RankingEvaluator(kind);
      case NTILE ->
          new NtileEvaluator(new Operand(call.arguments().getFirst(), node.input().outputs()));
      case LAG, LEAD -> {
        int direction = kind == WindowFunctionKind.LAG ? -1 : 1;
        yield AdjacentValueEvaluator.supportsCall(call)
            ? new AdjacentValueEvaluator(node, call, direction)
            : new OffsetValueEvaluator(node, call, direction);
      }
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          new FrameValueEvaluator(
              node, call, call.ignoresNulls(), kind == WindowFunctionKind.LAST_VALUE);
    };
  }

  private static WindowEvaluator createAggregateEvaluator(
      Window node, WindowCall call, AggregateFunction function, TaskContext context) {
    if (function.handle() == AggregateHandle.ANY_VALUE) {
      return new FrameValueEvaluator(
          node, call, /* ignoresNulls= */ true, /* countsFromEnd= */ false);
    }
    var frames = new Frames(node, call.frame());
    if (function.isDecomposable() && (!call.isDistinct() || function.ignoresDuplicates())) {
      var tree = new AggregateTree(function.createAccumulator(), call, node.input().outputs());
      return frames.isRunning()
          ? new RunningAggregateEvaluator(tree, function.resultType(), frames)
          : new TreeAggregateEvaluator(
              tree, function.resultType(), frames, createSlidingExtreme(node, call));
    }
    Function<ValueCodes, FrameSummary> summaryFactory =
        IncrementalAggregateEvaluator.findSummaryFactory(call, function);
    return summaryFactory == null || frames.coversPartition()
        ? new GroupedAggregateEvaluator(node, call, function, frames, context)
        : new IncrementalAggregateEvaluator(node, call, function, summaryFactory, frames, context);
  }

  private static @Nullable SlidingExtreme createSlidingExtreme(Window node, WindowCall call) {
    boolean isMaximum = call.function() == AggregateHandle.MAX;
    return (isMaximum || call.function() == AggregateHandle.MIN)
            && call.arguments().size() == 1
            && ShortFrames.supportsCall(call)
        ? new SlidingExtreme(new ShortFrames(call, node.input().outputs()), isMaximum)
        : null;
  }
}
