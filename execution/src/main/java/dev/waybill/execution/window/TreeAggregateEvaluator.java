package dev.waybill.execution.window;

import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.function.aggregate.AggregateFunction;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import java.util.List;

/**
 * Computes a decomposable aggregate over any frame. Rows with equal frames share a result, and a
 * frame that extends the previous one adds only its new rows.
 */
final class TreeAggregateEvaluator implements WindowEvaluator {
  private final Frames frames;
  private final AggregateTree tree;
  private final VectorSelector selector;
  private final int[] resultIds = new int[SortedRows.MAX_BLOCK_SIZE];

  TreeAggregateEvaluator(Window node, WindowCall call, AggregateFunction function, Frames frames) {
    List<Column> columns = node.input().outputs();
    this.frames = frames;
    tree =
        new AggregateTree(
            function.createAccumulator(),
            call.arguments().stream().map(argument -> new Operand(argument, columns)).toList(),
            Operand.createFilter(call, columns));
    selector = new VectorSelector(function.resultType());
  }

  @Override
  public Vector evaluateBlock(WindowBlock block) {
    if (block.getIndex() == 0) {
      tree.startInput(block.getRows());
    }
    frames.computeFrames(block);
    tree.clearResults();
    int rowCount = block.getRowCount();
    int resultCount =
        frames.getRangeCount() == 1 ? addContiguousFrames(rowCount) : addSplitFrames(rowCount);
    Vector results = tree.getResults(resultCount);
    return resultCount == rowCount ? results : selector.selectRows(results, resultIds, 0, rowCount);
  }

  @Override
  public boolean readsPeerGroups() {
    return frames.readsPeerGroups();
  }

  private int addContiguousFrames(int rowCount) {
    long[] starts = frames.getStarts(0);
    long[] ends = frames.getEnds(0);
    int resultId = -1;
    for (int row = 0; row < rowCount; row++) {
      if (row == 0 || starts[row] != starts[row - 1] || ends[row] < ends[row - 1]) {
        tree.addRange(++resultId, starts[row], ends[row]);
      } else if (ends[row] > ends[row - 1]) {
        resultId++;
        tree.addResult(resultId, resultId - 1);
        tree.addRange(resultId, ends[row - 1], ends[row]);
      }
      resultIds[row] = resultId;
    }
    return resultId + 1;
  }

  private int addSplitFrames(int rowCount) {
    for (int range = 0; range < frames.getRangeCount(); range++) {
      for (int row = 0; row < rowCount; row++) {
        tree.addRange(row, frames.getStarts(range)[row], frames.getEnds(range)[row]);
      }
    }
    return rowCount;
  }
}
