package dev.waybill.shuffle.read;

import dev.waybill.common.vector.BatchSink;
import dev.waybill.shuffle.page.BatchAssembler;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.PartitionRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads the slices of a partition range from all sources, as full batches. Not thread-safe. */
public final class ShuffleReader implements AutoCloseable {
  private final List<SourceCursor> cursors;
  private final Arrivals arrivals;
  private final BatchAssembler assembler;
  private final PartitionRange range;
  private final int prefetchedSourceCount;

  /** The lowest slice index that the cursors can read without a reset. */
  private int nextSliceIndex;

  /** The bytes that the replaced cursors have fetched. */
  private long replacedBytes;

  ShuffleReader(
      List<SourceCursor> cursors,
      Arrivals arrivals,
      BatchAssembler assembler,
      PartitionRange range,
      int prefetchedSourceCount) {
    this.cursors = cursors;
    this.arrivals = arrivals;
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
    readSources(start, end, chunk -> chunk.decodeSlice(start, end, assembler, sink));
    assembler.flushRows(sink);
    nextSliceIndex = sliceIndex + 1;
  }

  /**
   * Passes each page of an unread range of one slice to {@code sink} once, without decoding it. A
   * page may also have rows outside the range.
   */
  public void copyPages(Chunk.SegmentSink sink) {
    if (range.getSliceCount() != 1 || nextSliceIndex != 0) {
      throw new IllegalStateException(
          "Cannot copy the pages of %s from slice %d".formatted(range, nextSliceIndex));
    }
    nextSliceIndex = Integer.MAX_VALUE;
    readSources(range.start(), range.end(), chunk -> chunk.copySegments(sink));
  }

  public long getFetchedBytes() {
    long byteCount = replacedBytes;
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

  /**
   * Takes one chunk in turn from each active source that has answered, so that all links stay busy
   * and the waits for slow sources overlap.
   */
  private void readSources(int start, int end, Consumer<Chunk> consumer) {
    Deque<SourceCursor> activeCursors = new ArrayDeque<>();
    Deque<SourceCursor> remainingCursors = new ArrayDeque<>(cursors);
    while (!remainingCursors.isEmpty() || !activeCursors.isEmpty()) {
      while (!remainingCursors.isEmpty() && activeCursors.size() < prefetchedSourceCount) {
        activeCursors.addLast(remainingCursors.removeFirst());
        activeCursors.getLast().prefetchSlice(start);
      }
      SourceCursor cursor = arrivals.takeReadyCursor(activeCursors);
      List<SourceCursor> replacements = cursor.createReplacements();
      if (!replacements.isEmpty()) {
        replacedBytes += cursor.getFetchedBytes();
        cursors.remove(cursor);
        cursors.addAll(replacements);
        remainingCursors.addAll(replacements);
      } else if (!cursor.readNextChunk(start, end, consumer)) {
        activeCursors.addLast(cursor);
      }
    }
  }
}
