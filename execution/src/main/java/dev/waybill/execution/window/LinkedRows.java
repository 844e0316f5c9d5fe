package dev.waybill.execution.window;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.sort.ExternalSorter;
import dev.waybill.execution.sort.RowSorter;
import dev.waybill.function.order.OrderKey;
import java.util.Arrays;

/**
 * Buffered rows in input order, each linked to its neighbors in window order. That suffices for
 * {@code lag} and {@code lead} by one row.
 *
 * <p>A row is linked to the last row of its partition as it arrives. That is its predecessor unless
 * the first order key of some row of the partition fails to increase, so only such partitions are
 * sorted. Tables that are written in time order have few (journal/linked-windows.md).
 */
final class LinkedRows implements SortedRows {
  private static final int NO_ROW = -1;

  /** If more than one of this many rows must be sorted, sorting all of them is faster. */
  private static final int MIN_ROWS_PER_SORTED_ROW = 3;

  private final WindowOrder order;
  private final OrderKey firstKey;
  private final int[] selectedRows = new int[MAX_BLOCK_SIZE];
  private Batch rows = new Batch(0);
  private int blockSize = MAX_BLOCK_SIZE;
  private int rowCount;
  private int partitionCount;

  /** By row plus one, so that {@link #NO_ROW} requires no branch. */
  private int[] previousRows = {};

  private int[] nextRows = {};

  // By partition.
  private int[] lastRows = {};
  private long[] lastValues = {};
  private boolean[] isUnordered = {};

  /** The first peer key of {@code order} must ascend in the order of a {@code long}. */
  LinkedRows(WindowOrder order) {
    this.order = order;
    firstKey = order.getPeerKeys().getFirst();
  }

  /** Links the rows of {@code batch}, whose partitions are below {@code newPartitionCount}. */
  void addRows(Batch batch, int[] partitionIds, int newPartitionCount) {
    reserveArrays(rowCount + batch.rowCount(), newPartitionCount);
    var keys = (LongVector) batch.getColumn(firstKey.columnIndex());
    linkRows(keys.values(), partitionIds, batch.rowCount());
    boolean[] nulls = keys.nulls();
    for (int row = 0; nulls != null && row < batch.rowCount(); row++) {
      isUnordered[partitionIds[row]] |= nulls[row];
    }
    rowCount += batch.rowCount();
  }

  /** Corrects the links of the rows in {@code buffer}, or returns false if too many are wrong. */
  boolean tryFinishLinks(ExternalSorter buffer) {
    rows = buffer.getBufferedRows();
    blockSize = buffer.getBlockSize();
    RowSorter sorter = buffer.getRowSorter();
    int maxCount = rowCount / MIN_ROWS_PER_SORTED_ROW;
    int[] sortedRows = sorter.startPartialSort(maxCount);
    int count = 0;
    for (int id = 0; id < partitionCount; id++) {
      if (isUnordered[id]) {
        int start = count;
        for (int row = lastRows[id]; row != NO_ROW; row = previousRows[row + 1]) {
          if (count == maxCount) {
            return false;
          }
          sortedRows[count++] = row;
        }
        reverseRange(sortedRows, start, count);
        sorter.addTiedRange(start, count);
        lastRows[id] = count;
      }
    }
    sorter.breakTies(rows, order.getPeerKeys());
    sorter.breakTies(rows, order.getTieBreakerKeys());
    int start = 0;
    for (int id = 0; start < count; id++) {
      if (isUnordered[id]) {
        relinkRows(sortedRows, start, lastRows[id]);
        start = lastRows[id];
      }
    }
    return true;
  }

  /**
   * Writes the predecessor ({@code direction} -1) or the successor (1) of each row of a block to
   * {@code neighbors}. A row that has none is flagged, and gets a valid index.
   */
  void readNeighbors(int blockIndex, int direction, long[] neighbors, boolean[] lacksNeighbor) {
    int count = getBlockRowCount(blockIndex);
    System.arraycopy(
        direction < 0 ? previousRows : nextRows,
        blockIndex * blockSize + 1,
        selectedRows,
        0,
        count);
    for (int index = 0; index < count; index++) {
      neighbors[index] = Math.max(selectedRows[index], 0);
    }
    for (int index = 0; index < count; index++) {
      lacksNeighbor[index] = selectedRows[index] >>> 31 != 0;
    }
  }

  /** Removes all rows and keeps the arrays. */
  void reset() {
    rows = new Batch(0);
    rowCount = 0;
    partitionCount = 0;
  }

  long getRetainedBytes() {
    return 2L * Integer.BYTES * previousRows.length
        + (Integer.BYTES + Long.BYTES + 1L) * lastRows.length;
  }

  @Override
  public int getBlockSize() {
    return blockSize;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public Vector readBlock(int columnIndex, int blockIndex, VectorSelector selector) {
    int count = getBlockRowCount(blockIndex);
    return selector.selectRange(rows.getColumn(columnIndex), blockIndex * blockSize, count);
  }

  @Override
  public Vector readRows(int columnIndex, long[] rowIndexes, int count, VectorSelector selector) {
    for (int index = 0; index < count; index++) {
      selectedRows[index] = (int) rowIndexes[index];
    }
    return selector.selectRows(rows.getColumn(columnIndex), selectedRows, 0, count);
  }

  @Override
  public void readSegmentStarts(SegmentKind kind, int blockIndex, boolean[] isStart) {
    throw new UnsupportedOperationException("The partitions of linked rows are not adjacent");
  }

  @Override
  public int compareKey(OrderKey key, long rowIndex, Vector values, int valueIndex) {
    return key.compareValues(rows.getColumn(key.columnIndex()), (int) rowIndex, values, valueIndex);
  }

  private void reserveArrays(int newRowCount, int newPartitionCount) {
    if (previousRows.length <= newRowCount) {
      int length = VectorBuilder.growLength(previousRows.length, newRowCount + 1L);
      previousRows = Arrays.copyOf(previousRows, length);
      nextRows = Arrays.copyOf(nextRows, length);
    }
    if (lastRows.length < newPartitionCount) {
      int length = VectorBuilder.growLength(lastRows.length, newPartitionCount);
      lastRows = Arrays.copyOf(lastRows, length);
      lastValues = Arrays.copyOf(lastValues, length);
      isUnordered = Arrays.copyOf(isUnordered, length);
    }
    Arrays.fill(nextRows, rowCount + 1, newRowCount + 1, NO_ROW);
    Arrays.fill(lastRows, partitionCount, newPartitionCount, NO_ROW);
    Arrays.fill(lastValues, partitionCount, newPartitionCount, Long.MIN_VALUE);
    Arrays.fill(isUnordered, partitionCount, newPartitionCount, false);
    partitionCount = newPartitionCount;
  }

  private void linkRows(long[] values, int[] partitionIds, int count) {
    for (int index = 0; index < count; index++) {
      int id = partitionIds[index];
      int row = rowCount + index;
      int previousRow = lastRows[id];
      lastRows[id] = row;
      previousRows[row + 1] = previousRow;
      nextRows[previousRow + 1] = row;
      if (values[index] <= lastValues[id]) {
        isUnordered[id] = true;
      }
      lastValues[id] = values[index];
    }
  }

  private void relinkRows(int[] sortedRows, int start, int end) {
    int previousRow = NO_ROW;
    for (int index = start; index < end; index++) {
      int row = sortedRows[index];
      previousRows[row + 1] = previousRow;
      nextRows[previousRow + 1] = row;
      previousRow = row;
    }
    nextRows[previousRow + 1] = NO_ROW;
  }

  /** Restores the input order, in which an insertion sort moves few rows. */
  private static void reverseRange(int[] values, int start, int end) {
    for (int low = start, high = end - 1; low < high; low++, high--) {
      int value = values[low];
      values[low] = values[high];
      values[high] = value;
    }
  }
}
