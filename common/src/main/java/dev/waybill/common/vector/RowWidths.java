package dev.waybill.common.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Bounds the bytes of a batch for operators that repeat or regroup rows with long strings. */
public final class RowWidths {
  private static final long MAX_BATCH_BYTES = 4 << 20;
  private static final int MEAN_WIDTH_MARGIN = 4;

  /** With more columns, arrays of {@link Batch#MAX_ROW_COUNT} rows would exceed 2 MiB per batch. */
  private static final int MAX_FULL_LENGTH_COLUMN_COUNT = 128;

  private static final int MAX_WIDE_BATCH_VALUE_COUNT = 128 << 10;

  private RowWidths() {}

  /** Returns the sum of the maximum string length of each column. */
  public static long measureMaxRowBytes(Batch batch) {
    long rowBytes = 0;
    for (Vector column : batch.columns()) {
      rowBytes += measureMaxBytes(column, batch.rowCount());
    }
    return rowBytes;
  }

  /** Returns how many rows of {@code rowBytes} one batch should hold. */
  public static int computeRowLimit(long rowBytes) {
    return Math.clamp(MAX_BATCH_BYTES / Math.max(1, rowBytes), 1, Batch.MAX_ROW_COUNT);
  }

  /** Like {@link #computeRowLimit}, with a margin for the rows that are wider than the mean. */
  public static int computeMeanRowLimit(long stringBytes, long rowCount) {
    return computeRowLimit(MEAN_WIDTH_MARGIN * stringBytes / Math.max(1, rowCount));
  }

  /** Returns how many rows of {@code columnCount} values one batch should hold. */
  public static int computeRowLimitForColumns(int columnCount) {
    return columnCount <= MAX_FULL_LENGTH_COLUMN_COUNT
        ? Batch.MAX_ROW_COUNT
        : Math.ceilDiv(MAX_WIDE_BATCH_VALUE_COUNT, columnCount);
  }

  /** Returns how many of the rows {@code indexes[offset, offset + count)} one batch should hold. */
  public static int limitRowCount(Batch batch, int[] indexes, int offset, int count) {
    List<StringVector> strings = new ArrayList<>();
    for (Vector column : batch.columns()) {
      if (column instanceof StringVector string
          && BytesVector.findColumns(column) == null
          && IdentifierCodes.find(column) == null) {
        strings.add(string);
      }
    }
    var stringBatch = new Batch(batch.rowCount(), strings.toArray(Vector[]::new));
    return strings.isEmpty()
        ? count
        : limitRowCount(count, index -> measureRowBytes(stringBatch, indexes[offset + index]));
  }

  /** Returns how many of the first {@code count} rows, at least one, one batch should hold. */
  public static int limitRowCount(int count, IntToLongFunction rowBytes) {
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      byteCount += rowBytes.applyAsLong(index);
      if (exceedsBatchLimit(byteCount)) {
        return Math.max(1, index);
      }
    }
    return count;
  }

  public static boolean exceedsBatchLimit(long byteCount) {
    return byteCount > MAX_BATCH_BYTES;
  }

  /** Returns the total length of the strings of one row. */
  public static long measureRowBytes(Batch batch, int rowIndex) {
    long byteCount = 0;
    for (Vector column : batch.columns()) {
      byteCount += column instanceof StringVector strings ? strings.getLength(rowIndex) : 0;
    }
    return byteCount;
  }

  /** Returns an estimate for {@link NestedColumns}, which it does not encode. */
  private static long measureMaxBytes(Vector column, int rowCount) {
    return switch (BytesVector.findColumns(column)) {
      case NestedColumns.Structs structs ->
          Arrays.stream(structs.fields())
              .mapToLong(field -> Long.BYTES + measureMaxBytes(field, rowCount))
              .sum();
      case NestedColumns.Lists lists -> {
        int maxLength = 0;
        int elementCount = lists.findElementEnd(rowCount);
        for (int row = 0; row < rowCount; row++) {
          maxLength = Math.max(maxLength, lists.lengths()[row]);
        }
        yield Math.min(
            Integer.MAX_VALUE,
            maxLength * (Long.BYTES + estimateMeanBytes(lists.elements(), elementCount)));
      }
      case null ->
          switch (column) {
            case BytesVector strings -> {
              IdentifierCodes identifiers = strings.getIdentifiers();
              yield identifiers != null
                  ? identifiers.format().getMaxLength()
                  : findMaxLength(strings.offsets(), rowCount);
            }
            case DictionaryVector strings -> findMaxLength(strings, rowCount);
            case LongVector _, Int128Vector _ -> 0;
          };
    };
  }

  /** Takes constant time unless {@code column} contains lists. */
  private static long estimateMeanBytes(Vector column, int rowCount) {
    return switch (BytesVector.findColumns(column)) {
      case NestedColumns.Structs structs ->
          Arrays.stream(structs.fields())
              .mapToLong(field -> Long.BYTES + estimateMeanBytes(field, rowCount))
              .sum();
      case NestedColumns.Lists _ -> measureMaxBytes(column, rowCount);
      case null ->
          switch (column) {
            case BytesVector strings ->
                (strings.offsets()[rowCount] - strings.offsets()[0]) / Math.max(1, rowCount);
            case DictionaryVector strings ->
                estimateMeanBytes(strings.dictionary(), strings.entryCount());
            case LongVector _, Int128Vector _ -> 0;
          };
    };
  }

  private static int findMaxLength(int[] offsets, int rowCount) {
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      maxLength = Math.max(maxLength, offsets[row + 1] - offsets[row]);
    }
    return maxLength;
  }

  private static int findMaxLength(DictionaryVector strings, int rowCount) {
    if (strings.entryCount() <= rowCount) {
      return findMaxLength(strings.dictionary().offsets(), strings.entryCount());
    }
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      maxLength = Math.max(maxLength, strings.getLength(row));
    }
    return maxLength;
  }
}
