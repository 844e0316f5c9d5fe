package dev.waybill.execution.window;

import static dev.waybill.execution.window.SortedRows.MAX_BLOCK_SIZE;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.function.aggregate.Accumulator;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.WindowCall;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates any range of sorted rows with a logarithmic number of merges, in bounded memory.
 *
 * <p>It is a two-level segment tree whose nodes are groups of one accumulator: a tree over the
 * blocks, and a tree over the rows of each of a few cached blocks. Both are built on demand. In
 * each tree of {@code n} leaves, node {@code i} has the children {@code 2i} and {@code 2i + 1}, and
 * the leaves start at {@code n}. The groups below {@code MAX_BLOCK_SIZE} hold the caller's results.
 */
final class AggregateTree {
  /** Suffices for both ends of the ranges before and after the excluded rows. */
  private static final int CACHED_BLOCK_COUNT = 5;

  /** Up to this length, merging the leaves is faster than building and using inner nodes. */
  private static final int MAX_LEAF_SCAN_LENGTH = 16;

  /** The group that receives the rows that the filter rejects. */
  private static final int DISCARDED_GROUP = MAX_BLOCK_SIZE;

  private static final int BLOCK_TREE_BASE = DISCARDED_GROUP + 1;

  private final Accumulator accumulator;
  private final MergeQueue merges;
  private final List<Operand> arguments;
  private final List<Operand> outerState;
  private final @Nullable Operand filter;
  private final BlockCache cache = new BlockCache(CACHED_BLOCK_COUNT);
  private final int[] remainingScanLengths = new int[CACHED_BLOCK_COUNT];
  private final BitSet builtBlockNodes = new BitSet();
  private final int[] groupIds = new int[MAX_BLOCK_SIZE];
  private SortedRows rows = new InMemoryRows();
  private long[] rowIndexes = new long[0];
  private int blockSize;
  private int blockCount;
  private int usedSlotCount;

  AggregateTree(Accumulator accumulator, WindowCall call, List<Column> columns) {
    this.accumulator = accumulator;
    merges = new MergeQueue(accumulator);
    arguments = call.arguments().stream().map(argument -> new Operand(argument, columns)).toList();
    outerState = call.outerState().stream().map(column -> new Operand(column, columns)).toList();
    filter = Operand.createFilter(call, columns);
  }

  /** Empties the results. The caller passes every block of its input, in order. */
  void startBlock(WindowBlock block) {
    if (block.getIndex() == 0) {
      startInput(block.getRows());
    }
    accumulator.clearGroups(0, MAX_BLOCK_SIZE);
  }

  private void startInput(SortedRows newRows) {
    rows = newRows;
    blockSize = rows.getBlockSize();
    blockCount = rows.getBlockCount();
    usedSlotCount = 0;
    cache.clear();
    builtBlockNodes.clear();
    accumulator.setGroupCount(0);
    accumulator.setGroupCount(getRowTreeBase(0));
  }

  /** Adds row {@code i} of {@code block} to the result {@code resultIds[i]}. */
  void addBlockRows(WindowBlock block, int[] resultIds) {
    accumulateRows(resultIds, block.getRowCount(), operand -> operand.getCurrentValues(block));
  }

  /** Adds to each of the ascending {@code resultIds} the result with the preceding id. */
  void addPreviousResults(int[] resultIds, int count) {
    merges.applyMerges();
    for (int index = 0; index < count; index++) {
      groupIds[index] = resultIds[index] - 1;
    }
    accumulator.mergeGroups(resultIds, groupIds, count);
  }

  /** Like {@link #addRange}, for a range whose rows other results are unlikely to require. */
  void addRangeOnce(int resultId, long start, long end) {
    if (end - start > blockSize) {
      addRange(resultId, start, end);
    } else if (start < end) {
      int count = (int) (end - start);
      if (rowIndexes.length < count) {
        rowIndexes = new long[Batch.getScratchLength(count)];
      }
      SortedRows.fillRowIndexes(rowIndexes, start, count);
      Arrays.fill(groupIds, 0, count, resultId);
      accumulateRows(groupIds, count, operand -> operand.readRows(rows, rowIndexes, count));
    }
  }

  /** Adds the result {@code sourceId} to the result {@code resultId}. */
  void addResult(int resultId, int sourceId) {
    merges.addMerge(resultId, sourceId);
  }

  /** Adds the rows {@code [start, end)} to the result {@code resultId}. */
  void addRange(int resultId, long start, long end) {
    long alignedStart = Math.min(end, (start + blockSize - 1) & -blockSize);
    long alignedEnd = Math.max(alignedStart, end & -blockSize);
    if (start < alignedStart) {
      addRowsOfBlock(resultId, start, (int) (alignedStart - start));
    }
    if (alignedStart < alignedEnd) {
      addNodes(
          resultId,
          BLOCK_TREE_BASE,
          blockCount + rows.getBlockIndex(alignedStart),
          blockCount + rows.getBlockIndex(alignedEnd));
    }
    if (alignedEnd < end) {
      addRowsOfBlock(resultId, alignedEnd, (int) (end - alignedEnd));
    }
  }

  /** Completes and returns the results, whose ids for the rows of {@code block} are ascending. */
  Vector getResults(WindowBlock block, int[] resultIds) {
    merges.applyMerges();
    int rowCount = block.getRowCount();
    if (!outerState.isEmpty()) {
      for (int row = 0; row < rowCount; row++) {
        groupIds[row] =
            row > 0 && resultIds[row] == resultIds[row - 1] ? DISCARDED_GROUP : resultIds[row];
      }
      var states = new Vector[outerState.size()];
      Arrays.setAll(states, index -> outerState.get(index).getCurrentValues(block));
      accumulator.addStates(groupIds, states, rowCount);
    }
    return accumulator.getResults(0, resultIds[rowCount - 1] + 1);
  }

  private int getRowTreeBase(int slot) {
    return BLOCK_TREE_BASE + 2 * blockCount + 2 * blockSize * slot;
  }

  private void addRowsOfBlock(int resultId, long start, int length) {
    int blockIndex = rows.getBlockIndex(start);
    int slot = cache.findSlot(blockIndex);
    if (slot == BlockCache.ABSENT) {
      slot = loadLeaves(blockIndex);
    }
    int base = getRowTreeBase(slot);
    int firstLeaf = blockSize + rows.getOffsetInBlock(start);
    if (length > MAX_LEAF_SCAN_LENGTH && prepareInnerNodes(slot, length)) {
      addNodes(resultId, base, firstLeaf, firstLeaf + length);
      return;
    }
    for (int leaf = firstLeaf; leaf < firstLeaf + length; leaf++) {
      merges.addMerge(resultId, base + leaf);
    }
  }

  /** Returns whether a slot has inner nodes, and builds them once scans have cost as much. */
  private boolean prepareInnerNodes(int slot, int scanLength) {
    if (remainingScanLengths[slot] >= 0) {
      remainingScanLengths[slot] -= scanLength;
      if (remainingScanLengths[slot] >= 0) {
        return false;
      }
      int base = getRowTreeBase(slot);
      for (int node = 2 * blockSize - 1; node > 1; node--) {
        merges.addMerge(base + node / 2, base + node);
      }
    }
    return true;
  }

  private void addNodes(int resultId, int base, int startLeaf, int endLeaf) {
    for (int left = startLeaf, right = endLeaf; left < right; left = (left + 1) / 2, right /= 2) {
      if (left % 2 == 1) {
        merges.addMerge(resultId, getNodeGroup(base, left));
      }
      if (right % 2 == 1) {
        merges.addMerge(resultId, getNodeGroup(base, right - 1));
      }
    }
  }

  private int getNodeGroup(int base, int node) {
    if (base == BLOCK_TREE_BASE && !builtBlockNodes.get(node)) {
      buildBlockNode(node);
    }
    return base + node;
  }

  private void buildBlockNode(int node) {
    builtBlockNodes.set(node);
    if (node >= blockCount) {
      accumulateBlock(node - blockCount, BLOCK_TREE_BASE + node, 0);
    } else {
      merges.addMerge(BLOCK_TREE_BASE + node, getNodeGroup(BLOCK_TREE_BASE, 2 * node));
      merges.addMerge(BLOCK_TREE_BASE + node, getNodeGroup(BLOCK_TREE_BASE, 2 * node + 1));
    }
  }

  private int loadLeaves(int blockIndex) {
    int slot = cache.assignSlot(blockIndex);
    if (slot == usedSlotCount) {
      accumulator.setGroupCount(getRowTreeBase(++usedSlotCount));
    } else {
      merges.applyMerges();
      accumulator.clearGroups(getRowTreeBase(slot), getRowTreeBase(slot + 1));
    }
    remainingScanLengths[slot] = blockSize;
    accumulateBlock(blockIndex, getRowTreeBase(slot) + blockSize, 1);
    return slot;
  }

  /** Adds row {@code i} of a block to the group {@code firstGroupId + i * groupIdStep}. */
  private void accumulateBlock(int blockIndex, int firstGroupId, int groupIdStep) {
    int rowCount = rows.getBlockRowCount(blockIndex);
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = firstGroupId + row * groupIdStep;
    }
    accumulateRows(groupIds, rowCount, operand -> operand.readBlock(rows, blockIndex));
  }

  /**
   * Adds the rows that {@code reader} returns and the filter accepts to their {@code targetIds}.
   */
  private void accumulateRows(int[] targetIds, int rowCount, Function<Operand, Vector> reader) {
    if (filter != null) {
      Vector condition = reader.apply(filter);
      for (int row = 0; row < rowCount; row++) {
        groupIds[row] = Operand.passesFilter(condition, row) ? targetIds[row] : DISCARDED_GROUP;
      }
    }
    var values = new Vector[arguments.size()];
    Arrays.setAll(values, index -> reader.apply(arguments.get(index)));
    accumulator.addRows(filter == null ? targetIds : groupIds, values, rowCount);
  }
}
