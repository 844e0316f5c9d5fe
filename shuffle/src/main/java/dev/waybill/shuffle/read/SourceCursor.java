package dev.waybill.shuffle.read;

import dev.waybill.common.encoding.CorruptPageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.ReadPattern;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A reader's position in one source. It holds at most one chunk and one prefetched chunk.
 *
 * <p>A source is replaced only before the first chunk of a slice, so each partition of a map comes
 * from exactly one attempt. Only there does a reader wait for a source that has failed.
 */
final class SourceCursor {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MIN_REPLACEMENT_CHUNK_BYTES = 16 << 10;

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

  /** The failure of the latest request, while the reader waits for a retry or a replacement. */
  private @Nullable RuntimeException failure;

  private long retryNanos;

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
    if (currentChunk != null || !findReplacements().isEmpty()) {
      return true;
    }
    return prefetch != null
        ? prefetch.response().getArrival().isDone()
        : failure == null || System.nanoTime() - retryNanos >= 0;
  }

  /** Throws the failure of the source if the reader may no longer wait for it. */
  void checkWait() {
    if (failure != null && findReplacements().isEmpty() && !source.allowsWait(failure)) {
      throw failure;
    }
  }

  /** Returns the cursors that continue instead of this one, which together buffer as much. */
  List<SourceCursor> createReplacements() {
    List<ChunkSource> sources = findReplacements();
    return sources.isEmpty()
        ? List.of()
        : sources.stream()
            .map(replacement ->
                new SourceCursor(
                    replacement,
                    range,
                    pattern,
                    Math.max(MIN_REPLACEMENT_CHUNK_BYTES, maxChunkBytes / sources.size()),
                    pool,
                    arrivals,
                    cancellationCheck))
            .toList();
  }

  /** Requests the slice that begins at {@code start}, unless it is present or already requested. */
  void prefetchSlice(int start) {
    if (currentChunk != null && currentChunk.getHeader().partitionEnd() <= start) {
      releaseChunk();
    }
    if (currentChunk == null && findReplacements().isEmpty()) {
      startRequest(start, 0);
    }
  }

  /**
   * Passes one chunk of the prefetched slice {@code [start, end)} to {@code consumer}; returns
   * whether it was the last.
   */
  boolean readNextChunk(int start, int end, Consumer<Chunk> consumer) {
    if (failure != null && prefetch == null) {
      startRequest(start, 0);
      return false;
    }
    Chunk chunk = currentChunk != null ? currentChunk : takeChunk(start, nextCursor);
    if (chunk == null) {
      return false;
    }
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
    failure = null;
  }

  private List<ChunkSource> findReplacements() {
    return currentChunk == null && nextCursor == 0 ? source.findReplacements() : List.of();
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

  /** Returns null after a failure for which the reader waits. */
  private @Nullable Chunk takeChunk(int start, long cursor) {
    cancellationCheck.run();
    ChunkSource.PendingChunk response = startRequest(start, cursor).response();
    prefetch = null;
    Chunk chunk;
    try {
      chunk = response.awaitChunk(cancellationCheck);
    } catch (RuntimeException e) {
      if (cursor != 0 || !source.allowsWait(e)) {
        throw e;
      }
      failure = e;
      retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
      return null;
    }
    failure = null;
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
