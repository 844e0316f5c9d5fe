package dev.waybill.execution.window;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.window.SortedRows.SegmentKind;
import java.util.List;

/** The block of sorted rows whose results are being computed. It visits every block in order. */
final class WindowBlock {
  private final Segments partitions = new Segments(this, SegmentKind.PARTITION);
  private final Segments peerGroups = new Segments(this, SegmentKind.PEER_GROUP);
  private final VectorSelector[] selectors;
  private final Vector[] columns;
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
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex] = rows.readBlock(columnIndex, index, selectors[columnIndex]);
    }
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
    return SortedRows.getBlockStart(index);
  }

  int getRowCount() {
    return rowCount;
  }

  Vector getColumn(int columnIndex) {
    return columns[columnIndex];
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
