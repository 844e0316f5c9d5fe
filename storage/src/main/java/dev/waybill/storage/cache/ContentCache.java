package dev.waybill.storage.cache;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's bounded cache of values that can be recomputed. Thread-safe.
 *
 * <p>A value is a sequence of frames (byte strings) under a key that names its content, so an entry
 * never becomes stale. Each entry is a file that outlives the process, and the operating system's
 * page cache keeps the hot ones in memory. Every read verifies a checksum, so no write is
 * synchronized, and a failure of the disk only causes misses.
 *
 * <p>Callers report each use of a key with {@link #recordAccess}, hit or miss. The {@link
 * CachePolicy} admits keys by those uses, and the least recently used entries are evicted.
 */
public final class ContentCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentCache.class);

  /** The heap usage of one entry, with its access counters. */
  private static final int INDEX_BYTES_PER_ENTRY = 128;

  private static final int FILE_SYSTEM_BLOCK_BYTES = 4096;

  /** Long enough for the next run of a daily batch. */
  private static final Duration PLANNED_RETENTION = Duration.ofHours(36);

  private final CacheDirectory directory;
  private final LongUnaryOperator capacityFunction;
  private final int maxEntryCount;
  private final CachePolicy policy;
  private final long cacheId;
  private final DiskCongestion congestion = new DiskCongestion(System.nanoTime());

  /** The file size of each entry, least recently used first. */
  private final LinkedHashMap<CacheKey, Long> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** The time of the last use of each key that plans rely on, oldest first. */
  private final LinkedHashMap<CacheKey, Long> plannedUseNanos = new LinkedHashMap<>();

  private final Map<CacheKey, CompletableFuture<Boolean>> pendingWrites = new HashMap<>();

  private long usedBytes;
  private long capacityBytes;
  private boolean hasLoggedFailure;

  /**
   * Opens the cache in {@code root}, which one process may use at a time.
   *
   * @param namespace identifies the code that computes the values. Entries of another are deleted
   * @param indexBytes the heap memory that the index may use, which bounds the number of entries
   * @param capacityFunction returns the disk space that the cache may use, given what it uses
   */
  public ContentCache(
      Path root, String namespace, long indexBytes, LongUnaryOperator capacityFunction) {
    this.capacityFunction = capacityFunction;
    directory = new CacheDirectory(root, namespace);
    maxEntryCount = Math.clamp(indexBytes / INDEX_BYTES_PER_ENTRY, 1, Integer.MAX_VALUE);
    policy = new CachePolicy(maxEntryCount, congestion);
    try {
      cacheId = directory.recoverEntries(this::addEntry);
    } catch (IOException e) {
      throw new WaybillException(
          ErrorCode.IO_ERROR, "Cannot use the cache directory %s: %s".formatted(root, e), e);
    }
    refreshCapacity();
  }

  /** Returns a positive random id that lasts as long as the directory. */
  public long getCacheId() {
    return cacheId;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public synchronized long getCapacityBytes() {
    return capacityBytes;
  }

  /** Evaluates the capacity function again, and evicts the entries that no longer fit. */
  public void refreshCapacity() {
    long newCapacityBytes = Math.max(0, capacityFunction.applyAsLong(getUsedBytes()));
    synchronized (this) {
      capacityBytes = newCapacityBytes;
    }
    evictExcessEntries();
  }

  /**
   * Counts a use of {@code byteCount} bytes of the source. Consecutive uses by one {@code queryId}
   * count once, unless it is empty.
   */
  public synchronized void recordAccess(CacheKey key, long byteCount, String queryId) {
    policy.recordAccess(key, byteCount, queryId, entries.size());
  }

  /** Returns whether the disk is so busy that downloading the value of {@code key} is faster. */
  public synchronized boolean shouldBypass(CacheKey key) {
    return !policy.isWorthReading(key);
  }

  /** Records the duration of a read of an entry's file. */
  public void recordRead(long byteCount, long durationNanos) {
    congestion.recordRead(byteCount, durationNanos);
  }

  public synchronized boolean isFull() {
    return usedBytes >= capacityBytes - capacityBytes / 64 || entries.size() >= maxEntryCount;
  }

  public synchronized boolean containsEntryOrWrite(CacheKey key) {
    return entries.containsKey(key) || pendingWrites.containsKey(key);
  }

  public synchronized boolean containsEntry(CacheKey key) {
    return entries.containsKey(key);
  }

  /** Returns a reader, which stays valid if the entry is evicted, or null after a miss. */
  public @Nullable EntryReader openEntry(CacheKey key) {
    Long fileSize;
    synchronized (this) {
      fileSize = entries.get(key);
    }
    try {
      return fileSize == null
          ? null
          : new EntryReader(this, key, directory.getEntryPath(key), fileSize);
    } catch (IOException e) {
      discardEntry(key, e);
      return null;
    }
  }

  /** Starts a write, or returns null if the key is cached, being written or not admitted. */
  public @Nullable EntryWriter createEntry(CacheKey key) {
    return createEntry(key, false);
  }

  private synchronized @Nullable EntryWriter createEntry(CacheKey key, boolean isAlwaysAdmitted) {
    if (containsEntryOrWrite(key) || !(isAlwaysAdmitted || admitsKey(key))) {
      return null;
    }
    pendingWrites.put(key, new CompletableFuture<>());
    return new EntryWriter(this, key, directory);
  }

  /** Waits until the write of {@code key} that is in progress, if any, has ended. */
  public void awaitWrite(CacheKey key) {
    CompletableFuture<Boolean> write;
    synchronized (this) {
      write = pendingWrites.get(key);
    }
    if (write != null) {
      try (var _ = TaskTimer.enterState(TaskState.OTHER_TASK)) {
        write.join();
      }
    }
  }

  /** Stores an empty value, whatever the policy says. */
  public void putMarker(CacheKey key) {
    try (EntryWriter writer = createEntry(key, true)) {
      if (writer != null) {
        writer.commit();
      }
    }
  }

  /** Stores a value of one frame, if {@link #createEntry} permits. */
  public void putBytes(CacheKey key, byte[] source, int offset, int length) {
    try (EntryWriter writer = createEntry(key)) {
      if (writer != null) {
        writer.appendFrame(source, offset, length);
        writer.commit();
      }
    }
  }

  /**
   * Like {@link #createEntry} for a value that the planner expects to be read again: a full cache
   * admits it.
   */
  public @Nullable EntryWriter createPlannedEntry(CacheKey key) {
    recordPlannedUse(key);
    return createEntry(key, true);
  }

  /**
   * Records that a plan relies on {@code key}. Its loss would repeat a whole shuffle, so for some
   * time it is evicted after all other entries.
   */
  public synchronized void recordPlannedUse(CacheKey key) {
    plannedUseNanos.putLast(key.withSourceUri(""), System.nanoTime());
    if (plannedUseNanos.size() > maxEntryCount) {
      plannedUseNanos.pollFirstEntry();
    }
  }

  public void removeEntry(CacheKey key) {
    synchronized (this) {
      Long fileSize = entries.remove(key);
      if (fileSize == null) {
        return;
      }
      usedBytes -= getDiskBytes(fileSize);
    }
    deleteFile(directory.getEntryPath(key));
  }

  synchronized Map<CacheKey, Long> copyEntrySizes() {
    return Map.copyOf(entries);
  }

  /** Opens the file of an entry, from which another cache can copy it. */
  public FileChannel openEntryFile(CacheKey key) throws IOException {
    return FileChannel.open(getEntryPath(key));
  }

  Path getEntryPath(CacheKey key) {
    return directory.getEntryPath(key);
  }

  void discardEntry(CacheKey key, IOException failure) {
    // A missing file was evicted after the lookup.
    if (!(failure instanceof NoSuchFileException)) {
      logFailure(failure);
    }
    removeEntry(key);
  }

  /** Makes room for {@code addedBytes} of a write that then has {@code totalBytes}, if they fit. */
  boolean tryReserveBytes(long addedBytes, long totalBytes) {
    synchronized (this) {
      if (totalBytes > capacityBytes / 2) {
        return false;
      }
      usedBytes += addedBytes;
    }
    evictExcessEntries();
    return true;
  }

  void finishWrite(CacheKey key, long reservedBytes, boolean isCommitted) {
    CompletableFuture<Boolean> write;
    synchronized (this) {
      usedBytes -= reservedBytes;
      if (isCommitted) {
        addEntry(key, reservedBytes);
      }
      write = pendingWrites.remove(key);
    }
    if (write != null) {
      write.complete(isCommitted);
    }
    evictExcessEntries();
  }

  void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      logFailure(e);
    }
  }

  synchronized void logFailure(IOException failure) {
    if (!hasLoggedFailure) {
      LOGGER.warn(
          "A cache operation failed; later failures are not logged: {}", failure.toString());
    }
    hasLoggedFailure = true;
  }

  private synchronized void addEntry(CacheKey key, long fileSize) {
    entries.put(key.withSourceUri(""), fileSize);
    usedBytes += getDiskBytes(fileSize);
  }

  private boolean admitsKey(CacheKey key) {
    if (!isFull()) {
      return policy.isWorthStoring(key, null);
    }
    if (entries.isEmpty()) {
      return false;
    }
    Map.Entry<CacheKey, Long> victim = selectVictim();

    if (!plannedUseNanos.containsKey(victim.getKey())
        && policy.isWorthStoring(key, victim.getKey())) {
      return true;
    }
    // An entry that once was hot must not block all admissions.
    entries.putLast(victim.getKey(), victim.getValue());
    return false;
  }

  /** Moves the next entry to evict to the start of {@link #entries}, and returns it. */
  private Map.Entry<CacheKey, Long> selectVictim() {
    while (!plannedUseNanos.isEmpty()
        && System.nanoTime() - plannedUseNanos.firstEntry().getValue()
            > PLANNED_RETENTION.toNanos()) {
      plannedUseNanos.pollFirstEntry();
    }
    for (int count = entries.size();
        count > 0 && plannedUseNanos.containsKey(entries.firstEntry().getKey());
        count--) {
      Map.Entry<CacheKey, Long> planned = entries.firstEntry();
      entries.putLast(planned.getKey(), planned.getValue());
    }
    return entries.firstEntry();
  }

  private void evictExcessEntries() {
    List<CacheKey> victims = new ArrayList<>();
    synchronized (this) {
      while (!entries.isEmpty() && (usedBytes > capacityBytes || entries.size() > maxEntryCount)) {
        Map.Entry<CacheKey, Long> victim = selectVictim();
        entries.pollFirstEntry();
        usedBytes -= getDiskBytes(victim.getValue());
        victims.add(victim.getKey());
      }
    }
    victims.forEach(key -> deleteFile(directory.getEntryPath(key)));
  }

  private static long getDiskBytes(long fileSize) {
    return Math.ceilDiv(fileSize, FILE_SYSTEM_BLOCK_BYTES) * FILE_SYSTEM_BLOCK_BYTES;
  }
}
