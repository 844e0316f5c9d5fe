package dev.waybill.worker;

import dev.waybill.common.error.WaybillException;
import dev.waybill.shuffle.run.DiskSpace;
import dev.waybill.storage.cache.CacheSpace;
import dev.waybill.storage.cache.CacheSweeper;
import dev.waybill.storage.cache.ContentCache;
import dev.waybill.storage.table.GroupSources;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the cache within the worker's {@link DiskSpace}. Unpinned entries use what shuffle files,
 * spill files and pinned entries leave, and are evicted as soon as those require it.
 */
final class WorkerCache implements DiskSpace.Cache, CacheSpace, AutoCloseable {
  private static final long REFRESH_INTERVAL_MILLIS = 100;
  private static final long EMPTY_REFRESH_INTERVAL_MILLIS = 1000;
  private static final long SWEEP_INTERVAL_HOURS = 6;

  /** Exceeds what the other workers of a host write between two refreshes. */
  private static final long MIN_FREE_BYTES = 512L << 20;

  /** The rest holds the buckets that running tasks have downloaded. */
  private static final double MAX_PINNED_CACHE_SHARE = 0.85;

  /** The rest is for the shuffles of the queries that read the buckets. */
  private static final double MAX_PINNED_DISK_SHARE = 0.65;

  private final long limitBytes;
  private final DataDirectories directories;
  private final DiskSpace diskSpace;
  private final ContentCache cache;
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().name("cache-maintenance-", 0).daemon().factory());

  WorkerCache(WorkerConfig config, WorkerMemory memory, DataDirectories directories) {
    limitBytes = config.cacheBytes();
    this.directories = directories;
    diskSpace = directories.getDiskSpace();
    cache =
        new ContentCache(
            directories.getCacheDirectory(), config.buildId(), memory.getHeapBytes() / 32, this);
    diskSpace.attachCache(this);
    refreshCapacity();
    var _ =
        timer.scheduleWithFixedDelay(
            diskSpace::relieveFullDisk, 0, REFRESH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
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

  @Override
  public long getUsedBytes() {
    return cache.getUsedBytes();
  }

  @Override
  public long getPinnedBytes() {
    return cache.getPinnedBytes();
  }

  @Override
  public void evictExcessEntries() {
    cache.refreshCapacity();
  }

  @Override
  public long computeCapacity(long usedBytes) {
    return Math.min(
        Math.min(limitBytes, diskSpace.getCacheCapacity(usedBytes, MIN_FREE_BYTES)),
        directories.readCacheDiskFreeBytes() + usedBytes - MIN_FREE_BYTES);
  }

  @Override
  public long computePreferredPinnedBytes(long capacityBytes) {
    return (long)
        Math.min(
            MAX_PINNED_CACHE_SHARE * (double) capacityBytes,
            MAX_PINNED_DISK_SHARE * (double) diskSpace.getLimitBytes());
  }

  @Override
  public boolean awaitPinnedSpace(long addedBytes, long pinnedBytes) {
    if (pinnedBytes > limitBytes) {
      return false;
    }
    try {
      diskSpace.awaitPinnedSpace(addedBytes);
      return true;
    } catch (WaybillException _) {
      return false;
    }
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
