package dev.waybill.execution.hash;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys of any number of columns to dense ids, assigned in order of first occurrence. NULL
 * equals NULL, NaN equals NaN, -0.0 equals 0.0, and intervals are equal if their lengths are.
 *
 * <p>Strings are first replaced by dense ids of their own, once per dictionary entry. The columns
 * are then bit-packed by their observed ranges, usually into one word, which indexes an array if it
 * is small and a hash table otherwise. A key outside the ranges causes repacking; ids never change.
 *
 * <p>Each call takes at most {@link Batch#MAX_ROW_COUNT} rows. While the table is not modified,
 * several threads may search it, each with its own {@link Finder}.
 */
public final class KeyTable {
  /** The id of an absent key. */
  public static final int ABSENT = -1;

  /** A direct table of at most this many bits stays in the L2 cache, so it may be sparser. */
  private static final int CACHED_DIRECT_BITS = 17;

  private static final int MAX_DIRECT_BITS = 28;

  private final Type[] keyTypes;
  private final @Nullable StringTable[] stringTables;
  private final KeyEncoder encoder;
  private final KeyDecoder decoder;
  private final WordBatch words = new WordBatch();
  private KeyLayout layout;
  private WordTable table = new WordTable(1);
  private int modificationCount;

  public KeyTable(List<Type> keyTypes) {
    this.keyTypes = keyTypes.toArray(Type[]::new);
    stringTables = new StringTable[keyTypes.size()];
    for (int columnIndex = 0; columnIndex < stringTables.length; columnIndex++) {
      if (this.keyTypes[columnIndex].getPhysicalType() == PhysicalType.BYTES) {
        stringTables[columnIndex] = new StringTable();
      }
    }
    encoder = new KeyEncoder(this.keyTypes, stringTables, true);
    decoder = new KeyDecoder(this.keyTypes, stringTables);
    layout = new KeyLayout(createRanges(), 0);
    table.rebuildSlots(true, 0);
  }

  public int getKeyCount() {
    return table.getKeyCount();
  }

  /** Returns the size of the arrays that grow with the keys. {@link #reset} keeps them. */
  public long getRetainedBytes() {
    long bytes = table.getRetainedBytes() + encoder.getRetainedBytes();
    for (StringTable strings : stringTables) {
      bytes += strings == null ? 0 : strings.getRetainedBytes();
    }
    return bytes;
  }

  /** Adds the absent keys, and writes the id of each row to {@code ids}. */
  public void addKeys(Vector[] keys, int rowCount, int[] ids) {
    modificationCount++;
    KeyFields fields = encoder.encodeKeys(keys, rowCount);
    if (!table.hasCapacity(rowCount) || !layout.packFields(fields, rowCount, words)) {
      rebuildTable(fields, rowCount);
      layout.packFields(fields, rowCount, words);
    }
    table.addKeys(words, rowCount, ids);
  }

  /**
   * Returns the normalized keys with the ids {@code [startId, startId + count)}, valid until the
   * next call of this table.
   */
  public Vector[] readKeys(int startId, int count) {
    return decoder.readKeys(table, layout, startId, count);
  }

  /** Removes all keys. */
  public void reset() {
    modificationCount++;
    table.reset();
    encoder.clearCaches();
    for (StringTable strings : stringTables) {
      if (strings != null) {
        strings.reset();
      }
    }
  }

  public Finder createFinder() {
    return new Finder();
  }

  private FieldRanges createRanges() {
    return new FieldRanges(keyTypes.length * KeyFields.FIELDS_PER_COLUMN);
  }

  /** Chooses the layout and the capacity for the stored keys and {@code newFields}. */
  private void rebuildTable(KeyFields newFields, int rowCount) {
    int keyCount = table.getKeyCount();
    FieldRanges ranges = createRanges();
    ranges.addFields(newFields, rowCount);
    for (int startId = 0; startId < keyCount; startId += Batch.MAX_ROW_COUNT) {
      int count = Math.min(Batch.MAX_ROW_COUNT, keyCount - startId);
      ranges.addFields(decoder.readFields(table, layout, startId, count), count);
    }
    int slotBits = WordTable.computeSlotBits(keyCount + rowCount);
    var newLayout = new KeyLayout(ranges, computeMaxDirectBits(slotBits));
    var newTable = new WordTable(newLayout.getWordCount());
    newTable.reserveKeys(keyCount + Math.max(keyCount, rowCount) + rowCount);
    for (int startId = 0; startId < keyCount; startId += Batch.MAX_ROW_COUNT) {
      int count = Math.min(Batch.MAX_ROW_COUNT, keyCount - startId);
      newLayout.packFields(decoder.readFields(table, layout, startId, count), count, words);
      newTable.appendKeys(words, count);
    }
    layout = newLayout;
    table = newTable;
    table.rebuildSlots(layout.isDirect(), layout.isDirect() ? layout.getDirectBits() : slotBits);
  }

  /** Permits twice the slots of the hash table, or 16 times as many within the cache. */
  private static int computeMaxDirectBits(int slotBits) {
    return Math.min(Math.clamp(CACHED_DIRECT_BITS, slotBits + 1, slotBits + 4), MAX_DIRECT_BITS);
  }

  /** One thread's state for searching the table. */
  public final class Finder {
    private final KeyEncoder finderEncoder = new KeyEncoder(keyTypes, stringTables, false);
    private final WordBatch finderWords = new WordBatch();
    private int observedModificationCount;

    private Finder() {}

    /** Writes the id of each row, or {@link #ABSENT}, to {@code ids}. */
    public void findKeys(Vector[] keys, int rowCount, int[] ids) {
      if (observedModificationCount != modificationCount) {
        observedModificationCount = modificationCount;
        finderEncoder.clearCaches();
      }
      KeyFields fields = finderEncoder.encodeKeys(keys, rowCount);
      boolean isInRange = layout.packFields(fields, rowCount, finderWords);
      table.findKeys(finderWords, rowCount, ids);
      if (!isInRange) {
        layout.rejectOutOfRangeRows(fields, rowCount, finderWords, ids);
      }
    }
  }
}
