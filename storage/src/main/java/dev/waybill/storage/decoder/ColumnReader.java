package dev.waybill.storage.decoder;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetFile;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Reads selected rows of the successive chunks of one table column. Not thread-safe. */
public final class ColumnReader implements AutoCloseable {
  private static final int BITMAP_WORD_COUNT = Batch.MAX_ROW_COUNT / Long.SIZE + 1;

  /** Reading run by run is faster than scattering when the runs of values are this long. */
  private static final int MIN_MEAN_RUN_LENGTH = 64;

  private final Type type;
  private final boolean truncatesNanoseconds;
  private final ValueDecoder decoder;
  private final PageLoader.Buffers buffers = new PageLoader.Buffers();
  private final boolean[] nulls;
  private final int[] valueIndexes;

  // Bit i is set if row i of the current span is not NULL; wordRanks counts the bits before a word.
  private final long[] validity = new long[BITMAP_WORD_COUNT];
  private final int[] wordRanks = new int[BITMAP_WORD_COUNT];

  private @Nullable PageLoader loader;
  private @Nullable RleDecoder definitionLevels;
  private int maxDefinitionLevel;
  private long nextRow;
  private boolean hasNulls;

  public ColumnReader(Type type, int maxRowCount, boolean truncatesNanoseconds) {
    nulls = new boolean[maxRowCount];
    valueIndexes = new int[maxRowCount];
    this.truncatesNanoseconds = truncatesNanoseconds;
    this.type = type;
    decoder = ValueDecoder.create(type, maxRowCount);
  }

  /** Positions the reader before the first row of a chunk, without I/O. */
  public void startChunk(ParquetFile file, RowGroup rowGroup, ParquetColumn column) {
    loader =
        new PageLoader(
            file,
            rowGroup,
            column,
            new ValueConverter(column, type, truncatesNanoseconds),
            decoder,
            buffers);
    nextRow = 0;
    maxDefinitionLevel = column.definitionLevel();
  }

  /**
   * Returns the rows {@code firstRow + rows[i]} of the chunk for {@code i} in {@code [0, count)},
   * valid until the next call. The rows strictly ascend, also from one call to the next, and each
   * element of {@code rows} is less than {@code maxRowCount}.
   */
  public Vector readRows(long firstRow, int[] rows, int count) {
    return readRows(firstRow, rows, count, Long.MAX_VALUE);
  }

  /**
   * Throws {@link OversizedBatchException} instead of adding another page to more than {@code
   * maxStringBytes}. The chunk must then be started again.
   */
  public Vector readRows(long firstRow, int[] rows, int count, long maxStringBytes) {
    if (hasNulls) {
      Arrays.fill(nulls, false);
      hasNulls = false;
    }
    int start = 0;
    while (start < count) {
      if (decoder instanceof StringDecoder strings && strings.getBatchBytes() > maxStringBytes) {
        throw new OversizedBatchException(maxStringBytes);
      }
      long pageEnd = seekRow(firstRow + rows[start]) - firstRow;
      int end = count;
      if (rows[count - 1] >= pageEnd) {
        int searchResult = Arrays.binarySearch(rows, start, count, (int) pageEnd);
        end = searchResult < 0 ? -searchResult - 1 : searchResult;
      }
      readSpan(rows, start, end);
      start = end;
    }
    return Objects.requireNonNull(loader, "no current chunk")
        .finishBatch(count, hasNulls ? nulls : null);
  }

  /** Consumes a new chunk of {@code rowCount} rows and returns whether any of them is not NULL. */
  boolean containsValue(long rowCount) {
    while (nextRow < rowCount) {
      long pageEndRow = seekRow(nextRow);
      if (readValidity((int) Math.min(pageEndRow - nextRow, nulls.length)) > 0) {
        return true;
      }
    }
    return false;
  }

  public long getRetainedBytes() {
    return buffers.getRetainedBytes()
        + decoder.getRetainedBytes()
        + (1L + Integer.BYTES) * nulls.length;
  }

  @Override
  public void close() {
    loader = null;
    buffers.close();
  }

  /** Advances to {@code rowIndex} and returns the index of the first row after its page. */
  private long seekRow(long rowIndex) {
    PageLoader pages = Objects.requireNonNull(loader, "no current chunk");
    if (rowIndex >= pages.getPageEndRow()) {
      pages.loadPage(rowIndex);
      nextRow = pages.getPageStartRow();
      definitionLevels = pages.getDefinitionLevels();
    }
    while (nextRow < rowIndex) {
      decoder.skipValues(readValidity((int) Math.min(rowIndex - nextRow, nulls.length)));
    }
    return pages.getPageEndRow();
  }

  /** Consumes the levels of {@code rowCount} rows and returns how many of them have a value. */
  private int readValidity(int rowCount) {
    nextRow += rowCount;
    return definitionLevels == null
            || definitionLevels.trySkipRepeated(maxDefinitionLevel, rowCount)
        ? rowCount
        : definitionLevels.readBitmap(rowCount, maxDefinitionLevel, validity);
  }

  /** Reads {@code rows[start, end)}, which lie in the current page and begin at its next row. */
  private void readSpan(int[] rows, int start, int end) {
    int count = end - start;
    int origin = rows[start];
    int spanRowCount = rows[end - 1] - origin + 1;
    int valueCount = readValidity(spanRowCount);
    if (valueCount == 0) {
      fillNullRows(start, end);
    } else if (count < spanRowCount) {
      gatherRows(rows, start, count, valueCount, valueCount < spanRowCount);
    } else if (valueCount == count) {
      decoder.readValues(count, start);
    } else if ((count - valueCount) * MIN_MEAN_RUN_LENGTH < count) {
      readRunsBetweenNulls(start, count);
    } else {
      readAndScatterValues(start, count, valueCount);
    }
  }

  private void fillNullRows(int start, int end) {
    Arrays.fill(nulls, start, end, true);
    hasNulls = true;
    decoder.fillNullRows(end - start, start);
  }

  private void readRunsBetweenNulls(int start, int count) {
    int runStart = 0;
    while (runStart < count) {
      int wordIndex = runStart >>> 6;
      long nullBits = ~validity[wordIndex] & (-1L << runStart);
      // The bits after the span are 0, so the search ends at its end.
      while (nullBits == 0) {
        nullBits = ~validity[++wordIndex];
      }
      int runEnd = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(nullBits);
      decoder.readValues(runEnd - runStart, start + runStart);
      runStart = Math.min(runEnd + 1, count);
      fillNullRows(start + runEnd, start + runStart);
    }
  }

  private void readAndScatterValues(int start, int count, int valueCount) {
    hasNulls = true;
    for (int wordStart = 0; wordStart < count; wordStart += Long.SIZE) {
      long rowBits = -1L >>> -Math.min(count - wordStart, Long.SIZE);
      for (long bits = ~validity[wordStart >>> 6] & rowBits; bits != 0; bits &= bits - 1) {
        nulls[start + wordStart + Long.numberOfTrailingZeros(bits)] = true;
      }
    }
    decoder.readValues(valueCount, start);
    decoder.scatterValues(valueCount, count, start, nulls);
  }

  private void gatherRows(int[] rows, int start, int count, int valueCount, boolean spanHasNulls) {
    if (spanHasNulls) {
      rankSelectedRows(rows, start, count);
      // A NULL row takes the next value, which does not exist after the last one.
      for (int index = count - 1; index >= 0 && valueIndexes[index] == valueCount; index--) {
        valueIndexes[index]--;
      }
    } else {
      int origin = rows[start];
      System.arraycopy(rows, start, valueIndexes, 0, count);
      for (int index = 0; index < count; index++) {
        valueIndexes[index] -= origin;
      }
    }
    decoder.gatherValues(valueCount, valueIndexes, count, start, spanHasNulls ? nulls : null);
  }

  /** Stores the NULL flag of each selected row, and the number of values before it in the span. */
  private void rankSelectedRows(int[] rows, int start, int count) {
    for (int wordIndex = 1; wordIndex < BITMAP_WORD_COUNT; wordIndex++) {
      wordRanks[wordIndex] = wordRanks[wordIndex - 1] + Long.bitCount(validity[wordIndex - 1]);
    }
    int origin = rows[start];
    int allValidBit = 1;
    for (int index = 0; index < count; index++) {
      int bitIndex = rows[start + index] - origin;
      long word = validity[bitIndex >>> 6];
      int validBit = (int) (word >>> bitIndex) & 1;
      nulls[start + index] = validBit == 0;
      valueIndexes[index] = wordRanks[bitIndex >>> 6] + Long.bitCount(word & ~(-1L << bitIndex));
      allValidBit &= validBit;
    }
    hasNulls |= allValidBit == 0;
  }
}
