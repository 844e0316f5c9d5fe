package dev.waybill.common.memory;

/** The bytes that one data structure holds in a {@link MemoryPool}. Not thread-safe. */
public final class MemoryReservation implements AutoCloseable {
  private final MemoryPool pool;
  private long bytes;

  MemoryReservation(MemoryPool pool) {
    this.pool = pool;
  }

  public long getBytes() {
    return bytes;
  }

  /** Sets the size to {@code totalBytes}, or returns false, in which case the caller spills. */
  public boolean tryResize(long totalBytes) {
    if (totalBytes != bytes && !pool.tryAdjust(totalBytes - bytes)) {
      return false;
    }
    bytes = totalBytes;
    return true;
  }

  /** Sets the size even above the limit, for the small minimum that progress requires. */
  public void forceResize(long totalBytes) {
    if (totalBytes != bytes) {
      pool.forceAdjust(totalBytes - bytes);
      bytes = totalBytes;
    }
  }

  @Override
  public void close() {
    forceResize(0);
  }
}
