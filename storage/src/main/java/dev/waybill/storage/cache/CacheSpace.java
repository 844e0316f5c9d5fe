package dev.waybill.storage.cache;

/** The disk space of a {@link ContentCache}, which it shares with other files. Thread-safe. */
@FunctionalInterface
public interface CacheSpace {
  /** Returns the space that all entries may use, given that they now use {@code usedBytes}. */
  long computeCapacity(long usedBytes);

  /** Returns the part of {@code capacityBytes} for pinned entries, if the store has the others. */
  default long computePreferredPinnedBytes(long capacityBytes) {
    return capacityBytes;
  }

  /**
   * Returns whether {@code addedBytes} of a pinned entry may be written. It may wait for space.
   *
   * @param pinnedBytes the size of all pinned entries, including {@code addedBytes}
   */
  default boolean awaitPinnedSpace(long addedBytes, long pinnedBytes) {
    return pinnedBytes <= computeCapacity(pinnedBytes);
  }
}
