package dev.waybill.worker;

import dev.waybill.storage.cache.CacheSweeper;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.table.GroupSources;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the cache in the disk space that shuffle and spill files do not need. It shrinks as those
 * files grow, and is empty before they fill the disk.
 */
final class WorkerCache implements AutoCloseable {
  private static final long REFRESH_INTERVAL_MILLIS = 100;
  private static final long EMPTY_REFRESH_INTERVAL_MILLIS = 1000;
  private static final long SWEEP_INTERVAL_HOURS = 6;

  /** Exceeds what the workers of a host write between two refreshes. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  private static final double MAX_SPARE_SHARE = 0.9;

  private final ContentCache cache;
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("cache-maintenance-", 0).daemon().factory());

  WorkerCache(WorkerConfig config, WorkerMemory memory, DataDirectories directories) {
    cache =
        new ContentCache(
            directories.getCacheDirectory(),
            config.buildId(),
            memory.getHeapBytes() / 32,
            usedBytes ->
                Math.min(
                    config.cacheBytes(),
                    (long)
                        (MAX_SPARE_SHARE
                            * (double) directories.getSpareBytes(usedBytes - MIN_FREE_BYTES))));
    refreshCapacity();
    var _ =
        timer.scheduleWithFixedDelay(
            () ->
                CacheSweeper.sweepEntries(cache, GroupSources::findOutdatedSources, Instant.now()),
            0,
            SWEEP_INTERVAL_HOURS,
            TimeUnit.HOURS);
  }

  ContentCache getCache() {
    return cache;
  }

  private void refreshCapacity() {
    cache.refreshCapacity();
    var _ =
        timer.schedule(
            this::refreshCapacity,
            cache.getUsedBytes() == 0 ? EMPTY_REFRESH_INTERVAL_MILLIS : REFRESH_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    timer.close();
  }
}
