package dev.waybill.execution.hash;

import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Vector;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys of any number of columns to dense ids, assigned in order of first occurrence. NULL
 * equals NULL, NaN equals NaN, -0.0 equals 0.0, and intervals are equal if their lengths are.
 *
 * <p>Strings are first replaced by dense ids of their own, once per dictionary entry, or by their
 * bytes if they are short and numerous. The columns are then bit-packed by their observed ranges,
 * usually into one word, which indexes an array if it is small and a hash table otherwise. A key
 * outside the ranges causes repacking; ids never change.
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

  /** The base-2 logarithm of the slot count whenever the table hashes. It never decreases. */
  private int slotBits;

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

  public static boolean containsAbsentKey(int[] keyIds, int rowCount) {
    int idBits = 0;
    for (int row = 0; row < rowCount; row++) {
      idBits |= keyIds[row];
    }
    return idBits < 0;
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
    decoder.clearDictionaries();
    for (int columnIndex = 0; columnIndex < keyTypes.length; columnIndex++) {
      inlineShortStrings(columnIndex);
    }
    if (!table.hasCapacity(rowCount)) {
      growTable(rowCount);
    }
    KeyFields fields = encoder.encodeKeys(keys, rowCount);
    if (!layout.packFields(fields, rowCount, words)) {
      FieldRanges ranges = createRanges();
      ranges.addFields(fields, rowCount);
      slotBits = Math.max(slotBits, WordTable.computeSlotBits(table.getKeyCount() + rowCount));
      repackKeys(ranges, (_, _) -> {});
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

  /** Returns the length of the distinct strings that are stored outside the packed keys. */
  public long getStringBytes() {
    long bytes = 0;
    for (StringTable strings : stringTables) {
      bytes += strings == null ? 0 : strings.getStringBytes();
    }
    return bytes;
  }

  public Finder createFinder() {
    return new Finder();
  }

  private FieldRanges createRanges() {
    return new FieldRanges(keyTypes.length * KeyFields.FIELDS_PER_COLUMN);
  }

  /** Replaces the ids of a column's short strings by their bytes if it has become worthwhile. */
  private void inlineShortStrings(int columnIndex) {
    StringTable strings = stringTables[columnIndex];
    if (strings != null && strings.tryStartInlining()) {
      repackKeys(
          createRanges(),
          (fields, count) ->
              encoder.encodeStrings(
                  columnIndex, decoder.decodeStringIds(columnIndex, count), count, fields));
    }
  }

  private void growTable(int rowCount) {
    slotBits = WordTable.computeSlotBits(table.getKeyCount() + rowCount);
    if (layout.getRequiredBits() <= computeMaxDirectBits(slotBits)) {
      repackKeys(createRanges(), (_, _) -> {});
    } else {
      table.rebuildSlots(false, slotBits);
    }
  }

  /** Chooses a layout for {@code ranges} and the stored keys, as modified by {@code converter}. */
  private void repackKeys(FieldRanges ranges, ObjIntConsumer<KeyFields> converter) {
    slotBits = Math.max(slotBits, WordTable.computeSlotBits(table.getKeyCount()));
    readStoredFields(converter, ranges::addFields);
    var newLayout = new KeyLayout(ranges, computeMaxDirectBits(slotBits));
    var newTable = new WordTable(newLayout.getWordCount());
    newTable.reserveKeys(2 * table.getKeyCount());
    readStoredFields(
        converter,
        (fields, count) -> {
          newLayout.packFields(fields, count, words);
          newTable.appendKeys(words, count);
        });
    layout = newLayout;
    table = newTable;
    table.rebuildSlots(layout.isDirect(), layout.isDirect() ? layout.getRequiredBits() : slotBits);
  }

  private void readStoredFields(
      ObjIntConsumer<KeyFields> converter, ObjIntConsumer<KeyFields> consumer) {
    for (int startId = 0; startId < table.getKeyCount(); startId += Batch.MAX_ROW_COUNT) {
      int count = Math.min(Batch.MAX_ROW_COUNT, table.getKeyCount() - startId);
      KeyFields fields = decoder.readFields(table, layout, startId, count);
      converter.accept(fields, count);
      consumer.accept(fields, count);
    }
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
