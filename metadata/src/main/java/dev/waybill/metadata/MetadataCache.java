package dev.waybill.metadata;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A worker's newest version of each location table, and the interned directory entries that tables
 * have referenced. Only {@link #findTable} is thread-safe.
 */
public final class MetadataCache {
  private final Map<StageId, LocationTable> tables = new ConcurrentHashMap<>();
  private final Map<Integer, WorkerEntry> entries = new HashMap<>();
  private long directoryVersion;

  /** Stores {@code table} unless the same or a newer version is present. */
  public void putTable(LocationTable table) {
    if (findTable(table.getShuffleId(), table.getVersion()) == null) {
      tables.put(table.getShuffleId(), table);
    }
  }

  /** Applies {@code delta} if its base is present. Otherwise the next lookup misses. */
  public void applyDelta(LocationDelta delta) {
    LocationTable base = tables.get(delta.shuffleId());
    if (base != null && base.getVersion() == delta.baseVersion()) {
      putTable(base.applyDelta(delta));
    }
  }

  public @Nullable LocationTable findTable(StageId shuffleId, int minimumVersion) {
    LocationTable table = tables.get(shuffleId);
    return table != null && table.getVersion() >= minimumVersion ? table : null;
  }

  public void removeAllTables() {
    tables.clear();
  }

  public void removeTable(StageId shuffleId) {
    tables.remove(shuffleId);
  }

  public @Nullable WorkerEntry findEntry(int workerId) {
    return entries.get(workerId);
  }

  /** Returns the shared instance that equals {@code entry}. */
  public WorkerEntry internEntry(WorkerEntry entry) {
    if (entry.isStoreHolder()) {
      // No directory update would ever remove it.
      return entry;
    }
    WorkerEntry interned = entries.computeIfAbsent(entry.workerId(), _ -> entry);
    if (!interned.equals(entry)) {
      throw new IllegalArgumentException(
          "One workerId names both %s and %s".formatted(interned, entry));
    }
    return interned;
  }

  /** Drops and returns the cached entries that {@code update} shows to be removed. */
  public List<WorkerEntry> applyUpdate(DirectoryUpdate update) {
    if (update.version() <= directoryVersion) {
      return List.of();
    }
    directoryVersion = update.version();
    Set<Integer> listedIds = new HashSet<>(update.workerIds());
    List<WorkerEntry> removedEntries =
        entries.values().stream()
            .filter(entry -> listedIds.contains(entry.workerId()) != update.isSnapshot())
            .toList();
    removedEntries.forEach(entry -> entries.remove(entry.workerId()));
    return removedEntries;
  }

  public long getDirectoryVersion() {
    return directoryVersion;
  }
}
