package dev.waybill.sql.frontend.parser;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.Cancellation;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap of all statements that are parsed or planned at once. A task whose syntax trees
 * and expressions outgrow a small allowance waits for one of a few permits, and keeps it until it
 * ends. A task with a permit never waits here, so tasks cannot deadlock. Thread-safe.
 */
public final class PlanningMemory {
  /** The heap for one statement at the {@link SqlLimits}. */
  private static final long HEAP_BYTES_PER_PERMIT = 512 << 20;

  private static final long ALLOWANCE_BYTES = 16 << 20;
  private static final long CANCELLATION_INTERVAL_MILLIS = 50;
  private static final ScopedValue<Usage> CURRENT = ScopedValue.newInstance();

  private final Semaphore permits;

  public PlanningMemory(long heapBytes) {
    permits =
        new Semaphore(
            Math.clamp(heapBytes / HEAP_BYTES_PER_PERMIT, 1, Integer.MAX_VALUE), /* fair= */ true);
  }

  public void runTask(Runnable task) {
    var usage = new Usage();
    try {
      ScopedValue.where(CURRENT, usage).run(task);
    } finally {
      if (usage.hasPermit) {
        permits.release();
      }
    }
  }

  /**
   * Adds {@code byteCount} to the current task, if there is one. Can block until a cancellation.
   */
  public static void reserveBytes(long byteCount) {
    Cancellation.checkCurrent();
    if (CURRENT.isBound()) {
      CURRENT.get().addBytes(byteCount);
    }
  }

  private final class Usage {
    private long reservedBytes;
    private boolean hasPermit;

    void addBytes(long byteCount) {
      reservedBytes += byteCount;
      try {
        while (reservedBytes > ALLOWANCE_BYTES && !hasPermit) {
          Cancellation.checkCurrent();
          hasPermit = permits.tryAcquire(CANCELLATION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new WaybillException(ErrorCode.CANCELED, "Planning was interrupted", e);
      }
    }
  }
}
