package dev.waybill.execution.hash;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.math.Hashes;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.VectorBuilder;
import java.util.Arrays;

/**
 * Maps keys of {@code wordCount} 64-bit words to dense ids.
 *
 * <p>A slot holds an entry number (id + 1, or 0 if empty) and the keys are stored by entry, so
 * slots are small enough for a load factor of at most 1/4. A lookup checks the first slot of every
 * row in short branch-free loops, whose cache misses overlap, and probes linearly for the remaining
 * rows. A direct table uses its one-word key as the slot index.
 */
final class WordTable {
  private static final int MIN_SLOT_BITS = 4;
  private static final int MAX_SLOT_BITS = 30;
  private static final int SLOTS_PER_KEY_BITS = 2;

  /** Clearing by key is cheaper than filling if there are this many slots per key. */
  private static final int SPARSE_SLOTS_PER_KEY = 128;

  private static final int REBUILD_BATCH_SIZE = 512;

  private final int wordCount;
  private boolean isDirect;

  /** The right shift from a hash, or from a direct key, to its first slot. */
  private int shift = Long.SIZE - MIN_SLOT_BITS;

  private SlotArray slots = new SlotArray(MIN_SLOT_BITS, 0);
  private long[] keys;
  private int keyCount;

  WordTable(int wordCount) {
    this.wordCount = wordCount;
    this.keys = new long[wordCount];
  }

  /** Returns the base-2 logarithm of the slot count that hashing {@code keyCount} keys requires. */
  static int computeSlotBits(int keyCount) {
    int keyBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, keyCount) - 1);
    return Math.clamp(keyBits + SLOTS_PER_KEY_BITS, MIN_SLOT_BITS, MAX_SLOT_BITS);
  }

  int getKeyCount() {
    return keyCount;
  }

  long getRetainedBytes() {
    return slots.getRetainedBytes() + (long) Long.BYTES * keys.length;
  }

  /** Returns whether the slots suffice for {@code rowCount} more keys. */
  boolean hasCapacity(int rowCount) {
    int slotCount = slots.getSlotCount();
    return isDirect
        || (keyCount <= slotCount >> SLOTS_PER_KEY_BITS && keyCount + rowCount <= slotCount / 2);
  }

  void reserveKeys(int rowCount) {
    long requiredLength = (keyCount + 1L + rowCount) * wordCount;
    if (requiredLength > keys.length) {
      if (requiredLength > 1 << (MAX_SLOT_BITS - SLOTS_PER_KEY_BITS)) {
        throw new WaybillException(
            ErrorCode.LIMIT_EXCEEDED, "A hash table cannot hold more than " + keyCount + " keys");
      }
      keys = Arrays.copyOf(keys, VectorBuilder.growLength(keys.length, requiredLength));
    }
  }

  /** Copies word {@code wordIndex} of {@code count} consecutive keys to {@code target}. */
  void readWords(int wordIndex, int startId, int count, long[] target) {
    if (wordCount == 1) {
      System.arraycopy(keys, startId + 1, target, 0, count);
      return;
    }
    int offset = (startId + 1) * wordCount + wordIndex;
    for (int index = 0; index < count; index++) {
      target[index] = keys[offset + index * wordCount];
    }
  }

  /** Stores keys that are known to be distinct. A call of {@link #rebuildSlots} must follow. */
  void appendKeys(WordBatch batch, int rowCount) {
    reserveKeys(rowCount);
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      long[] words = batch.words[wordIndex];
      int offset = (keyCount + 1) * wordCount + wordIndex;
      for (int row = 0; row < rowCount; row++) {
        keys[offset + row * wordCount] = words[row];
      }
    }
    keyCount += rowCount;
  }

  void rebuildSlots(boolean usesDirectIndex, int slotBits) {
    isDirect = usesDirectIndex;
    shift = isDirect ? 0 : Long.SIZE - slotBits;
    slots = new SlotArray(slotBits, keyCount);
    long[] hashes = new long[Math.min(keyCount, REBUILD_BATCH_SIZE)];
    int[] prefetchedIds = new int[hashes.length];
    for (int startId = 0; startId < keyCount; startId += hashes.length) {
      indexKeys(startId, Math.min(hashes.length, keyCount - startId), hashes, prefetchedIds);
    }
  }

  void reset() {
    if (keyCount < slots.getSlotCount() / SPARSE_SLOTS_PER_KEY) {
      for (int entry = 1; entry <= keyCount; entry++) {
        replaceEntry(hashEntry(entry), entry, 0);
      }
    } else {
      slots.clear();
    }
    keyCount = 0;
  }

  /** Writes the id of each row to {@code ids}. Requires {@link #hasCapacity}. */
  void addKeys(WordBatch batch, int rowCount, int[] ids) {
    reserveKeys(rowCount);
    slots.reserveEntries(keyCount + rowCount);
    loadFirstIds(batch, rowCount, ids);
    if (isDirect) {
      if (KeyTable.containsAbsentKey(ids, rowCount)) {
        addDirectKeys(batch, selectAbsentKeys(ids, rowCount, batch.pendingRows), ids);
      }
      return;
    }
    int pendingCount = selectPendingRows(batch, rowCount, ids, -1);
    if (wordCount == 1) {
      addSingleWordKeys(batch, pendingCount, ids);
    } else {
      probeMultiWordKeys(batch, pendingCount, ids, true);
    }
  }

  /** Writes the id of each row, or -1, to {@code ids}. Does not modify the table. */
  void findKeys(WordBatch batch, int rowCount, int[] ids) {
    loadFirstIds(batch, rowCount, ids);
    if (isDirect) {
      return;
    }
    int pendingCount = selectPendingRows(batch, rowCount, ids, 0);
    if (wordCount == 1) {
      for (int distance = 1; pendingCount > 0; distance++) {
        pendingCount = findSingleWordKeys(batch, pendingCount, distance, ids);
      }
    } else {
      probeMultiWordKeys(batch, pendingCount, ids, false);
    }
  }

  private void indexKeys(int startId, int count, long[] hashes, int[] prefetchedIds) {
    for (int index = 0; index < count; index++) {
      hashes[index] = hashEntry(startId + index + 1);
    }
    slots.loadIds(hashes, shift, count, prefetchedIds);
    for (int index = 0; index < count; index++) {
      replaceEntry(hashes[index], 0, startId + index + 1);
    }
  }

  private long hashEntry(int entry) {
    if (isDirect) {
      return keys[entry];
    }
    long hash = Hashes.hashLong(keys[entry * wordCount]);
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      hash = Hashes.combineHash(hash, keys[entry * wordCount + wordIndex]);
    }
    return hash;
  }

  private void replaceEntry(long hash, int oldEntry, int newEntry) {
    int slot = (int) (hash >>> shift);
    while (slots.getEntry(slot) != oldEntry) {
      slot = getNextSlot(slot);
    }
    slots.setEntry(slot, newEntry);
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (slots.getSlotCount() - 1);
  }

  private static int selectAbsentKeys(int[] ids, int rowCount, int[] pendingRows) {
    int pendingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      pendingRows[pendingCount] = row;
      pendingCount += ids[row] >>> 31;
    }
    return pendingCount;
  }

  private void addDirectKeys(WordBatch batch, int pendingCount, int[] ids) {
    long[] words = batch.words[0];
    int[] pendingRows = batch.pendingRows;
    int lastEntry = keyCount;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      int slot = (int) words[row];
      int entry = slots.getEntry(slot);
      int emptyMask = (entry - 1) >> 31;
      keys[lastEntry + 1] = slot;
      lastEntry -= emptyMask;
      entry |= lastEntry & emptyMask;
      slots.setEntry(slot, entry);
      ids[row] = entry - 1;
    }
    keyCount = lastEntry;
  }

  private void loadFirstIds(WordBatch batch, int rowCount, int[] ids) {
    if (!isDirect) {
      Hashes.hashLongs(batch.words[0], rowCount, batch.hashes);
      for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
        RowHasher.combineHashes(batch.hashes, batch.words[wordIndex], rowCount);
      }
    }
    slots.loadIds(isDirect ? batch.words[0] : batch.hashes, shift, rowCount, ids);
  }

  /**
   * Collects the rows whose first slot holds another key and, if {@code emptyMask} is -1, those
   * whose first slot is empty.
   */
  private int selectPendingRows(WordBatch batch, int rowCount, int[] ids, int emptyMask) {
    long[] differences = batch.differences;
    if (wordCount == 1) {
      compareOneWord(keys, batch.words[0], ids, rowCount, differences);
    } else {
      compareTwoWords(batch.words[0], batch.words[1], ids, rowCount, differences);
    }
    for (int wordIndex = 2; wordIndex < wordCount; wordIndex++) {
      addDifferences(wordIndex, batch.words[wordIndex], ids, rowCount, differences);
    }
    flagPendingRows(differences, ids, rowCount, emptyMask, batch.pendingRows);
    return Selections.selectFlaggedRows(batch.pendingRows, rowCount);
  }

  private static void compareOneWord(
      long[] keys, long[] words, int[] ids, int rowCount, long[] differences) {
    for (int row = 0; row < rowCount; row++) {
      differences[row] = keys[ids[row] + 1] ^ words[row];
    }
  }

  private void compareTwoWords(
      long[] firstWords, long[] secondWords, int[] ids, int rowCount, long[] differences) {
    long[] storedKeys = keys;
    int stride = wordCount;
    for (int row = 0; row < rowCount; row++) {
      int offset = (ids[row] + 1) * stride;
      differences[row] =
          (storedKeys[offset] ^ firstWords[row]) | (storedKeys[offset + 1] ^ secondWords[row]);
    }
  }

  private void addDifferences(
      int wordIndex, long[] words, int[] ids, int rowCount, long[] differences) {
    long[] storedKeys = keys;
    int stride = wordCount;
    for (int row = 0; row < rowCount; row++) {
      differences[row] |= storedKeys[(ids[row] + 1) * stride + wordIndex] ^ words[row];
    }
  }

  private static void flagPendingRows(
      long[] differences, int[] ids, int rowCount, int emptyMask, int[] flags) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = computePendingFlag(ids[row], differences[row], emptyMask);
    }
  }

  /** Uses arithmetic because the JIT compiles a condition to a branch if its profile is biased. */
  private static int computePendingFlag(int id, long difference, int emptyMask) {
    int mismatchMask = (int) ((difference | -difference) >> 63);
    return ((id & emptyMask) | (~id & mismatchMask)) >>> 31;
  }

  private void addSingleWordKeys(WordBatch batch, int pendingCount, int[] ids) {
    long[] words = batch.words[0];
    long[] hashes = batch.hashes;
    int[] pendingRows = batch.pendingRows;
    int lastEntry = keyCount;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long word = words[row];
      int slot = (int) (hashes[row] >>> shift);
      int entry = slots.getEntry(slot);
      while (entry != 0 && keys[entry] != word) {
        slot = getNextSlot(slot);
        entry = slots.getEntry(slot);
      }
      if (entry == 0) {
        entry = ++lastEntry;
        slots.setEntry(slot, entry);
        keys[entry] = word;
      }
      ids[row] = entry - 1;
    }
    keyCount = lastEntry;
  }

  /**
   * Checks the slot at {@code distance} from each pending row's first, and returns how many remain.
   */
  private int findSingleWordKeys(WordBatch batch, int pendingCount, int distance, int[] ids) {
    long[] words = batch.words[0];
    long[] hashes = batch.hashes;
    int[] pendingRows = batch.pendingRows;
    int remainingCount = 0;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      int entry = slots.getEntry((int) (hashes[row] >>> shift) + distance);
      ids[row] = entry - 1;
      pendingRows[remainingCount] = row;
      remainingCount += computePendingFlag(entry - 1, keys[entry] ^ words[row], 0);
    }
    return remainingCount;
  }

  private void probeMultiWordKeys(WordBatch batch, int pendingCount, int[] ids, boolean addsKeys) {
    long[] firstWords = batch.words[0];
    long[] secondWords = batch.words[1];
    for (int index = 0; index < pendingCount; index++) {
      int row = batch.pendingRows[index];
      int slot = (int) (batch.hashes[row] >>> shift);
      int entry = slots.getEntry(slot);
      while (entry != 0
          && (keys[entry * wordCount] != firstWords[row]
              || keys[entry * wordCount + 1] != secondWords[row]
              || !hasEqualFurtherWords(entry, batch.words, row))) {
        slot = getNextSlot(slot);
        entry = slots.getEntry(slot);
      }
      if (addsKeys && entry == 0) {
        entry = ++keyCount;
        slots.setEntry(slot, entry);
        keys[entry * wordCount] = firstWords[row];
        keys[entry * wordCount + 1] = secondWords[row];
        for (int wordIndex = 2; wordIndex < wordCount; wordIndex++) {
          keys[entry * wordCount + wordIndex] = batch.words[wordIndex][row];
        }
      }
      ids[row] = entry - 1;
    }
  }

  private boolean hasEqualFurtherWords(int entry, long[][] words, int row) {
    for (int wordIndex = 2; wordIndex < wordCount; wordIndex++) {
      if (keys[entry * wordCount + wordIndex] != words[wordIndex][row]) {
        return false;
      }
    }
    return true;
  }
}
