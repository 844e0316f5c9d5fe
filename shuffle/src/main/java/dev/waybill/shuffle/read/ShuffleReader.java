package dev.waybill.shuffle.read;

import dev.waybill.common.vector.BatchSink;
import dev.waybill.shuffle.page.BatchAssembler;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.write.ShuffleWriter;
import java.util.List;
import java.util.Objects;

/** Reads the slices of a partition range from all sources, as full batches. Not thread-safe. */
public final class ShuffleReader implements AutoCloseable {
  private final List<SourceCursor> cursors;
  private final BatchAssembler assembler;
  private final PartitionRange range;
  private final int prefetchedSourceCount;

  /** The lowest slice index that the cursors can read without a reset. */
  private int nextSliceIndex;

  ShuffleReader(
      List<SourceCursor> cursors,
      BatchAssembler assembler,
      PartitionRange range,
      int prefetchedSourceCount) {
    this.cursors = cursors;
    this.assembler = assembler;
    this.range = range;
    this.prefetchedSourceCount = prefetchedSourceCount;
  }

  /**
   * Pushes the rows of one slice to {@code sink}, which may throw to stop early. Slices may be
   * skipped or repeated, but only ascending order benefits from prefetching.
   */
  public void readSlice(int sliceIndex, BatchSink sink) {
    Objects.checkIndex(sliceIndex, range.getSliceCount());
    if (sliceIndex < nextSliceIndex) {
      close();
    }
    nextSliceIndex = Integer.MAX_VALUE;
    int start = range.getSliceStart(sliceIndex);
    int end = range.getSliceStart(sliceIndex + 1);
    int requestedCount = 0;
    for (int sourceIndex = 0; sourceIndex < cursors.size(); sourceIndex++) {
      while (requestedCount < Math.min(cursors.size(), sourceIndex + prefetchedSourceCount)) {
        cursors.get(requestedCount++).prefetchSlice(start);
      }
      cursors.get(sourceIndex).readSlice(start, end, assembler, sink);
    }
    assembler.flushRows(sink);
    nextSliceIndex = sliceIndex + 1;
  }

  /** Writes every row of the range to the same partition of {@code writer}. */
  public void copyRows(ShuffleWriter writer) {
    int[] partitionIndexes = assembler.trackPartitions();
    for (int sliceIndex = 0; sliceIndex < range.getSliceCount(); sliceIndex++) {
      readSlice(sliceIndex, batch -> writer.writeBatch(batch, partitionIndexes));
    }
  }

  public long getFetchedBytes() {
    long byteCount = 0;
    for (SourceCursor cursor : cursors) {
      byteCount += cursor.getFetchedBytes();
    }
    return byteCount;
  }

  @Override
  public void close() {
    assembler.discardRows();
    cursors.forEach(SourceCursor::reset);
  }
}
