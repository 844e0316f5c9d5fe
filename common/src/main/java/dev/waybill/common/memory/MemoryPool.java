package dev.waybill.common.memory;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that the tasks of one worker may retain together. Thread-safe. */
public final class MemoryPool {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  public MemoryReservation createReservation() {
    return new MemoryReservation(this);
  }

  boolean tryAdjust(long deltaBytes) {
    while (true) {
      long current = reservedBytes.get();
      if (deltaBytes > 0 && deltaBytes > limitBytes - current) {
        return false;
      }
      if (reservedBytes.compareAndSet(current, current + deltaBytes)) {
        return true;
      }
    }
  }

  void forceAdjust(long deltaBytes) {
    reservedBytes.addAndGet(deltaBytes);
  }
}
