package dev.waybill.storage.scan;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.storage.decoder.NestedColumnReader;
import dev.waybill.storage.parquet.ParquetFile;
import java.util.Collections;
import java.util.Objects;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Produces the vectors of one column of a scan, with arrays that last across files. */
final class ColumnSource implements AutoCloseable {
  private final Type type;
  private final int maxRowCount;
  private final boolean truncatesNanoseconds;
  private final CachingColumnReader reader;
  private ColumnBinding binding = new ColumnBinding.Constant(null);
  private @Nullable StoredChunk chunk;
  private @Nullable NestedColumnReader nestedReader;
  private @Nullable Vector constantVector;
  private long[] rowPositions = new long[0];
  private long chunkRowPosition;

  ColumnSource(Type type, int maxRowCount, ScanOptions options) {
    reader = new CachingColumnReader(type, maxRowCount, options);
    this.maxRowCount = maxRowCount;
    this.type = type;
    truncatesNanoseconds = options.truncatesNanoseconds();
  }

  void startRowGroup(
      ColumnBinding newBinding,
      ParquetFile file,
      RowGroup rowGroup,
      @Nullable StoredChunk newChunk,
      long firstRowPosition) {
    if (!newBinding.equals(binding)) {
      constantVector = null;
      closeNestedReader();
    }
    if (newBinding instanceof ColumnBinding.Nested nested) {
      if (nestedReader == null) {
        nestedReader = new NestedColumnReader(nested.projection(), truncatesNanoseconds);
      }
      nestedReader.startRowGroup(file, rowGroup);
    }
    binding = newBinding;
    chunk = newChunk;
    chunkRowPosition = firstRowPosition;
    reader.finishChunk();
  }

  void bypassTranscodedChunk() {
    reader.bypassTranscodedChunk();
  }

  Vector readRows(long firstRow, int[] rows, int count) {
    return switch (binding) {
      case ColumnBinding.Stored _ ->
          reader.readRows(Objects.requireNonNull(chunk), firstRow, rows, count);
      case ColumnBinding.Nested _ ->
          Objects.requireNonNull(nestedReader).readRows(firstRow, rows, count);
      case ColumnBinding.Constant constant -> getConstantVector(constant.value());
      case ColumnBinding.RowPosition _ ->
          computeRowPositions(chunkRowPosition + firstRow, rows, count);
    };
  }

  long getRetainedBytes() {
    return reader.getRetainedBytes() + (nestedReader == null ? 0 : nestedReader.getRetainedBytes());
  }

  @Override
  public void close() {
    reader.close();
    closeNestedReader();
  }

  private void closeNestedReader() {
    if (nestedReader != null) {
      nestedReader.close();
      nestedReader = null;
    }
  }

  private Vector computeRowPositions(long firstPosition, int[] rows, int count) {
    if (rowPositions.length < count) {
      rowPositions = new long[maxRowCount];
    }
    for (int index = 0; index < count; index++) {
      rowPositions[index] = firstPosition + rows[index];
    }
    return new LongVector(rowPositions, null);
  }

  private Vector getConstantVector(@Nullable Object value) {
    if (constantVector == null) {
      Vector singleRow = Values.createVector(type, Collections.singletonList(value));
      int[] zeros = new int[maxRowCount];
      constantVector =
          singleRow instanceof BytesVector text && value != null
              ? new DictionaryVector(text, 1, zeros, null)
              : new VectorSelector(type).selectRows(singleRow, zeros, 0, zeros.length);
    }
    return constantVector;
  }
}
