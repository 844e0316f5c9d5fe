package dev.waybill.execution.window;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;

/**
 * Computes a decomposable aggregate over frames that begin with the partition and end with the
 * current row, its peer group or the partition.
 *
 * <p>The rows of a block that share a frame are accumulated into one result, and each result is
 * then added to the next one of its partition. Only the block's first and last result include rows
 * of other blocks, which come from the tree.
 */
final class RunningAggregateEvaluator implements WindowEvaluator {
  private final AggregateTree tree;
  private final boolean coversPartition;
  private final boolean includesPeers;
  private final VectorSelector selector;
  private final int[] resultIds = new int[SortedRows.MAX_BLOCK_SIZE];
  private final int[] continuingIds = new int[SortedRows.MAX_BLOCK_SIZE];

  /** Requires {@link Frames#isRunning}. */
  RunningAggregateEvaluator(AggregateTree tree, Type resultType, Frames frames) {
    this.tree = tree;
    coversPartition = frames.coversPartition();
    includesPeers = frames.readsPeerGroups();
    selector = new VectorSelector(resultType);
  }

  @Override
  public boolean readsPeerGroups() {
    return includesPeers;
  }

  @Override
  public Vector evaluateBlock(WindowBlock block) {
    tree.startBlock(block);
    int rowCount = block.getRowCount();
    Segments partitions = block.getPartitions();
    int[] ids = Selections.getAllRows();
    if (coversPartition || includesPeers) {
      Segments segments = coversPartition ? partitions : block.getPeerGroups();
      ids = numberSegments(segments.getStartFlags(), rowCount);
      tree.addRangeOnce(ids[rowCount - 1], block.getStartRow() + rowCount, segments.getLastEnd());
    }
    tree.addRangeOnce(0, partitions.getFirstStart(), block.getStartRow());
    tree.addBlockRows(block, ids);
    if (!coversPartition) {
      tree.addPreviousResults(
          continuingIds, findContinuingIds(ids, partitions.getStartFlags(), rowCount));
    }
    int resultCount = ids[rowCount - 1] + 1;
    Vector results = tree.getResults(block, ids);
    return resultCount == rowCount ? results : selector.selectRows(results, ids, 0, rowCount);
  }

  private int[] numberSegments(boolean[] isStart, int rowCount) {
    int id = 0;
    for (int row = 1; row < rowCount; row++) {
      id += isStart[row] ? 1 : 0;
      resultIds[row] = id;
    }
    return resultIds;
  }

  /** Collects the results that follow another of the same partition, and returns their count. */
  private int findContinuingIds(int[] ids, boolean[] isPartitionStart, int rowCount) {
    int count = 0;
    for (int row = 1; row < rowCount; row++) {
      int increment = ids[row] - ids[row - 1] - (isPartitionStart[row] ? 1 : 0);
      continuingIds[count] = ids[row];
      count += increment;
    }
    return count;
  }
}
