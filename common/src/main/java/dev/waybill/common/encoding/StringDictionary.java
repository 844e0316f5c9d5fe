package dev.waybill.common.encoding;

import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import java.util.Arrays;

/** A small append-only set of strings with dense ids, for columns of low cardinality. */
public final class StringDictionary {
  /** The result of {@link #internValue} for a new value that exceeds a limit. */
  public static final int FULL = -1;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int maxEntryCount;
  private final int maxBytes;
  private final BytesVectorBuilder builder = new BytesVectorBuilder();
  private BytesVector entries = builder.build();

  /** An open-addressing table of {@code id + 1}, where 0 is an empty slot. */
  private int[] slots = new int[64];

  public StringDictionary(int maxEntryCount, int maxBytes) {
    this.maxEntryCount = maxEntryCount;
    this.maxBytes = maxBytes;
  }

  public int getEntryCount() {
    return builder.getRowCount();
  }

  /** Returns the entries. They never change, and the instance changes only when one is added. */
  public BytesVector getEntries() {
    return entries;
  }

  /** Returns the id of {@code data[start, end)}, which is added if absent, or {@link #FULL}. */
  public int internValue(byte[] data, int start, int end) {
    int slotIndex = findSlot(data, start, end);
    int id = slots[slotIndex] - 1;
    return id >= 0 ? id : addEntry(slotIndex, data, start, end);
  }

  private int findSlot(byte[] data, int start, int end) {
    int mask = slots.length - 1;
    for (int slotIndex = hashBytes(data, start, end) & mask; ; slotIndex = (slotIndex + 1) & mask) {
      int id = slots[slotIndex] - 1;
      if (id < 0
          || Arrays.equals(
              entries.data(), entries.getStart(id), entries.getEnd(id), data, start, end)) {
        return slotIndex;
      }
    }
  }

  private int addEntry(int slotIndex, byte[] data, int start, int end) {
    int id = getEntryCount();
    if (id == maxEntryCount || end - start > maxBytes - entries.getStart(id)) {
      return FULL;
    }
    builder.appendBytes(data, start, end - start);
    entries = builder.build();
    slots[slotIndex] = id + 1;
    if (4 * id > slots.length) {
      slots = new int[4 * slots.length];
      for (int entryId = 0; entryId <= id; entryId++) {
        slots[findSlot(entries.data(), entries.getStart(entryId), entries.getEnd(entryId))] =
            entryId + 1;
      }
    }
    return id;
  }

  private static int hashBytes(byte[] data, int start, int end) {
    long hash = (long) end - start;
    if (end - start < Long.BYTES) {
      for (int offset = start; offset < end; offset++) {
        hash = (hash << 8) ^ data[offset];
      }
    } else {
      for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
        hash = Long.rotateLeft((hash ^ LittleEndian.getLong(data, offset)) * HASH_MULTIPLIER, 29);
      }
      hash ^= LittleEndian.getLong(data, end - Long.BYTES);
    }
    return (int) (((hash ^ (hash >>> 32)) * HASH_MULTIPLIER) >>> 40);
  }
}
