package dev.waybill.storage.scan;

import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.store.ReadCounters;
import org.jspecify.annotations.Nullable;

/**
 * The choices and resources of one scan.
 *
 * @param truncatesNanoseconds whether nanoseconds that a column's type cannot hold are discarded
 *     instead of failing the scan
 * @param cache null if the scan neither reads nor stores cached table data
 * @param queryId the query whose reads of a chunk count as one, or empty if every read counts
 * @param maxStringBytes see {@link TableReader#readColumn(int)}
 */
public record ScanOptions(
    boolean truncatesNanoseconds,
    @Nullable ContentCache cache,
    ReadCounters counters,
    String queryId,
    long maxStringBytes) {
  public ScanOptions(
      boolean truncatesNanoseconds,
      @Nullable ContentCache cache,
      ReadCounters counters,
      String queryId) {
    this(truncatesNanoseconds, cache, counters, queryId, Long.MAX_VALUE);
  }

  public ScanOptions(
      boolean truncatesNanoseconds, @Nullable ContentCache cache, ReadCounters counters) {
    this(truncatesNanoseconds, cache, counters, "");
  }

  public ScanOptions(boolean truncatesNanoseconds) {
    this(truncatesNanoseconds, null, new ReadCounters());
  }
}
