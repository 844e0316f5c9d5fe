package dev.waybill.shuffle.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import dev.waybill.metadata.StageId;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One budget for a worker's shuffle files, spill files and cache. Thread-safe.
 *
 * <p>Every byte is charged before it is written. A writer that lacks space takes it, in this order,
 * from the unpinned cache entries, from what the coordinator releases after the next heartbeats,
 * and by moving shuffle files to the {@link OverflowStore}. It fails only if its own query exceeds
 * the whole budget, or if none of these frees space in time.
 */
public final class DiskSpace {
  /** The cache within the budget. Its getters take no lock. */
  public interface Cache {
    long getUsedBytes();

    /** Returns the part of {@link #getUsedBytes} that cannot be evicted. */
    long getPinnedBytes();

    /** Evicts what exceeds {@link DiskSpace#getCacheCapacity}. */
    void evictExcessEntries();
  }

  /** The time for which a writer waits while no space appears. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(4);

  /** Files are moved after this fraction of the timeout, which spans two heartbeats. */
  private static final int OFFLOAD_DELAY_DIVISOR = 3;

  /** A disk with less free space is full for the other workers on it. */
  private static final long FULL_DISK_BYTES = 16L << 20;

  /** The waiter that stands for the writers of pinned cache entries. */
  private static final StageId CACHE_ID = new StageId(Long.MAX_VALUE);

  private static final long POLL_INTERVAL_MILLIS = 20;

  /** What stays free on each disk for logs and results, unless it exceeds 5% of the disk. */
  private static final long MIN_FREE_BYTES = 256L << 20;

  private final List<Path> directories;
  private final long limitBytes;
  private final long waitTimeoutNanos;
  private final List<Path> diskDirectories;
  private final FileOffloader offloader = new FileOffloader();
  private final Map<StageId, String> queryIdsByStage = new ConcurrentHashMap<>();

  /** Includes the files in the overflow store. */
  private final Map<StageId, Long> bytesByStage = new HashMap<>();

  private final List<StageId> waitingStageIds = new ArrayList<>();

  /** When each stage was last refused. It does not wait again until some space is released. */
  private final Map<StageId, Long> refusalNanosByStage = new HashMap<>();

  /** The round-robin state of {@link #createPath}, with one element per directory. */
  private final Map<String, long[]> currentWeightsBySubdirectory = new HashMap<>();

  private volatile @Nullable Cache cache;

  /** The shuffle and spill files on the disks. */
  private long usedBytes;

  /** The most space that the disks have had for this worker. */
  private long maxDiskBytes;

  private long lastOffloadNanos;
  private long lastNonFullNanos = System.nanoTime();

  /** The free space at {@link #sampleNanos}, less the reservations since. */
  private long freeBytes;

  private long sampleNanos;

  /** {@code limitBytes} applies to all {@code directories} together, which must exist. */
  public DiskSpace(List<Path> directories, long limitBytes) {
    this(directories, limitBytes, WAIT_TIMEOUT);
  }

  public DiskSpace(List<Path> directories, long limitBytes, Duration waitTimeout) {
    this.directories = List.copyOf(directories);
    this.limitBytes = limitBytes;
    waitTimeoutNanos = waitTimeout.toNanos();
    lastOffloadNanos = System.nanoTime() - waitTimeoutNanos;
    diskDirectories =
        List.copyOf(
            directories.stream()
                .collect(
                    Collectors.toMap(DiskSpace::identifyDisk, path -> path, (first, _) -> first))
                .values());
    sampleFreeBytes();
  }

  /** Returns an id that is equal for the directories of one file system on one host. */
  public static String identifyDisk(Path directory) {
    try {
      FileStore disk = Files.getFileStore(directory);
      return disk.name() + ":" + disk.getTotalSpace();
    } catch (IOException e) {
      throw WaybillException.fromIoFailure("Cannot find the disk of " + directory, e);
    }
  }

  public void attachCache(Cache attachedCache) {
    cache = attachedCache;
  }

  /** Without a store, no file is moved. */
  public void attachStore(OverflowStore store) {
    offloader.setStore(store);
  }

  /** Charges the files of {@code stageId} to {@code queryId}, until {@link #forgetStage}. */
  public void assignStage(StageId stageId, String queryId) {
    queryIdsByStage.put(stageId, queryId);
  }

  public void forgetStage(StageId stageId) {
    queryIdsByStage.remove(stageId);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the size of all files that were ever moved to the store. */
  public long getOffloadedBytes() {
    return offloader.getUploadedBytes();
  }

  public int getDirectoryCount() {
    return directories.size();
  }

  /**
   * Returns a new file name below one of the directories. A smooth weighted round-robin gives each
   * a share of the files of {@code subdirectory} in proportion to its free space.
   */
  public synchronized Path createPath(String subdirectory, String extension) {
    long[] weights =
        currentWeightsBySubdirectory.computeIfAbsent(
            subdirectory, _ -> new long[directories.size()]);
    int selectedIndex = 0;
    long totalBytes = 0;
    for (int index = 0; index < weights.length; index++) {
      long byteCount = readFreeBytes(directories.get(index));
      totalBytes += byteCount;
      weights[index] += byteCount;
      if (weights[index] > weights[selectedIndex]) {
        selectedIndex = index;
      }
    }
    weights[selectedIndex] -= totalBytes;
    return directories
        .get(selectedIndex)
        .resolve(subdirectory, UUID.randomUUID() + "." + extension);
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the free space of the disks, less what stays free and whatever the limit. */
  public synchronized long getFreeBytes() {
    if (System.nanoTime() - sampleNanos >= TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS)) {
      sampleFreeBytes();
    }
    return freeBytes;
  }

  /** Returns what could be reserved after evicting all unpinned cache entries. */
  public synchronized long getAvailableBytes() {
    return Math.min(getUnusedLimit(), getFreeBytes() + getCacheBytes() - getPinnedBytes());
  }

  /**
   * Returns the space for a cache that now has {@code cacheBytes}, if {@code minFreeBytes} of the
   * disks are to stay free.
   */
  public synchronized long getCacheCapacity(long cacheBytes, long minFreeBytes) {
    return Math.min(limitBytes - usedBytes, getFreeBytes() + cacheBytes - minFreeBytes);
  }

  /** Returns whether the disks fill before the limit does, and other files hold over 1% of them. */
  public synchronized boolean isLimitedByOtherFiles() {
    List<File> files = directories.stream().map(Path::toFile).toList();
    long totalBytes = files.stream().mapToLong(File::getTotalSpace).sum();
    long occupiedBytes = totalBytes - files.stream().mapToLong(File::getFreeSpace).sum();
    return getAvailableBytes() < getUnusedLimit()
        && occupiedBytes - usedBytes - getCacheBytes() > totalBytes / 100;
  }

  /** Returns the bytes of each stage that has or lacks space, or nothing if no stage lacks any. */
  public synchronized Map<StageId, Long> getShortage() {
    refusalNanosByStage.values().removeIf(nanos -> System.nanoTime() - nanos > waitTimeoutNanos);
    Map<StageId, Long> shortage = new HashMap<>();
    waitingStageIds.forEach(stageId -> shortage.put(stageId, 0L));
    refusalNanosByStage.keySet().forEach(stageId -> shortage.put(stageId, 0L));
    if (!shortage.isEmpty()) {
      shortage.putAll(bytesByStage);
      shortage.remove(CACHE_ID);
    }
    return shortage;
  }

  /**
   * Charges {@code byteCount} to a stage, or throws a DISK_FULL error if no space appears in time.
   * It runs {@code cancellationCheck}, which may throw, while it waits.
   */
  public void reserveBytes(StageId stageId, long byteCount, Runnable cancellationCheck) {
    awaitSpace(stageId, byteCount, cancellationCheck);
    Cache attachedCache = cache;
    if (attachedCache != null && getCacheCapacity(getCacheBytes(), 0) < getCacheBytes()) {
      attachedCache.evictExcessEntries();
    }
  }

  /**
   * Like {@link #reserveBytes}, for bytes that {@link Cache#getPinnedBytes} already includes. The
   * caller evicts the entries that they displace.
   */
  public void awaitPinnedSpace(long byteCount) {
    awaitSpace(CACHE_ID, byteCount, () -> {});
  }

  /**
   * Moves one file to the store if the disks have stayed full, because another worker on them may
   * have nothing of its own to move. Call it regularly.
   */
  public void relieveFullDisk() {
    synchronized (this) {
      if (getFreeBytes() >= FULL_DISK_BYTES) {
        lastNonFullNanos = System.nanoTime();
      }
      if (!mayOffload(lastNonFullNanos) || getFreeBytes() >= FULL_DISK_BYTES) {
        return;
      }
    }
    offloader.offloadFile(/* isDiskFull= */ true, _ -> false, this::onFileOffloaded);
  }

  void addFile(FileByteStore file, StageId stageId) {
    offloader.addFile(file, stageId);
  }

  void deleteFile(FileByteStore file, StageId stageId) {
    boolean wasLocal = file.deleteFile();
    offloader.removeFile(file);
    if (wasLocal) {
      releaseBytes(stageId, file.getLength());
    } else {
      chargeStage(stageId, -file.getLength());
    }
  }

  /** Ends a reservation whose bytes are deleted or were never written. */
  public synchronized void releaseBytes(StageId stageId, long byteCount) {
    chargeStage(stageId, -byteCount);
    addFreeBytes(byteCount);
  }

  private synchronized void addFreeBytes(long byteCount) {
    if (byteCount > 0) {
      usedBytes -= byteCount;
      freeBytes += byteCount;
      refusalNanosByStage.clear();
      notifyAll();
    }
  }

  private synchronized void onFileOffloaded(long byteCount) {
    lastOffloadNanos = System.nanoTime();
    addFreeBytes(byteCount);
  }

  private void awaitSpace(StageId stageId, long byteCount, Runnable cancellationCheck) {
    if (tryChargeBytes(stageId, byteCount)) {
      return;
    }
    synchronized (this) {
      waitingStageIds.add(stageId);
    }
    try (var _ = TaskTimer.enterState(TaskState.DISK_SPACE)) {
      long startNanos = System.nanoTime();
      while (!tryChargeBytes(stageId, byteCount)) {
        cancellationCheck.run();
        if (!offloadFile(stageId, byteCount, startNanos)) {
          awaitRelease(stageId, byteCount, startNanos);
        }
      }
    } finally {
      synchronized (this) {
        waitingStageIds.remove(stageId);
      }
    }
  }

  private synchronized boolean tryChargeBytes(StageId stageId, long byteCount) {
    boolean isCharged = stageId.equals(CACHE_ID);
    if ((isCharged ? 0 : byteCount) > getAvailableBytes()) {
      return false;
    }
    freeBytes -= byteCount;
    if (!isCharged) {
      usedBytes += byteCount;
      chargeStage(stageId, byteCount);
    }
    return true;
  }

  private boolean offloadFile(StageId stageId, long byteCount, long startNanos) {
    boolean isDiskFull;
    synchronized (this) {
      if (!mayOffload(startNanos) || exceedsBudgetAlone(stageId, byteCount)) {
        return false;
      }
      isDiskFull = getAvailableBytes() < getUnusedLimit();
    }
    return offloader.offloadFile(
        isDiskFull, otherId -> !hasSameQuery(stageId, otherId), this::onFileOffloaded);
  }

  /** The coordinator first has time to release space, unless it has just failed to. */
  private synchronized boolean mayOffload(long shortageStartNanos) {
    long delayNanos = waitTimeoutNanos / OFFLOAD_DELAY_DIVISOR;
    return System.nanoTime() - shortageStartNanos >= delayNanos
        || System.nanoTime() - lastOffloadNanos < delayNanos;
  }

  /** This bounds what a runaway query writes to the store. */
  private synchronized boolean exceedsBudgetAlone(StageId stageId, long byteCount) {
    return stageId.equals(CACHE_ID)
        ? getPinnedBytes() > Math.min(limitBytes, maxDiskBytes)
        : sumQueryBytes(stageId) + byteCount > Math.min(limitBytes, maxDiskBytes);
  }

  private synchronized long sumQueryBytes(StageId stageId) {
    return bytesByStage.entrySet().stream()
        .filter(entry -> hasSameQuery(stageId, entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private boolean hasSameQuery(StageId left, StageId right) {
    String queryId = queryIdsByStage.get(left);
    return left.equals(right) || (queryId != null && queryId.equals(queryIdsByStage.get(right)));
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private synchronized void awaitRelease(StageId stageId, long byteCount, long startNanos) {
    if ((usedBytes == 0 && getPinnedBytes() == 0)
        || refusalNanosByStage.containsKey(stageId)
        || Math.min(System.nanoTime() - startNanos, System.nanoTime() - lastOffloadNanos)
            >= waitTimeoutNanos) {
      refusalNanosByStage.put(stageId, System.nanoTime());
      throw createRefusal(stageId, byteCount);
    }
    try {
      wait(POLL_INTERVAL_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WaybillException(ErrorCode.CANCELED, "The wait for disk space was interrupted", e);
    }
  }

  private long getUnusedLimit() {
    return limitBytes - usedBytes - getPinnedBytes();
  }

  private long getCacheBytes() {
    Cache attachedCache = cache;
    return attachedCache == null ? 0 : attachedCache.getUsedBytes();
  }

  private long getPinnedBytes() {
    Cache attachedCache = cache;
    return attachedCache == null ? 0 : attachedCache.getPinnedBytes();
  }

  private synchronized void chargeStage(StageId stageId, long deltaBytes) {
    bytesByStage.merge(stageId, deltaBytes, Long::sum);
    bytesByStage.remove(stageId, 0L);
  }

  private void sampleFreeBytes() {
    freeBytes = diskDirectories.stream().mapToLong(DiskSpace::readFreeBytes).sum();
    maxDiskBytes = Math.max(maxDiskBytes, freeBytes + usedBytes + getCacheBytes());
    sampleNanos = System.nanoTime();
  }

  private static long readFreeBytes(Path directory) {
    File file = directory.toFile();
    return Math.max(0, file.getUsableSpace() - Math.min(MIN_FREE_BYTES, file.getTotalSpace() / 20));
  }

  private WaybillException createRefusal(StageId stageId, long byteCount) {
    String reason =
        getAvailableBytes() == getUnusedLimit()
            ? "the worker's disk limit is %d bytes".formatted(limitBytes)
            : "no space is left in " + directories;
    return new WaybillException(
        ErrorCode.DISK_FULL,
        "Shuffle files, spill files and buckets require %d bytes; %s"
            .formatted(
                Math.max(usedBytes + getPinnedBytes(), sumQueryBytes(stageId)) + byteCount,
                reason));
  }
}
