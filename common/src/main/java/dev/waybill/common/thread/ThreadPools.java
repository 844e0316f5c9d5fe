package dev.waybill.common.thread;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Creates thread pools that need no shutdown, because their idle threads end. */
public final class ThreadPools {
  /** The stack of a thread that recurses over plans. Only its used part is resident. */
  public static final long PLAN_STACK_BYTES = 16 << 20;

  private ThreadPools() {}

  /** Returns a pool that queues tasks while {@code maxThreadCount} threads are busy. */
  public static ExecutorService createPool(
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
