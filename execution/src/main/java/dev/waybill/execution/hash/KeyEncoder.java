package dev.waybill.execution.hash;

import dev.waybill.common.type.Interval;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.IdentifierFormat;
import dev.waybill.common.vector.Int128Vector;
import dev.waybill.common.vector.LongVector;
import dev.waybill.common.vector.Selections;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Vector;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts one thread's key columns to {@link KeyFields}. */
final class KeyEncoder {
  private final Type[] keyTypes;
  private final @Nullable StringEncoder[] stringEncoders;
  private final KeyFields fields;

  KeyEncoder(Type[] keyTypes, @Nullable StringTable[] stringTables, boolean addsKeys) {
    this.keyTypes = keyTypes;
    this.stringEncoders = new StringEncoder[keyTypes.length];
    this.fields = new KeyFields(keyTypes.length);
    var stringWords = new WordBatch();
    for (int columnIndex = 0; columnIndex < keyTypes.length; columnIndex++) {
      StringTable table = stringTables[columnIndex];
      if (table != null) {
        stringEncoders[columnIndex] = new StringEncoder(table, addsKeys, stringWords);
      }
    }
  }

  long getRetainedBytes() {
    long bytes = 0;
    for (StringEncoder encoder : stringEncoders) {
      bytes += encoder == null ? 0 : encoder.getRetainedBytes();
    }
    return bytes;
  }

  void clearCaches() {
    for (StringEncoder encoder : stringEncoders) {
      if (encoder != null) {
        encoder.clearCache();
      }
    }
  }

  /** Returns the fields of {@code keys}, valid until the next call. */
  KeyFields encodeKeys(Vector[] keys, int rowCount) {
    Arrays.fill(fields.values, null);
    for (int columnIndex = 0; columnIndex < keyTypes.length; columnIndex++) {
      encodeValues(columnIndex, keys[columnIndex], rowCount);
      boolean[] nulls = keys[columnIndex].nulls();
      if (nulls != null && Selections.containsTrue(nulls, rowCount)) {
        fields.setIgnoredRows(columnIndex, nulls);
        int flagIndex = columnIndex * KeyFields.FIELDS_PER_COLUMN + KeyFields.NULL_FLAG_OFFSET;
        encodeNullFlags(nulls, rowCount, fields.allocateValues(flagIndex, rowCount));
      } else {
        fields.setIgnoredRows(columnIndex, null);
      }
    }
    return fields;
  }

  /** Sets the value fields of one string column of {@code target}. */
  void encodeStrings(int columnIndex, StringVector strings, int rowCount, KeyFields target) {
    StringEncoder encoder = Objects.requireNonNull(stringEncoders[columnIndex]);
    int fieldIndex = columnIndex * KeyFields.FIELDS_PER_COLUMN;
    IdentifierFormat format = encoder.getIdentifierFormat();
    if (format != null) {
      encoder.encodeIdentifiers(format, strings, rowCount, target, fieldIndex);
    } else if (encoder.inlinesShortStrings()) {
      encoder.encodeWords(strings, rowCount, target, fieldIndex);
    } else {
      encoder.encodeStrings(strings, rowCount, target.allocateValues(fieldIndex, rowCount));
    }
  }

  private void encodeValues(int columnIndex, Vector key, int rowCount) {
    int fieldIndex = columnIndex * KeyFields.FIELDS_PER_COLUMN;
    Type type = keyTypes[columnIndex];
    switch (key) {
      case LongVector longs when type.isFloatingPoint() ->
          RowHasher.normalizeDoubles(
              longs.values(), rowCount, fields.allocateValues(fieldIndex, rowCount));
      case LongVector longs -> fields.values[fieldIndex] = longs.values();
      case Int128Vector decimals when type.isDecimal() ->
          encodeDecimals(decimals, fieldIndex, rowCount);
      case Int128Vector intervals -> encodeIntervals(intervals, fieldIndex, rowCount);
      case StringVector strings -> encodeStrings(columnIndex, strings, rowCount, fields);
    }
  }

  /** The high field is the difference from the sign extension, so it is 0 for a 64-bit value. */
  private void encodeDecimals(Int128Vector decimals, int fieldIndex, int rowCount) {
    long[] low = decimals.low();
    long[] high = decimals.high();
    fields.values[fieldIndex] = low;
    if (high != null) {
      long[] differences = fields.allocateValues(fieldIndex + KeyFields.HIGH_WORD_OFFSET, rowCount);
      for (int row = 0; row < rowCount; row++) {
        differences[row] = high[row] - (low[row] >> 63);
      }
    }
  }

  private void encodeIntervals(Int128Vector intervals, int fieldIndex, int rowCount) {
    long[] micros = fields.allocateValues(fieldIndex, rowCount);
    long[] days = fields.allocateValues(fieldIndex + KeyFields.HIGH_WORD_OFFSET, rowCount);
    for (int row = 0; row < rowCount; row++) {
      long low = intervals.low()[row];
      micros[row] = Interval.getNormalizedMicros(low);
      days[row] = Interval.getNormalizedDays(intervals.getHigh(row), low);
    }
  }

  private static void encodeNullFlags(boolean[] nulls, int rowCount, long[] flags) {
    for (int row = 0; row < rowCount; row++) {
      flags[row] = Selections.countIfEqual(nulls[row], true);
    }
  }
}
