package dev.waybill.storage.text;

import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.LongVectorBuilder;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.VectorBuilder;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a delimited file. An empty field is NULL. */
final class CsvRecordReader implements RecordReader, RecordScanner {
  private static final int ALL_FORMATS =
      ValueFormat.createMask(
          EnumSet.range(ValueFormat.BOOLEAN, ValueFormat.TEXT).toArray(ValueFormat[]::new));

  private final CsvFields fields;
  private final TextSyntax syntax;
  private final boolean findsTotals;
  private final boolean infersTypes;
  private final long headerLineNumber;
  private final int width;
  private final List<TextColumn> columns;

  /** The index of each of {@code columns} in a record, or -1 if the file lacks it. */
  private final int[] fieldIndexes;

  /** The indexes of the fields whose name is empty. */
  private final int[] unnamedIndexes;

  private final long[] words = new long[CsvFields.MAX_RETAINED_RECORD_COUNT];
  private @Nullable TotalLabel totalLabel;

  CsvRecordReader(
      InputStream input, TextSyntax syntax, long headerLineNumber, List<TextColumn> columns) {
    fields = new CsvFields(input, syntax.delimiter());
    this.syntax = syntax;
    findsTotals = syntax.getOptions().findValue(TextOptions.FOOTER_ROWS).isEmpty();
    infersTypes = !syntax.getOptions().isEnabled(TextOptions.KEEPS_TEXT);
    this.headerLineNumber = headerLineNumber;
    this.columns = columns;
    width = syntax.columnNames().size();
    unnamedIndexes =
        IntStream.range(0, width)
            .filter(index -> syntax.columnNames().get(index).isEmpty())
            .toArray();
    Map<String, Integer> indexesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    IntStream.range(0, syntax.columnNames().size())
        .forEach(index -> indexesByName.put(syntax.columnNames().get(index), index));
    fieldIndexes =
        columns.stream()
            .mapToInt(column -> indexesByName.getOrDefault(column.name(), -1))
            .toArray();
  }

  @Override
  public boolean profileRecord(ColumnProfile rows) {
    if (!nextRow()) {
      profileRetainedRecords(rows);
      if (!nextRow()) {
        return false;
      }
    }
    fields.verifyEncoding();
    totalLabel = findsTotals ? TotalLabel.findLabel(fields, syntax.columnNames()) : null;
    if (fields.getFieldCount() != width || unnamedIndexes.length > 0) {
      verifyFieldsAreNamed();
    }
    fields.retainRecord(width);
    return true;
  }

  @Override
  public @Nullable TotalLabel getTotalLabel() {
    return totalLabel;
  }

  @Override
  public boolean mayBeFooter() {
    return totalLabel == null
        && IntStream.range(1, syntax.columnNames().size())
            .mapToObj(fields::getTrimmedText)
            .noneMatch(ColumnSums::isAmount);
  }

  @Override
  public void addRecordTo(ColumnSums sums) {
    boolean isSubtotal =
        totalLabel == null ? TotalLabel.hasTrailingLabel(fields) : !totalLabel.mayBeName();
    for (int index = 0; index < syntax.columnNames().size(); index++) {
      sums.addField(index, fields.getTrimmedText(index), totalLabel != null, isSubtotal);
    }
  }

  @Override
  public int appendRecords(VectorBuilder[] builders, int maxCount) {
    fields.releaseRecords();
    while (fields.getRetainedCount() < maxCount && nextRow()) {
      fields.retainRecord(width);
    }
    for (int columnIndex = 0; columnIndex < builders.length; columnIndex++) {
      TextColumn column = columns.get(columnIndex);
      int fieldIndex = fieldIndexes[columnIndex];
      if (fieldIndex < 0) {
        for (int record = 0; record < fields.getRetainedCount(); record++) {
          builders[columnIndex].appendNull();
        }
      } else if (column.format() == ValueFormat.TEXT) {
        fields.appendTexts(fieldIndex, (BytesVectorBuilder) builders[columnIndex]);
      } else {
        appendValues(fieldIndex, column, builders[columnIndex]);
      }
    }
    return fields.getRetainedCount();
  }

  private void appendValues(int fieldIndex, TextColumn column, VectorBuilder builder) {
    fields.parseWords(fieldIndex, column.format(), Integer.MAX_VALUE, words);
    for (int record = 0; record < fields.getRetainedCount(); record++) {
      if (words[record] != CanonicalValues.OTHER) {
        ((LongVectorBuilder) builder).appendLong(words[record]);
        continue;
      }
      fields.selectRecord(record);
      String text = fields.getTrimmedText(fieldIndex);
      if (text.isEmpty()) {
        builder.appendNull();
      } else {
        Values.appendValue(column.getType(), builder, column.parseValue(text));
      }
    }
  }

  private void verifyFieldsAreNamed() {
    if (fields.getFieldCount() < width) {
      throw createMismatchError(
          "it has %d fields, but %s has %d"
              .formatted(fields.getFieldCount(), describeNames(), width));
    }
    for (int index : unnamedIndexes) {
      verifyFieldIsBlank(index);
    }
    for (int index = width; index < fields.getFieldCount(); index++) {
      verifyFieldIsBlank(index);
    }
  }

  private void verifyFieldIsBlank(int fieldIndex) {
    if (!fields.getTrimmedText(fieldIndex).isEmpty()) {
      throw createMismatchError(
          "field %d has a value, but %s has no name for it"
              .formatted(fieldIndex + 1, describeNames()));
    }
  }

  private void profileRetainedRecords(ColumnProfile rows) {
    for (int fieldIndex = 0; infersTypes && fieldIndex < width; fieldIndex++) {
      String name = syntax.columnNames().get(fieldIndex);
      if (!name.isEmpty()) {
        profileColumn(fieldIndex, rows.getChild(name));
      }
    }
    fields.releaseRecords();
  }

  private void profileColumn(int fieldIndex, ColumnProfile profile) {
    if (!profile.requiresParsing()) {
      return;
    }
    fields.parseWords(
        fieldIndex, profile.getFormat(), profile.getMaxNeutralLength(ALL_FORMATS), words);
    for (int record = 0; record < fields.getRetainedCount(); record++) {
      if (words[record] == CanonicalValues.OTHER) {
        fields.selectRecord(record);
        profileField(fieldIndex, profile);
      }
    }
  }

  private boolean nextRow() {
    while (fields.nextRecord()) {
      if (fields.getLineNumber() > headerLineNumber) {
        return true;
      }
    }
    return false;
  }

  private void profileField(int fieldIndex, ColumnProfile profile) {
    // The first value has removed a decimal comma if the delimiter excludes it.
    if (fields.isEmpty(fieldIndex) || fields.fitsProfile(fieldIndex, profile, ALL_FORMATS)) {
      return;
    }
    String text = profile.requiresParsing() ? fields.getTrimmedText(fieldIndex) : "";
    if (!text.isEmpty()) {
      profile.addText(
          text,
          mayHaveDecimalComma(text)
              ? ALL_FORMATS
              : ALL_FORMATS & ~ValueFormat.DECIMAL_COMMA.getMask());
      if (!hasOrdinaryDecimalPoint(text, profile)) {
        profile.recordAmbiguousValue(text, fields.getLineNumber());
      }
    }
  }

  /** Several dots without a comma mark an address or a version, except between semicolons. */
  private boolean mayHaveDecimalComma(String text) {
    return syntax.delimiter() == ';'
        || (syntax.delimiter() != ','
            && (text.contains(",") || text.indexOf('.') == text.lastIndexOf('.')));
  }

  /**
   * Spreadsheets separate fields with semicolons where fractions follow a comma. Between other
   * delimiters, {@code 1.234} is ambiguous only beside a number with a comma.
   */
  private boolean hasOrdinaryDecimalPoint(String text, ColumnProfile profile) {
    return syntax.delimiter() != ';'
        && profile.getFormat().getType().isNumeric()
        && !text.contains(",");
  }

  private String describeNames() {
    TextOptions options = syntax.getOptions();
    if (options.findColumnNames().isPresent()) {
      return "the option columns";
    }
    return options.findValue(TextOptions.HEADER).equals(Optional.of("false"))
        ? "the first row"
        : "the header on line "
            + (options.getCount(TextOptions.SKIP_ROWS) + syntax.headerLineNumber());
  }

  private RecordException createMismatchError(String reason) {
    return new RecordException(
        fields.getLineNumber(),
        reason
            + "; remove any title, comment or total lines, or use read_csv with skip_rows and footer_rows, and quote the values that contain the delimiter");
  }
}
