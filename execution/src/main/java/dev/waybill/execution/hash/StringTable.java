package dev.waybill.execution.hash;

import dev.waybill.common.math.Hashes;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.Selections;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps strings to dense ids. The key of a short string is its {@link StringWords}. The key of a
 * long string is its hash, incremented until it is unique, and its bytes are compared.
 */
final class StringTable {
  /** With more strings, the cache misses of this table cost more than its narrow ids save. */
  private static final int MAX_CACHED_STRING_COUNT = 2048;

  /** The same limit for dictionaries, whose strings are looked up once per entry. */
  private static final int MAX_CACHED_ENTRY_COUNT = 16 * 1024;

  /** Lets readers of a copy use fixed-size loads for its last strings too. */
  private static final int COPY_PADDING_BYTES = 32;

  private final BytesVectorBuilder strings = new BytesVectorBuilder();

  private KeyStore store = new KeyStore(1);
  private HashIndex index = new HashIndex(store);
  private boolean inlinesShortStrings;
  private @Nullable IdentifierFormat identifierFormat;
  private boolean hasMixedFormats;

  /** Returns the format of the codes that keys contain instead of ids or bytes, if there is one. */
  @Nullable IdentifierFormat getIdentifierFormat() {
    return identifierFormat;
  }

  /** Starts using codes, and returns true, unless that has failed before. There must be no keys. */
  boolean tryStartCodes(IdentifierFormat format) {
    if (identifierFormat != null || hasMixedFormats) {
      return false;
    }
    identifierFormat = format;
    return true;
  }

  /** Makes keys contain the bytes of short strings instead of codes. */
  void stopCodes() {
    identifierFormat = null;
    hasMixedFormats = true;
    inlinesShortStrings = true;
  }

  /** Returns whether keys contain the {@link StringWords} of short strings instead of their ids. */
  boolean inlinesShortStrings() {
    return inlinesShortStrings;
  }

  /** Starts inlining, and returns true, once the strings are numerous and mostly short. */
  boolean tryStartInlining(boolean isDictionaryInput) {
    int count = getStringCount();
    if (inlinesShortStrings
        || count <= (isDictionaryInput ? MAX_CACHED_ENTRY_COUNT : MAX_CACHED_STRING_COUNT)
        || getStringBytes() > (long) StringWords.MAX_SHORT_LENGTH * count) {
      return false;
    }
    inlinesShortStrings = true;
    return true;
  }

  /** Returns the strings by id. */
  BytesVector getStrings() {
    return strings.build();
  }

  /** Returns the strings by id, in arrays that later changes of the table do not affect. */
  BytesVector copyStrings() {
    BytesVector view = getStrings();
    return new BytesVector(
        Arrays.copyOf(view.data(), getStringBytes() + COPY_PADDING_BYTES),
        Arrays.copyOf(view.offsets(), getStringCount() + 1),
        null);
  }

  int getStringBytes() {
    return strings.getStringBytes();
  }

  int getStringCount() {
    return store.getKeyCount();
  }

  long getRetainedBytes() {
    return store.getRetainedBytes() + index.getRetainedBytes() + strings.getRetainedBytes();
  }

  void reset() {
    index.reset();
    strings.reset();
  }

  /** One thread's state for lookups. */
  final class Mapper {
    private final boolean addsKeys;
    private final WordBatch batch;
    private final StringWords words = new StringWords();

    /** An absent string is added if {@code addsKeys}, and otherwise has the id -1. */
    Mapper(boolean addsKeys, WordBatch batch) {
      this.addsKeys = addsKeys;
      this.batch = batch;
    }

    /** Writes the id of row {@code rows[i]} of {@code source} to {@code ids[i]}. */
    void mapStrings(BytesVector source, int[] rows, int count, int[] ids) {
      words.selectRows(source, rows, count);
      if (addsKeys && words.getWordCount() > store.getWordCount()) {
        store = store.widenKeys(words.getWordCount());
        index = new HashIndex(store);
      }
      // A string that has more words than the stored keys differs from them in its length byte.
      batch.ensureCapacity(store.getWordCount(), count);
      for (int wordIndex = 0; wordIndex < store.getWordCount(); wordIndex++) {
        words.readWords(wordIndex, batch.allocateWords(wordIndex));
      }
      words.releaseSource();
      hashLongStrings(source, rows);
      mapWords(source, rows, count, batch, ids);
      if (words.getLongCount() > 0) {
        verifyLongStrings(source, rows, ids);
      }
    }

    private void hashLongStrings(BytesVector source, int[] rows) {
      for (int longIndex = 0; longIndex < words.getLongCount(); longIndex++) {
        int position = words.getLongIndexes()[longIndex];
        batch.words[0][position] = StringWords.encodeReference(hashString(source, rows[position]));
      }
    }

    private void mapWords(BytesVector source, int[] rows, int count, WordBatch keys, int[] ids) {
      if (!addsKeys) {
        index.findKeys(keys, count, ids);
        return;
      }
      int firstNewId = store.getKeyCount();
      index.addKeys(keys, count, ids);
      int newCount = store.getKeyCount() - firstNewId;
      int[] newRows = keys.selectedRows;
      Selections.gatherInts(rows, newRows, newCount, newRows);
      strings.appendSelected(
          new BytesVector(source.data(), source.offsets(), null), newRows, 0, newCount);
    }

    private void verifyLongStrings(BytesVector source, int[] rows, int[] ids) {
      BytesVector stored = strings.build();
      for (int longIndex = 0; longIndex < words.getLongCount(); longIndex++) {
        int position = words.getLongIndexes()[longIndex];
        if (isCollision(stored, ids[position], source, rows[position])) {
          ids[position] = resolveCollision(source, rows[position]);
        }
      }
    }

    private int resolveCollision(BytesVector source, int row) {
      var key = new WordBatch();
      key.ensureCapacity(store.getWordCount(), 1);
      for (int wordIndex = 0; wordIndex < store.getWordCount(); wordIndex++) {
        key.allocateWords(wordIndex);
      }
      long hash = hashString(source, row);
      int[] id = new int[1];
      do {
        key.words[0][0] = StringWords.encodeReference(++hash);
        mapWords(source, new int[] {row}, 1, key, id);
      } while (isCollision(strings.build(), id[0], source, row));
      return id[0];
    }
  }

  private static long hashString(BytesVector source, int row) {
    return Hashes.hashBytes(
        source.data(), source.getStart(row), source.getEnd(row) - source.getStart(row));
  }

  private static boolean isCollision(BytesVector stored, int id, BytesVector source, int row) {
    return id >= 0
        && !Arrays.equals(
            stored.data(),
            stored.getStart(id),
            stored.getEnd(id),
            source.data(),
            source.getStart(row),
            source.getEnd(row));
  }
}
