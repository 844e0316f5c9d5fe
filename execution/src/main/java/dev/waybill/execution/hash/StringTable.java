package dev.waybill.execution.hash;

import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import java.util.Arrays;

/**
 * Maps strings to dense ids through two-word keys. A string of at most 15 bytes is its own key. The
 * key of a longer string is its hash, its length and a collision number, and its bytes are
 * compared.
 */
final class StringTable {
  private static final int WORD_COUNT = 2;
  private static final long COLLISION_INCREMENT = 1L << Integer.SIZE;

  /** With more strings, the cache misses of this table cost more than its narrow ids save. */
  private static final int MAX_CACHED_STRING_COUNT = 2048;

  /** Lets readers of a copy use fixed-size loads for its last strings too. */
  private static final int COPY_PADDING_BYTES = 32;

  private final WordTable table = new WordTable(WORD_COUNT);
  private final BytesVectorBuilder strings = new BytesVectorBuilder();

  private boolean inlinesShortStrings;

  /** Returns whether keys contain the {@link StringWords} of short strings instead of their ids. */
  boolean inlinesShortStrings() {
    return inlinesShortStrings;
  }

  /** Starts inlining, and returns true, once the strings are numerous and mostly short. */
  boolean tryStartInlining() {
    int count = getStringCount();
    if (inlinesShortStrings
        || count <= MAX_CACHED_STRING_COUNT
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
    return table.getKeyCount();
  }

  long getRetainedBytes() {
    return table.getRetainedBytes() + strings.getRetainedBytes();
  }

  void reset() {
    table.reset();
    strings.reset();
  }

  /**
   * Writes the id of row {@code rows[i]} of {@code source} to {@code ids[i]}. An absent string is
   * added if {@code addsKeys}, and otherwise has the id -1.
   */
  void mapStrings(
      BytesVector source, int[] rows, int count, boolean addsKeys, WordBatch batch, int[] ids) {
    batch.ensureCapacity(WORD_COUNT, count);
    boolean hasLongStrings =
        StringWords.encodeStrings(source, rows, count, batch.words[0], batch.words[1]);
    mapWords(source, rows, count, addsKeys, batch, ids);
    if (hasLongStrings) {
      verifyLongStrings(source, rows, count, addsKeys, batch, ids);
    }
  }

  private void mapWords(
      BytesVector source, int[] rows, int count, boolean addsKeys, WordBatch batch, int[] ids) {
    if (!addsKeys) {
      table.findKeys(batch, count, ids);
      return;
    }
    if (!table.hasCapacity(count)) {
      table.rebuildSlots(false, WordTable.computeSlotBits(table.getKeyCount() + count));
    }
    int firstNewId = table.getKeyCount();
    table.addKeys(batch, count, ids);
    int newCount = table.getKeyCount() - firstNewId;
    int[] newRows = batch.pendingRows;
    for (int index = 0, foundCount = 0; foundCount < newCount; index++) {
      newRows[foundCount] = rows[index];
      foundCount += ids[index] == firstNewId + foundCount ? 1 : 0;
    }
    strings.appendSelected(
        new BytesVector(source.data(), source.offsets(), null), newRows, 0, newCount);
  }

  private void verifyLongStrings(
      BytesVector source, int[] rows, int count, boolean addsKeys, WordBatch batch, int[] ids) {
    BytesVector stored = strings.build();
    long[] secondWords = batch.words[1];
    for (int index = 0; index < count; index++) {
      if (secondWords[index] < 0 && isCollision(stored, ids[index], source, rows[index])) {
        ids[index] =
            resolveCollision(
                source, rows[index], batch.words[0][index], secondWords[index], addsKeys);
      }
    }
  }

  private int resolveCollision(
      BytesVector source, int row, long hash, long secondWord, boolean addsKeys) {
    var batch = new WordBatch();
    batch.ensureCapacity(WORD_COUNT, 1);
    batch.words[0][0] = hash;
    batch.words[1][0] = secondWord;
    int[] id = new int[1];
    do {
      batch.words[1][0] += COLLISION_INCREMENT;
      mapWords(source, new int[] {row}, 1, addsKeys, batch, id);
    } while (isCollision(strings.build(), id[0], source, row));
    return id[0];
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
