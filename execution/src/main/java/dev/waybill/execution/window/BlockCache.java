package dev.waybill.execution.window;

import java.util.Arrays;

/** Assigns blocks to a few slots, and replaces the least recently used one. */
final class BlockCache {
  static final int ABSENT = -1;

  private final int[] blockIndexes;
  private final long[] lastUseTimes;
  private long time;

  BlockCache(int slotCount) {
    blockIndexes = new int[slotCount];
    lastUseTimes = new long[slotCount];
    clear();
  }

  /** Empties the slots, which are then assigned in ascending order. */
  void clear() {
    Arrays.fill(blockIndexes, ABSENT);
    Arrays.fill(lastUseTimes, 0);
  }

  /** Returns the slot of a block, or {@link #ABSENT}. */
  int findSlot(int blockIndex) {
    for (int slot = 0; slot < blockIndexes.length; slot++) {
      if (blockIndexes[slot] == blockIndex) {
        lastUseTimes[slot] = ++time;
        return slot;
      }
    }
    return ABSENT;
  }

  /** Returns the slot into which the caller loads an absent block. */
  int assignSlot(int blockIndex) {
    int oldestSlot = 0;
    for (int slot = 1; slot < blockIndexes.length; slot++) {
      oldestSlot = lastUseTimes[slot] < lastUseTimes[oldestSlot] ? slot : oldestSlot;
    }
    blockIndexes[oldestSlot] = blockIndex;
    lastUseTimes[oldestSlot] = ++time;
    return oldestSlot;
  }
}
