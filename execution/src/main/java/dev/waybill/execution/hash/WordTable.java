package dev.waybill.execution.hash;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.Arrays;

/**
 * Maps keys of {@code wordCount} 64-bit words to dense ids.
 *
 * <p>A slot holds an entry number (id + 1, or 0 if empty) and the keys are stored by entry, so
 * slots are small enough for a load factor of at most 1/4. A lookup checks the first slot of every
 * row in branch-free passes, whose cache misses overlap, and probes linearly for the remaining
 * rows. A direct table uses its one-word key as the slot index.
 */
final class WordTable {
  private static final int MIN_SLOT_BITS = 4;
  private static final int MAX_SLOT_BITS = 30;
  private static final int SLOTS_PER_KEY_BITS = 2;

  /** Clearing by key is cheaper than filling if there are this many slots per key. */
  private static final int SPARSE_SLOTS_PER_KEY = 64;

  private final int wordCount;
  private boolean isDirect;
  private int slotBits = MIN_SLOT_BITS;
  private int[] slots = new int[1 << MIN_SLOT_BITS];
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
    return (long) Integer.BYTES * slots.length + (long) Long.BYTES * keys.length;
  }

  /** Returns whether the slots suffice for {@code rowCount} more keys. */
  boolean hasCapacity(int rowCount) {
    int slotCount = 1 << slotBits;
    return isDirect
        || (keyCount <= slotCount >> SLOTS_PER_KEY_BITS && keyCount + rowCount <= slotCount / 2);
  }

  /** Copies word {@code wordIndex} of {@code count} consecutive keys to {@code target}. */
  void readWords(int wordIndex, int startId, int count, long[] target) {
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

  void rebuildSlots(boolean usesDirectIndex, int newSlotBits) {
    isDirect = usesDirectIndex;
    slotBits = newSlotBits;
    slots = new int[1 << newSlotBits];
    for (int entry = 1; entry <= keyCount; entry++) {
      slots[findSlot(getHomeSlot(entry), 0)] = entry;
    }
  }

  void reset() {
    if (keyCount < slots.length / SPARSE_SLOTS_PER_KEY) {
      for (int entry = 1; entry <= keyCount; entry++) {
        slots[findSlot(getHomeSlot(entry), entry)] = 0;
      }
    } else {
      Arrays.fill(slots, 0);
    }
    keyCount = 0;
  }

  /** Writes the id of each row to {@code ids}. Requires {@link #hasCapacity}. */
  void addKeys(WordBatch batch, int rowCount, int[] ids) {
    reserveKeys(rowCount);
    if (isDirect) {
      addDirectKeys(batch.words[0], rowCount, ids);
      return;
    }
    loadFirstEntries(batch, rowCount, ids);
    int pendingCount = selectPendingRows(batch, rowCount, ids, -1);
    if (wordCount == 1) {
      addSingleWordKeys(batch, pendingCount, ids);
    } else {
      probeMultiWordKeys(batch, pendingCount, ids, true);
    }
  }

  /** Writes the id of each row, or -1, to {@code ids}. Does not modify the table. */
  void findKeys(WordBatch batch, int rowCount, int[] ids) {
    if (isDirect) {
      findDirectKeys(batch.words[0], rowCount, ids);
      return;
    }
    loadFirstEntries(batch, rowCount, ids);
    int pendingCount = selectPendingRows(batch, rowCount, ids, 0);
    if (wordCount == 1) {
      for (int distance = 1; pendingCount > 0; distance++) {
        pendingCount = findSingleWordKeys(batch, pendingCount, distance, ids);
      }
    } else {
      probeMultiWordKeys(batch, pendingCount, ids, false);
    }
  }

  void reserveKeys(int rowCount) {
    long requiredLength = (keyCount + 1L + rowCount) * wordCount;
    if (requiredLength > keys.length) {
      if (requiredLength > 1 << (MAX_SLOT_BITS - 1)) {
        throw new WaybillException(
            ErrorCode.LIMIT_EXCEEDED, "A hash table cannot hold more than " + keyCount + " keys");
      }
      keys = Arrays.copyOf(keys, (int) Math.max(requiredLength, 2L * keys.length));
    }
  }

  private int getHomeSlot(int entry) {
    if (isDirect) {
      return (int) keys[entry];
    }
    long hash = Hashes.hashLong(keys[entry * wordCount]);
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      hash = Hashes.combineHash(hash, keys[entry * wordCount + wordIndex]);
    }
    return (int) (hash >>> -slotBits);
  }

  private int findSlot(int homeSlot, int entry) {
    int slot = homeSlot;
    while (slots[slot] != entry) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void addDirectKeys(long[] words, int rowCount, int[] ids) {
    if (findDirectKeys(words, rowCount, ids) >= 0) {
      return;
    }
    int[] entries = slots;
    int lastEntry = keyCount;
    for (int row = 0; row < rowCount; row++) {
      int slot = (int) words[row];
      int entry = entries[slot];
      int emptyMask = (entry - 1) >> 31;
      keys[lastEntry + 1] = slot;
      lastEntry -= emptyMask;
      entry |= lastEntry & emptyMask;
      entries[slot] = entry;
      ids[row] = entry - 1;
    }
    keyCount = lastEntry;
  }

  /** Returns a negative value if any key is absent. */
  private int findDirectKeys(long[] words, int rowCount, int[] ids) {
    int[] entries = slots;
    int idBits = 0;
    for (int row = 0; row < rowCount; row++) {
      int id = entries[(int) words[row] & (entries.length - 1)] - 1;
      ids[row] = id;
      idBits |= id;
    }
    return idBits;
  }

  private void loadFirstEntries(WordBatch batch, int rowCount, int[] ids) {
    hashWords(batch.words[0], rowCount, batch.hashes);
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      RowHasher.combineHashes(batch.hashes, batch.words[wordIndex], rowCount);
    }
    loadIds(slots, Long.SIZE - slotBits, batch.hashes, rowCount, ids);
  }

  private static void hashWords(long[] words, int rowCount, long[] hashes) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = Hashes.hashLong(words[row]);
    }
  }

  private static void loadIds(int[] slots, int shift, long[] hashes, int rowCount, int[] ids) {
    for (int row = 0; row < rowCount; row++) {
      ids[row] = slots[(int) (hashes[row] >>> shift) & (slots.length - 1)] - 1;
    }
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
    return selectMismatches(differences, ids, rowCount, emptyMask, batch.pendingRows);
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

  private static int selectMismatches(
      long[] differences, int[] ids, int rowCount, int emptyMask, int[] pendingRows) {
    int pendingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      pendingRows[pendingCount] = row;
      pendingCount += computePendingFlag(ids[row], differences[row], emptyMask);
    }
    return pendingCount;
  }

  /** Uses arithmetic because the JIT compiles a condition to a branch if its profile is biased. */
  private static int computePendingFlag(int id, long difference, int emptyMask) {
    int mismatchMask = (int) ((difference | -difference) >> 63);
    return ((id & emptyMask) | (~id & mismatchMask)) >>> 31;
  }

  private void addDifferences(
      int wordIndex, long[] words, int[] ids, int rowCount, long[] differences) {
    long[] storedKeys = keys;
    int stride = wordCount;
    for (int row = 0; row < rowCount; row++) {
      differences[row] |= storedKeys[(ids[row] + 1) * stride + wordIndex] ^ words[row];
    }
  }

  private void addSingleWordKeys(WordBatch batch, int pendingCount, int[] ids) {
    long[] words = batch.words[0];
    long[] hashes = batch.hashes;
    int[] pendingRows = batch.pendingRows;
    int[] entries = slots;
    long[] storedKeys = keys;
    int shift = Long.SIZE - slotBits;
    int lastEntry = keyCount;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      long word = words[row];
      int slot = (int) (hashes[row] >>> shift);
      int entry = entries[slot];
      while (entry != 0 && storedKeys[entry] != word) {
        slot = (slot + 1) & (entries.length - 1);
        entry = entries[slot];
      }
      if (entry == 0) {
        entry = ++lastEntry;
        entries[slot] = entry;
        storedKeys[entry] = word;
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
    int[] entries = slots;
    long[] storedKeys = keys;
    int shift = Long.SIZE - slotBits;
    int remainingCount = 0;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      int entry = entries[((int) (hashes[row] >>> shift) + distance) & (entries.length - 1)];
      ids[row] = entry - 1;
      pendingRows[remainingCount] = row;
      remainingCount += computePendingFlag(entry - 1, storedKeys[entry] ^ words[row], 0);
    }
    return remainingCount;
  }

  private void probeMultiWordKeys(WordBatch batch, int pendingCount, int[] ids, boolean addsKeys) {
    for (int index = 0; index < pendingCount; index++) {
      int row = batch.pendingRows[index];
      int slot = (int) (batch.hashes[row] >>> -slotBits);
      while (slots[slot] != 0 && !isEqual(slots[slot], batch.words, row)) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (addsKeys && slots[slot] == 0) {
        slots[slot] = ++keyCount;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
          keys[keyCount * wordCount + wordIndex] = batch.words[wordIndex][row];
        }
      }
      ids[row] = slots[slot] - 1;
    }
  }

  private boolean isEqual(int entry, long[][] words, int row) {
    int offset = entry * wordCount;
    long difference = (keys[offset] ^ words[0][row]) | (keys[offset + 1] ^ words[1][row]);
    for (int wordIndex = 2; wordIndex < wordCount; wordIndex++) {
      difference |= keys[offset + wordIndex] ^ words[wordIndex][row];
    }
    return difference == 0;
  }
}
