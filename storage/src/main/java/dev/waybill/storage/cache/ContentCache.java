package dev.waybill.storage.cache;

import com.sun.management.OperatingSystemMXBean;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.thread.TaskState;
import dev.waybill.common.thread.TaskTimer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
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
 * CachePolicy} admits keys by those uses, and the least recently used entries are evicted. The
 * entries of {@link #pinLayouts pinned layouts} are evicted only if the store has them too.
 */
public final class ContentCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentCache.class);

  /** The heap usage of one entry, with its access counters. */
  private static final int INDEX_BYTES_PER_ENTRY = 128;

  private final CacheDirectory directory;
  private final String namespace;
  private final CacheSpace space;
  private final int maxEntryCount;
  private final CachePolicy policy;
  private final long cacheId;
  private final DiskCongestion congestion =
      new DiskCongestion(
          System.nanoTime(),
          () -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
  private final LongAdder evictedBytes = new LongAdder();
  private final LongAdder bypassedBytes = new LongAdder();

  /** Guarded by this cache, except for its byte counts. */
  private final EntryIndex index = new EntryIndex();

  private final Map<CacheKey, CompletableFuture<Boolean>> pendingWrites = new HashMap<>();
  private volatile Consumer<CacheKey> removalListener = _ -> {};
  private long capacityBytes;
  private boolean hasLoggedFailure;

  /**
   * Opens the cache in {@code root}, which one process may use at a time.
   *
   * @param namespace identifies the code that computes the values. Entries of another are deleted
   * @param indexBytes the heap memory that the index may use, which bounds the number of entries
   */
  public ContentCache(Path root, String namespace, long indexBytes, CacheSpace space) {
    this.namespace = namespace;
    this.space = space;
    directory = new CacheDirectory(root, namespace);
    maxEntryCount = Math.clamp(indexBytes / INDEX_BYTES_PER_ENTRY, 1, Integer.MAX_VALUE);
    policy = new CachePolicy(maxEntryCount, congestion);
    try {
      cacheId = directory.recoverEntries(index::addEntry);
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

  public String getNamespace() {
    return namespace;
  }

  public long getUsedBytes() {
    return index.usedBytes.get();
  }

  /** Returns the part of {@link #getUsedBytes} that cannot be evicted. */
  public long getPinnedBytes() {
    return index.pinnedBytes.get();
  }

  /** Returns the size of the entries of each pinned layout. */
  public synchronized Map<String, Long> getPinnedBytesByLayout() {
    return index.getPinnedBytesByLayout();
  }

  /**
   * Replaces the layouts whose present and future entries are never evicted; see {@link
   * CacheKey#withLayout}. The entries of a layout that is no longer pinned are evicted first.
   */
  public synchronized void pinLayouts(Set<String> layoutIds) {
    index.pinLayouts(layoutIds);
  }

  /** Makes an existing entry of a pinned layout evictable, or pins it again. */
  public synchronized void setPinned(CacheKey key, boolean isPinned) {
    index.setPinned(key, isPinned);
  }

  /** Pins the entries {@code keys} of a pinned layout, and makes its other entries evictable. */
  public synchronized void pinOnly(String layoutId, Set<CacheKey> keys) {
    index.pinOnly(layoutId, keys);
  }

  /**
   * Records that the store has the entry of {@code key}, if it exists. Such entries are unpinned
   * while the pinned ones exceed {@link CacheSpace#computePreferredPinnedBytes}. The latest goes
   * first, because a cycle through more entries than fit would miss every least recently used one.
   */
  public synchronized void markStored(CacheKey key) {
    index.markStored(key);
  }

  /** Computes the capacity again, and evicts the entries that no longer fit. */
  public void refreshCapacity() {
    long newCapacityBytes = Math.max(0, space.computeCapacity(getUsedBytes()));
    long newPreferredBytes = space.computePreferredPinnedBytes(newCapacityBytes);
    synchronized (this) {
      capacityBytes = newCapacityBytes;
      index.setPreferredPinnedBytes(newPreferredBytes);
    }
    evictExcessEntries();
  }

  /**
   * Counts a use of {@code byteCount} bytes of the source. Consecutive uses by one {@code queryId}
   * count once, unless it is empty.
   */
  public synchronized void recordAccess(CacheKey key, long byteCount, String queryId) {
    policy.recordAccess(key, byteCount, queryId, index.getUnpinnedCount());
  }

  /** Returns whether the disk is so busy that downloading the value of {@code key} is faster. */
  public synchronized boolean shouldBypass(CacheKey key, long byteCount) {
    boolean isBypassed = !policy.isWorthReading(key);
    bypassedBytes.add(isBypassed ? byteCount : 0);
    return isBypassed;
  }

  /** Returns the size of all chunks for which {@link #shouldBypass} has returned true. */
  public long getBypassedBytes() {
    return bypassedBytes.sum();
  }

  /** Returns the size of all entries that were evicted for space. */
  public long getEvictedBytes() {
    return evictedBytes.sum();
  }

  /** Records the duration of a read of an entry's file. */
  public void recordRead(long byteCount, long durationNanos) {
    congestion.recordRead(byteCount, durationNanos);
  }

  public synchronized boolean isFull() {
    return getUsedBytes() >= capacityBytes - capacityBytes / 64
        || index.getEntryCount() >= maxEntryCount;
  }

  public synchronized boolean containsEntryOrWrite(CacheKey key) {
    return containsEntry(key) || pendingWrites.containsKey(key);
  }

  public synchronized boolean containsEntry(CacheKey key) {
    return index.containsEntry(key);
  }

  /** Like {@link #containsEntry}, and makes the entry the most recently used. */
  public synchronized boolean touchEntry(CacheKey key) {
    return index.touchEntry(key) != null;
  }

  /** Returns a reader, which stays valid if the entry is evicted, or null after a miss. */
  public @Nullable EntryReader openEntry(CacheKey key) {
    Long fileSize;
    synchronized (this) {
      fileSize = index.touchEntry(key);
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

  /** Returns whether the entry of {@code key} is intact. Discards a damaged one. */
  public boolean verifyEntry(CacheKey key) {
    try (EntryReader entry = openEntry(key)) {
      return entry != null && entry.verifyFrames();
    }
  }

  /** Returns the {@link CacheKey#sourceUri} with which the entry of {@code key} was built. */
  public String readSourceUri(CacheKey key) throws IOException {
    Path path = getEntryPath(key);
    try (var entry = new EntryReader(this, key, path, Files.size(path))) {
      return entry.readSourceUri();
    }
  }

  /** Starts a write, or returns null if the key is cached, being written or not admitted. */
  public synchronized @Nullable EntryWriter createEntry(CacheKey key, EntryKind kind) {
    return !containsEntryOrWrite(key) && admitsKey(key, kind) ? startWrite(key, false) : null;
  }

  private synchronized @Nullable EntryWriter startWrite(CacheKey key, boolean isPlanned) {
    if (containsEntryOrWrite(key)) {
      return null;
    }
    pendingWrites.put(key, new CompletableFuture<>());
    return new EntryWriter(this, key, directory, isPlanned);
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
    try (EntryWriter writer = startWrite(key, false)) {
      if (writer != null) {
        writer.commit();
      }
    }
  }

  /** Stores downloaded bytes as one frame, if {@link #createEntry} permits. */
  public void putBytes(CacheKey key, byte[] source, int offset, int length) {
    try (EntryWriter writer = createEntry(key, EntryKind.DOWNLOAD)) {
      if (writer != null) {
        writer.appendFrame(source, offset, length);
        writer.commit();
      }
    }
  }

  /**
   * Like {@link #createEntry} for an entry of a layout. It is always admitted, evicts unpinned
   * entries, and waits for disk space.
   */
  public @Nullable EntryWriter createPlannedEntry(CacheKey key) {
    return startWrite(key, true);
  }

  public void removeEntry(CacheKey key) {
    if (forgetEntry(key)) {
      deleteEntryFile(key);
    }
  }

  synchronized Map<CacheKey, Long> copyEntrySizes() {
    return index.copyEntrySizes();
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
      if (totalBytes > (capacityBytes - getPinnedBytes()) / 2) {
        return false;
      }
      index.usedBytes.addAndGet(addedBytes);
    }
    evictExcessEntries();
    return true;
  }

  /** Like {@link #tryReserveBytes} for a planned entry. Other files see the charge first. */
  boolean tryReservePinnedBytes(long addedBytes) {
    synchronized (this) {
      index.unpinStoredEntries(addedBytes);
      if (index.getEntryCount() - index.getUnpinnedCount() >= maxEntryCount) {
        return false;
      }
    }
    boolean hasSpace = false;
    try {
      hasSpace = space.awaitPinnedSpace(addedBytes, index.pinnedBytes.addAndGet(addedBytes));
    } finally {
      if (hasSpace) {
        index.usedBytes.addAndGet(addedBytes);
      } else {
        index.pinnedBytes.addAndGet(-addedBytes);
      }
    }
    evictExcessEntries();
    return hasSpace;
  }

  void finishWrite(CacheKey key, long reservedBytes, boolean isPlanned, boolean isCommitted) {
    CompletableFuture<Boolean> write;
    synchronized (this) {
      if (isCommitted) {
        index.addEntry(key, reservedBytes);
      }
      index.usedBytes.addAndGet(-reservedBytes);
      index.pinnedBytes.addAndGet(isPlanned ? -reservedBytes : 0);
      write = pendingWrites.remove(key);
    }
    if (write != null) {
      write.complete(isCommitted);
    }
    evictExcessEntries();
  }

  /** {@code listener} closes the idle readers of a removed entry, which retain its disk space. */
  public void setRemovalListener(Consumer<CacheKey> listener) {
    removalListener = listener;
  }

  private void deleteEntryFile(CacheKey key) {
    removalListener.accept(key);
    deleteFile(directory.getEntryPath(key));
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

  private synchronized boolean forgetEntry(CacheKey key) {
    return index.removeEntry(key);
  }

  private boolean admitsKey(CacheKey key, EntryKind kind) {
    if (!isFull()) {
      return policy.isWorthStoring(key, kind, null);
    }
    Map.Entry<CacheKey, Long> victim = index.findVictim();
    if (victim == null) {
      return false;
    }
    if (policy.isWorthStoring(key, kind, victim.getKey())) {
      return true;
    }
    // An entry that once was hot must not block all admissions.
    var _ = index.touchEntry(victim.getKey());
    return false;
  }

  private void evictExcessEntries() {
    List<CacheKey> victims = new ArrayList<>();
    synchronized (this) {
      for (Map.Entry<CacheKey, Long> victim = index.findVictim();
          victim != null
              && (getUsedBytes() > capacityBytes || index.getEntryCount() > maxEntryCount);
          victim = index.findVictim()) {
        victims.add(victim.getKey());
        evictedBytes.add(victim.getValue());
        index.removeEntry(victim.getKey());
      }
    }
    victims.forEach(this::deleteEntryFile);
  }
}
