package dev.waybill.shuffle.read;

import dev.waybill.shuffle.page.PartitionRange;
import dev.waybill.shuffle.page.Projection;
import dev.waybill.shuffle.run.RunSet;
import dev.waybill.shuffle.run.RunStorage;
import java.util.List;

/**
 * A local copy of a partition range. Any number of tasks read their parts of it without a request
 * to a source worker. It is never served to another worker. Thread-safe.
 */
public final class StagedInput implements AutoCloseable {
  private final RunStorage storage;
  private final List<ChunkSource> sources;
  private final Projection projection;
  private final long fetchedBytes;
  private final ReaderFactory readerFactory;

  /** Takes ownership of one reference to {@code storage}, which holds {@code runs}. */
  public StagedInput(
      RunStorage storage,
      RunSet runs,
      Projection projection,
      long fetchedBytes,
      ReaderFactory readerFactory) {
    this.storage = storage;
    this.sources = List.of(ChunkSource.ofRuns(runs, readerFactory.pool()));
    this.projection = projection;
    this.fetchedBytes = fetchedBytes;
    this.readerFactory = readerFactory;
  }

  /** Returns a reader of {@code range}, a part of the staged range, valid until this is closed. */
  public ShuffleReader openReader(PartitionRange range, Runnable cancellationCheck) {
    return readerFactory.createReader(sources, projection, range, cancellationCheck);
  }

  /** Returns the bytes that the sources sent for this copy. */
  public long getFetchedBytes() {
    return fetchedBytes;
  }

  @Override
  public void close() {
    storage.release();
  }
}
