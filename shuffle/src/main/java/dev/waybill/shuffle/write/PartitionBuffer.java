package dev.waybill.shuffle.write;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSelector;
import dev.waybill.common.vector.RowWidths;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.run.BlockSizes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Buffers rows in bounded memory, and passes them on sorted by partition. Not thread-safe. */
public final class PartitionBuffer implements AutoCloseable {
  private static final int MIN_RUN_ROWS = 256;
  private static final int MAX_RUN_ROWS = 256 * 1024;

  /** Larger blocks gain little, while a smaller buffer stays in the processor cache. */
  private static final int TARGET_BLOCK_ROWS = 512;

  private static final int CACHE_RESIDENT_RUN_ROWS = 32 * 1024;
  private static final int ASSUMED_STRING_BYTES = 16;

  /** String bytes occupy a buffer that grows by doubling, a sorted copy and the encoded run. */
  private static final int STRING_COPY_COUNT = 4;

  /** The rows of a full buffer. They are valid only while the destination receives them. */
  public record SortedRows(Vector[] columns, BlockSizes blocks, int rowCount, long stringBytes) {}

  private final List<Type> types;
  private final int partitionCount;
  private final Consumer<SortedRows> destination;
  private final ArrayPool pool;
  private final int capacity;
  private final long maxStringBytes;
  private final ColumnBuffer[] columns;
  private final int[] partitions;
  private int rowCount;
  private boolean isClosed;

  public PartitionBuffer(
      List<Type> types,
      int partitionCount,
      Consumer<SortedRows> destination,
      ArrayPool pool,
      long bufferBytes) {
    this.types = types;
    this.partitionCount = partitionCount;
    this.destination = destination;
    this.pool = pool;
    capacity = computeCapacity(types, partitionCount, bufferBytes);
    maxStringBytes =
        Math.max(bufferBytes / 4, bufferBytes - capacity * getFixedRowBytes(types))
            / STRING_COPY_COUNT;
    partitions = pool.acquireInts(capacity);
    columns = new ColumnBuffer[types.size()];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex] = ColumnBuffer.create(types.get(columnIndex), pool, capacity);
    }
  }

  /** Returns the most rows of a run. */
  static int computeCapacity(List<Type> types, int partitionCount, long bufferBytes) {
    long rowBytes = getFixedRowBytes(types);
    // Most string columns have a dictionary. Further plain ones end the run earlier.
    if (types.stream().anyMatch(type -> type.getPhysicalType() == PhysicalType.BYTES)) {
      rowBytes += STRING_COPY_COUNT * ASSUMED_STRING_BYTES;
    }
    int preferredRows =
        Math.clamp(
            (long) partitionCount * TARGET_BLOCK_ROWS, CACHE_RESIDENT_RUN_ROWS, MAX_RUN_ROWS);
    int minRows = Math.max(MIN_RUN_ROWS, 2 * RowWidths.computeRowLimitForColumns(types.size()));
    // String offsets require one more element than there are rows.
    return ArrayPool.roundLengthDown(Math.clamp(bufferBytes / rowBytes, minRows, preferredRows))
        - 1;
  }

  private static long getFixedRowBytes(List<Type> types) {
    // Each row also has a partition and a slot in the target array of a reordering.
    long byteCount = Integer.BYTES + Long.BYTES;
    for (Type type : types) {
      byteCount += ColumnBuffer.getFixedRowBytes(type) + Integer.BYTES;
    }
    return byteCount;
  }

  /** Adds row {@code i} of {@code batch} to the partition {@code partitionIndexes[i]}. */
  public void writeBatch(Batch batch, int[] partitionIndexes) {
    int count = batch.rowCount();
    if (count > capacity) {
      var selector = new BatchSelector(types);
      for (int start = 0; start < count; start += capacity) {
        int end = Math.min(count, start + capacity);
        writeBatch(
            selector.selectRows(batch, Selections.getAllRows(), start, end - start),
            Arrays.copyOfRange(partitionIndexes, start, end));
      }
      return;
    }
    if (count > capacity - rowCount) {
      flushRun();
    }
    System.arraycopy(partitionIndexes, 0, partitions, rowCount, count);
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendRows(batch.getColumn(columnIndex), count, rowCount);
    }
    rowCount += count;
    if (getStringBytes() > maxStringBytes) {
      flushRun();
    }
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    pool.releaseArray(partitions);
    for (ColumnBuffer column : columns) {
      column.releaseArrays();
    }
  }

  /** Passes the buffered rows, if any, to the destination. */
  public void flushRun() {
    if (rowCount == 0) {
      return;
    }
    BlockSizes blocks =
        PartitionSorter.computePositions(partitions, rowCount, partitionCount, pool);
    Vector[] sortedColumns = new Vector[columns.length];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      sortedColumns[columnIndex] =
          columns[columnIndex].finishRun(blocks.blockCount() == 1 ? null : partitions, rowCount);
    }
    destination.accept(new SortedRows(sortedColumns, blocks, rowCount, getStringBytes()));
    rowCount = 0;
    pool.releaseArray(blocks.partitions());
    pool.releaseArray(blocks.rowCounts());
    pool.releaseArray(blocks.byteCounts());
  }

  private long getStringBytes() {
    long byteCount = 0;
    for (ColumnBuffer column : columns) {
      byteCount += column.getStringBytes();
    }
    return byteCount;
  }
}
