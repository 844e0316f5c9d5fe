package dev.waybill.storage.cache;

import java.util.function.DoubleSupplier;

/**
 * Decides which entries to bypass while the disk is slower than their source. Thread-safe.
 *
 * <p>It measures the time that threads spend in reads of the cache. While they wait for the disk
 * and processors are idle, it raises the access count below which entries are bypassed, until the
 * remaining ones fit in the page cache. Otherwise it slowly lowers that threshold to zero.
 */
final class DiskCongestion {
  private static final long INTERVAL_NANOS = 500_000_000;

  /**
   * A download transfers a byte in this time. The page cache is 50 times faster, so a reader that
   * merely waits for a processor does not count as stalled.
   */
  private static final long EXPECTED_NANOS_PER_BYTE = 10;

  /** Several times the latency of an unsaturated solid-state disk. */
  private static final long EXPECTED_NANOS_PER_READ = 500_000;

  private static final long MAX_STALL_NANOS = INTERVAL_NANOS / 4;

  /** A download costs more processor time than a read, so it cannot relieve a busier host. */
  private static final double MAX_CPU_LOAD = 0.7;

  private static final double GROWTH_FACTOR = 1.4;
  private static final double DECAY_PER_INTERVAL = 0.98;
  private static final double MAX_THRESHOLD = Byte.MAX_VALUE + 1;

  private final DoubleSupplier cpuLoad;
  private long intervalStartNanos;
  private long stallNanos;
  private boolean isStalled;
  private double threshold;

  /** {@code cpuLoad} returns the busy share of the host's processors since its previous call. */
  DiskCongestion(long nowNanos, DoubleSupplier cpuLoad) {
    this.cpuLoad = cpuLoad;
    intervalStartNanos = nowNanos;
  }

  synchronized void recordRead(long byteCount, long durationNanos) {
    stallNanos += durationNanos - EXPECTED_NANOS_PER_READ - EXPECTED_NANOS_PER_BYTE * byteCount;
  }

  synchronized double getAccessCountThreshold(long nowNanos) {
    long intervalCount = (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
    if (intervalCount > 0) {
      // One stalled interval can be a pause of the garbage collector.
      boolean wasStalled = isStalled;
      isStalled =
          stallNanos > intervalCount * MAX_STALL_NANOS && cpuLoad.getAsDouble() < MAX_CPU_LOAD;
      threshold =
          isStalled && wasStalled
              ? Math.min(MAX_THRESHOLD, GROWTH_FACTOR * threshold + 0.5)
              : threshold * Math.pow(DECAY_PER_INTERVAL, (double) intervalCount);
      intervalStartNanos = nowNanos;
      stallNanos = 0;
    }
    return threshold;
  }
}
