package dev.waybill.storage.scan;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.decoder.OversizedBatchException;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.store.ReadAhead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads all rows of Parquet splits. */
public final class ScanCursor implements TableReader {
  /** The name of a virtual BIGINT column with the value {@code fileIndex << 40 | rowIndex}. */
  public static final String ROW_POSITION_COLUMN = "$row_position";

  /** The name of a virtual VARCHAR column with a file's path as an Iceberg manifest spells it. */
  public static final String FILE_PATH_COLUMN = "$file_path";

  static final int[] ALL_ROWS = IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

  private static final int BATCH_REDUCTION_FACTOR = 8;

  private final ReadAhead readAhead;
  private final SplitOpener splits;
  private final List<ColumnSource> columns = new ArrayList<>();
  private final boolean[] isColumnRead;
  private @Nullable OpenSplit split;
  private OpenSplit.@Nullable SelectedRowGroup rowGroup;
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
    this(FileInterpreter.ofDirectory(tableUri), fields, ranges, splits, new ScanOptions(false));
  }

  public ScanCursor(
      FileInterpreter interpreter,
      List<Field> fields,
      List<ColumnRange> ranges,
      List<FileSplit> splits,
      ScanOptions options) {
    readAhead = new ReadAhead(options.cache(), options.counters());
    this.splits =
        new SplitOpener(
            splits,
            ranges,
            fileSplit -> new OpenSplit(interpreter, fields, fileSplit, options, readAhead));
    fields.forEach(field ->
        columns.add(
            new ColumnSource(
                field.type(), OpenSplit.getMaxBatchRowCount(fields.size(), 0), options)));
    isColumnRead = new boolean[fields.size()];
  }

  @Override
  public void startPrefetching() {
    splits.openAhead();
  }

  @Override
  public void narrowRanges(List<ColumnRange> ranges) {
    splits.replaceRanges(ranges);
  }

  @Override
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

  @Override
  public Vector readColumn(int columnIndex) {
    return readColumn(columnIndex, ALL_ROWS, batchRowCount);
  }

  @Override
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
    } catch (OversizedBatchException e) {
      maxBatchRowCount = Math.ceilDiv(batchRowCount, BATCH_REDUCTION_FACTOR);
      batchRowCount = 0;
      startColumns(Objects.requireNonNull(split), Objects.requireNonNull(rowGroup));
      columns.forEach(ColumnSource::bypassTranscodedChunk);
      throw e;
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  /** Returns the number of bytes read from files so far. */
  public long getReadBytes() {
    return closedFilesReadBytes + (split == null ? 0 : split.getFile().getReadBytes());
  }

  @Override
  public long getRetainedBytes() {
    long retainedBytes = 0;
    for (ColumnSource column : columns) {
      retainedBytes += column.getRetainedBytes();
    }
    return retainedBytes;
  }

  @Override
  public void close() {
    readAhead.stopPrefetching();
    columns.forEach(ColumnSource::close);
    columns.clear();
    splits.close();
    closeFile();
  }

  private boolean startNextRowGroup() {
    while (split == null || !split.hasNextRowGroup()) {
      closeFile();
      readAhead.startReading();
      split = splits.openNextSplit();
      if (split == null) {
        return false;
      }
    }
    rowGroup = split.nextRowGroup();
    startColumns(split, rowGroup);
    rowGroupRowCount = rowGroup.rowGroup().getNum_rows();
    batchStartRow = 0;
    maxBatchRowCount = rowGroup.batchRowCount();
    return true;
  }

  private void startColumns(OpenSplit openSplit, OpenSplit.SelectedRowGroup next) {
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      columns
          .get(columnIndex)
          .startRowGroup(
              openSplit.getBinding(columnIndex),
              openSplit.getFile(),
              next.rowGroup(),
              next.chunks().get(columnIndex),
              next.firstRowPosition());
    }
  }

  private void closeFile() {
    if (split != null) {
      try (ParquetFile file = split.getFile()) {
        split = null;
        closedFilesReadBytes += file.getReadBytes();
        file.verifyUnchanged();
      }
    }
  }

  private RuntimeException translateFailure(RuntimeException failure) {
    return split == null ? failure : split.translateFailure(failure);
  }
}
