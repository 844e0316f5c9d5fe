package dev.waybill.execution.window;

import static dev.waybill.execution.window.SortedRows.MAX_BLOCK_SIZE;

import dev.waybill.common.thread.Cancellation;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.aggregate.Aggregators;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes a holistic or DISTINCT aggregate by treating each distinct frame as a group. The cost is
 * proportional to the total size of the distinct frames, and a frame may be larger than memory.
 */
final class GroupedAggregateEvaluator implements WindowEvaluator {
  private final Frames frames;
  private final List<Operand> operands = new ArrayList<>();
  private final Aggregators aggregator;
  private final VectorSelector selector;

  /** The result of the previous block's last row, then those of the block's new frames. */
  private final VectorBuilder results;

  private final int[] resultIndexes = new int[MAX_BLOCK_SIZE];
  private final int[] pendingGroupIds = new int[MAX_BLOCK_SIZE];
  private final long[] pendingRows = new long[MAX_BLOCK_SIZE];
  private int pendingCount;
  private int groupCount;

  GroupedAggregateEvaluator(
      Window node,
      WindowCall call,
      AggregateFunction function,
      Frames frames,
      TaskContext context) {
    this.frames = frames;
    List<Column> inputs = new ArrayList<>();
    for (Expression expression :
        Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter())).toList()) {
      operands.add(new Operand(expression, node.input().outputs()));
      inputs.add(new Column(inputs.size(), expression.type()));
    }
    Column filter = call.filter() == null ? null : inputs.getLast();
    var rowIndex = new Column(inputs.size(), Type.BIGINT);
    inputs.add(rowIndex);

    var groupedCall =
        new AggregateCall(
            function.handle(),
            function.argumentTypes(),
            inputs.subList(0, call.arguments().size()),
            call.isDistinct(),
            filter,
            function.isOrderSensitive() && !function.requiresValueOrder()
                ? createInputOrder(node, call, inputs)
                : List.of(),
            List.of(call.output()));
    aggregator =
        new Aggregators(
            context, Aggregate.Step.SINGLE, List.of(groupedCall), inputs, groupedCall.outputs());
    selector = new VectorSelector(function.resultType());
    results = VectorBuilder.create(function.resultType());
    results.appendNull();
  }

  @Override
  public Vector evaluateBlock(WindowBlock block) {
    frames.computeFrames(block);
    groupCount = 0;
    for (int row = 0; row < block.getRowCount(); row++) {
      if (!frames.repeatsPreviousFrame(row)) {
        addGroup(block.getRows(), row);
      }
      resultIndexes[row] = groupCount;
    }
    if (groupCount > 0) {
      appendGroupResults(block.getRows());
    }
    // The rows of one frame share its result, which may be a long string or list.
    Vector values =
        results instanceof BytesVectorBuilder
            ? DictionaryVector.copyRows(results.build(), results.getRowCount())
            : results.build();
    Vector output = selector.selectRows(values, resultIndexes, 0, block.getRowCount());
    results.reset();
    results.appendRange(output, block.getRowCount() - 1, 1);
    return output;
  }

  @Override
  public boolean readsPeerGroups() {
    return frames.readsPeerGroups();
  }

  @Override
  public void close() {
    aggregator.close();
  }

  private void addGroup(SortedRows rows, int row) {
    int groupId = groupCount++;
    for (int range = 0; range < frames.getRangeCount(); range++) {
      long end = frames.getEnds(range)[row];
      for (long rowIndex = frames.getStarts(range)[row]; rowIndex < end; rowIndex++) {
        pendingRows[pendingCount] = rowIndex;
        pendingGroupIds[pendingCount] = groupId;
        if (++pendingCount == rows.getBlockSize()) {
          flushPendingRows(rows);
        }
      }
    }
  }

  private void flushPendingRows(SortedRows rows) {
    Cancellation.checkCurrent();
    var columns = new Vector[operands.size() + 1];
    for (int index = 0; index < operands.size(); index++) {
      columns[index] = operands.get(index).readRows(rows, pendingRows, pendingCount);
    }
    columns[operands.size()] = new LongVector(pendingRows, null);
    aggregator.addRows(new Batch(pendingCount, columns), pendingGroupIds, groupCount);
    pendingCount = 0;
  }

  private void appendGroupResults(SortedRows rows) {
    flushPendingRows(rows);
    var outputs = new Vector[1];
    aggregator.finishInput(groupCount);
    aggregator.readOutputs(0, groupCount, outputs);
    results.appendRange(outputs[0], 0, groupCount);
    aggregator.reset();
  }

  /**
   * Rows have the order of the frame. Distinct values have it only if the window is ordered by
   * them.
   */
  private static List<SortKey> createInputOrder(Window node, WindowCall call, List<Column> inputs) {
    if (!call.isDistinct()) {
      return List.of(new SortKey(inputs.getLast(), false, false));
    }
    return node.orderBy().stream()
        .limit(1)
        .filter(key -> key.column().equals(call.arguments().getFirst()))
        .map(key -> new SortKey(inputs.getFirst(), key.isDescending(), key.isNullsFirst()))
        .toList();
  }
}
