package dev.waybill.storage.scan;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.RowWidths;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.store.CacheSources;
import dev.waybill.storage.store.ObjectReader.ByteRange;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.ReadAhead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** The open file of a split, its column bindings and the row groups that pruning left. */
final class OpenSplit {
  /** Batches of very wide rows are shortened to about this size. */
  private static final long TARGET_BATCH_BYTES = 4 << 20;

  /** A decoded value and its two levels. */
  private static final long BYTES_PER_NESTED_VALUE = 16;

  /**
   * A row group with, for each column of the scan, its chunk or null if it is nested or not stored.
   */
  record SelectedRowGroup(
      RowGroup rowGroup,
      long firstRowPosition,
      int batchRowCount,
      List<@Nullable StoredChunk> chunks,
      List<ByteRange> nestedRanges) {
    List<ByteRange> listChunkRanges() {
      return Stream.concat(
              chunks.stream().filter(Objects::nonNull).map(StoredChunk::range),
              nestedRanges.stream())
          .toList();
    }
  }

  private final ScanOptions options;
  private final String uri;
  private final ParquetFile file;
  private final List<ColumnBinding> bindings = new ArrayList<>();
  private final Deque<SelectedRowGroup> rowGroups = new ArrayDeque<>();
  private List<ByteRange> currentRanges = List.of();

  OpenSplit(
      FileInterpreter interpreter,
      List<Field> fields,
      FileSplit split,
      ScanOptions options,
      ReadAhead readAhead) {
    this.options = options;
    uri = split.uri();
    file = ParquetFile.open(uri, split.fileSize(), split.version(), readAhead);
    try {
      bindFields(interpreter.findColumns(split, file.getFooter()), fields);
      selectRowGroups(split);
    } catch (RuntimeException e) {
      throw closeAfterFailure(e);
    }
  }

  static int getMaxBatchRowCount(int columnCount, long storedRowBytes) {
    long rowBytes = Math.max(storedRowBytes, Long.BYTES * (columnCount + 1L));
    return Math.clamp(
        TARGET_BATCH_BYTES / rowBytes, 1, RowWidths.computeRowLimitForColumns(columnCount));
  }

  ParquetFile getFile() {
    return file;
  }

  ColumnBinding getBinding(int columnIndex) {
    return bindings.get(columnIndex);
  }

  boolean hasNextRowGroup() {
    return !rowGroups.isEmpty();
  }

  SelectedRowGroup nextRowGroup() {
    SelectedRowGroup next = rowGroups.removeFirst();
    currentRanges.forEach(file::releaseRange);
    currentRanges = next.listChunkRanges();
    currentRanges.forEach(range -> options.counters().scannedBytes().add(range.length()));
    return next;
  }

  /** Removes the row groups without a row in all {@code ranges}. A failure closes the file. */
  OpenSplit pruneRowGroups(List<ColumnRange> ranges) {
    try {
      // Releasing the last ranges first starts no download of a row group that is removed next.
      for (var iterator = rowGroups.descendingIterator(); iterator.hasNext(); ) {
        SelectedRowGroup selected = iterator.next();
        if (!mayMatchRanges(selected.rowGroup(), ranges)) {
          selected.listChunkRanges().forEach(file::releaseRange);
          iterator.remove();
        }
      }
      return this;
    } catch (RuntimeException e) {
      throw closeAfterFailure(e);
    }
  }

  OpenSplit announceChunks() {
    rowGroups.forEach(selected -> file.prefetchRanges(selected.listChunkRanges()));
    return this;
  }

  /** Returns an error that names the file. An overwritten file is changed rather than corrupt. */
  WaybillException translateFailure(RuntimeException failure) {
    file.verifyUnchanged();
    return ParquetErrors.addFileContext(uri, failure);
  }

  private WaybillException closeAfterFailure(RuntimeException failure) {
    try (file) {
      return translateFailure(failure);
    }
  }

  private void bindFields(FileInterpreter.FileColumns columns, List<Field> fields) {
    for (Field field : fields) {
      bindings.add(ColumnBinding.bindField(field, file, columns));
    }
  }

  private void selectRowGroups(FileSplit split) {
    long rowPosition = (long) split.fileIndex() << ParquetFooter.ROW_INDEX_BITS;
    for (RowGroup rowGroup : file.getFooter().getRowGroups()) {
      long offsetInSplit = file.getFooter().getMidpoint(rowGroup) - split.offset();
      if (offsetInSplit >= 0 && offsetInSplit < split.length() && rowGroup.getNum_rows() > 0) {
        rowGroups.add(describeRowGroup(rowGroup, rowPosition));
      }
      rowPosition += rowGroup.getNum_rows();
    }
  }

  private boolean mayMatchRanges(RowGroup rowGroup, List<ColumnRange> ranges) {
    for (ColumnRange range : ranges) {
      if (!bindings.get(range.columnIndex()).mayMatchRange(file.getFooter(), rowGroup, range)) {
        return false;
      }
    }
    return true;
  }

  private SelectedRowGroup describeRowGroup(RowGroup rowGroup, long rowPosition) {
    ParquetFooter footer = file.getFooter();
    List<ByteRange> nestedRanges = new ArrayList<>();
    long nestedValueCount = 0;
    for (ColumnBinding binding : bindings) {
      if (binding instanceof ColumnBinding.Nested nested) {
        for (ParquetColumn leaf : nested.projection().listColumns()) {
          ColumnMetaData chunk = footer.getChunk(rowGroup, leaf);
          nestedRanges.add(footer.getChunkRange(chunk));
          nestedValueCount += chunk.getNum_values();
        }
      }
    }
    int batchRowCount =
        getMaxBatchRowCount(
            bindings.size(),
            Math.max(rowGroup.getTotal_byte_size(), BYTES_PER_NESTED_VALUE * nestedValueCount)
                / rowGroup.getNum_rows());
    List<@Nullable StoredChunk> chunks = new ArrayList<>();
    for (ColumnBinding binding : bindings) {
      if (binding instanceof ColumnBinding.Stored stored) {
        ByteRange range = footer.getChunkRange(footer.getChunk(rowGroup, stored.column()));
        CacheKey key =
            rowGroup.getNum_rows() < Batch.MAX_ROW_COUNT
                ? null
                : createTranscodedKey(stored, range, batchRowCount);
        chunks.add(
            new StoredChunk(
                file,
                rowGroup,
                stored.column(),
                new ByteRange(range.offset(), range.length(), key, shouldBypassCache(key, range)),
                batchRowCount,
                ObjectStores.isRemote(uri)));
      } else {
        chunks.add(null);
      }
    }
    return new SelectedRowGroup(rowGroup, rowPosition, batchRowCount, chunks, nestedRanges);
  }

  private boolean shouldBypassCache(@Nullable CacheKey key, ByteRange range) {
    ContentCache cache = options.cache();
    return cache != null
        && key != null
        && ObjectStores.isRemote(uri)
        && cache.shouldBypass(key, range.length());
  }

  private @Nullable CacheKey createTranscodedKey(
      ColumnBinding.Stored stored, ByteRange range, int batchRowCount) {
    if (options.cache() == null || file.getInitialContentId().isEmpty()) {
      return null;
    }
    return CacheKey.of(
            "chunk",
            file.getInitialContentId().get(),
            stored.column().leafIndex() + "@" + range.offset() + "/" + batchRowCount,
            stored.tableType().toString(),
            Boolean.toString(options.truncatesNanoseconds()))
        .withSourceUri(CacheSources.describeFile(uri, file.getInitialContentId().get()));
  }
}
