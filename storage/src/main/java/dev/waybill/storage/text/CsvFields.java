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
 */
final class CsvFields {
  private static final int INCOMPLETE = -1;

  private final RecordBuffer buffer;
  private final char delimiter;
  private int[] starts = new int[64];
  private int[] ends = new int[64];
  private boolean[] quotedFields = new boolean[64];
  private int fieldCount;
  private long lineNumber;
  private long nextLineNumber = 1;
  private int quotedLineCount;
  private boolean hasEscapedQuotes;

  CsvFields(InputStream input, char delimiter) {
    buffer = new RecordBuffer(input);
    this.delimiter = delimiter;
  }

  /** Advances to the next record that has a value, and returns false if there is none. */
  boolean nextRecord() {
    while (buffer.position < buffer.limit || !buffer.isAtEnd) {
      lineNumber = nextLineNumber;
      int end = splitRecord();
      if (end == INCOMPLETE) {
        try {
          buffer.readMore(lineNumber);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        continue;
      }
      buffer.position = end;
      nextLineNumber += 1 + quotedLineCount;
      for (int fieldIndex = 0; hasEscapedQuotes && fieldIndex < fieldCount; fieldIndex++) {
        unescapeField(fieldIndex);
      }
      if (!isBlankRecord()) {
        return true;
      }
    }
    return false;
  }

  long getLineNumber() {
    return lineNumber;
  }

  int getFieldCount() {
    return fieldCount;
  }

  boolean isQuoted(int fieldIndex) {
    return fieldIndex < fieldCount && quotedFields[fieldIndex];
  }

  boolean startsWithDigit(int fieldIndex) {
    return !isEmpty(fieldIndex) && Character.isDigit(buffer.data[starts[fieldIndex]]);
  }

  boolean isEmpty(int fieldIndex) {
    return fieldIndex >= fieldCount || starts[fieldIndex] == ends[fieldIndex];
  }

  /** Returns a field without the whitespace around it. */
  String getTrimmedText(int fieldIndex) {
    return isEmpty(fieldIndex)
        ? ""
        : new String(buffer.data, starts[fieldIndex], getLength(fieldIndex), UTF_8).trim();
  }

  /** See {@link CanonicalValues#parseWord}. */
  long parseWord(int fieldIndex, ValueFormat format) {
    return CanonicalValues.parseWord(format, buffer.data, starts[fieldIndex], ends[fieldIndex]);
  }

  /** See {@link ColumnProfile#isUnchangedBy}. */
  boolean fitsProfile(int fieldIndex, ColumnProfile profile, int formatMask) {
    return profile.isUnchangedBy(buffer.data, starts[fieldIndex], ends[fieldIndex], formatMask);
  }

  void appendField(int fieldIndex, BytesVectorBuilder builder) {
    builder.appendBytes(buffer.data, starts[fieldIndex], getLength(fieldIndex));
  }

  void verifyEncoding() {
    if (ByteSearch.isAscii(buffer.data, starts[0], ends[fieldCount - 1])) {
      return;
    }
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      if (!Utf8.isWellFormed(buffer.data, starts[fieldIndex], getLength(fieldIndex))) {
        throw new RecordException(
            lineNumber,
            "field %d is not valid UTF-8; save the file with the UTF-8 encoding"
                .formatted(fieldIndex + 1));
      }
    }
  }

  /** Finds the fields of the next record, and returns the index after it or INCOMPLETE. */
  private int splitRecord() {
    byte[] data = buffer.data;
    int limit = buffer.limit;
    fieldCount = 0;
    quotedLineCount = 0;
    hasEscapedQuotes = false;
    for (int index = buffer.position; ; index++) {
      if (index < limit && data[index] == '"') {
        int end = findClosingQuote(index + 1);
        addField(index + 1, end, /* isQuoted= */ true);
        index = Math.min(limit, end + 1);
      } else {
        int end = ByteSearch.findByte(data, index, limit, delimiter, '\n', '\r');
        addField(index, end, /* isQuoted= */ false);
        index = end;
      }
      if (index == limit) {
        return buffer.isAtEnd ? limit : INCOMPLETE;
      } else if (data[index] != (byte) delimiter) {
        return skipLineBreak(index);
      }
    }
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
      index = ByteSearch.findByte(data, index, limit, '"', '\n', '\r');
      if (index == limit) {
        return limit;
      } else if (data[index] != '"') {
        quotedLineCount += data[index] == '\n' && data[index - 1] == '\r' ? 0 : 1;
      } else if (index + 1 < limit && data[index + 1] == '"') {
        hasEscapedQuotes = true;
        index++;
      } else {
        return index;
      }
    }
  }

  private void addField(int start, int end, boolean isQuoted) {
    if (fieldCount == starts.length) {
      starts = Arrays.copyOf(starts, 2 * fieldCount);
      ends = Arrays.copyOf(ends, 2 * fieldCount);
      quotedFields = Arrays.copyOf(quotedFields, 2 * fieldCount);
    }
    starts[fieldCount] = start;
    ends[fieldCount] = end;
    quotedFields[fieldCount++] = isQuoted;
  }

  private void unescapeField(int fieldIndex) {
    if (quotedFields[fieldIndex]) {
      byte[] data = buffer.data;
      int end = starts[fieldIndex];
      for (int index = end; index < ends[fieldIndex]; index += data[index] == '"' ? 2 : 1) {
        data[end++] = data[index];
      }
      ends[fieldIndex] = end;
    }
  }

  private int getLength(int fieldIndex) {
    return ends[fieldIndex] - starts[fieldIndex];
  }

  /** Writers of a single column quote an empty value, to distinguish it from an empty line. */
  private boolean isBlankRecord() {
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      for (int index = starts[fieldIndex]; index < ends[fieldIndex]; index++) {
        if (buffer.data[index] != ' ' && buffer.data[index] != '\t') {
          return false;
        }
      }
    }
    return fieldCount != 1 || !isQuoted(0);
  }
}
