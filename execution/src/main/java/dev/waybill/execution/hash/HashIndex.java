package dev.waybill.execution.hash;

import dev.waybill.common.vector.Selections;
import java.util.Arrays;

/**
 * Indexes keys by linear probing.
 *
 * <p>An occupied slot holds the sign bit, further bits of the key's hash, which together are its
 * tag, and the id in the bits of the slot mask. An empty slot is 0. Probing compares only tags, so
 * it is the same for all key widths, and never reads the store for an absent key. One loop then
 * verifies the whole batch against the store. False matches, which are rare, are probed again with
 * key comparisons.
 *
 * <p>A mispredicted branch costs more than a whole lookup, so a search probes in rounds of short
 * loops without branches, whose cache misses overlap. An insertion is one loop
 * (journal/key-table.md).
 */
final class HashIndex implements KeyIndex {
  private static final int MIN_SLOT_COUNT = 16;

  /** An index with more slots leaves the cache, so it accepts more collisions to be smaller. */
  private static final int MAX_SPARSE_SLOT_COUNT = 1 << 18;

  private static final int SPARSE_SLOTS_PER_KEY = 4;
  private static final int DENSE_SLOTS_PER_KEY = 2;

  /** {@link #reset} shrinks an index that has this many times the slots that it required. */
  private static final int MAX_OVERSIZE_FACTOR = 8;

  private static final int REBUILD_BATCH_SIZE = 512;

  /** In a larger index, a loop that only loads the slots first overlaps more cache misses. */
  private static final int MIN_PREFETCHED_SLOT_COUNT = 1 << 17;

  private static final int MIN_ROWS_PER_RARE_KEY = 4;

  private final KeyStore store;
  private int[] slots = new int[0];

  /** The most slots that any batch has required since the last reset. */
  private int requiredSlotCount;

  /** Whether most rows of the last batch had a key, which a vectorized first probe finds faster. */
  private boolean areNewKeysRare;

  /** Indexes the keys of {@code store}. */
  HashIndex(KeyStore store) {
    this.store = store;
    reserveSlots(0);
  }

  @Override
  public int addKeys(WordBatch batch, int rowCount, int[] ids) {
    reserveSlots(rowCount);
    int keyCount = store.getKeyCount();
    int[] rows = Selections.getAllRows();
    int claimingCount = rowCount;
    if (areNewKeysRare) {
      loadFirstIds(batch, rowCount, ids);
      claimingCount = batch.selectAbsentRows(ids, rowCount);
      rows = batch.selectedRows;
    } else {
      batch.computeHashes(store.getWordCount(), rowCount);
      if (slots.length >= MIN_PREFETCHED_SLOT_COUNT) {
        loadSlots(slots, batch.hashes, rowCount, ids);
      }
    }
    int newCount =
        claimSlots(slots, batch.hashes, rows, claimingCount, keyCount, ids, batch.selectedRows);
    areNewKeysRare = newCount < rowCount / MIN_ROWS_PER_RARE_KEY;
    store.appendRows(batch, batch.selectedRows, 0, newCount);
    if (newCount < rowCount && !verifyIds(batch, rowCount, ids)) {
      // Ids follow the row order, so a new key with a false match requires repeating the batch.
      for (int index = 0; index < newCount; index++) {
        int hash = batch.hashes[batch.selectedRows[index]];
        slots[findSlot(hash, getTag(hash) | (keyCount + index))] = 0;
      }
      store.truncateKeys(keyCount);
      addComparedKeys(batch, rowCount, ids);
    }
    return store.getKeyCount() - keyCount;
  }

  @Override
  public void findKeys(WordBatch batch, int rowCount, int[] ids) {
    loadFirstIds(batch, rowCount, ids);
    int pendingCount = Selections.selectFlaggedRows(batch.selectedRows, rowCount);
    for (int distance = 1; pendingCount > 0; distance++) {
      findTags(batch, pendingCount, distance, ids);
      pendingCount = retainCollisions(ids, batch.selectedRows, pendingCount);
    }
    verifyIds(batch, rowCount, ids);
  }

  @Override
  public void reset() {
    if (store.getKeyCount() == 0) {
      return;
    }
    if (requiredSlotCount <= slots.length / MAX_OVERSIZE_FACTOR) {
      slots = new int[requiredSlotCount];
    } else {
      Arrays.fill(slots, 0);
    }
    requiredSlotCount = MIN_SLOT_COUNT;
    store.truncateKeys(0);
  }

  @Override
  public long getRetainedBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  /** Grows the index for its stored keys, and so that {@code rowCount} new keys cannot fill it. */
  private void reserveSlots(int rowCount) {
    int keyCount = store.getKeyCount();
    int slotCount =
        Math.max(
            Math.clamp(
                SPARSE_SLOTS_PER_KEY * (long) keyCount, MIN_SLOT_COUNT, MAX_SPARSE_SLOT_COUNT),
            DENSE_SLOTS_PER_KEY * (keyCount + rowCount));
    requiredSlotCount = Math.max(requiredSlotCount, 2 * Integer.highestOneBit(slotCount - 1));
    if (requiredSlotCount > slots.length) {
      slots = new int[requiredSlotCount];
      indexStoredKeys();
    }
  }

  private void indexStoredKeys() {
    var batch = new WordBatch();
    for (int startId = 0; startId < store.getKeyCount(); startId += REBUILD_BATCH_SIZE) {
      int count = Math.min(REBUILD_BATCH_SIZE, store.getKeyCount() - startId);
      batch.ensureCapacity(store.getWordCount(), count);
      for (int wordIndex = 0; wordIndex < store.getWordCount(); wordIndex++) {
        store.readWords(wordIndex, startId, count, batch.allocateWords(wordIndex));
      }
      batch.computeHashes(store.getWordCount(), count);
      loadSlots(slots, batch.hashes, count, batch.selectedRows);
      for (int index = 0; index < count; index++) {
        int hash = batch.hashes[index];
        slots[findSlot(hash, 0)] = getTag(hash) | (startId + index);
      }
    }
  }

  private int getTag(int hash) {
    return hash & -slots.length;
  }

  /** Returns the first slot in the probe sequence of {@code hash} that equals {@code entry}. */
  private int findSlot(int hash, int entry) {
    int slot = hash & (slots.length - 1);
    while (slots[slot] != entry) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  /**
   * Writes the id in each row's first slot, or -1 if the tag differs, to {@code ids}. Sets {@code
   * batch.selectedRows[row]} to 1 if that slot is occupied with another tag, and otherwise to 0.
   */
  private void loadFirstIds(WordBatch batch, int rowCount, int[] ids) {
    batch.computeHashes(store.getWordCount(), rowCount);
    loadSlots(slots, batch.hashes, rowCount, ids);
    compareTags(batch.hashes, slots.length - 1, rowCount, ids, batch.selectedRows);
  }

  private static void loadSlots(int[] slots, int[] hashes, int rowCount, int[] entries) {
    for (int row = 0; row < rowCount; row++) {
      entries[row] = slots[hashes[row] & (slots.length - 1)];
    }
  }

  private static void compareTags(int[] hashes, int mask, int rowCount, int[] ids, int[] flags) {
    for (int row = 0; row < rowCount; row++) {
      int entry = ids[row];
      int difference = (entry ^ hashes[row]) & ~mask;
      int mismatchMask = (difference | -difference) >> 31;
      ids[row] = (entry & mask) | mismatchMask;
      flags[row] = (mismatchMask & entry) >>> 31;
    }
  }

  /**
   * Finds or claims a slot for the tag of each of {@code rows[0, count)}, and sets its id. Writes
   * the rows that claimed one to {@code newRows}, which may be {@code rows}, and returns their
   * count. Only a collision takes a branch.
   */
  private static int claimSlots(
      int[] slots, int[] hashes, int[] rows, int count, int firstId, int[] ids, int[] newRows) {
    int mask = slots.length - 1;
    int newCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int hash = hashes[row];
      int slot = hash & mask;
      int entry = slots[slot];
      while (((entry ^ hash) & ~mask & (entry >> 31)) != 0) {
        slot = (slot + 1) & mask;
        entry = slots[slot];
      }
      int emptyMask = ~entry >> 31;
      entry |= ((hash & ~mask) | (firstId + newCount)) & emptyMask;
      slots[slot] = entry;
      ids[row] = entry & mask;
      newRows[newCount] = row;
      newCount -= emptyMask;
    }
    return newCount;
  }

  /** Keeps the {@code indexes} whose id has bits of another tag, and returns their count. */
  private int retainCollisions(int[] ids, int[] indexes, int count) {
    int mask = slots.length - 1;
    int retainedCount = 0;
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      indexes[retainedCount] = index;
      retainedCount += (mask - ids[index]) >>> 31;
    }
    return retainedCount;
  }

  /**
   * Sets the id of each selected row from the slot at {@code distance} from its first. The id
   * exceeds the slot mask if that slot holds another tag.
   */
  private void findTags(WordBatch batch, int selectedCount, int distance, int[] ids) {
    for (int index = 0; index < selectedCount; index++) {
      int row = batch.selectedRows[index];
      int hash = batch.hashes[row];
      int entry = slots[(hash + distance) & (slots.length - 1)];
      ids[row] = (entry ^ getTag(hash)) | (~entry >> 31);
    }
  }

  /** Corrects the ids of false matches, and returns whether all of their keys are present. */
  private boolean verifyIds(WordBatch batch, int rowCount, int[] ids) {
    if (store.matchesKeys(ids, batch, rowCount)) {
      return true;
    }
    boolean areKeysPresent = true;
    for (int row = 0; row < rowCount; row++) {
      if (ids[row] != KeyTable.ABSENT && !store.matchesKey(ids[row], batch, row)) {
        int entry = slots[findKeySlot(batch, row)];
        ids[row] = entry == 0 ? KeyTable.ABSENT : entry & (slots.length - 1);
        areKeysPresent &= entry != 0;
      }
    }
    return areKeysPresent;
  }

  /** Adds the rows whose id is not that of a stored key, and selects those with a new key. */
  private void addComparedKeys(WordBatch batch, int rowCount, int[] ids) {
    int keyCount = store.getKeyCount();
    for (int row = 0; row < rowCount; row++) {
      if (Integer.compareUnsigned(ids[row], keyCount) >= 0) {
        int slot = findKeySlot(batch, row);
        if (slots[slot] == 0) {
          slots[slot] = getTag(batch.hashes[row]) | store.getKeyCount();
          batch.selectedRows[store.getKeyCount() - keyCount] = row;
          store.appendRows(batch, Selections.getAllRows(), row, 1);
        }
        ids[row] = slots[slot] & (slots.length - 1);
      }
    }
  }

  /** Returns the slot of the key of {@code row}, or the empty slot that ends its probe sequence. */
  private int findKeySlot(WordBatch batch, int row) {
    int mask = slots.length - 1;
    int tag = getTag(batch.hashes[row]);
    int slot = batch.hashes[row] & mask;
    while (slots[slot] != 0
        && (getTag(slots[slot]) != tag || !store.matchesKey(slots[slot] & mask, batch, row))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
