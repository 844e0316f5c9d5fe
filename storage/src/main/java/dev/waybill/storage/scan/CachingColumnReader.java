package dev.waybill.storage.scan;

import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.cache.CacheKey;
import dev.waybill.storage.cache.CacheReadException;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.cache.EntryKind;
import dev.waybill.storage.cache.EntryReader;
import dev.waybill.storage.cache.EntryWriter;
import dev.waybill.storage.decoder.ColumnReader;
import dev.waybill.storage.transcoded.ChunkDecoder;
import dev.waybill.storage.transcoded.ChunkEncoder;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnMetaData;
import org.jspecify.annotations.Nullable;

/**
 * Reads the successive chunks of one column from their transcoded form if it is cached, and
 * otherwise from Parquet. A chunk is transcoded when the cache admits it. A chunk of which no row
 * is requested causes no I/O.
 */
final class CachingColumnReader implements AutoCloseable {
  /** Sparse values, or wide ones from a small dictionary, are left in their Parquet encoding. */
  private static final int MAX_EXPANSION_FACTOR = 2;

  /** So are strings that compress very well. */
  private static final int MAX_COMPRESSED_EXPANSION_FACTOR = 6;

  private enum State {
    UNOPENED,
    UNOPENED_PARQUET,
    TRANSCODED,
    PARQUET
  }

  private final Type type;
  private final int maxRowCount;
  private final ScanOptions options;
  private final ChunkDecoder decoder;
  private @Nullable ColumnReader parquetReader;
  private State state = State.UNOPENED;

  CachingColumnReader(Type type, int maxRowCount, ScanOptions options) {
    this.maxRowCount = maxRowCount;
    this.type = type;
    this.options = options;
    decoder = new ChunkDecoder(type);
  }

  /** Like {@link ColumnReader#readRows}, where {@code firstRow} is the start of a batch. */
  Vector readRows(StoredChunk chunk, long firstRow, int[] rows, int count) {
    try {
      if (state == State.UNOPENED) {
        openChunk(chunk);
      } else if (state == State.UNOPENED_PARQUET) {
        openParquetChunk(chunk);
      }
      if (state == State.TRANSCODED) {
        int blockIndex = (int) (firstRow / chunk.batchRowCount());
        return decoder.readRows(blockIndex, chunk.getBatchRowCount(firstRow), rows, count);
      }
    } catch (CacheReadException _) {
      openParquetChunk(chunk);
    }
    return Objects.requireNonNull(parquetReader)
        .readRows(firstRow, rows, count, options.maxStringBytes());
  }

  /** Prepares for another chunk. */
  void finishChunk() {
    state = State.UNOPENED;
    decoder.finishChunk();
  }

  /** Reads the next chunk from Parquet, which allows batches of any size. */
  void bypassTranscodedChunk() {
    state = State.UNOPENED_PARQUET;
  }

  long getRetainedBytes() {
    return decoder.getRetainedBytes()
        + (parquetReader == null ? 0 : parquetReader.getRetainedBytes());
  }

  @Override
  public void close() {
    decoder.close();
    if (parquetReader != null) {
      parquetReader.close();
    }
  }

  private void openChunk(StoredChunk chunk) throws CacheReadException {
    ContentCache cache = options.cache();
    CacheKey key = chunk.range().substituteKey();
    EntryReader entry = cache == null || key == null ? null : openOrCreateEntry(chunk, cache, key);
    if (entry == null) {
      openParquetChunk(chunk);
    } else {
      state = State.TRANSCODED;
      decoder.startChunk(entry);
    }
  }

  private @Nullable EntryReader openOrCreateEntry(
      StoredChunk chunk, ContentCache cache, CacheKey key) {
    cache.recordAccess(key, chunk.range().length(), options.queryId());
    if (chunk.range().bypassesCache()) {
      return null;
    }
    EntryReader entry = cache.openEntry(key);
    if (entry != null || cache.containsEntry(createRejectionKey(key))) {
      return entry;
    }
    EntryKind kind =
        chunk.isRemote() ? EntryKind.TRANSCODED_REMOTE_CHUNK : EntryKind.TRANSCODED_LOCAL_CHUNK;
    try (EntryWriter writer = cache.createEntry(key, kind)) {
      if (writer == null) {
        cache.awaitWrite(key);
      } else if (tryTranscodeChunk(chunk, writer)) {
        if (writer.getWrittenBytes() > getMaxTranscodedBytes(chunk) || !writer.commit()) {
          cache.putMarker(createRejectionKey(key));
        } else {
          chunk.file().evictRange(chunk.range());
        }
      }
    }
    return cache.openEntry(key);
  }

  private boolean tryTranscodeChunk(StoredChunk chunk, EntryWriter writer) {
    try (ColumnReader reader = openParquetChunk(chunk)) {
      var encoder = new ChunkEncoder(type, writer);
      for (long row = 0; row < chunk.rowGroup().getNum_rows(); row += chunk.batchRowCount()) {
        int rowCount = chunk.getBatchRowCount(row);
        encoder.addBlock(reader.readRows(row, ScanCursor.ALL_ROWS, rowCount), rowCount);
      }
      encoder.finishChunk();
      return chunk.file().findContentId().isPresent();
    } catch (RuntimeException _) {
      // The scan fails only if it requires the row that has the error, as it does without a cache.
      return false;
    } finally {
      chunk.file().releaseRange(chunk.range());
    }
  }

  private static long getMaxTranscodedBytes(StoredChunk chunk) {
    ColumnMetaData metadata = chunk.file().getFooter().getChunk(chunk.rowGroup(), chunk.column());
    return Math.min(
            MAX_EXPANSION_FACTOR * metadata.getTotal_uncompressed_size(),
            MAX_COMPRESSED_EXPANSION_FACTOR * metadata.getTotal_compressed_size())
        + chunk.rowGroup().getNum_rows() / 2;
  }

  /** Returns the key of an empty entry that prevents transcoding a chunk again. */
  private static CacheKey createRejectionKey(CacheKey key) {
    return CacheKey.of("rejected chunk", key.toString());
  }

  private ColumnReader openParquetChunk(StoredChunk chunk) {
    if (parquetReader == null) {
      parquetReader = new ColumnReader(type, maxRowCount, options.truncatesNanoseconds());
    }
    state = State.PARQUET;
    // The range was not announced if its transcoded form was cached at that time.
    chunk.file().prefetchRanges(List.of(chunk.range()));
    parquetReader.startChunk(chunk.file(), chunk.rowGroup(), chunk.column());
    return parquetReader;
  }
}
