package dev.waybill.storage.scan;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Vector;
import java.util.List;

/**
 * Reads splits in order, one batch at a time. A column is decoded only when it is requested and
 * only for the requested rows, so a caller evaluates its filters first. Not thread-safe.
 */
public final class ScanCursor implements AutoCloseable {
  /** The name of a virtual BIGINT column with the value {@code fileIndex << 40 | rowIndex}. */
  public static final String ROW_POSITION_COLUMN = "$row_position";

  /**
   * Creates a cursor before the first batch.
   *
   * @param tableUri the root below which {@code key=value} path segments are partition columns
   * @param fields the columns to read, with the names and types of the table's schema
   * @param ranges conditions, all of which hold for the rows that the caller requires
   */
  public ScanCursor(
      String tableUri, List<Field> fields, List<ColumnRange> ranges, List<FileSplit> splits) {}

  /** Advances to the next batch and returns its row count, or 0 after the last batch. */
  public int nextBatch() {
    throw new UnsupportedOperationException("Not implemented yet");
  }

  /**
   * Returns all rows of a column of the current batch, valid until {@link #nextBatch}. A column can
   * be read at most once per batch, with either method.
   */
  public Vector readColumn(int columnIndex) {
    throw new UnsupportedOperationException("Not implemented yet");
  }

  /** Returns a dense vector of the rows {@code selectedRows[0, count)}, which strictly ascend. */
  public Vector readColumn(int columnIndex, int[] selectedRows, int count) {
    throw new UnsupportedOperationException("Not implemented yet");
  }

  /** Returns the number of bytes read from files so far. */
  public long getReadBytes() {
    return 0;
  }

  /** Returns the current size of the page buffers and dictionaries. */
  public long getRetainedBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
