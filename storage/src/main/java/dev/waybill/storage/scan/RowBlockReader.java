package dev.waybill.storage.scan;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.FieldPaths;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.storage.parquet.ParquetFooter;
import dev.waybill.storage.store.RangeInputStream;
import dev.waybill.storage.store.ReadCounters;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the blocks that start in the ranges of some splits. */
public final class RowBlockReader implements TableReader {
  /** The rows of one block. Closing it reports a changed file. */
  public interface BlockSource extends Closeable {
    /** Returns the stored fields of the next rows. It may use the empty {@code builders}. */
    Vector[] readVectors(int rowCount, VectorBuilder[] builders) throws IOException;

    /** Returns the estimated mean size of a decoded row, or 0 if it is unknown. */
    default long getRowBytes() {
      return 0;
    }

    default long getRetainedBytes() {
      return RangeInputStream.MAX_BLOCK_BYTES;
    }
  }

  /** Opens the stored fields of the block between two offsets. */
  public interface BlockOpener {
    BlockSource openBlock(
        FileSplit split, long startOffset, long endOffset, List<Field> storedFields)
        throws IOException;
  }

  /**
   * The members of a file's only attribute, a JSON object, that locate its rows.
   *
   * @param blockOffsets the start of each block of whole rows, and then the end of the last
   * @param rowIndexes the index of the first row of each block, and then the row count
   * @param sampleRowCount 0, or the number of rows to read from the starts of a few blocks
   */
  public record Layout(List<Long> blockOffsets, List<Long> rowIndexes, long sampleRowCount) {
    int getBlockCount() {
      return blockOffsets.size() - 1;
    }
  }

  private static final Gson GSON = new Gson();
  private static final int MAX_SAMPLED_BLOCK_COUNT = 8;

  /** Batches of very wide rows are shortened to about this size. */
  private static final long TARGET_BATCH_BYTES = 4 << 20;

  private record Block(
      FileSplit split,
      long startOffset,
      long endOffset,
      long firstRowIndex,
      long rowCount,
      int batchRowCount) {}

  private final String tableUri;
  private final List<Field> fields;
  private final Iterator<Block> blocks;
  private final ReadCounters counters;
  private final VectorBuilder[] builders;
  private final Vector[] vectors;
  private final VectorSelector[] selectors;
  private final int positionColumnIndex;

  /** The fields that are neither partition columns nor the row position, by column index. */
  private final Map<Integer, Field> storedFields = new TreeMap<>();

  private final VectorBuilder[] storedBuilders;

  /** The single partition values of the current file, by column index. */
  private final Map<Integer, Vector> constants = new HashMap<>();

  private final BlockOpener opener;
  private @Nullable BlockSource rows;
  private long remainingRowCount;
  private long nextRowPosition;
  private int maxBatchRowCount;

  /** {@code columnNames} are those of the files. Other fields are partition columns. */
  public RowBlockReader(
      String tableUri,
      List<String> columnNames,
      BlockOpener opener,
      List<Field> fields,
      List<FileSplit> splits,
      ReadCounters counters) {
    this.tableUri = tableUri;
    this.fields = fields;
    this.opener = opener;
    this.counters = counters;
    blocks = splits.stream().flatMap(RowBlockReader::selectBlocks).iterator();
    builders =
        fields.stream()
            .map(field -> VectorBuilder.create(field.type()))
            .toArray(VectorBuilder[]::new);
    vectors = new Vector[fields.size()];
    selectors =
        fields.stream()
            .map(field -> new VectorSelector(field.type()))
            .toArray(VectorSelector[]::new);
    positionColumnIndex =
        fields.stream().map(Field::name).toList().indexOf(ScanCursor.ROW_POSITION_COLUMN);
    for (int index = 0; index < fields.size(); index++) {
      if (columnNames.contains(splitName(columnNames, fields.get(index).name()).getFirst())) {
        storedFields.put(index, fields.get(index));
      }
    }
    storedBuilders =
        storedFields.keySet().stream().map(index -> builders[index]).toArray(VectorBuilder[]::new);
  }

  /** Returns the column of the field {@code name}, and the members below it. */
  public static List<String> splitName(List<String> columnNames, String name) {
    return columnNames.contains(name) ? List.of(name) : FieldPaths.splitPath(name);
  }

  /** Returns a split of about {@code rowCount} rows from all over {@code file}. */
  public static FileSplit createSampleSplit(FileSplit file, long rowCount) {
    JsonObject layout = GSON.fromJson(file.attributes().getFirst(), JsonObject.class);
    layout.addProperty("sampleRowCount", rowCount);
    return new FileSplit(
        file.uri(),
        file.fileSize(),
        file.version(),
        file.fileIndex(),
        0,
        file.fileSize(),
        List.of(GSON.toJson(layout)));
  }

  @Override
  public void startPrefetching() {}

  @Override
  public void narrowRanges(List<ColumnRange> ranges) {}

  @Override
  public int nextBatch() {
    try {
      while (remainingRowCount == 0) {
        close();
        if (!blocks.hasNext()) {
          return 0;
        }
        openBlock(blocks.next());
      }
      return readRows((int) Math.min(remainingRowCount, maxBatchRowCount));
    } catch (IOException | RuntimeException e) {
      // Every record was valid when the table was resolved, so closing reports INPUT_CHANGED.
      close();
      throw WaybillException.from(e);
    }
  }

  @Override
  public Vector readColumn(int columnIndex) {
    return storedFields.containsKey(columnIndex)
        ? vectors[columnIndex]
        : builders[columnIndex].build();
  }

  @Override
  public Vector readColumn(int columnIndex, int[] selectedRows, int count) {
    return selectors[columnIndex].selectRows(readColumn(columnIndex), selectedRows, 0, count);
  }

  @Override
  public long getRetainedBytes() {
    return (rows == null ? RangeInputStream.MAX_BLOCK_BYTES : rows.getRetainedBytes())
        + Stream.of(builders).mapToLong(VectorBuilder::getRetainedBytes).sum();
  }

  @Override
  public void close() {
    try (BlockSource _ = rows) {
      rows = null;
    } catch (IOException e) {
      throw WaybillException.from(e);
    }
  }

  private static Stream<Block> selectBlocks(FileSplit split) {
    Layout layout = GSON.fromJson(split.attributes().getFirst(), Layout.class);
    boolean isSample = layout.sampleRowCount() > 0;
    int stride = isSample ? Math.ceilDiv(layout.getBlockCount(), MAX_SAMPLED_BLOCK_COUNT) : 1;
    long maxRowCount =
        isSample
            ? Math.ceilDiv(layout.sampleRowCount(), Math.ceilDiv(layout.getBlockCount(), stride))
            : Long.MAX_VALUE;
    return IntStream.iterate(0, index -> index < layout.getBlockCount(), index -> index + stride)
        .mapToObj(index -> {
          long start = layout.blockOffsets().get(index);
          long end = layout.blockOffsets().get(index + 1);
          long firstRowIndex = layout.rowIndexes().get(index);
          long rowCount = layout.rowIndexes().get(index + 1) - firstRowIndex;
          return new Block(
              split,
              start,
              end,
              firstRowIndex,
              Math.min(rowCount, maxRowCount),
              Math.clamp(
                  TARGET_BATCH_BYTES * rowCount / Math.max(1, end - start),
                  1,
                  Batch.MAX_ROW_COUNT));
        })
        .filter(block ->
            block.startOffset() >= split.offset()
                && block.startOffset() - split.offset() < split.length());
  }

  private void openBlock(Block block) throws IOException {
    FileSplit split = block.split();
    Map<String, Optional<String>> partitionTexts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    partitionTexts.putAll(HivePartitions.parsePath(split.uri().substring(tableUri.length()), null));
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      if (index != positionColumnIndex && !storedFields.containsKey(index)) {
        Object value =
            HivePartitions.parseValue(
                partitionTexts.getOrDefault(field.name(), Optional.empty()), field.type());
        constants.put(index, Values.createVector(field.type(), Collections.singletonList(value)));
      }
    }
    rows =
        opener.openBlock(
            split, block.startOffset(), block.endOffset(), List.copyOf(storedFields.values()));
    counters.scannedBytes().add(block.endOffset() - block.startOffset());
    remainingRowCount = block.rowCount();
    maxBatchRowCount =
        Math.clamp(TARGET_BATCH_BYTES / Math.max(1, rows.getRowBytes()), 1, block.batchRowCount());
    nextRowPosition =
        ((long) split.fileIndex() << ParquetFooter.ROW_INDEX_BITS) + block.firstRowIndex();
  }

  private int readRows(int rowCount) throws IOException {
    Stream.of(builders).forEach(VectorBuilder::reset);
    Iterator<Vector> stored =
        List.of(Objects.requireNonNull(rows).readVectors(rowCount, storedBuilders)).iterator();
    storedFields.keySet().forEach(index -> vectors[index] = stored.next());
    for (int rowIndex = 0; positionColumnIndex >= 0 && rowIndex < rowCount; rowIndex++) {
      ((LongVectorBuilder) builders[positionColumnIndex]).appendLong(nextRowPosition + rowIndex);
    }
    constants.forEach(
        (index, value) -> builders[index].appendSelected(value, new int[rowCount], 0, rowCount));
    nextRowPosition += rowCount;
    remainingRowCount -= rowCount;
    return rowCount;
  }
}
