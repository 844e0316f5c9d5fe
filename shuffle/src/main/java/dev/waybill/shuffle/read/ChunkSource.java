package dev.waybill.shuffle.read;

import dev.waybill.shuffle.page.ArrayPool;
import dev.waybill.shuffle.page.Chunk;
import dev.waybill.shuffle.page.ChunkRequest;
import dev.waybill.shuffle.run.RunSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Supplies the pages of the map outputs that one worker holds. */
@FunctionalInterface
public interface ChunkSource {
  /** Starts a request without blocking. */
  PendingChunk requestChunk(ChunkRequest request);

  /**
   * Returns the sources that now supply the maps of this one, or an empty list if it is current.
   * They have equivalent rows in each partition, but in another order.
   */
  default List<ChunkSource> findReplacements() {
    return List.of();
  }

  /**
   * Returns whether a reader keeps waiting for this source or its replacements after {@code
   * failure}. It calls this at each failure, and periodically while it has nothing else to read.
   */
  default boolean allowsWait(RuntimeException failure) {
    return false;
  }

  /** The response to a request. A reader that no longer needs it simply drops it. */
  @FunctionalInterface
  interface PendingChunk {
    /** Waits for the chunk, and meanwhile runs {@code cancellationCheck}, which may throw. */
    Chunk awaitChunk(Runnable cancellationCheck);

    /** Completes, or fails, when the source has answered. A local source is read on demand. */
    default CompletableFuture<?> getArrival() {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** Returns a source that reads {@code runs}, whose storage the caller retains. */
  static ChunkSource ofRuns(RunSet runs, ArrayPool pool) {
    return request ->
        _ -> {
          try {
            return runs.planChunk(request).readChunk(pool);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
  }
}
