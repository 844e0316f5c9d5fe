package dev.waybill.storage.scan;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.decoder.OversizedBatchException;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the live rows of splits in order, one batch at a time. A column may be decoded only when it
 * is requested and only for the requested rows, so a caller evaluates its filters first. Not
 * thread-safe.
 */
public interface TableReader extends AutoCloseable {
  /** Starts downloading the first remote splits, without waiting. */
  void startPrefetching();

  /** Replaces the ranges with narrower ones, before the first batch. */
  void narrowRanges(List<ColumnRange> ranges);

  /** Advances to the next batch and returns its row count, or 0 after the last batch. */
  int nextBatch();

  /**
   * Returns all rows of a column of the current batch, valid until {@link #nextBatch}. A column can
   * be read at most once per batch, with either method.
   *
   * <p>Both may throw {@link OversizedBatchException} beyond {@link ScanOptions#maxStringBytes}.
   * The following batches are then shorter, and start with the same row. The reader also stays
   * usable after a failure whose cause is an {@link
   * dev.waybill.storage.decoder.InvalidValuesException}.
   */
  Vector readColumn(int columnIndex);

  /** Returns a dense vector of the rows {@code selectedRows[0, count)}, which strictly ascend. */
  Vector readColumn(int columnIndex, int[] selectedRows, int count);

  /**
   * Returns all {@code rowCount} rows of the current batch, with its first {@code columnCount}
   * columns.
   */
  default Batch readBatch(int rowCount, int columnCount) {
    var columns = new Vector[columnCount];
    Arrays.setAll(columns, this::readColumn);
    return new Batch(rowCount, columns);
  }

  /** Returns the current size of the reader's buffers. */
  long getRetainedBytes();

  /** Releases the buffers. Throws INPUT_CHANGED if a partly read file was changed meanwhile. */
  @Override
  void close();
}
