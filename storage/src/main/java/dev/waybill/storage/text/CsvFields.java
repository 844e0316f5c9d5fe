package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.waybill.common.vector.BytesVectorBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * The fields of the current RFC 4180 record, as ranges of the input's bytes. No byte of a multibyte
 * UTF-8 character is a delimiter or quote, so nothing is decoded. A quote within an unquoted field
 * is text, and an unclosed one extends to the end of the input.
 *
 * <p>A caller may retain consecutive records, to process them one column at a time.
 */
final class CsvFields {
  private static final int INCOMPLETE = -1;

  /** The ranges of this many retained fields stay in the processor's cache. */
  private static final int MAX_RETAINED_FIELD_COUNT = 2048;

  static final int MAX_RETAINED_RECORD_COUNT = 512;

  private final RecordBuffer buffer;
  private final CsvSeparators separators;
  private final char delimiter;
  private final long[] retainedLineNumbers = new long[MAX_RETAINED_RECORD_COUNT];

  /** The fields of the retained records, and then those of the next record. */
  private int[] starts = new int[64];

  private int[] ends = new int[64];
  private boolean[] quotedFields = new boolean[64];
  private int retainedCount;
  private int retainedWidth;

  /** The index of the current record's first field in {@link #starts}. */
  private int firstField;

  private int fieldCount;
  private long lineNumber;
  private long nextLineNumber = 1;
  private int quotedLineCount;
  private boolean hasEscapedQuotes;
  private boolean isBufferAscii;

  CsvFields(InputStream input, char delimiter) {
    buffer = new RecordBuffer(input);
    separators = new CsvSeparators(delimiter);
    this.delimiter = delimiter;
  }

  /**
   * Advances to the next record that has a value. Returns false if there is none, or if the
   * retained records must be released first.
   */
  boolean nextRecord() {
    firstField = retainedCount * retainedWidth;
    if (retainedCount == MAX_RETAINED_RECORD_COUNT || firstField >= MAX_RETAINED_FIELD_COUNT) {
      return false;
    }
    while (buffer.position < buffer.limit || !buffer.isAtEnd) {
      lineNumber = nextLineNumber;
      int end = buffer.position == buffer.limit ? INCOMPLETE : splitRecord();
      if (end == INCOMPLETE) {
        if (retainedCount > 0) {
          return false;
        }
        readMore();
        continue;
      }
      buffer.position = end;
      nextLineNumber += 1 + quotedLineCount;
      for (int fieldIndex = 0; hasEscapedQuotes && fieldIndex < fieldCount; fieldIndex++) {
        unescapeField(firstField + fieldIndex);
      }
      if (!isBlankRecord()) {
        return true;
      }
    }
    return false;
  }

  /** Retains {@code width} fields of the current record. It is the same for all records. */
  void retainRecord(int width) {
    for (int index = fieldCount; index < width; index++) {
      setField(firstField + index, 0, 0, /* isQuoted= */ false);
    }
    retainedWidth = width;
    retainedLineNumbers[retainedCount++] = lineNumber;
  }

  int getRetainedCount() {
    return retainedCount;
  }

  /** Makes a retained record the current one. */
  void selectRecord(int recordIndex) {
    firstField = recordIndex * retainedWidth;
    fieldCount = retainedWidth;
    lineNumber = retainedLineNumbers[recordIndex];
  }

  void releaseRecords() {
    retainedCount = 0;
  }

  long getLineNumber() {
    return lineNumber;
  }

  int getFieldCount() {
    return fieldCount;
  }

  boolean isQuoted(int fieldIndex) {
    return fieldIndex < fieldCount && quotedFields[firstField + fieldIndex];
  }

  /** Returns the first byte of a field, or 0 if it is empty. */
  int getFirstByte(int fieldIndex) {
    return isEmpty(fieldIndex) ? 0 : buffer.data[starts[firstField + fieldIndex]];
  }

  boolean isEmpty(int fieldIndex) {
    return fieldIndex >= fieldCount || getLength(firstField + fieldIndex) == 0;
  }

  /** Returns a field without the whitespace around it. */
  String getTrimmedText(int fieldIndex) {
    int index = firstField + fieldIndex;
    return isEmpty(fieldIndex)
        ? ""
        : new String(buffer.data, starts[index], getLength(index), UTF_8).trim();
  }

  /**
   * Sets {@code words} to the {@link CanonicalValues#parseWord} of one field of each retained
   * record, or to OTHER if the field is longer than {@code maxLength}.
   */
  void parseWords(int fieldIndex, ValueFormat format, int maxLength, long[] words) {
    byte[] data = buffer.data;
    for (int record = 0, index = fieldIndex;
        record < retainedCount;
        record++, index += retainedWidth) {
      words[record] =
          getLength(index) > maxLength
              ? CanonicalValues.OTHER
              : CanonicalValues.parseWord(format, data, starts[index], ends[index]);
    }
  }

  /** See {@link ColumnProfile#isUnchangedBy}. */
  boolean fitsProfile(int fieldIndex, ColumnProfile profile, int formatMask) {
    int index = firstField + fieldIndex;
    return profile.isUnchangedBy(buffer.data, starts[index], ends[index], formatMask);
  }

  /** Appends one field of each retained record, or NULL if it is empty. */
  void appendTexts(int fieldIndex, BytesVectorBuilder builder) {
    for (int record = 0, index = fieldIndex;
        record < retainedCount;
        record++, index += retainedWidth) {
      if (getLength(index) == 0) {
        builder.appendNull();
      } else {
        builder.appendBytes(buffer.data, starts[index], getLength(index));
      }
    }
  }

  void verifyEncoding() {
    if (isBufferAscii
        || ByteSearch.isAscii(buffer.data, starts[firstField], ends[firstField + fieldCount - 1])) {
      return;
    }
    for (int index = firstField; index < firstField + fieldCount; index++) {
      if (!Utf8.isWellFormed(buffer.data, starts[index], getLength(index))) {
        throw new RecordException(
            lineNumber,
            "field %d is not valid UTF-8; save the file with the UTF-8 encoding"
                .formatted(index - firstField + 1));
      }
    }
  }

  private void readMore() {
    try {
      buffer.readMore(lineNumber);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    separators.indexBytes(buffer.data, buffer.limit);
    isBufferAscii = ByteSearch.isAscii(buffer.data, 0, buffer.limit);
  }

  /** Finds the fields of the next record, and returns the index after it or INCOMPLETE. */
  private int splitRecord() {
    byte[] data = buffer.data;
    int limit = buffer.limit;
    quotedLineCount = 0;
    hasEscapedQuotes = false;
    for (int start = buffer.position, fieldIndex = firstField; ; fieldIndex++) {
      int end = separators.findNext(start);
      if (data[end] != '"' || end == limit) {
        setField(fieldIndex, start, end, /* isQuoted= */ false);
      } else {
        end = splitFieldWithQuote(fieldIndex, start, end);
      }
      if (data[end] != (byte) delimiter || end == limit) {
        fieldCount = fieldIndex + 1 - firstField;
        return end < limit ? skipLineBreak(end) : buffer.isAtEnd ? limit : INCOMPLETE;
      }
      start = end + 1;
    }
  }

  /** Returns the index after a field whose first separator is the quote at {@code quoteIndex}. */
  private int splitFieldWithQuote(int fieldIndex, int start, int quoteIndex) {
    if (quoteIndex == start) {
      int end = findClosingQuote(start + 1);
      setField(fieldIndex, start + 1, end, /* isQuoted= */ true);
      return Math.min(buffer.limit, end + 1);
    }
    int end = quoteIndex;
    while (end < buffer.limit && buffer.data[end] == '"') {
      end = separators.findNext(end + 1);
    }
    setField(fieldIndex, start, end, /* isQuoted= */ false);
    return end;
  }

  private int skipLineBreak(int index) {
    byte[] data = buffer.data;
    if (data[index] == '\n') {
      return index + 1;
    } else if (data[index] != '\r') {
      throw new RecordException(
          lineNumber,
          "field %d has text after its closing quote; double the quotes within a quoted value"
              .formatted(fieldCount));
    } else if (index + 1 == buffer.limit) {
      return buffer.isAtEnd ? index + 1 : INCOMPLETE;
    }
    return data[index + 1] == '\n' ? index + 2 : index + 1;
  }

  /** Returns the limit of the buffer if the field does not end before it. */
  private int findClosingQuote(int start) {
    byte[] data = buffer.data;
    int limit = buffer.limit;
    for (int index = start; ; index++) {
      index = separators.findNext(index);
      if (index == limit) {
        return limit;
      } else if (data[index] != '"') {
        quotedLineCount +=
            data[index] == '\r' || (data[index] == '\n' && data[index - 1] != '\r') ? 1 : 0;
      } else if (index + 1 < limit && data[index + 1] == '"') {
        hasEscapedQuotes = true;
        index++;
      } else {
        return index;
      }
    }
  }

  private void setField(int index, int start, int end, boolean isQuoted) {
    if (index == starts.length) {
      growFields();
    }
    starts[index] = start;
    ends[index] = end;
    quotedFields[index] = isQuoted;
  }

  private void growFields() {
    starts = Arrays.copyOf(starts, 2 * starts.length);
    ends = Arrays.copyOf(ends, starts.length);
    quotedFields = Arrays.copyOf(quotedFields, starts.length);
  }

  private void unescapeField(int index) {
    if (quotedFields[index]) {
      byte[] data = buffer.data;
      int end = starts[index];
      for (int offset = end; offset < ends[index]; offset += data[offset] == '"' ? 2 : 1) {
        data[end++] = data[offset];
      }
      ends[index] = end;
    }
  }

  private int getLength(int index) {
    return ends[index] - starts[index];
  }

  /** Writers of a single column quote an empty value, to distinguish it from an empty line. */
  private boolean isBlankRecord() {
    for (int index = firstField; index < firstField + fieldCount; index++) {
      for (int offset = starts[index]; offset < ends[index]; offset++) {
        if (buffer.data[offset] != ' ' && buffer.data[offset] != '\t') {
          return false;
        }
      }
    }
    return fieldCount != 1 || !isQuoted(0);
  }
}
