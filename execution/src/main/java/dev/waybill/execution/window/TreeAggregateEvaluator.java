package dev.waybill.execution.window;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import org.jspecify.annotations.Nullable;

/**
 * Computes a decomposable aggregate over any frame. Rows with equal frames share a result, and a
 * frame that extends the previous one adds only its new rows.
 */
final class TreeAggregateEvaluator implements WindowEvaluator {
  private final Frames frames;
  private final AggregateTree tree;
  private final @Nullable SlidingExtreme slidingExtreme;
  private final VectorSelector selector;
  private final int[] resultIds = new int[SortedRows.MAX_BLOCK_SIZE];

  TreeAggregateEvaluator(
      AggregateTree tree, Type resultType, Frames frames, @Nullable SlidingExtreme slidingExtreme) {
    this.slidingExtreme = slidingExtreme;
    this.frames = frames;
    this.tree = tree;
    selector = new VectorSelector(resultType);
  }

  @Override
  public Vector evaluateBlock(WindowBlock block) {
    tree.startBlock(block);
    frames.computeFrames(block);
    Vector extremes =
        slidingExtreme == null ? null : slidingExtreme.tryEvaluateBlock(block, frames);
    if (extremes != null) {
      return extremes;
    }
    int rowCount = block.getRowCount();
    int resultCount =
        frames.getRangeCount() == 1 ? addContiguousFrames(rowCount) : addSplitFrames(rowCount);
    Vector results = tree.getResults(block, resultIds);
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
        resultIds[row] = row;
      }
    }
    return rowCount;
  }
}
