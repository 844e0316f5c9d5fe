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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Buffers rows in bounded memory, and passes them on sorted by partition. Not thread-safe. */
public final class PartitionBuffer implements AutoCloseable {
  private static final int MIN_RUN_ROWS = 256;
  private static final int MAX_RUN_ROWS = 1024 * 1024;

  /** Larger blocks gain little, while a smaller buffer stays in the processor cache. */
  private static final int TARGET_BLOCK_ROWS = 512;

  private static final int CACHE_RESIDENT_RUN_ROWS = 32 * 1024;
  private static final int ASSUMED_STRING_BYTES = 16;

  /** String bytes occupy a buffer that grows by doubling, a sorted copy and the encoded run. */
  private static final int STRING_COPY_COUNT = 4;

  /** A smaller run, or one with fewer partitions, is scattered as fast in one step. */
  private static final int MIN_CLUSTERED_CAPACITY = 64 * 1024;

  private static final int MIN_CLUSTERED_PARTITION_COUNT = 2 * BatchClusters.CLUSTER_COUNT;

  /** Adjacent clusters are sorted together until they have this many rows. */
  private static final int MIN_RANGE_ROWS = 12 * 1024;

  /** The sorted copy of a range has at most this fraction of the capacity. */
  private static final int MAX_RANGE_DIVISOR = 4;

  /** Receives the rows of the blocks {@code [blockStart, blockEnd)}, valid only during the call. */
  @FunctionalInterface
  public interface RangeSink {
    void addRange(Vector[] columns, int blockStart, int blockEnd);
  }

  /**
   * The rows of a full buffer. They are valid only while the destination receives them.
   *
   * @param ranges passes all blocks in ascending order to a sink, and may be called once
   */
  public record SortedRows(
      Consumer<RangeSink> ranges, BlockSizes blocks, int rowCount, long stringBytes) {}

  /** The blocks {@code [blockStart, blockEnd)}, which have {@code rowCount} rows. */
  private record BlockRange(int blockStart, int blockEnd, int rowCount) {}

  private final List<Type> types;
  private final int partitionCount;
  private final Consumer<SortedRows> destination;
  private final ArrayPool pool;
  private final int capacity;
  private final long maxStringBytes;
  private final ColumnBuffer[] columns;

  private final BatchClusters clusters;
  private int[] partitions;

  /** Most tasks write few rows, so the arrays grow to the capacity only when they are full. */
  private int allocatedRowCount;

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
    allocatedRowCount = Math.min(capacity, ArrayPool.roundLengthDown(CACHE_RESIDENT_RUN_ROWS) - 1);
    partitions = pool.acquireInts(allocatedRowCount);
    clusters =
        new BatchClusters(
            capacity >= MIN_CLUSTERED_CAPACITY && partitionCount >= MIN_CLUSTERED_PARTITION_COUNT,
            partitionCount,
            capacity);
    columns = new ColumnBuffer[types.size()];
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex] = ColumnBuffer.create(types.get(columnIndex), pool, allocatedRowCount);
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
    if (count == 0) {
      return;
    }
    if (count > capacity - rowCount || clusters.isFull()) {
      flushRun();
    }
    if (count > allocatedRowCount - rowCount) {
      growArrays();
    }
    clusters.startBatch(partitionIndexes, count, rowCount);
    clusters.copyInts(partitionIndexes, partitions);
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].appendRows(batch.getColumn(columnIndex), count, rowCount, clusters);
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
    for (ColumnBuffer column : columns) {
      column.finishRun(rowCount);
    }
    destination.accept(
        new SortedRows(sink -> sortRanges(blocks, sink), blocks, rowCount, getStringBytes()));
    rowCount = 0;
    clusters.startRun();
    pool.releaseArray(blocks.partitions());
    pool.releaseArray(blocks.rowCounts());
    pool.releaseArray(blocks.byteCounts());
  }

  private void growArrays() {
    int mediumRowCount = ArrayPool.roundLengthDown(4 * CACHE_RESIDENT_RUN_ROWS) - 1;
    allocatedRowCount =
        allocatedRowCount < mediumRowCount ? Math.min(capacity, mediumRowCount) : capacity;
    partitions = pool.growArray(partitions, rowCount, allocatedRowCount);
    for (ColumnBuffer column : columns) {
      column.growCapacity(rowCount, allocatedRowCount);
    }
  }

  private void sortRanges(BlockSizes blocks, RangeSink sink) {
    List<BlockRange> ranges = divideBlocks(blocks);
    boolean isWholeRun = ranges.size() == 1;
    int firstPosition = 0;
    for (BlockRange range : ranges) {
      int[] pieceBounds =
          isWholeRun
              ? new int[] {0, rowCount}
              : clusters.listPieces(
                  clusters.getCluster(blocks.partitions()[range.blockStart()]),
                  clusters.getCluster(blocks.partitions()[range.blockEnd() - 1]) + 1);
      var rows =
          new SortedRange(
              pieceBounds,
              partitions,
              firstPosition,
              range.rowCount(),
              isWholeRun,
              /* isInOrder= */ blocks.blockCount() == 1);
      Vector[] sortedColumns = new Vector[columns.length];
      Arrays.setAll(sortedColumns, index -> columns[index].sortRange(rows));
      sink.addRange(sortedColumns, range.blockStart(), range.blockEnd());
      firstPosition += range.rowCount();
    }
  }

  /** Returns ranges of whole clusters, or one range if a frequent key makes a cluster too large. */
  private List<BlockRange> divideBlocks(BlockSizes blocks) {
    List<BlockRange> ranges = new ArrayList<>();
    int blockStart = 0;
    int rangeRowCount = 0;
    for (int blockEnd = 1; blockEnd <= blocks.blockCount(); blockEnd++) {
      rangeRowCount += (int) blocks.rowCounts()[blockEnd - 1];
      if (!clusters.isEnabled() || rangeRowCount > capacity / MAX_RANGE_DIVISOR) {
        return List.of(new BlockRange(0, blocks.blockCount(), rowCount));
      }
      if (blockEnd == blocks.blockCount()
          || (rangeRowCount >= MIN_RANGE_ROWS
              && clusters.getCluster(blocks.partitions()[blockEnd])
                  != clusters.getCluster(blocks.partitions()[blockEnd - 1]))) {
        ranges.add(new BlockRange(blockStart, blockEnd, rangeRowCount));
        blockStart = blockEnd;
        rangeRowCount = 0;
      }
    }
    return ranges;
  }

  private long getStringBytes() {
    long byteCount = 0;
    for (ColumnBuffer column : columns) {
      byteCount += column.getStringBytes();
    }
    return byteCount;
  }
}
