package dev.waybill.shuffle.run;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import dev.waybill.metadata.StageId;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The space for a worker's shuffle and spill files, in one or more directories. Thread-safe.
 *
 * <p>Every byte is charged to a stage before it is written. A writer that finds no space waits, and
 * heartbeats meanwhile report {@link #getShortage}. The coordinator then pauses the query that uses
 * the most space and releases its files, so that the others continue without a failed attempt.
 */
public final class DiskSpace {
  /** Several heartbeats, each of which lets the coordinator release the files of one query. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(4);

  private static final long POLL_INTERVAL_MILLIS = 20;

  /** What stays free on each disk for logs and results, unless it exceeds 5% of the disk. */
  private static final long MIN_FREE_BYTES = 256L << 20;

  private final List<Path> directories;
  private final long limitBytes;
  private final long waitTimeoutNanos;
  private final Map<StageId, Long> bytesByStage = new HashMap<>();
  private final List<StageId> waitingStageIds = new ArrayList<>();

  /** When each stage was last refused. It does not wait again until some space is released. */
  private final Map<StageId, Long> refusalNanosByStage = new HashMap<>();

  /** The round-robin state of {@link #createPath}, with one element per directory. */
  private final Map<String, long[]> currentWeightsBySubdirectory = new HashMap<>();

  private long usedBytes;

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
    sampleFreeBytes();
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

  /** Returns what could be reserved after deleting {@code reclaimableBytes} of other files. */
  public synchronized long getAvailableBytes(long reclaimableBytes) {
    if (System.nanoTime() - sampleNanos >= TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS)) {
      sampleFreeBytes();
    }
    return Math.min(limitBytes - usedBytes, freeBytes + reclaimableBytes);
  }

  /** Returns whether the disks fill before the limit does, and other files hold over 1% of them. */
  public synchronized boolean isLimitedByOtherFiles() {
    List<File> files = directories.stream().map(Path::toFile).toList();
    long totalBytes = files.stream().mapToLong(File::getTotalSpace).sum();
    long occupiedBytes = totalBytes - files.stream().mapToLong(File::getFreeSpace).sum();
    return getAvailableBytes(0) < limitBytes - usedBytes
        && occupiedBytes - usedBytes > totalBytes / 100;
  }

  /** Returns the bytes of each stage that has or lacks space, or nothing if no stage lacks any. */
  public synchronized Map<StageId, Long> getShortage() {
    refusalNanosByStage.values().removeIf(nanos -> System.nanoTime() - nanos > waitTimeoutNanos);
    Map<StageId, Long> shortage = new HashMap<>();
    waitingStageIds.forEach(stageId -> shortage.put(stageId, 0L));
    refusalNanosByStage.keySet().forEach(stageId -> shortage.put(stageId, 0L));
    if (!shortage.isEmpty()) {
      shortage.putAll(bytesByStage);
    }
    return shortage;
  }

  /**
   * Charges {@code byteCount} to a stage, or throws a DISK_FULL error if no space appears in time.
   * It runs {@code cancellationCheck}, which may throw, while it waits.
   */
  public synchronized void reserveBytes(
      StageId stageId, long byteCount, Runnable cancellationCheck) {
    long startNanos = System.nanoTime();
    while (byteCount > getAvailableBytes(0)) {
      if (usedBytes == 0
          || refusalNanosByStage.containsKey(stageId)
          || System.nanoTime() - startNanos >= waitTimeoutNanos) {
        refusalNanosByStage.put(stageId, System.nanoTime());
        throw createRefusal(byteCount);
      }
      cancellationCheck.run();
      awaitRelease(stageId);
    }
    usedBytes += byteCount;
    freeBytes -= byteCount;
    chargeStage(stageId, byteCount);
  }

  /** Ends a reservation whose bytes are deleted or were never written. */
  public synchronized void releaseBytes(StageId stageId, long byteCount) {
    chargeStage(stageId, -byteCount);
    if (byteCount > 0) {
      usedBytes -= byteCount;
      freeBytes += byteCount;
      refusalNanosByStage.clear();
      notifyAll();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private synchronized void awaitRelease(StageId stageId) {
    waitingStageIds.add(stageId);
    try (var _ = TaskTimer.enterState(TaskState.DISK_SPACE)) {
      wait(POLL_INTERVAL_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new WaybillException(ErrorCode.CANCELED, "The wait for disk space was interrupted", e);
    } finally {
      waitingStageIds.remove(stageId);
    }
  }

  private void chargeStage(StageId stageId, long deltaBytes) {
    bytesByStage.merge(stageId, deltaBytes, Long::sum);
    bytesByStage.remove(stageId, 0L);
  }

  private void sampleFreeBytes() {
    freeBytes = directories.stream().mapToLong(DiskSpace::readFreeBytes).sum();
    sampleNanos = System.nanoTime();
  }

  private static long readFreeBytes(Path directory) {
    File file = directory.toFile();
    return Math.max(0, file.getUsableSpace() - Math.min(MIN_FREE_BYTES, file.getTotalSpace() / 20));
  }

  private WaybillException createRefusal(long byteCount) {
    String reason =
        byteCount > limitBytes - usedBytes
            ? "the worker's disk limit is %d bytes".formatted(limitBytes)
            : "no space is left in " + directories;
    return new WaybillException(
        ErrorCode.DISK_FULL,
        "Shuffle and spill files require %d bytes; %s".formatted(usedBytes + byteCount, reason));
  }
}
