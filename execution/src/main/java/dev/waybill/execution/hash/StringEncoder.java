package dev.waybill.execution.hash;

import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryIdentity;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.IdentifierParser;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.StringVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Replaces one thread's strings with their ids in a {@link StringTable}. */
final class StringEncoder {
  private static final int UNKNOWN_ID = Integer.MIN_VALUE;

  /**
   * The ids of a dictionary are cached after one row per this many entries, to amortize the cache.
   */
  private static final int ENTRIES_PER_ROW = 16;

  /**
   * A dictionary up to this size is added at once. In an empty table its entries then keep their
   * ids, so that rows need no translation.
   */
  private static final int MAX_EAGER_DICTIONARY_BYTES = 4096;

  private static final int MIN_ROWS_PER_EAGER_ENTRY = 4;

  private final boolean addsKeys;
  private final StringTable table;
  private final StringTable.Mapper mapper;
  private final StringWords words = new StringWords();
  private final IdentifierParser parser = new IdentifierParser();
  private int[] rows = new int[0];
  private int[] ids = new int[0];
  private final DictionaryIdentity dictionary = new DictionaryIdentity();
  private long dictionaryRowCount;
  private boolean hasEntryIds;
  private boolean isIdentityTranslation;
  private int[] entryIds = new int[0];

  StringEncoder(StringTable table, boolean addsKeys, WordBatch batch) {
    this.addsKeys = addsKeys;
    this.table = table;
    this.mapper = table.new Mapper(addsKeys, batch);
  }

  long getRetainedBytes() {
    return (long) Integer.BYTES * entryIds.length;
  }

  /** Discards the cached ids, which a change of the table has invalidated. */
  void clearCache() {
    dictionary.clearDictionary();
  }

  /**
   * Writes the id of each row, or -1 if absent, to {@code codes}. NULL rows get arbitrary codes.
   */
  void encodeStrings(StringVector strings, int rowCount, long[] codes) {
    reserveRows(rowCount);
    switch (strings) {
      case BytesVector flat -> encodeRows(flat, Selections.getAllRows(), rowCount, codes);
      case DictionaryVector encoded -> {
        if (prepareCache(encoded, rowCount)) {
          encodeCachedEntries(encoded, rowCount, codes);
        } else {
          encodeRows(encoded.dictionary(), encoded.ids(), rowCount, codes);
        }
      }
    }
  }

  @Nullable IdentifierFormat getIdentifierFormat() {
    return table.getIdentifierFormat();
  }

  /**
   * Sets the field {@code firstIndex} to the codes of the rows. The next field is 1 for a string
   * without {@code format}, which thus equals no stored key.
   */
  void encodeIdentifiers(
      IdentifierFormat format,
      StringVector strings,
      int rowCount,
      KeyFields fields,
      int firstIndex) {
    IdentifierCodes identifiers = IdentifierCodes.find(strings);
    if (identifiers != null && identifiers.format().equals(format)) {
      fields.values[firstIndex] = identifiers.codes();
      return;
    }
    boolean isComplete = parser.parseStrings(format, strings, 0, rowCount);
    fields.values[firstIndex] = parser.getCodes();
    fields.values[firstIndex + 1] = isComplete ? null : parser.getMismatchFlags();
  }

  boolean inlinesShortStrings() {
    return table.inlinesShortStrings();
  }

  /**
   * Sets the value fields from {@code firstIndex} to the {@link StringWords} of each row, with long
   * strings as references to the table.
   */
  void encodeWords(StringVector strings, int rowCount, KeyFields fields, int firstIndex) {
    reserveRows(rowCount);
    switch (strings) {
      case BytesVector flat ->
          encodeRowWords(flat, Selections.getAllRows(), rowCount, fields, firstIndex);
      case DictionaryVector encoded ->
          encodeRowWords(encoded.dictionary(), encoded.ids(), rowCount, fields, firstIndex);
    }
  }

  private void encodeRowWords(
      BytesVector source, int[] sourceRows, int rowCount, KeyFields fields, int firstIndex) {
    words.selectRows(source, sourceRows, rowCount);
    long[] firstWords = fields.allocateValues(firstIndex, rowCount);
    words.readWords(0, firstWords);
    for (int wordIndex = 1; wordIndex < words.getWordCount(); wordIndex++) {
      words.readWords(wordIndex, fields.allocateValues(firstIndex + wordIndex, rowCount));
    }
    words.releaseSource();
    int longCount = words.getLongCount();
    if (longCount > 0) {
      int[] longRows = words.getLongIndexes();
      Selections.gatherInts(sourceRows, longRows, longCount, rows);
      mapper.mapStrings(source, rows, longCount, ids);
      for (int index = 0; index < longCount; index++) {
        firstWords[longRows[index]] = StringWords.encodeReference(ids[index]);
      }
    }
  }

  private void reserveRows(int rowCount) {
    if (ids.length < rowCount) {
      ids = new int[Batch.getScratchLength(rowCount)];
      rows = new int[ids.length];
    }
  }

  private void encodeRows(BytesVector source, int[] sourceRows, int rowCount, long[] codes) {
    mapper.mapStrings(source, sourceRows, rowCount, ids);
    widenIds(ids, rowCount, codes);
  }

  private static void widenIds(int[] ids, int rowCount, long[] codes) {
    for (int row = 0; row < rowCount; row++) {
      codes[row] = ids[row];
    }
  }

  private boolean prepareCache(DictionaryVector strings, int rowCount) {
    if (dictionary.replaceDictionary(strings.dictionary())) {
      dictionaryRowCount = 0;
      hasEntryIds = false;
    }
    dictionaryRowCount += rowCount;
    if (!hasEntryIds && dictionaryRowCount * ENTRIES_PER_ROW >= strings.entryCount()) {
      if (entryIds.length < strings.entryCount()) {
        entryIds = new int[strings.entryCount()];
      }
      Arrays.fill(entryIds, 0, strings.entryCount(), UNKNOWN_ID);
      hasEntryIds = true;
      isIdentityTranslation = tryAddAllEntries(strings, rowCount);
    }
    return hasEntryIds;
  }

  /** Adds the entries of a small dictionary, and returns whether their ids equal their indexes. */
  private boolean tryAddAllEntries(DictionaryVector strings, int rowCount) {
    int entryCount = strings.entryCount();
    int[] offsets = strings.dictionary().offsets();
    if (!addsKeys
        || entryCount > rowCount / MIN_ROWS_PER_EAGER_ENTRY
        || offsets[entryCount] - offsets[0] > MAX_EAGER_DICTIONARY_BYTES) {
      return false;
    }
    int[] entries = Selections.getAllRows();
    mapper.mapStrings(strings.dictionary(), entries, entryCount, entryIds);
    return Arrays.equals(entryIds, 0, entryCount, entries, 0, entryCount);
  }

  private void encodeCachedEntries(DictionaryVector strings, int rowCount, long[] codes) {
    if (isIdentityTranslation) {
      widenIds(strings.ids(), rowCount, codes);
      return;
    }
    if (gatherCodes(entryIds, strings.ids(), rowCount, codes)) {
      return;
    }
    int unknownCount = selectUnknownEntries(strings.ids(), rowCount);
    mapper.mapStrings(strings.dictionary(), rows, unknownCount, ids);
    for (int index = 0; index < unknownCount; index++) {
      entryIds[rows[index]] = ids[index];
    }
    gatherCodes(entryIds, strings.ids(), rowCount, codes);
  }

  private int selectUnknownEntries(int[] entries, int rowCount) {
    int unknownCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int entry = entries[row];
      if (entryIds[entry] == UNKNOWN_ID) {
        entryIds[entry] = -1;
        rows[unknownCount++] = entry;
      }
    }
    return unknownCount;
  }

  /** Returns whether no code is {@link #UNKNOWN_ID}, the only one below -1. */
  private static boolean gatherCodes(int[] entryIds, int[] entries, int rowCount, long[] codes) {
    int signBits = 0;
    for (int row = 0; row < rowCount; row++) {
      int id = entryIds[entries[row]];
      codes[row] = id;
      signBits |= id + 1;
    }
    return signBits >= 0;
  }
}
