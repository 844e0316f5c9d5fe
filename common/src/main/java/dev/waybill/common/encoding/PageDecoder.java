package dev.waybill.common.encoding;

import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.RowWidths;
import dev.waybill.common.vector.Vector;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Decodes the pages of {@link PageEncoder} into reused vectors. It can skip columns and rows, and
 * combine the rows of several pages in one batch. Not thread-safe.
 *
 * <p>Every {@code data} array requires {@link ByteOutput#PADDING_BYTES} after the page.
 */
public final class PageDecoder {
  private static final int MAX_BATCH_STRING_BYTES = 1024 * 1024;

  private final ColumnDecoder[] columnDecoders;
  private final int[] columnIndexes;
  private final int[] columnOffsets;
  private int rowCount;
  private long stringBytes;

  /** Creates a decoder of all columns. */
  public PageDecoder(List<Type> types) {
    this(types, IntStream.range(0, types.size()).boxed().toList());
  }

  /** Creates a decoder of the page columns {@code columnIndexes}, which have {@code types}. */
  public PageDecoder(List<Type> types, List<Integer> columnIndexes) {
    this.columnDecoders = new ColumnDecoder[types.size()];
    this.columnIndexes = new int[types.size()];
    int visitedColumnCount = 0;
    for (int index = 0; index < columnDecoders.length; index++) {
      this.columnDecoders[index] = ColumnDecoder.create(types.get(index));
      this.columnIndexes[index] = columnIndexes.get(index);
      visitedColumnCount = Math.max(visitedColumnCount, columnIndexes.get(index) + 1);
    }
    this.columnOffsets = new int[Math.max(1, visitedColumnCount)];
  }

  /** Returns the row count of the page at {@code offset}. */
  public static int readRowCount(byte[] data, int offset) {
    int pageRowCount = LittleEndian.getInt(data, offset);
    if (pageRowCount < 1 || pageRowCount > Batch.MAX_ROW_COUNT) {
      throw new CorruptPageException("Invalid page row count " + pageRowCount);
    }
    return pageRowCount;
  }

  /** Returns the rows of the page at {@code offset}, valid until the next call. */
  public Batch decodePage(byte[] data, int offset) {
    appendRows(data, offset, 0, readRowCount(data, offset));
    return takeBatch();
  }

  /** Returns the number of rows appended since the last {@link #takeBatch}. */
  public int getRowCount() {
    return rowCount;
  }

  /** Returns how many more rows the current batch should receive. */
  public int getRemainingRowCount() {
    return RowWidths.computeRowLimitForColumns(columnDecoders.length) - rowCount;
  }

  /** Returns whether the current batch has reached its limit of rows or of string bytes. */
  public boolean isBatchFull() {
    return getRemainingRowCount() <= 0 || (rowCount > 0 && stringBytes >= MAX_BATCH_STRING_BYTES);
  }

  /**
   * Appends the rows {@code [start, start + count)} of the page at {@code offset} to the current
   * batch, which holds at most {@link Batch#MAX_ROW_COUNT} rows.
   */
  public void appendRows(byte[] data, int offset, int start, int count) {
    try {
      int pageRowCount = readRowCount(data, offset);
      Objects.checkFromIndexSize(start, count, pageRowCount);
      stringBytes = 0;
      columnOffsets[0] = offset + Integer.BYTES;
      for (int index = 1; index < columnOffsets.length; index++) {
        columnOffsets[index] =
            columnOffsets[index - 1] + LittleEndian.getInt(data, columnOffsets[index - 1]);
      }
      for (int index = 0; index < columnDecoders.length; index++) {
        appendColumn(index, data, columnOffsets[columnIndexes[index]], pageRowCount, start, count);
      }
      rowCount += count;
    } catch (IndexOutOfBoundsException e) {
      throw new CorruptPageException("Malformed page: " + e.getMessage(), e);
    }
  }

  /** Appends all rows of the column at {@code columnOffset} of a page to the only column. */
  void appendOnlyColumn(byte[] data, int columnOffset, int pageRowCount) {
    stringBytes = 0;
    appendColumn(0, data, columnOffset, pageRowCount, 0, pageRowCount);
    rowCount += pageRowCount;
  }

  private void appendColumn(
      int index, byte[] data, int offset, int pageRowCount, int start, int count) {
    ColumnDecoder decoder = columnDecoders[index];
    decoder.openColumn(
        data, offset + Integer.BYTES, offset + LittleEndian.getInt(data, offset), pageRowCount);
    decoder.decodeRows(start, count, rowCount);
    stringBytes += decoder.stringBytes;
  }

  /** Returns the appended rows, valid until the next append, and starts a new batch. */
  public Batch takeBatch() {
    Vector[] columns = new Vector[columnDecoders.length];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = columnDecoders[index].buildVector();
    }
    Batch batch = new Batch(rowCount, columns);
    rowCount = 0;
    return batch;
  }
}
