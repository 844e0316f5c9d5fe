package dev.waybill.shuffle.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;

/** Limits the bytes in a worker's shuffle and spill files. Thread-safe. */
public final class DiskQuota {
  private final long limitBytes;
  private long usedBytes;

  public DiskQuota(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public synchronized long getAvailableBytes() {
    return limitBytes - usedBytes;
  }

  /** Accounts for {@code byteCount} more bytes, or throws a DISK_FULL error. */
  public synchronized void reserveBytes(long byteCount) {
    if (byteCount > getAvailableBytes()) {
      throw new WaybillException(
          ErrorCode.DISK_FULL,
          "Shuffle and spill files require %d bytes; the worker's disk limit is %d bytes"
              .formatted(usedBytes + byteCount, limitBytes));
    }
    usedBytes += byteCount;
  }

  public synchronized void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }
}
