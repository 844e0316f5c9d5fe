package dev.waybill.execution.hash;

import java.util.Arrays;

/**
 * The slots of a {@link WordTable}. They have 16 bits while the entry numbers permit it, which
 * halves the cache footprint of a typical slice's table.
 */
final class SlotArray {
  private char[] narrowSlots;
  private int[] wideSlots;
  private boolean isNarrow;
  private final int mask;

  /** Creates {@code 2^slotBits} empty slots for entry numbers up to {@code maxEntry}. */
  SlotArray(int slotBits, int maxEntry) {
    mask = (1 << slotBits) - 1;
    isNarrow = maxEntry <= Character.MAX_VALUE;
    narrowSlots = new char[isNarrow ? mask + 1 : 0];
    wideSlots = new int[isNarrow ? 0 : mask + 1];
  }

  int getSlotCount() {
    return mask + 1;
  }

  long getRetainedBytes() {
    return (long) getSlotCount() * (isNarrow ? Character.BYTES : Integer.BYTES);
  }

  /** Returns the entry in {@code slot} modulo the slot count. */
  int getEntry(int slot) {
    return isNarrow ? narrowSlots[slot & mask] : wideSlots[slot & mask];
  }

  void setEntry(int slot, int entry) {
    if (isNarrow) {
      narrowSlots[slot & mask] = (char) entry;
    } else {
      wideSlots[slot & mask] = entry;
    }
  }

  /** Widens the slots if {@code maxEntry} requires it. */
  void reserveEntries(int maxEntry) {
    if (isNarrow && maxEntry > Character.MAX_VALUE) {
      wideSlots = new int[narrowSlots.length];
      for (int slot = 0; slot < wideSlots.length; slot++) {
        wideSlots[slot] = narrowSlots[slot];
      }
      narrowSlots = new char[0];
      isNarrow = false;
    }
  }

  void clear() {
    Arrays.fill(narrowSlots, (char) 0);
    Arrays.fill(wideSlots, 0);
  }

  /** Sets {@code ids[i]} to the entry in the slot {@code words[i] >>> shift}, minus 1. */
  void loadIds(long[] words, int shift, int rowCount, int[] ids) {
    if (isNarrow) {
      loadIds(narrowSlots, words, shift, rowCount, ids);
    } else {
      loadIds(wideSlots, words, shift, rowCount, ids);
    }
  }

  private static void loadIds(char[] slots, long[] words, int shift, int rowCount, int[] ids) {
    for (int row = 0; row < rowCount; row++) {
      ids[row] = slots[(int) (words[row] >>> shift) & (slots.length - 1)] - 1;
    }
  }

  private static void loadIds(int[] slots, long[] words, int shift, int rowCount, int[] ids) {
    for (int row = 0; row < rowCount; row++) {
      ids[row] = slots[(int) (words[row] >>> shift) & (slots.length - 1)] - 1;
    }
  }
}
