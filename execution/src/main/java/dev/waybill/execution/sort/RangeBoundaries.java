package dev.waybill.execution.sort;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchBuilder;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.hash.KeyFinder;
import dev.waybill.execution.hash.KeyTable;
import dev.waybill.function.order.RowOrder;
import dev.waybill.function.order.ValueOrder;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.node.Limit;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The keys that divide a distributed sort into ranges. They depend only on the set of sampled rows,
 * so every worker computes the same ones. Immutable.
 */
public final class RangeBoundaries implements AutoCloseable {
  private final RowOrder order;
  private final Batch boundaries;
  private final long[] prefixes;
  private final BoundaryWords boundaryWords;

  private final int rangeCount;
  private final int groupKeyCount;

  /** The groups that have several boundaries, and the range of the boundaries of each. */
  private final KeyTable groups;

  private final int[] groupStarts;
  private final int[] groupEnds;

  private RangeBoundaries(RangeIndex node, RowOrder order, Batch boundaries, long[] prefixes) {
    rangeCount = node.rangeCount();
    groupKeyCount = node.groupKeyCount();
    groups = new KeyTable(order.getTypes().subList(0, groupKeyCount));
    int count = boundaries.rowCount();
    groupStarts = new int[count];
    groupEnds = new int[count];
    int[] tieEnds = new int[count];
    var group = new BatchBuilder(order.getTypes());
    for (int start = 0, end = 0; start < count; start = end) {
      while (end < count
          && order.countEqualKeys(boundaries, start, boundaries, end) >= groupKeyCount) {
        end++;
      }
      Arrays.fill(tieEnds, start, end, end);
      if (groupKeyCount > 0 && end - start > 1) {
        groupStarts[groups.getKeyCount()] = start;
        groupEnds[groups.getKeyCount()] = end;
        group.reset();
        group.appendRange(boundaries, start, 1);
        groups.addKeys(Arrays.copyOf(group.build().columns(), groupKeyCount), 1, new int[1]);
      }
    }
    this.order = order;
    this.boundaries = boundaries;
    this.prefixes = prefixes;
    boundaryWords = new BoundaryWords(order.skipKeys(groupKeyCount), boundaries, tieEnds);
  }

  /**
   * Selects quantiles of the rows that {@code sampleSource} pushes to the sink that it is given.
   */
  public static RangeBoundaries compute(
      RangeIndex node, TaskContext context, Consumer<BatchSink> sampleSource) {
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : node.keys()) {
      keys.add(
          new SortKey(
              new Column(keys.size(), key.column().type()),
              key.isDescending(),
              key.isNullsFirst()));
    }
    RowOrder order = RowOrder.of(keys.stream().map(SortKey::column).toList(), keys);
    try (var sorter = new ExternalSorter(context, order, Limit.UNLIMITED)) {
      var sampleSize = new AtomicLong();
      sampleSource.accept(batch -> {
        sorter.addBatch(batch);
        sampleSize.addAndGet(batch.rowCount());
      });
      return selectQuantiles(node, order, sorter.finishInput(), sampleSize.get());
    }
  }

  @Override
  public void close() {}

  /** One thread's arrays for searching the boundaries. */
  final class Finder {
    private final int[] tiedRows = new int[Batch.MAX_ROW_COUNT];
    private final int[] starts = new int[Batch.MAX_ROW_COUNT];
    private final int[] ends = new int[Batch.MAX_ROW_COUNT];

    private final int[] groupIds = new int[Batch.MAX_ROW_COUNT];
    private final KeyFinder groupFinder = groups.createFinder();

    /** Writes the output of the {@link RangeIndex} for each row of {@code keys}. */
    void findRanges(Batch keys, long[] rangeIndexes) {
      int tiedCount;
      if (groupKeyCount == 0) {
        order.computePrefixes(keys, rangeIndexes);
        tiedCount = searchPrefixes(rangeIndexes, keys.rowCount());
        Arrays.fill(ends, 0, keys.rowCount(), boundaries.rowCount());
      } else {
        tiedCount = searchGroups(keys);
      }
      tiedCount =
          boundaryWords.narrowIntervals(keys, tiedRows, tiedCount, starts, ends, rangeIndexes);
      for (int index = 0; index < tiedCount; index++) {
        int row = tiedRows[index];
        starts[row] = searchTiedBoundaries(keys, row, starts[row], ends[row]);
      }
      for (int row = 0; row < keys.rowCount(); row++) {
        rangeIndexes[row] =
            groupIds[row] == KeyTable.ABSENT
                ? RangeIndex.UNDIVIDED
                : (long) groupIds[row] * rangeCount + starts[row];
      }
    }

    /** Collects the rows of divided groups with the boundaries of each, and returns their count. */
    private int searchGroups(Batch keys) {
      groupFinder.findKeys(Arrays.copyOf(keys.columns(), groupKeyCount), keys.rowCount(), groupIds);
      int count = 0;
      for (int row = 0; row < keys.rowCount(); row++) {
        if (groupIds[row] != KeyTable.ABSENT) {
          starts[row] = groupStarts[groupIds[row]];
          ends[row] = groupEnds[groupIds[row]];
          tiedRows[count++] = row;
        }
      }
      return count;
    }

    /**
     * Sets {@link #starts}, collects the rows with a boundary's prefix, and returns their count.
     */
    private int searchPrefixes(long[] rowPrefixes, int rowCount) {
      int tiedCount = 0;
      for (int row = 0; row < rowCount; row++) {
        int index = countSmallerPrefixes(rowPrefixes[row]);
        starts[row] = index;
        if (prefixes[index] == rowPrefixes[row] && index < boundaries.rowCount()) {
          tiedRows[tiedCount++] = row;
        }
      }
      return tiedCount;
    }
  }

  private int countSmallerPrefixes(long prefix) {
    int index = 0;
    for (int step = prefixes.length / 2; step > 0; step /= 2) {
      index += step & -ValueOrder.countIfLess(prefixes[index + step - 1], prefix);
    }
    return index;
  }

  private int searchTiedBoundaries(Batch keys, int row, int firstTiedIndex, int endIndex) {
    int low = firstTiedIndex;
    int high = endIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (prefixes[middle] == prefixes[firstTiedIndex]
          && order.compareRows(boundaries, middle, keys, row) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static RangeBoundaries selectQuantiles(
      RangeIndex node, RowOrder order, BatchCursor sample, long sampleSize) {
    int rangeCount = node.rangeCount();
    var boundaries = new BatchBuilder(order.getTypes());
    // Padding to a power of two gives the binary search a fixed number of steps.
    long[] prefixes = new long[Integer.highestOneBit(2 * rangeCount - 1)];
    Arrays.fill(prefixes, Long.MAX_VALUE);
    long[] batchPrefixes = new long[Batch.MAX_ROW_COUNT];
    long batchStart = 0;
    for (Batch batch = sample.nextBatch(); batch != null; batch = sample.nextBatch()) {
      order.computePrefixes(batch, batchPrefixes);
      while (boundaries.getRowCount() < rangeCount - 1) {
        long row = (boundaries.getRowCount() + 1) * sampleSize / rangeCount - batchStart;
        if (row >= batch.rowCount()) {
          break;
        }
        prefixes[boundaries.getRowCount()] = batchPrefixes[(int) row];
        boundaries.appendRange(batch, (int) row, 1);
      }
      batchStart += batch.rowCount();
    }
    return new RangeBoundaries(node, order, boundaries.build(), prefixes);
  }
}
