package dev.waybill.server.flight;

import dev.waybill.common.id.Principal;
import dev.waybill.common.vector.Batch;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.store.ObjectStore;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.parquet.format.RowGroup;

/**
 * Delays result streams so that their decoded pages and batches fit in the coordinator's heap, and
 * their vectors in the Arrow allocator.
 */
final class StreamMemoryLimiter {
  private static final int BYTES_PER_PERMIT = 64 << 10;
  private static final long TYPICAL_PAGE_BYTES = 1 << 20;

  /** A decoded column has this size however well its pages are encoded. */
  private static final long MIN_VECTOR_BYTES = (long) Long.BYTES * Batch.MAX_ROW_COUNT;

  /** A value is held in a stored page, a decompressed page and a batch. */
  private static final int COPY_COUNT = 3;

  /** The rest of the allocator serves requests and metadata. */
  private static final int ARROW_PERMIT_COUNT =
      (int) (FlightSqlServer.MAX_ARROW_BYTES * 4 / 5 / BYTES_PER_PERMIT);

  /** A vector grows by doubling, and each allocation is rounded up to a power of two. */
  private static final int ARROW_GROWTH_FACTOR = 4;

  /** The semaphores are unfair, so that a small result does not wait behind a large one. */
  private record Budget(Semaphore heapPermits, Semaphore arrowPermits) {
    Budget(int heapPermitCount, int arrowPermitCount) {
      this(new Semaphore(heapPermitCount), new Semaphore(arrowPermitCount));
    }

    void runWithPermits(int heapPermitCount, int arrowPermitCount, Runnable action) {
      heapPermits.acquireUninterruptibly(heapPermitCount);
      arrowPermits.acquireUninterruptibly(arrowPermitCount);
      try {
        action.run();
      } finally {
        arrowPermits.release(arrowPermitCount);
        heapPermits.release(heapPermitCount);
      }
    }
  }

  private static final int USER_ARROW_PERMIT_COUNT = ARROW_PERMIT_COUNT * 7 / 8;

  private final Budget totalBudget;
  private final Map<Principal, Budget> budgetsByUser = new ConcurrentHashMap<>();
  private final int userPermitCount;

  StreamMemoryLimiter(long limitBytes) {
    int maxPermitCount = Math.toIntExact(limitBytes / BYTES_PER_PERMIT);
    totalBudget = new Budget(maxPermitCount, ARROW_PERMIT_COUNT);
    userPermitCount = maxPermitCount * 7 / 8;
  }

  /**
   * Runs {@code reader} as soon as there is memory for the file {@code key}. One user takes at most
   * 7/8 of a limit.
   */
  void runWithMemory(Principal user, ObjectStore store, String key, Runnable reader) {
    long batchBytes = 0;
    long messageBytes = 0;
    try (ParquetFile file = ParquetFile.open(store, key)) {
      for (RowGroup rowGroup : file.getFooter().getRowGroups()) {
        batchBytes = Math.max(batchBytes, estimateBatchBytes(rowGroup));
        messageBytes = Math.max(messageBytes, estimateMessageBytes(rowGroup));
      }
    }
    int permitCount = Math.clamp(COPY_COUNT * batchBytes / BYTES_PER_PERMIT, 1, userPermitCount);
    int arrowPermitCount =
        Math.clamp(
            ARROW_GROWTH_FACTOR * messageBytes / BYTES_PER_PERMIT, 1, USER_ARROW_PERMIT_COUNT);
    budgetsByUser
        .computeIfAbsent(user, _ -> new Budget(userPermitCount, USER_ARROW_PERMIT_COUNT))
        .runWithPermits(
            permitCount,
            arrowPermitCount,
            () -> totalBudget.runWithPermits(permitCount, arrowPermitCount, reader));
  }

  /**
   * With a dictionary, each row can be as large as the row group. A message has at least one row.
   */
  private static long estimateMessageBytes(RowGroup rowGroup) {
    long rowCount = Math.max(1, rowGroup.getNum_rows());
    long byteCount =
        rowGroup.getColumns().stream()
            .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
            .sum();
    return Math.min(
            ArrowBatchWriter.MAX_MESSAGE_BYTES, byteCount * Math.min(rowCount, Batch.MAX_ROW_COUNT))
        + byteCount / rowCount;
  }

  private static long estimateBatchBytes(RowGroup rowGroup) {
    long batchCount = Math.max(1, rowGroup.getNum_rows() / Batch.MAX_ROW_COUNT);
    return rowGroup.getColumns().stream()
        .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
        .map(chunkBytes -> Math.clamp(TYPICAL_PAGE_BYTES, chunkBytes / batchCount, chunkBytes))
        .map(pageBytes -> Math.max(pageBytes, MIN_VECTOR_BYTES))
        .sum();
  }
}
