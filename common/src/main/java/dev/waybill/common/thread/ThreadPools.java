package dev.waybill.common.thread;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Creates and stops thread pools. A thread that writes files or objects belongs to a pool of its
 * server, whose {@code close} stops that pool. Only reads may run on other threads.
 */
public final class ThreadPools {
  /** The stack of a thread that recurses over plans. Only its used part is resident. */
  public static final long PLAN_STACK_BYTES = 16 << 20;

  /**
   * How long a server's {@code close} waits for a thread. Only a hanging system call needs more.
   */
  public static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  private ThreadPools() {}

  /** Interrupts the threads of {@code pools}, and returns when they have ended. */
  public static void stopPools(ExecutorService... pools) {
    Arrays.stream(pools).forEach(ExecutorService::shutdownNow);
    try {
      for (ExecutorService pool : pools) {
        if (!pool.awaitTermination(STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
          throw new IllegalStateException(
              "%s did not stop within %d s".formatted(pool, STOP_TIMEOUT.toSeconds()));
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Returns a pool that queues tasks while {@code maxThreadCount} threads are busy. Its idle
   * threads end.
   */
  public static ThreadPoolExecutor createPool(
      int maxThreadCount, long idleTimeoutSeconds, ThreadFactory threadFactory) {
    var pool =
        new ThreadPoolExecutor(
            maxThreadCount,
            maxThreadCount,
            idleTimeoutSeconds,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threadFactory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
