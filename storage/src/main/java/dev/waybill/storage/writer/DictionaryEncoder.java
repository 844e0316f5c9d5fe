package dev.waybill.storage.writer;

import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import java.util.Arrays;

/** Assigns dense ids to the distinct PLAIN values of one column chunk. */
final class DictionaryEncoder {
  private static final int MAX_ENTRY_COUNT = 16 << 10;
  private static final int MAX_DICTIONARY_BYTES = 512 << 10;

  /** A dictionary is abandoned if nearly all of its first values, this many, are distinct. */
  private static final int TRIAL_VALUE_COUNT = 2048;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int valueWidth;
  private ByteOutput entries = new ByteOutput();
  private int[] entryOffsets = new int[17];

  /** The bits of each entry of up to 8 bytes, or the hash of a longer entry. */
  private long[] entryKeys = new long[16];

  /** An open-addressing table of ids plus one. */
  private short[] slots = new short[64];

  private int entryCount;
  private long valueCount;

  DictionaryEncoder(int valueWidth) {
    this.valueWidth = valueWidth;
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns the body of the dictionary page. */
  ByteOutput getEntries() {
    return entries;
  }

  long getRetainedBytes() {
    return entries.getArray().length
        + (long) (Long.BYTES + Integer.BYTES) * entryKeys.length
        + (long) Short.BYTES * slots.length;
  }

  /** Ends the encoding: {@link #tryEncodeValues} must not be called afterwards. */
  void releaseLookupTable() {
    entryOffsets = new int[0];
    entryKeys = new long[0];
    slots = new short[0];
  }

  /** Discards the entries of a dictionary that no page uses. */
  void releaseEntries() {
    entries = new ByteOutput();
    entryCount = 0;
  }

  /** Stores the ids of the {@code count} values, or returns false if too many are distinct. */
  boolean tryEncodeValues(ByteOutput values, int count, int[] ids) {
    byte[] data = values.reserveBytes(Long.BYTES);
    int start = 0;
    for (int index = 0; index < count; index++) {
      int end =
          start + (valueWidth > 0 ? valueWidth : Integer.BYTES + LittleEndian.getInt(data, start));
      ids[index] = findOrAddEntry(data, start, end);
      start = end;
      if (ids[index] < 0
          || (++valueCount == TRIAL_VALUE_COUNT && entryCount > 0.93 * TRIAL_VALUE_COUNT)) {
        return false;
      }
    }
    return entryCount <= 0.75 * (double) valueCount;
  }

  /** Returns the id of a value, or -1 if the dictionary is full. */
  private int findOrAddEntry(byte[] data, int start, int end) {
    long key = computeKey(data, start, end);
    boolean isKeyExact = valueWidth > 0 && valueWidth <= Long.BYTES;
    int slot = getFirstSlot(key);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int id = slots[slot] - 1;
      if (entryKeys[id] == key && (isKeyExact || matchesEntry(data, start, end, id))) {
        return id;
      }
    }
    if (entryCount == MAX_ENTRY_COUNT || end - start > MAX_DICTIONARY_BYTES - entries.getSize()) {
      return -1;
    }
    if (entryCount == entryKeys.length) {
      growTable();
      return findOrAddEntry(data, start, end);
    }
    entries.writeBytes(data, start, end - start);
    entryKeys[entryCount++] = key;
    entryOffsets[entryCount] = entries.getSize();
    slots[slot] = (short) entryCount;
    return entryCount - 1;
  }

  /** Requires equal keys. Of a value of two words, the key and the first word imply the second. */
  private boolean matchesEntry(byte[] data, int start, int end, int id) {
    int length = end - start;
    int entryStart = entryOffsets[id];
    if (length != entryOffsets[id + 1] - entryStart) {
      return false;
    }
    if (length > 2 * Long.BYTES) {
      return Arrays.equals(data, start, end, entries.getArray(), entryStart, entryStart + length);
    }
    return length <= Long.BYTES
        || LittleEndian.getLong(data, start)
            == LittleEndian.getLong(entries.getArray(), entryStart);
  }

  private void growTable() {
    entryKeys = Arrays.copyOf(entryKeys, 4 * entryKeys.length);
    entryOffsets = Arrays.copyOf(entryOffsets, entryKeys.length + 1);
    slots = new short[4 * entryKeys.length];
    for (int id = 0; id < entryCount; id++) {
      int slot = getFirstSlot(entryKeys[id]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = (short) (id + 1);
    }
  }

  private int getFirstSlot(long key) {
    return (int) ((key * HASH_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  static long computeKey(byte[] data, int start, int end) {
    long key = 0;
    int offset = start;
    for (; offset < end - Long.BYTES; offset += Long.BYTES) {
      key = Long.rotateLeft((key ^ LittleEndian.getLong(data, offset)) * HASH_MULTIPLIER, 29);
    }
    return key ^ (LittleEndian.getLong(data, offset) & (-1L >>> (8 * (offset - end))));
  }
}
