package dev.waybill.server.flight;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BatchSink;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.store.ObjectStore;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.parquet.format.RowGroup;

/** Delays result streams so that their decoded pages and batches fit in the coordinator's heap. */
final class StreamMemoryLimiter {
  private static final int BYTES_PER_PERMIT = 64 << 10;
  private static final long TYPICAL_PAGE_BYTES = 1 << 20;

  /** A value is held in a stored page, a decompressed page and a batch. */
  private static final int COPY_COUNT = 3;

  private final int maxPermitCount;

  /** Unfair, so that a small result does not wait behind a large one. */
  private final Semaphore permits;

  StreamMemoryLimiter(long limitBytes) {
    maxPermitCount = Math.toIntExact(limitBytes / BYTES_PER_PERMIT);
    permits = new Semaphore(maxPermitCount);
  }

  /** Reads a file as soon as there is memory for it. One file takes at most 7/8 of the limit. */
  void readBatches(ObjectStore store, String key, BatchSink sink) {
    long batchBytes;
    try (ParquetFile file = ParquetFile.open(store, key)) {
      batchBytes =
          file.getFooter().getRowGroups().stream()
              .mapToLong(StreamMemoryLimiter::estimateBatchBytes)
              .max()
              .orElse(0);
    }
    int permitCount =
        Math.clamp(COPY_COUNT * batchBytes / BYTES_PER_PERMIT, 1, maxPermitCount * 7 / 8);
    permits.acquireUninterruptibly(permitCount);
    try {
      ParquetFiles.readBatches(List.of(store.resolveUri(key)), sink);
    } finally {
      permits.release(permitCount);
    }
  }

  private static long estimateBatchBytes(RowGroup rowGroup) {
    long batchCount = Math.max(1, rowGroup.getNum_rows() / Batch.MAX_ROW_COUNT);
    return rowGroup.getColumns().stream()
        .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
        .map(chunkBytes -> Math.clamp(TYPICAL_PAGE_BYTES, chunkBytes / batchCount, chunkBytes))
        .sum();
  }
}
