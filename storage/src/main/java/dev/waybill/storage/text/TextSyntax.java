package dev.waybill.storage.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the start of a file says about its records.
 *
 * @param markLength the length of the byte order mark
 * @param headerLineNumber the line on which the header starts, or 0 without a header
 * @param columnNames the name of each CSV field, which is empty if the field must be too
 * @param ambiguousName if the header is the only line, its first unquoted number or time
 */
record TextSyntax(
    boolean isJson,
    int markLength,
    char delimiter,
    long headerLineNumber,
    List<String> columnNames,
    @Nullable String ambiguousName) {
  /**
   * Returns a reader of whole records. {@code isFileStart} says whether they include the header.
   */
  RecordReader openRecords(InputStream input, boolean isFileStart, List<ScannedField> fields)
      throws IOException {
    return isJson
        ? new JsonRecordReader(input, fields)
        : new CsvRecordReader(
            input,
            this,
            isFileStart ? headerLineNumber : 0,
            fields.stream().map(ScannedField::column).toList());
  }

  RecordException createMissingHeaderError(String name) {
    return new RecordException(
        headerLineNumber,
        "'%s' is either a value or a column name; add a header line, or quote the names"
            .formatted(name));
  }
}
