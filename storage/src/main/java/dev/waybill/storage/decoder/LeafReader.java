package dev.waybill.storage.decoder;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.ParquetFile;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Reads the levels and values of consecutive rows from one leaf of a nested column. Not
 * thread-safe.
 */
final class LeafReader implements AutoCloseable {
  private static final int LOOKAHEAD_ENTRY_COUNT = 1024;

  private final ParquetColumn column;
  private final ValueConverter converter;
  private final boolean readsValues;
  private final ValueDecoder decoder;
  private final PageLoader.Buffers buffers = new PageLoader.Buffers();

  /**
   * The next repetition levels, all from the current page. Only the next entry shows where a row
   * ends.
   */
  private final int[] lookahead = new int[LOOKAHEAD_ENTRY_COUNT];

  private @Nullable PageLoader loader;
  private long chunkEntryCount;
  private long loadedEntryCount;
  private int lookaheadStart;
  private int lookaheadEnd;
  private long nextRow;
  private int[] repetitionLevels = new int[LOOKAHEAD_ENTRY_COUNT];
  private int[] definitionLevels = new int[LOOKAHEAD_ENTRY_COUNT];
  private int entryCount;
  private int valueCount;
  private @Nullable InvalidValuesException valueError;

  /** Reads only the levels if {@code tableType} is null. */
  LeafReader(ParquetColumn column, @Nullable Type tableType, boolean truncatesNanoseconds) {
    this.column = column;
    readsValues = tableType != null;
    Type type = Objects.requireNonNullElse(tableType, column.type());
    converter = new ValueConverter(column, type, truncatesNanoseconds || !readsValues);
    decoder = ValueDecoder.create(type, LOOKAHEAD_ENTRY_COUNT);
  }

  void startChunk(ParquetFile file, RowGroup rowGroup) {
    loader = new PageLoader(file, rowGroup, column, converter, decoder, buffers);
    chunkEntryCount = file.getFooter().getChunk(rowGroup, column).getNum_values();
    loadedEntryCount = 0;
    lookaheadStart = 0;
    lookaheadEnd = 0;
    nextRow = 0;
  }

  /** Reads {@code rowCount} rows from {@code firstRow}, which follows the rows read so far. */
  void readRows(long firstRow, int rowCount) {
    entryCount = 0;
    valueCount = 0;
    valueError = null;
    consumeRows(firstRow - nextRow, /* isSkipped= */ true);
    consumeRows(rowCount, /* isSkipped= */ false);
    nextRow = firstRow + rowCount;
  }

  int getMaxRepetitionLevel() {
    return column.repetitionLevel();
  }

  int getEntryCount() {
    return entryCount;
  }

  int[] getRepetitionLevels() {
    return repetitionLevels;
  }

  int[] getDefinitionLevels() {
    return definitionLevels;
  }

  int getValueCount() {
    return valueCount;
  }

  /**
   * Returns the values other than NULL. Unless they are flat strings, one more row is safe to read.
   */
  Vector finishValues() {
    decoder.fillNullRows(1, valueCount);
    try {
      return Objects.requireNonNull(loader, "no current chunk").finishBatch(valueCount, null);
    } catch (InvalidValuesException e) {
      valueError = e;
      return e.getValues();
    }
  }

  /** Adds the error of each current row in which {@link #finishValues} found an invalid value. */
  void collectErrors(Map<Integer, WaybillException> errorsByRow) {
    int row = -1;
    int valueIndex = 0;
    for (int entry = 0; valueError != null && entry < entryCount; entry++) {
      row += repetitionLevels[entry] == 0 ? 1 : 0;
      if (definitionLevels[entry] == column.definitionLevel()
          && valueError.getInvalidRows().get(valueIndex++)) {
        errorsByRow.putIfAbsent(row, valueError);
      }
    }
  }

  WaybillException createLevelError() {
    return ParquetErrors.createCorruptionError(
        "the levels of column %s are inconsistent", column.name());
  }

  long getRetainedBytes() {
    return buffers.getRetainedBytes()
        + decoder.getRetainedBytes()
        + 2L * Integer.BYTES * definitionLevels.length;
  }

  @Override
  public void close() {
    loader = null;
    buffers.close();
  }

  private void consumeRows(long rowCount, boolean isSkipped) {
    PageLoader pages = Objects.requireNonNull(loader, "no current chunk");
    long remainingStartCount = rowCount;
    while (remainingStartCount >= 0 && (lookaheadStart < lookaheadEnd || loadLookahead(pages))) {
      int end = lookaheadEnd;
      remainingStartCount -= countEqual(lookahead, lookaheadStart, end, 0);
      // Returns the entries of the rows beyond the requested ones.
      for (long excessCount = -remainingStartCount; excessCount > 0; ) {
        excessCount -= (lookahead[--end] - 1) >>> 31;
      }
      consumeEntries(pages, end - lookaheadStart, isSkipped);
    }
    if (remainingStartCount > 0) {
      throw createLevelError();
    }
  }

  private boolean loadLookahead(PageLoader pages) {
    if (loadedEntryCount == chunkEntryCount) {
      return false;
    }
    if (loadedEntryCount == pages.getPageEndRow()) {
      pages.loadPage(loadedEntryCount);
    }
    lookaheadStart = 0;
    lookaheadEnd = (int) Math.min(lookahead.length, pages.getPageEndRow() - loadedEntryCount);
    RleDecoder levels = pages.getRepetitionLevels();
    if (levels != null) {
      levels.readValues(lookaheadEnd, lookahead, 0);
    }
    if (loadedEntryCount == 0 && lookahead[0] != 0) {
      throw createLevelError();
    }
    loadedEntryCount += lookaheadEnd;
    return true;
  }

  private void consumeEntries(PageLoader pages, int count, boolean isSkipped) {
    if (definitionLevels.length <= entryCount + count) {
      int capacity =
          ParquetErrors.checkBufferSize((long) Long.BYTES * (entryCount + count))
              / Long.BYTES
              * 3
              / 2;
      repetitionLevels = Arrays.copyOf(repetitionLevels, capacity);
      definitionLevels = Arrays.copyOf(definitionLevels, capacity);
      decoder.growCapacity(capacity);
    }
    System.arraycopy(lookahead, lookaheadStart, repetitionLevels, entryCount, count);
    lookaheadStart += count;
    RleDecoder levels = pages.getDefinitionLevels();
    if (levels != null) {
      levels.readValues(count, definitionLevels, entryCount);
    }
    int newValueCount =
        readsValues
            ? countEqual(definitionLevels, entryCount, entryCount + count, column.definitionLevel())
            : 0;
    if (isSkipped) {
      decoder.skipValues(newValueCount);
      return;
    }
    if (newValueCount > 0) {
      decoder.readValues(newValueCount, valueCount);
    }
    entryCount += count;
    valueCount += newValueCount;
  }

  private static int countEqual(int[] levels, int start, int end, int level) {
    int count = 0;
    for (int index = start; index < end; index++) {
      count += ((levels[index] ^ level) - 1) >>> 31;
    }
    return count;
  }
}
