package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads Spark's CSV and text files. Fields correspond to columns by position, and missing ones are
 * NULL.
 */
final class LineRecordReader implements RecordReader, RecordScanner {
  private static final int INFERRED_FORMATS =
      ValueFormat.createMask(
              EnumSet.range(ValueFormat.SPARK_INTEGER, ValueFormat.BOOLEAN)
                  .toArray(ValueFormat[]::new))
          | ValueFormat.TEXT.getMask();

  private final LineFields fields;
  private final List<String> names;
  private final List<TextColumn> columns;
  private final int[] fieldIndexes;
  private final byte @Nullable [] nullValue;
  private final boolean keepsEmptyText;
  private final boolean infersTypes;
  private final int fieldCount;
  private final boolean checksFieldCount;
  private final boolean dropsIrregularRecords;
  private final boolean hasRecordColumns;
  private final boolean refusesArrays;
  private boolean expectsHeader;

  LineRecordReader(
      InputStream input, TextOptions options, boolean isFileStart, List<TextColumn> columns) {
    fields = new LineFields(input, options);
    names = options.findColumnNames().orElseThrow();
    this.columns = columns;
    fieldIndexes = columns.stream().map(TextColumn::name).mapToInt(names::indexOf).toArray();
    nullValue =
        options.findValue(TextOptions.NULL_VALUE).map(text -> text.getBytes(UTF_8)).orElse(null);
    keepsEmptyText = options.isEnabled(TextOptions.KEEPS_EMPTY_TEXT);
    infersTypes = !options.isEnabled(TextOptions.KEEPS_TEXT);
    checksFieldCount = options.isEnabled(TextOptions.CHECKS_FIELD_COUNT);
    dropsIrregularRecords = options.isEnabled(TextOptions.DROPS_IRREGULAR_RECORDS);
    hasRecordColumns = options.isEnabled(TextOptions.HAS_RECORD_COLUMNS);
    fieldCount = names.size() - (hasRecordColumns ? 2 : 0);
    refusesArrays = options.isEnabled(TextOptions.REFUSES_ARRAYS);
    expectsHeader = isFileStart && options.isEnabled(TextOptions.HEADER);
  }

  /** Returns Spark's names for the fields of the first record, or none if there is no record. */
  static List<String> readColumnNames(InputStream input, TextOptions options) throws IOException {
    var header = new LineFields(input, options);
    int count = header.nextRecord() ? header.getFieldCount() : 0;
    List<String> texts =
        IntStream.range(0, count)
            .mapToObj(index ->
                options.isEnabled(TextOptions.HEADER)
                    ? header.getText(index).replace('\n', ' ')
                    : "")
            .toList();
    Map<String, Integer> counts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    texts.forEach(text -> counts.merge(text, 1, Integer::sum));
    return IntStream.range(0, count)
        .mapToObj(index -> {
          String text = texts.get(index);
          if (text.isEmpty() || text.equals(options.values().get(TextOptions.NULL_VALUE))) {
            return "_c" + index;
          }
          return counts.getOrDefault(text, 0) > 1 ? text + index : text;
        })
        .toList();
  }

  @Override
  public boolean profileRecord(ColumnProfile rows) throws IOException {
    while (nextRecord()) {
      profileFields(rows);
      if (!isDropped()) {
        return true;
      }
    }
    return false;
  }

  /** As in Spark, a dropped record also contributes to the inferred types. */
  private void profileFields(ColumnProfile rows) {
    if (checksFieldCount && isIrregular()) {
      throw new RecordException(
          fields.getLineNumber(),
          "it has %d fields instead of %d, and the mode is FAILFAST"
              .formatted(fields.getFieldCount(), fieldCount));
    } else if (refusesArrays
        && fields.getFieldCount() > 0
        && fields.startsWith(0, '[')
        && TextFile.JSON_ARRAY.matcher(fields.getText(0)).lookingAt()) {
      throw new RecordException(
          fields.getLineNumber(),
          "a JSON array of rows is not supported; write one object on each line");
    }
    int readCount =
        hasRecordColumns ? fields.getFieldCount() : Math.min(fieldCount, fields.getFieldCount());
    for (int index = 0; index < readCount; index++) {
      if (!fields.isWellFormed(index)) {
        throw new RecordException(
            fields.getLineNumber(),
            "field %d is not valid UTF-8; save the file with the UTF-8 encoding"
                .formatted(index + 1));
      } else if (infersTypes && !isNull(index) && fields.getLength(index) > 0) {
        ColumnProfile profile = rows.getChild(names.get(index));
        if (!fields.fitsProfile(index, profile, INFERRED_FORMATS)) {
          profile.addText(profile.requiresParsing() ? fields.getText(index) : "", INFERRED_FORMATS);
        }
      }
    }
  }

  @Override
  public int appendRecords(VectorBuilder[] builders, int maxCount) throws IOException {
    do {
      if (!nextRecord()) {
        return 0;
      }
    } while (isDropped());
    for (int columnIndex = 0; columnIndex < builders.length; columnIndex++) {
      TextColumn column = columns.get(columnIndex);
      int index = fieldIndexes[columnIndex];
      if (index == fieldCount || (index > fieldCount && isIrregular())) {
        fields.appendRecordText((BytesVectorBuilder) builders[columnIndex]);
      } else if (isNull(index)) {
        builders[columnIndex].appendNull();
      } else if (column.format() == ValueFormat.TEXT) {
        fields.appendField(index, (BytesVectorBuilder) builders[columnIndex]);
      } else {
        appendValue(index, column, builders[columnIndex]);
      }
    }
    return 1;
  }

  private void appendValue(int index, TextColumn column, VectorBuilder builder) {
    long word = fields.parseWord(index, column.format());
    if (word != CanonicalValues.OTHER) {
      ((LongVectorBuilder) builder).appendLong(word);
    } else {
      Values.appendValue(
          column.getType(),
          builder,
          fields.getLength(index) == 0 ? null : column.parseValue(fields.getText(index)));
    }
  }

  private boolean isNull(int index) {
    return index >= fields.getFieldCount()
        || (fields.getLength(index) == 0 && !keepsEmptyText && !fields.isQuoted(index))
        || (nullValue != null && fields.hasValue(index, nullValue));
  }

  private boolean isIrregular() {
    return fields.getFieldCount() != fieldCount;
  }

  private boolean isDropped() {
    return dropsIrregularRecords && isIrregular();
  }

  private boolean nextRecord() throws IOException {
    if (expectsHeader) {
      expectsHeader = false;
      boolean _ = fields.nextRecord();
    }
    return fields.nextRecord();
  }
}
