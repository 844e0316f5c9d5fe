package dev.waybill.execution.window;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.window.SortedRows.SegmentKind;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The block of sorted rows whose results are being computed. It visits every block in order. */
final class WindowBlock {
  private final Segments partitions = new Segments(this, SegmentKind.PARTITION);
  private final Segments peerGroups = new Segments(this, SegmentKind.PEER_GROUP);
  private final VectorSelector[] selectors;
  private final @Nullable Vector[] columns;
  private SortedRows rows = new InMemoryRows();
  private int index;
  private int rowCount;

  WindowBlock(List<Type> types) {
    selectors = types.stream().map(VectorSelector::new).toArray(VectorSelector[]::new);
    columns = new Vector[selectors.length];
  }

  void moveToBlock(SortedRows newRows, int blockIndex) {
    rows = newRows;
    index = blockIndex;
    rowCount = rows.getBlockRowCount(index);
    Arrays.fill(columns, null);
    partitions.invalidateBounds();
    peerGroups.invalidateBounds();
  }

  SortedRows getRows() {
    return rows;
  }

  int getIndex() {
    return index;
  }

  long getStartRow() {
    return rows.getBlockStart(index);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns a column of the block, which is gathered on first use. */
  Vector getColumn(int columnIndex) {
    Vector column = columns[columnIndex];
    if (column == null) {
      column = rows.readBlock(columnIndex, index, selectors[columnIndex]);
      columns[columnIndex] = column;
    }
    return column;
  }

  Segments getPartitions() {
    return partitions;
  }

  Segments getPeerGroups() {
    return peerGroups;
  }

  /** Returns {@code array}, or a new one if it has fewer elements than the block has rows. */
  long[] reserveArray(long[] array) {
    return array.length >= rowCount ? array : new long[Batch.getScratchLength(rowCount)];
  }
}
