package dev.waybill.storage.scan;

import dev.waybill.common.type.Field;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.storage.decoder.ChunkBounds;
import dev.waybill.storage.decoder.ColumnReader;
import dev.waybill.storage.parquet.ParquetColumn;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.parquet.ParquetSchema;
import dev.waybill.storage.parquet.ValueLayout;
import dev.waybill.storage.store.ObjectReader.ByteRange;
import dev.waybill.storage.table.HivePartitions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * One column of a scan. In each file it is stored, constant (a partition value, or NULL if the file
 * lacks it) or the row position.
 */
final class ColumnSource implements AutoCloseable {
  private final Field field;
  private final boolean isRowPosition;
  private @Nullable ParquetColumn storedColumn;
  private @Nullable ColumnReader reader;
  private @Nullable Object constantValue;
  private @Nullable Vector constantVector;
  private final long[] rowPositions;
  private long chunkRowPosition;

  ColumnSource(Field field) {
    this.field = field;
    isRowPosition = field.name().equals(ScanCursor.ROW_POSITION_COLUMN);
    rowPositions = new long[isRowPosition ? Batch.MAX_ROW_COUNT : 0];
  }

  /** Binds the column to a file. A partition value hides a stored column of the same name. */
  void startFile(ParquetSchema schema, Map<String, Optional<String>> partitionValues) {
    Optional<String> partitionText = partitionValues.getOrDefault(field.name(), Optional.empty());
    ParquetColumn column =
        isRowPosition || partitionValues.containsKey(field.name())
            ? null
            : schema.findColumn(field.name());
    storedColumn = column != null && column.layout() != ValueLayout.ALWAYS_NULL ? column : null;
    Object value =
        partitionText.map(text -> HivePartitions.parseValue(text, field.type())).orElse(null);
    if (!Objects.equals(value, constantValue)) {
      constantValue = value;
      constantVector = null;
    }
  }

  /** Returns false only if no value of {@code rowGroup} is in {@code range}. */
  boolean mayMatchRange(ParquetFooter footer, RowGroup rowGroup, ColumnRange range) {
    if (storedColumn == null) {
      return isRowPosition
          || (constantValue != null && overlapsRange(constantValue, constantValue, range));
    }
    ChunkBounds bounds = ChunkBounds.read(footer, rowGroup, storedColumn, field.type());
    Statistics statistics = footer.getChunk(rowGroup, storedColumn).getStatistics();
    if (bounds == null) {
      boolean hasOnlyNulls =
          statistics != null
              && storedColumn.isOptional()
              && statistics.getNull_count() == rowGroup.getNum_rows()
              && !statistics.isSetMin()
              && !statistics.isSetMin_value();
      return !hasOnlyNulls;
    }
    boolean mayContainNaN =
        storedColumn.type().isFloatingPoint()
            && !(statistics.isSetNan_count() && statistics.getNan_count() == 0);
    return overlapsRange(bounds.minimum(), bounds.maximum(), range)
        || (mayContainNaN && overlapsRange(Double.NaN, Double.NaN, range));
  }

  /** Adds the location of this column in {@code rowGroup}, if it is stored, to {@code ranges}. */
  void addChunkRange(ParquetFooter footer, RowGroup rowGroup, List<ByteRange> ranges) {
    if (storedColumn != null) {
      ranges.add(footer.getChunkRange(footer.getChunk(rowGroup, storedColumn)));
    }
  }

  void startRowGroup(ParquetFile file, RowGroup rowGroup, long firstRowPosition) {
    chunkRowPosition = firstRowPosition;
    if (storedColumn != null) {
      if (reader == null) {
        reader = new ColumnReader(field.type());
      }
      reader.startChunk(file, rowGroup, storedColumn);
    }
  }

  Vector readRows(long firstRow, int[] rows, int count) {
    if (storedColumn != null) {
      return Objects.requireNonNull(reader).readRows(firstRow, rows, count);
    }
    if (isRowPosition) {
      for (int index = 0; index < count; index++) {
        rowPositions[index] = chunkRowPosition + firstRow + rows[index];
      }
      return new LongVector(rowPositions, null);
    }
    if (constantVector == null) {
      constantVector = createConstantVector();
    }
    return constantVector;
  }

  long getRetainedBytes() {
    return reader == null ? 0 : reader.getRetainedBytes();
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
  }

  private Vector createConstantVector() {
    Vector value = Values.createVector(field.type(), Collections.singletonList(constantValue));
    int[] zeros = new int[Batch.MAX_ROW_COUNT];
    return value instanceof BytesVector text && constantValue != null
        ? new DictionaryVector(text, 1, zeros, null)
        : new VectorSelector(field.type()).selectRows(value, zeros, 0, zeros.length);
  }

  private static boolean overlapsRange(Object minimum, Object maximum, ColumnRange range) {
    return (range.minimum() == null || ChunkBounds.compareValues(maximum, range.minimum()) >= 0)
        && (range.maximum() == null || ChunkBounds.compareValues(minimum, range.maximum()) <= 0);
  }
}
