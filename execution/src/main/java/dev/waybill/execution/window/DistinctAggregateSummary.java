package dev.waybill.execution.window;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.function.aggregate.Accumulator;
import dev.waybill.function.aggregate.AggregateFunction;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Computes a decomposable aggregate of a set of codes with a segment tree over all codes. The nodes
 * are groups of the accumulator, and group 0 is always empty.
 */
final class DistinctAggregateSummary implements FrameSummary {
  private static final int EMPTY_GROUP = 0;
  private static final int ROOT = 1;

  private final Accumulator accumulator;
  private final MergeQueue merges;
  private final int leafCount;
  private final boolean[] isPresent;
  private final boolean[] isStale;

  DistinctAggregateSummary(AggregateFunction function, ValueCodes codes) {
    accumulator = function.createAccumulator();
    merges = new MergeQueue(accumulator);
    leafCount = codes.distinctCount();
    isPresent = new boolean[leafCount];
    isStale = new boolean[leafCount];
    accumulator.setGroupCount(2 * leafCount);
    var selector = new VectorSelector(function.argumentTypes().getFirst());
    for (int startCode = 0; startCode < leafCount; startCode += Batch.MAX_ROW_COUNT) {
      int[] batchCodes =
          IntStream.range(startCode, Math.min(leafCount, startCode + Batch.MAX_ROW_COUNT))
              .toArray();
      Vector values = selector.selectRows(codes.distinctValues(), batchCodes, 0, batchCodes.length);
      accumulator.addRows(
          Arrays.stream(batchCodes).map(code -> leafCount + code).toArray(),
          new Vector[] {values},
          batchCodes.length);
    }
  }

  @Override
  public void updateCount(int code, int delta) {
    isPresent[code] = delta > 0;
    for (int node = (leafCount + code) / 2; node >= ROOT && !isStale[node]; node /= 2) {
      isStale[node] = true;
    }
  }

  @Override
  public void appendResult(VectorBuilder output) {
    int rootGroup = refreshNode(ROOT);
    merges.applyMerges();
    output.appendRange(accumulator.getResults(rootGroup, 1), 0, 1);
  }

  /** Recomputes a node if it is stale, and returns the group that holds its aggregate. */
  private int refreshNode(int node) {
    if (node >= leafCount) {
      return isPresent[node - leafCount] ? node : EMPTY_GROUP;
    }
    if (isStale[node]) {
      isStale[node] = false;
      accumulator.clearGroups(node, node + 1);
      merges.addMerge(node, refreshNode(2 * node));
      merges.addMerge(node, refreshNode(2 * node + 1));
    }
    return node;
  }
}
