package dev.waybill.storage.scan;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.store.ObjectReader.ByteRange;
import dev.waybill.storage.table.HivePartitions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Reads splits in order, one batch at a time. A column is decoded only when it is requested and
 * only for the requested rows, so a caller evaluates its filters first. Not thread-safe.
 */
public final class ScanCursor implements AutoCloseable {
  /** The name of a virtual BIGINT column with the value {@code fileIndex << 40 | rowIndex}. */
  public static final String ROW_POSITION_COLUMN = "$row_position";

  private static final int[] ALL_ROWS = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

  /** Batches of very wide rows are shortened to about this size. */
  private static final long TARGET_BATCH_BYTES = 4 << 20;

  private record PendingRowGroup(RowGroup rowGroup, long firstRowPosition) {}

  private final String tableUri;
  private final List<ColumnRange> ranges;
  private final Iterator<FileSplit> splits;
  private final List<ColumnSource> columns = new ArrayList<>();
  private final boolean[] isColumnRead;
  private final Deque<PendingRowGroup> pendingRowGroups = new ArrayDeque<>();
  private @Nullable ParquetFile file;
  private String fileUri = "";
  private long closedFilesReadBytes;
  private long rowGroupRowCount;
  private long batchStartRow;
  private int batchRowCount;
  private int maxBatchRowCount;

  /**
   * Creates a cursor before the first batch.
   *
   * @param tableUri the root below which {@code key=value} path segments are partition columns
   * @param fields the columns to read, with the names and types of the table's schema
   * @param ranges conditions, all of which hold for the rows that the caller requires
   */
  public ScanCursor(
      String tableUri, List<Field> fields, List<ColumnRange> ranges, List<FileSplit> splits) {
    this.tableUri = tableUri;
    this.ranges = ranges;
    this.splits = splits.iterator();
    fields.forEach(field -> columns.add(new ColumnSource(field)));
    isColumnRead = new boolean[fields.size()];
  }

  /** Advances to the next batch and returns its row count, or 0 after the last batch. */
  public int nextBatch() {
    batchStartRow += batchRowCount;
    batchRowCount = 0;
    try {
      if (batchStartRow == rowGroupRowCount && !startNextRowGroup()) {
        return 0;
      }
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
    Arrays.fill(isColumnRead, false);
    batchRowCount = (int) Math.min(rowGroupRowCount - batchStartRow, maxBatchRowCount);
    return batchRowCount;
  }

  /**
   * Returns all rows of a column of the current batch, valid until {@link #nextBatch}. A column can
   * be read at most once per batch, with either method.
   */
  public Vector readColumn(int columnIndex) {
    return readColumn(columnIndex, ALL_ROWS, batchRowCount);
  }

  /** Returns a dense vector of the rows {@code selectedRows[0, count)}, which strictly ascend. */
  public Vector readColumn(int columnIndex, int[] selectedRows, int count) {
    if (isColumnRead[columnIndex]) {
      throw new IllegalStateException("Column " + columnIndex + " was already read in this batch");
    }
    if (count > 0) {
      Objects.checkIndex(selectedRows[count - 1], batchRowCount);
    }
    isColumnRead[columnIndex] = true;
    try {
      return columns.get(columnIndex).readRows(batchStartRow, selectedRows, count);
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  /** Returns the number of bytes read from files so far. */
  public long getReadBytes() {
    return closedFilesReadBytes + (file == null ? 0 : file.getReadBytes());
  }

  /** Returns the current size of the page buffers and dictionaries. */
  public long getRetainedBytes() {
    long retainedBytes = 0;
    for (ColumnSource column : columns) {
      retainedBytes += column.getRetainedBytes();
    }
    return retainedBytes;
  }

  /** Releases the buffers. Throws INPUT_CHANGED if a partly read file was changed meanwhile. */
  @Override
  public void close() {
    columns.forEach(ColumnSource::close);
    closeFile();
  }

  private boolean startNextRowGroup() {
    while (pendingRowGroups.isEmpty()) {
      closeFile();
      if (!splits.hasNext()) {
        return false;
      }
      openSplit(splits.next());
    }
    ParquetFile currentFile = Objects.requireNonNull(file);
    PendingRowGroup next = pendingRowGroups.removeFirst();
    RowGroup rowGroup = next.rowGroup();
    List<ByteRange> chunkRanges = new ArrayList<>();
    for (ColumnSource column : columns) {
      column.addChunkRange(currentFile.getFooter(), rowGroup, chunkRanges);
      column.startRowGroup(currentFile, rowGroup, next.firstRowPosition());
    }
    if (pendingRowGroups.peekFirst() instanceof PendingRowGroup following) {
      columns.forEach(column ->
          column.addChunkRange(currentFile.getFooter(), following.rowGroup(), chunkRanges));
    }
    currentFile.prefetchRanges(chunkRanges);
    rowGroupRowCount = rowGroup.getNum_rows();
    batchStartRow = 0;
    long rowBytes = Math.max(1, rowGroup.getTotal_byte_size() / rowGroupRowCount);
    maxBatchRowCount = Math.clamp(TARGET_BATCH_BYTES / rowBytes, 1, Batch.MAX_ROW_COUNT);
    return true;
  }

  private void openSplit(FileSplit split) {
    fileUri = split.uri();
    file = ParquetFile.open(split.uri(), split.fileSize(), split.version());
    ParquetFooter footer = file.getFooter();
    String relativePath = fileUri.startsWith(tableUri) ? fileUri.substring(tableUri.length()) : "";
    Map<String, Optional<String>> partitionValues = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    partitionValues.putAll(
        HivePartitions.parseDirectory(HivePartitions.getDirectory(relativePath)));
    columns.forEach(column -> column.startFile(footer.schema(), partitionValues));
    long rowPosition = (long) split.fileIndex() << ParquetFooter.ROW_INDEX_BITS;
    for (RowGroup rowGroup : footer.getRowGroups()) {
      long offsetInSplit = footer.getMidpoint(rowGroup) - split.offset();
      if (offsetInSplit >= 0
          && offsetInSplit < split.length()
          && rowGroup.getNum_rows() > 0
          && mayMatchRanges(footer, rowGroup)) {
        pendingRowGroups.add(new PendingRowGroup(rowGroup, rowPosition));
      }
      rowPosition += rowGroup.getNum_rows();
    }
  }

  private boolean mayMatchRanges(ParquetFooter footer, RowGroup rowGroup) {
    for (ColumnRange range : ranges) {
      if (!columns.get(range.columnIndex()).mayMatchRange(footer, rowGroup, range)) {
        return false;
      }
    }
    return true;
  }

  private void closeFile() {
    if (file != null) {
      try (ParquetFile closing = file) {
        file = null;
        closedFilesReadBytes += closing.getReadBytes();
        closing.verifyUnchanged();
      }
    }
  }

  private WaybillException translateFailure(RuntimeException failure) {
    // A file that was overwritten during the scan is reported as changed, not as corrupt.
    closeFile();
    return ParquetErrors.addFileContext(fileUri, failure);
  }
}
