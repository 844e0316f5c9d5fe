package dev.waybill.execution.hash;

import dev.waybill.common.math.Hashes;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Hashes key columns. Keys that are equal in SQL, and NULLs, have equal hashes in every encoding.
 * Hashers with different seeds are independent. Not thread-safe.
 */
public final class RowHasher {
  public static final int SHUFFLE_SEED = 1;
  public static final int RUNTIME_FILTER_SEED = 2;
  public static final int SLICE_SEED = 3;

  /** The seed of the first level of spill partitioning. Each further level adds 1. */
  public static final int SPILL_SEED = 4;

  private static final long NULL_WORD = 0x6A09E667F3BCC909L;

  private final Type[] keyTypes;
  private final long initialHash;
  private final StringHasher stringHasher = new StringHasher();
  private long[] hashes = new long[0];
  private long[] words = new long[0];
  private long[] entryHashes = new long[0];

  public RowHasher(List<Type> keyTypes, int seed) {
    this.keyTypes = keyTypes.toArray(Type[]::new);
    this.initialHash = Hashes.hashLong(seed);
  }

  /** Returns the hash of each row, valid until the next call. */
  public long[] hashRows(Vector[] keys, int rowCount) {
    if (hashes.length < rowCount) {
      hashes = new long[Batch.getScratchLength(rowCount)];
      words = new long[hashes.length];
    }
    Arrays.fill(hashes, 0, rowCount, initialHash);
    for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
      long[] values = reduceToWords(keyTypes[keyIndex], keys[keyIndex], rowCount);
      boolean[] nulls = keys[keyIndex].nulls();
      if (nulls != null) {
        Selections.replaceNulls(values, nulls, rowCount, NULL_WORD, words);
        values = words;
      }
      combineHashes(hashes, values, rowCount);
    }
    return hashes;
  }

  /** Writes the partition of each row, below {@code partitionCount}, to {@code partitions}. */
  public void computePartitions(Vector[] keys, int rowCount, int partitionCount, int[] partitions) {
    long[] rowHashes = hashRows(keys, rowCount);
    for (int row = 0; row < rowCount; row++) {
      partitions[row] = Hashes.getBucket(rowHashes[row], partitionCount);
    }
  }

  private static void combineHashes(long[] hashes, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = Hashes.combineHash(hashes[row], values[row]);
    }
  }

  private long[] reduceToWords(Type type, Vector vector, int rowCount) {
    return switch (vector) {
      case LongVector longs ->
          type.isFloatingPoint()
              ? normalizeDoubles(longs.values(), rowCount, words)
              : longs.values();
      case Int128Vector values ->
          type.isDecimal() ? hashDecimals(values, rowCount) : hashIntervals(values, rowCount);
      case BytesVector strings -> hashStrings(strings, rowCount);
      case DictionaryVector strings -> hashEntries(strings, rowCount);
    };
  }

  static long[] normalizeDoubles(long[] values, int rowCount, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = Hashes.normalizeDouble(values[row]);
    }
    return target;
  }

  private long[] hashDecimals(Int128Vector values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      words[row] = Hashes.hashLong(values.getHigh(row)) + values.low()[row];
    }
    return words;
  }

  private long[] hashIntervals(Int128Vector values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long low = values.low()[row];
      long days = Interval.getNormalizedDays(values.getHigh(row), low);
      words[row] = Hashes.hashLong(days) + Interval.getNormalizedMicros(low);
    }
    return words;
  }

  private long[] hashStrings(BytesVector strings, int rowCount) {
    IdentifierCodes identifiers = IdentifierCodes.find(strings);
    if (identifiers == null) {
      StringHasher.hashStrings(strings, Selections.getAllRows(), rowCount, words);
    } else {
      stringHasher.hashCodes(identifiers, rowCount, words);
    }
    return words;
  }

  private long[] hashEntries(DictionaryVector strings, int rowCount) {
    int[] ids = strings.ids();
    int entryCount = strings.entryCount();
    if (entryCount >= Math.min(rowCount, Batch.MAX_ROW_COUNT)) {
      StringHasher.hashStrings(strings.dictionary(), ids, rowCount, words);
      return words;
    }
    if (entryHashes.length < entryCount) {
      entryHashes = new long[Batch.getScratchLength(entryCount)];
    }
    StringHasher.hashStrings(
        strings.dictionary(), Selections.getAllRows(), entryCount, entryHashes);
    Selections.gatherLongs(entryHashes, ids, rowCount, words);
    return words;
  }
}
