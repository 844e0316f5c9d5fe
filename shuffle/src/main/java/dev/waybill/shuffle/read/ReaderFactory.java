package dev.waybill.shuffle.read;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.BatchAssembler;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.page.ReadPattern;
import java.util.ArrayList;
import java.util.List;

/** Creates readers that each buffer about {@code windowBytes} in arrays of {@code pool}. */
public record ReaderFactory(
    ArrayPool pool, long windowBytes, int minChunkBytes, int chunkLimitBytes) {
  public static final int MIN_CHUNK_BYTES = 64 * 1024;
  private static final int MAX_CHUNK_BYTES = 1024 * 1024;
  private static final int MIN_CONCURRENT_CHUNK_COUNT = 24;

  public ReaderFactory(ArrayPool pool, long windowBytes) {
    this(pool, windowBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
  }

  /** Returns a factory whose readers also use {@code extraBytes}, for larger chunks. */
  public ReaderFactory enlargeWindow(long extraBytes) {
    return extraBytes == 0
        ? this
        : new ReaderFactory(pool, windowBytes + extraBytes, minChunkBytes, Integer.MAX_VALUE);
  }

  /**
   * Returns a factory for one slice of which each source holds about {@code sourceBytes}. Its
   * readers request large chunks from some sources at a time, instead of small ones from all.
   */
  public ReaderFactory fitChunks(long sourceBytes) {
    long maxBytes =
        Math.clamp(windowBytes / MIN_CONCURRENT_CHUNK_COUNT, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    return new ReaderFactory(
        pool,
        windowBytes,
        (int) Math.min(2 * Math.clamp(sourceBytes, MIN_CHUNK_BYTES / 2, MAX_CHUNK_BYTES), maxBytes),
        chunkLimitBytes);
  }

  /** Returns the size limit of the chunks that a reader of {@code sourceCount} sources requests. */
  public int getMaxChunkBytes(int sourceCount) {
    long bytesPerChunk = windowBytes / (2L * Math.max(1, sourceCount));
    return ArrayPool.roundLengthDown(Math.clamp(bytesPerChunk, minChunkBytes, chunkLimitBytes))
        - ByteOutput.PADDING_BYTES;
  }

  /** Returns a reader that calls {@code cancellationCheck} for each chunk and while it waits. */
  public ShuffleReader createReader(
      List<ChunkSource> sources,
      Projection projection,
      PartitionRange range,
      Runnable cancellationCheck) {
    return createReader(sources, projection, range, ReadPattern.of(range), cancellationCheck);
  }

  /** Returns a reader of one of several ranges, which together have {@code pattern}. */
  public ShuffleReader createReader(
      List<ChunkSource> sources,
      Projection projection,
      PartitionRange range,
      ReadPattern pattern,
      Runnable cancellationCheck) {
    int maxChunkBytes = getMaxChunkBytes(sources.size());
    var arrivals = new Arrivals(cancellationCheck);
    List<SourceCursor> cursors = new ArrayList<>(sources.size());
    for (ChunkSource source : sources) {
      cursors.add(
          new SourceCursor(
              source, range, pattern, maxChunkBytes, pool, arrivals, cancellationCheck));
    }
    int prefetchedSourceCount = Math.clamp(windowBytes / maxChunkBytes - 1, 1, Short.MAX_VALUE);
    return new ShuffleReader(
        cursors, arrivals, new BatchAssembler(projection), range, prefetchedSourceCount);
  }
}
