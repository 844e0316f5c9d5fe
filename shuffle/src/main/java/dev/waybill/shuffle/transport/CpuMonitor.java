package dev.waybill.shuffle.transport;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Tells whether the process has recently left processors idle. Thread-safe. */
final class CpuMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double MAX_UTILIZATION = 0.75;

  private final int processorCount = Runtime.getRuntime().availableProcessors();
  private long sampleTimeNanos = System.nanoTime();
  private long sampleCpuNanos = readCpuNanos();
  private boolean hasIdleTime = true;

  synchronized boolean hasIdleProcessorTime() {
    long elapsedNanos = System.nanoTime() - sampleTimeNanos;
    if (elapsedNanos >= SAMPLE_INTERVAL_NANOS) {
      long cpuNanos = readCpuNanos();
      hasIdleTime = cpuNanos - sampleCpuNanos < MAX_UTILIZATION * processorCount * elapsedNanos;
      sampleTimeNanos += elapsedNanos;
      sampleCpuNanos = cpuNanos;
    }
    return hasIdleTime;
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
