package dev.waybill.execution.window;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchBuilder;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorBuilder;
import dev.waybill.common.vector.VectorSelector;
import dev.waybill.execution.TaskContext;
import dev.waybill.execution.sort.BatchCursor;
import dev.waybill.execution.spill.SpillFile;
import dev.waybill.function.order.OrderKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorted rows in a spill file, read through a cache of a few blocks. Memory use is 8 bytes per
 * block, so a partition may be far larger than memory.
 */
final class SpilledRows implements SortedRows, AutoCloseable {
  private static final int CACHED_BLOCK_COUNT = 6;

  private final List<Type> storedTypes;
  private final int blockSize;
  private final int maskColumnIndex;
  private final WindowOrder order;
  private final SpillFile file;
  private final LongVectorBuilder blockPositions = new LongVectorBuilder();
  private final BitSet blocksWithPartitionStart = new BitSet();
  private final BlockCache cache = new BlockCache(CACHED_BLOCK_COUNT);
  private final BatchBuilder[] cachedBuilders = new BatchBuilder[CACHED_BLOCK_COUNT];
  private final Batch[] cachedBlocks = new Batch[CACHED_BLOCK_COUNT];
  private final VectorBuilder[] gatheredColumns;
  private final int[] offsets = new int[MAX_BLOCK_SIZE];
  private SpillFile.@Nullable Reader reader;
  private long rowCount;

  SpilledRows(TaskContext context, List<Type> types, WindowOrder order, int blockSize) {
    this.blockSize = blockSize;
    // The extra column has one bit for each kind of segment that starts at the row.
    storedTypes = Stream.concat(types.stream(), Stream.of(Type.TINYINT)).toList();
    maskColumnIndex = types.size();
    this.order = order;
    file = new SpillFile(context, storedTypes);
    gatheredColumns = types.stream().map(VectorBuilder::create).toArray(VectorBuilder[]::new);
    Arrays.setAll(cachedBuilders, _ -> new BatchBuilder(storedTypes));
  }

  void writeRows(BatchCursor sortedBatches) {
    var lastRow = new BatchBuilder(storedTypes.subList(0, maskColumnIndex));
    long[] masks = new long[MAX_BLOCK_SIZE];
    for (Batch batch = sortedBatches.nextBatch();
        batch != null;
        batch = sortedBatches.nextBatch()) {
      masks[0] = rowCount == 0 ? -1 : computeStartMask(lastRow.build(), 0, batch, 0);

      for (int row = 1; row < batch.rowCount(); row++) {
        masks[row] = computeStartMask(batch, row - 1, batch, row);
      }
      Vector[] columns = Arrays.copyOf(batch.columns(), storedTypes.size());
      columns[maskColumnIndex] = new LongVector(masks, null);
      appendRows(new Batch(batch.rowCount(), columns), masks);
      lastRow.reset();
      lastRow.appendRange(batch, batch.rowCount() - 1, 1);
    }
  }

  @Override
  public int getBlockSize() {
    return blockSize;
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public Vector readBlock(int columnIndex, int blockIndex, VectorSelector selector) {
    Batch block = getBlock(blockIndex);
    return selector.selectRows(
        block.getColumn(columnIndex), Selections.getAllRows(), 0, block.rowCount());
  }

  @Override
  public Vector readRows(int columnIndex, long[] rowIndexes, int count, VectorSelector selector) {
    VectorBuilder gathered = gatheredColumns[columnIndex];
    gathered.reset();
    int index = 0;
    while (index < count) {
      int blockIndex = getBlockIndex(rowIndexes[index]);
      int runLength = 0;
      while (index < count && getBlockIndex(rowIndexes[index]) == blockIndex) {
        offsets[runLength++] = getOffsetInBlock(rowIndexes[index++]);
      }
      gathered.appendSelected(getBlock(blockIndex).getColumn(columnIndex), offsets, 0, runLength);
    }
    return selector.selectRows(gathered.build(), Selections.getAllRows(), 0, count);
  }

  @Override
  public void readSegmentStarts(SegmentKind kind, int blockIndex, boolean[] isStart) {
    if (kind == SegmentKind.PARTITION && !blocksWithPartitionStart.get(blockIndex)) {
      Arrays.fill(isStart, false);
      return;
    }
    Batch block = getBlock(blockIndex);
    long[] masks = ((LongVector) block.getColumn(maskColumnIndex)).values();
    for (int row = 0; row < block.rowCount(); row++) {
      isStart[row] = (masks[row] & getBit(kind)) != 0;
    }
  }

  @Override
  public int compareKey(OrderKey key, long rowIndex, Vector values, int valueIndex) {
    Vector keys = getBlock(getBlockIndex(rowIndex)).getColumn(key.columnIndex());
    return key.compareValues(keys, getOffsetInBlock(rowIndex), values, valueIndex);
  }

  @Override
  public void close() {
    file.close();
  }

  /** Starts a page at each block boundary. */
  private void appendRows(Batch batch, long[] masks) {
    int start = 0;
    while (start < batch.rowCount()) {
      int offset = getOffsetInBlock(rowCount);
      int count = Math.min(batch.rowCount() - start, blockSize - offset);
      if (offset == 0) {
        blockPositions.appendLong(file.flushPage());
      }
      if (Arrays.stream(masks, start, start + count)
          .anyMatch(mask -> (mask & getBit(SegmentKind.PARTITION)) != 0)) {
        blocksWithPartitionStart.set(getBlockIndex(rowCount));
      }
      if (start == 0) {
        file.addBatch(new Batch(count, batch.columns()));
      } else {
        file.addRows(batch, Selections.getAllRows(), start, count);
      }
      rowCount += count;
      start += count;
    }
  }

  private static long getBit(SegmentKind kind) {
    return kind == SegmentKind.PARTITION ? 2 : 1;
  }

  private long computeStartMask(Batch previous, int previousRow, Batch current, int currentRow) {
    int equalKeyCount =
        order.peerOrder().countEqualKeys(previous, previousRow, current, currentRow);
    if (equalKeyCount < order.partitionOrder().keys().size()) {
      return -1;
    }
    return equalKeyCount < order.peerOrder().keys().size() ? getBit(SegmentKind.PEER_GROUP) : 0;
  }

  private Batch getBlock(int blockIndex) {
    int slot = cache.findSlot(blockIndex);
    return cachedBlocks[slot == BlockCache.ABSENT ? loadBlock(blockIndex) : slot];
  }

  private int loadBlock(int blockIndex) {
    if (reader == null) {
      reader = file.openReader();
    }
    int slot = cache.assignSlot(blockIndex);
    BatchBuilder builder = cachedBuilders[slot];
    builder.reset();
    reader.seekPage(blockPositions.build().values()[blockIndex]);
    while (builder.getRowCount() < getBlockRowCount(blockIndex)) {
      builder.addBatch(Objects.requireNonNull(reader.nextBatch()));
    }
    cachedBlocks[slot] = builder.build();
    return slot;
  }
}
