package dev.waybill.execution.hash;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.DictionaryVector;
import dev.waybill.common.vector.IdentifierCodes;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.Vector;
import dev.waybill.common.vector.VectorSelector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts stored keys back to fields and to vectors. */
final class KeyDecoder {
  /** A column is returned with a dictionary if its strings occur in this many keys on average. */
  private static final int MIN_KEYS_PER_STRING = 8;

  /** Bounds the copies of the strings, for which no memory is reserved. */
  private static final int MAX_DICTIONARY_BYTES = 32 << 10;

  private final Type[] keyTypes;
  private final @Nullable StringTable[] stringTables;
  private final KeyFields fields;
  private final boolean[][] nulls;
  private final VectorSelector[] stringSelectors;
  private final StringWordDecoder[] stringDecoders;
  private final int[][] stringIds;
  private final @Nullable BytesVector[] dictionaries;

  KeyDecoder(Type[] keyTypes, @Nullable StringTable[] stringTables) {
    this.keyTypes = keyTypes;
    this.stringTables = stringTables;
    this.fields = new KeyFields(keyTypes.length);
    this.nulls = new boolean[keyTypes.length][0];
    this.stringIds = new int[keyTypes.length][0];
    this.dictionaries = new BytesVector[keyTypes.length];
    this.stringDecoders = new StringWordDecoder[keyTypes.length];
    Arrays.setAll(stringDecoders, _ -> new StringWordDecoder());
    this.stringSelectors = new VectorSelector[keyTypes.length];
    Arrays.setAll(stringSelectors, columnIndex -> new VectorSelector(keyTypes[columnIndex]));
  }

  /** Discards the dictionaries, which a change of the table has invalidated. */
  void clearDictionaries() {
    Arrays.fill(dictionaries, null);
  }

  /** Returns the fields of {@code count} consecutive keys, valid until the next call. */
  KeyFields readFields(KeyStore store, KeyLayout layout, int startId, int count) {
    layout.unpackFields(store, startId, count, fields);
    for (int columnIndex = 0; columnIndex < keyTypes.length; columnIndex++) {
      long[] flags =
          fields.values[columnIndex * KeyFields.FIELDS_PER_COLUMN + KeyFields.NULL_FLAG_OFFSET];
      fields.setIgnoredRows(
          columnIndex, flags == null ? null : decodeNulls(columnIndex, flags, count));
    }
    return fields;
  }

  /** Returns the columns of {@code count} consecutive keys, valid until the next call. */
  Vector[] readKeys(KeyStore store, KeyLayout layout, int startId, int count) {
    readFields(store, layout, startId, count);
    var keys = new Vector[keyTypes.length];
    for (int columnIndex = 0; columnIndex < keys.length; columnIndex++) {
      keys[columnIndex] = decodeColumn(columnIndex, count, store.getKeyCount());
    }
    return keys;
  }

  /** Returns the length of the strings that a row of the last {@link #readFields} refers to. */
  long measureStringBytes(int row) {
    long byteCount = 0;
    for (int columnIndex = 0; columnIndex < keyTypes.length; columnIndex++) {
      StringTable strings = stringTables[columnIndex];
      boolean[] columnNulls = getNulls(columnIndex);
      if (strings == null
          || strings.getIdentifierFormat() != null
          || (columnNulls != null && columnNulls[row])) {
        continue;
      }
      long[] codes = fields.values[columnIndex * KeyFields.FIELDS_PER_COLUMN];
      long code = codes == null ? 0 : codes[row];
      if (!strings.inlinesShortStrings()) {
        byteCount += strings.getStrings().getLength((int) code);
      } else if ((code & StringWords.REFERENCE_MARKER) == StringWords.REFERENCE_MARKER) {
        byteCount += strings.getStrings().getLength((int) (code >> Byte.SIZE));
      }
    }
    return byteCount;
  }

  private boolean @Nullable [] decodeNulls(int columnIndex, long[] flags, int count) {
    if (nulls[columnIndex].length < count) {
      nulls[columnIndex] = new boolean[Batch.getScratchLength(count)];
    }
    boolean[] columnNulls = nulls[columnIndex];
    for (int row = 0; row < count; row++) {
      columnNulls[row] = flags[row] != 0;
    }
    return Selections.containsTrue(columnNulls, count) ? columnNulls : null;
  }

  private Vector decodeColumn(int columnIndex, int count, int keyCount) {
    int fieldIndex = columnIndex * KeyFields.FIELDS_PER_COLUMN;
    int highIndex = fieldIndex + KeyFields.HIGH_WORD_OFFSET;
    long[] values = materializeField(fieldIndex, count);
    boolean[] columnNulls = getNulls(columnIndex);
    return switch (keyTypes[columnIndex].getPhysicalType()) {
      case LONG -> new LongVector(values, columnNulls);
      case BYTES -> {
        StringTable strings = Objects.requireNonNull(stringTables[columnIndex]);
        IdentifierFormat format = strings.getIdentifierFormat();
        if (format != null) {
          yield decodeIdentifiers(columnIndex, format, count);
        }
        yield strings.inlinesShortStrings()
            ? stringDecoders[columnIndex].decodeStrings(
                wordIndex -> materializeField(fieldIndex + wordIndex, count),
                columnNulls,
                count,
                strings.getStrings())
            : decodeStrings(columnIndex, count, keyCount);
      }
      case INT128 ->
          keyTypes[columnIndex].isDecimal()
              ? decodeDecimals(fields.values[highIndex], values, columnNulls, count)
              : decodeIntervals(materializeField(highIndex, count), values, columnNulls, count);
    };
  }

  private long[] materializeField(int fieldIndex, int count) {
    long[] values = fields.values[fieldIndex];
    if (values == null) {
      values = fields.allocateValues(fieldIndex, count);
      Arrays.fill(values, 0, count, 0);
    }
    return values;
  }

  private Vector decodeStrings(int columnIndex, int count, int keyCount) {
    StringTable strings = Objects.requireNonNull(stringTables[columnIndex]);
    if (strings.getStringCount() > keyCount / MIN_KEYS_PER_STRING
        || strings.getStringBytes() > MAX_DICTIONARY_BYTES) {
      return decodeStringIds(columnIndex, count);
    }
    BytesVector dictionary = dictionaries[columnIndex];
    if (dictionary == null) {
      dictionary = strings.copyStrings();
      dictionaries[columnIndex] = dictionary;
    }
    return new DictionaryVector(
        dictionary,
        strings.getStringCount(),
        readStringIds(columnIndex, count),
        getNulls(columnIndex));
  }

  /** Returns the strings whose codes the last {@link #readFields} returned for a column. */
  BytesVector decodeIdentifiers(int columnIndex, IdentifierFormat format, int count) {
    long[] codes = materializeField(columnIndex * KeyFields.FIELDS_PER_COLUMN, count);
    return new IdentifierCodes(format, codes, count).toVector(getNulls(columnIndex));
  }

  /** Returns the strings whose ids the last {@link #readFields} returned for a column. */
  BytesVector decodeStringIds(int columnIndex, int count) {
    BytesVector stored = Objects.requireNonNull(stringTables[columnIndex]).getStrings();
    int[] ids = readStringIds(columnIndex, count);
    var strings = (BytesVector) stringSelectors[columnIndex].selectRows(stored, ids, 0, count);
    return new BytesVector(strings.data(), strings.offsets(), getNulls(columnIndex));
  }

  private int[] readStringIds(int columnIndex, int count) {
    long[] codes = materializeField(columnIndex * KeyFields.FIELDS_PER_COLUMN, count);
    boolean[] columnNulls = getNulls(columnIndex);
    if (stringIds[columnIndex].length < count) {
      stringIds[columnIndex] = new int[Batch.getScratchLength(count)];
    }
    int[] ids = stringIds[columnIndex];
    // The table holds the bytes of NULL rows too, so the id 0 exists.
    for (int row = 0; row < count; row++) {
      ids[row] = columnNulls != null && columnNulls[row] ? 0 : (int) codes[row];
    }
    return ids;
  }

  private boolean @Nullable [] getNulls(int columnIndex) {
    return fields.ignoredRows[columnIndex * KeyFields.FIELDS_PER_COLUMN];
  }

  private static Vector decodeDecimals(
      long @Nullable [] high, long[] low, boolean @Nullable [] columnNulls, int count) {
    if (high != null) {
      for (int row = 0; row < count; row++) {
        high[row] += low[row] >> 63;
      }
    }
    return new Int128Vector(high, low, columnNulls);
  }

  /** Chooses the representation whose parts have one sign and that has months only if it must. */
  private static Vector decodeIntervals(
      long[] days, long[] micros, boolean @Nullable [] columnNulls, int count) {
    for (int row = 0; row < count; row++) {
      long dayCount = days[row];
      if (dayCount < 0 && micros[row] > 0) {
        dayCount++;
        micros[row] -= Interval.MICROS_PER_DAY;
      }
      long months =
          dayCount == (int) dayCount
              ? 0
              : Math.clamp(
                  dayCount / Interval.DAYS_PER_MONTH, Integer.MIN_VALUE, Integer.MAX_VALUE);
      dayCount -= months * Interval.DAYS_PER_MONTH;
      days[row] = new Interval((int) months, (int) dayCount, micros[row]).getHighWord();
    }
    return new Int128Vector(days, micros, columnNulls);
  }
}
