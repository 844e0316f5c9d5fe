package dev.waybill.shuffle.read;

import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.ReadPattern;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A reader's position in one source. It holds at most one chunk and one prefetched chunk. */
final class SourceCursor {
  private record Prefetch(ChunkRequest request, ChunkSource.PendingChunk response) {}

  private final ChunkSource source;
  private final PartitionRange range;
  private final ReadPattern pattern;
  private final int maxChunkBytes;
  private final ArrayPool pool;
  private final Arrivals arrivals;
  private final Runnable cancellationCheck;
  private @Nullable Chunk currentChunk;
  private @Nullable Prefetch prefetch;
  private long layoutId;
  private long nextCursor;
  private long fetchedBytes;

  SourceCursor(
      ChunkSource source,
      PartitionRange range,
      ReadPattern pattern,
      int maxChunkBytes,
      ArrayPool pool,
      Arrivals arrivals,
      Runnable cancellationCheck) {
    this.arrivals = arrivals;
    this.source = source;
    this.range = range;
    this.pattern = pattern;
    this.maxChunkBytes = maxChunkBytes;
    this.pool = pool;
    this.cancellationCheck = cancellationCheck;
  }

  long getFetchedBytes() {
    return fetchedBytes;
  }

  /** Returns whether {@link #readNextChunk} need not wait for the source's first answer. */
  boolean isReady() {
    return currentChunk != null || prefetch == null || prefetch.response().getArrival().isDone();
  }

  /** Requests the slice that begins at {@code start}, unless it is present or already requested. */
  void prefetchSlice(int start) {
    if (currentChunk != null && currentChunk.getHeader().partitionEnd() <= start) {
      releaseChunk();
    }
    if (currentChunk == null) {
      startRequest(start, 0);
    }
  }

  /**
   * Passes one chunk of the prefetched slice {@code [start, end)} to {@code consumer}; returns
   * whether it was the last.
   */
  boolean readNextChunk(int start, int end, Consumer<Chunk> consumer) {
    Chunk chunk = currentChunk != null ? currentChunk : takeChunk(start, nextCursor);
    Chunk.Header header = chunk.getHeader();
    if (nextCursor != 0 && header.layoutId() != layoutId) {
      throw new WaybillException(
          ErrorCode.IO_ERROR,
          "A shuffle source replaced its runs in the middle of partition " + start);
    }
    layoutId = header.layoutId();
    nextCursor = header.nextCursor();
    consumer.accept(chunk);
    if (header.partitionEnd() == end) {
      releaseChunk();
    }
    return nextCursor == 0;
  }

  /** Discards the buffered chunks, after which any slice may be read. */
  void reset() {
    nextCursor = 0;
    releaseChunk();
    prefetch = null;
  }

  private Prefetch startRequest(int start, long cursor) {
    if (prefetch == null
        || prefetch.request().range().start() != start
        || prefetch.request().cursor() != cursor) {
      var request = new ChunkRequest(range.withStart(start), cursor, maxChunkBytes, pattern);
      prefetch = new Prefetch(request, source.requestChunk(request));
      arrivals.addArrival(prefetch.response().getArrival());
    }
    return prefetch;
  }

  private Chunk takeChunk(int start, long cursor) {
    cancellationCheck.run();
    ChunkSource.PendingChunk response = startRequest(start, cursor).response();
    prefetch = null;
    Chunk chunk = response.awaitChunk(cancellationCheck);
    currentChunk = chunk;
    fetchedBytes += chunk.getByteLength();
    Chunk.Header header = chunk.getHeader();
    if (header.partitionStart() != start) {
      throw new CorruptPageException(
          "A chunk starts at partition %d; expected %d".formatted(header.partitionStart(), start));
    }
    if (header.nextCursor() != 0) {
      startRequest(start, header.nextCursor());
    } else if (header.partitionEnd() < range.end()) {
      startRequest(header.partitionEnd(), 0);
    }
    return chunk;
  }

  private void releaseChunk() {
    if (currentChunk != null) {
      currentChunk.releaseArray(pool);
      currentChunk = null;
    }
  }
}
