package dev.waybill.storage.cache;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sizes, pins and eviction order of the entries of a {@link ContentCache}, whose methods of the
 * same names have the contracts. It accesses no file. Only the byte counts are thread-safe.
 */
final class EntryIndex {
  private static final int FILE_SYSTEM_BLOCK_BYTES = 4096;

  /** The cache adds the writes in progress. */
  final AtomicLong usedBytes = new AtomicLong();

  /** The part of {@link #usedBytes} in pinned entries and in the writes of planned entries. */
  final AtomicLong pinnedBytes = new AtomicLong();

  /** The file size of each unpinned entry, least recently used first. */
  private final LinkedHashMap<CacheKey, Long> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private final Map<CacheKey, Long> pinnedEntries = new HashMap<>();

  /** The entries that the store has too, and those of them that are pinned, in pinning order. */
  private final Set<CacheKey> storedKeys = new HashSet<>();

  private final SequencedSet<CacheKey> pinnedStoredKeys = new LinkedHashSet<>();

  private final Map<Integer, Long> pinnedBytesByTag = new HashMap<>();
  private Set<String> pinnedLayoutIds = Set.of();
  private long preferredPinnedBytes;

  int getEntryCount() {
    return entries.size() + pinnedEntries.size();
  }

  int getUnpinnedCount() {
    return entries.size();
  }

  boolean containsEntry(CacheKey key) {
    return entries.containsKey(key) || pinnedEntries.containsKey(key);
  }

  /** Makes an entry the most recently used. Returns its file size, or null if it is absent. */
  @Nullable Long touchEntry(CacheKey key) {
    return pinnedEntries.getOrDefault(key, entries.get(key));
  }

  /** Returns the unpinned entry that is evicted next, with its file size. */
  Map.@Nullable Entry<CacheKey, Long> findVictim() {
    return entries.firstEntry();
  }

  Map<CacheKey, Long> copyEntrySizes() {
    Map<CacheKey, Long> sizes = new HashMap<>(entries);
    sizes.putAll(pinnedEntries);
    return sizes;
  }

  Map<String, Long> getPinnedBytesByLayout() {
    return Maps.toMap(
        pinnedLayoutIds, id -> pinnedBytesByTag.getOrDefault(CacheKey.computeLayoutTag(id), 0L));
  }

  /** The entry is pinned if its layout is. */
  void addEntry(CacheKey key, long fileSize) {
    addEntry(key, fileSize, /* allowsPinning= */ true);
  }

  /** Returns whether the entry existed. */
  boolean removeEntry(CacheKey key) {
    storedKeys.remove(key);
    return detachEntry(key);
  }

  void pinLayouts(Set<String> layoutIds) {
    pinnedLayoutIds = Set.copyOf(layoutIds);
    Set<Integer> tags =
        layoutIds.stream().map(CacheKey::computeLayoutTag).collect(Collectors.toSet());
    Map<CacheKey, Long> movedEntries = new HashMap<>();
    movedEntries.putAll(
        Maps.filterKeys(
            entries,
            key ->
                tags.contains(key.getLayoutTag())
                    && !pinnedBytesByTag.containsKey(key.getLayoutTag())));
    movedEntries.putAll(Maps.filterKeys(pinnedEntries, key -> !tags.contains(key.getLayoutTag())));
    movedEntries.keySet().forEach(this::detachEntry);
    pinnedBytesByTag.keySet().retainAll(tags);
    tags.forEach(tag -> pinnedBytesByTag.putIfAbsent(tag, 0L));
    movedEntries.forEach((key, fileSize) -> {
      addEntry(key, fileSize);
      if (!tags.contains(key.getLayoutTag())) {
        entries.putFirst(key, fileSize);
      }
    });
  }

  void setPinned(CacheKey key, boolean isPinned) {
    Long fileSize = (isPinned ? entries : pinnedEntries).get(key);
    if (fileSize != null
        && !(isPinned
            && storedKeys.contains(key)
            && pinnedBytes.get() + fileSize > preferredPinnedBytes)) {
      detachEntry(key);
      addEntry(key, fileSize, isPinned);
    }
  }

  void pinOnly(String layoutId, Set<CacheKey> keys) {
    int tag = CacheKey.computeLayoutTag(layoutId);
    pinnedEntries.keySet().stream()
        .filter(key -> key.getLayoutTag() == tag && !keys.contains(key))
        .toList()
        .forEach(key -> setPinned(key, false));
    keys.forEach(key -> setPinned(key, true));
  }

  void markStored(CacheKey key) {
    if (containsEntry(key)) {
      storedKeys.add(key);
      if (pinnedEntries.containsKey(key)) {
        pinnedStoredKeys.add(key);
      }
    }
  }

  void setPreferredPinnedBytes(long byteCount) {
    preferredPinnedBytes = byteCount;
    unpinStoredEntries(0);
  }

  /** Unpins entries that the store has, until {@code addedBytes} more fit in the preferred size. */
  void unpinStoredEntries(long addedBytes) {
    while (!pinnedStoredKeys.isEmpty() && pinnedBytes.get() + addedBytes > preferredPinnedBytes) {
      setPinned(pinnedStoredKeys.getLast(), false);
    }
  }

  private void addEntry(CacheKey key, long fileSize, boolean allowsPinning) {
    boolean isPinned = allowsPinning && pinnedBytesByTag.containsKey(key.getLayoutTag());
    (isPinned ? pinnedEntries : entries).put(key.withSourceUri(""), fileSize);
    chargeEntry(key, getDiskBytes(fileSize), isPinned);
    if (isPinned && storedKeys.contains(key)) {
      pinnedStoredKeys.add(key);
    }
  }

  /** Like {@link #removeEntry}, but remembers whether the store has the entry. */
  private boolean detachEntry(CacheKey key) {
    pinnedStoredKeys.remove(key);
    boolean isPinned = pinnedEntries.containsKey(key);
    Long fileSize = (isPinned ? pinnedEntries : entries).remove(key);
    if (fileSize != null) {
      chargeEntry(key, -getDiskBytes(fileSize), isPinned);
    }
    return fileSize != null;
  }

  private void chargeEntry(CacheKey key, long deltaBytes, boolean isPinned) {
    usedBytes.addAndGet(deltaBytes);
    if (isPinned) {
      pinnedBytes.addAndGet(deltaBytes);
      pinnedBytesByTag.merge(key.getLayoutTag(), deltaBytes, Long::sum);
    }
  }

  private static long getDiskBytes(long fileSize) {
    return Math.ceilDiv(fileSize, FILE_SYSTEM_BLOCK_BYTES) * FILE_SYSTEM_BLOCK_BYTES;
  }
}
