package dev.waybill.common.vector;

import dev.waybill.common.type.Type;
import java.util.List;

/** A growable, reusable copy of rows. It may hold more than {@link Batch#MAX_ROW_COUNT} rows. */
public final class BatchBuilder implements BatchSink {
  private final VectorBuilder[] columns;
  private int rowCount;

  public BatchBuilder(List<Type> types) {
    columns = new VectorBuilder[types.size()];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex] = VectorBuilder.create(types.get(columnIndex));
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  @Override
  public void addBatch(Batch batch) {
    appendRange(batch, 0, batch.rowCount());
  }

  public void appendRange(Batch batch, int startIndex, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendRange(batch.getColumn(columnIndex), startIndex, count);
    }
    rowCount += count;
  }

  /** Appends the rows {@code indexes[offset, offset + count)}. */
  public void appendSelected(Batch batch, int[] indexes, int offset, int count) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendSelected(batch.getColumn(columnIndex), indexes, offset, count);
    }
    rowCount += count;
  }

  /** Returns a view of the current rows, valid until {@link #reset}. */
  public Batch build() {
    var vectors = new Vector[columns.length];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      vectors[columnIndex] = columns[columnIndex].build();
    }
    return new Batch(rowCount, vectors);
  }

  /** Removes all rows and keeps the arrays. */
  public void reset() {
    for (VectorBuilder column : columns) {
      column.reset();
    }
    rowCount = 0;
  }

  /** Returns the total length of the strings in the current rows. */
  public long getStringBytes() {
    long bytes = 0;
    for (VectorBuilder column : columns) {
      bytes += column instanceof BytesVectorBuilder strings ? strings.getStringBytes() : 0;
    }
    return bytes;
  }

  public long getRetainedBytes() {
    long bytes = 0;
    for (VectorBuilder column : columns) {
      bytes += column.getRetainedBytes();
    }
    return bytes;
  }
}
