package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.vector.BytesVectorBuilder;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Objects;

/**
 * The fields of the current CSV record, as bytes. The parser receives one character per byte, which
 * spares decoding and encoding text: no byte of a multibyte UTF-8 character is a delimiter or
 * quote.
 */
final class CsvFields extends CsvCallbackHandler<CsvFields> {
  private final Iterator<CsvFields> records;
  private final ByteOutput bytes = new ByteOutput();
  private final BitSet quotedFields = new BitSet();
  private int[] offsets = new int[64];
  private int fieldCount;
  private long lineNumber;

  CsvFields(InputStream input, char delimiter) {
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(2 * RecordStream.MAX_RECORD_BYTES)
            .build(this, new InputStreamReader(input, StandardCharsets.ISO_8859_1))
            .iterator();
  }

  /** Advances to the next record that has a value, and returns false if there is none. */
  boolean nextRecord() {
    try {
      while (records.hasNext()) {
        if (!records.next().isBlankRecord()) {
          return true;
        }
      }
      return false;
    } catch (CsvParseException e) {
      throw switch (Objects.requireNonNullElse(e.getCause(), e)) {
        case RecordException cause -> cause;
        case WaybillException cause -> cause;
        case Throwable cause -> new RecordException(lineNumber, String.valueOf(cause.getMessage()));
      };
    }
  }

  long getLineNumber() {
    return lineNumber;
  }

  @Override
  public int getFieldCount() {
    return fieldCount;
  }

  boolean isQuoted(int fieldIndex) {
    return quotedFields.get(fieldIndex);
  }

  boolean startsWithDigit(int fieldIndex) {
    return !isEmpty(fieldIndex) && Character.isDigit(bytes.getArray()[offsets[fieldIndex]]);
  }

  boolean isEmpty(int fieldIndex) {
    return fieldIndex >= fieldCount || offsets[fieldIndex] == offsets[fieldIndex + 1];
  }

  /** Returns a field without the whitespace around it. */
  String getTrimmedText(int fieldIndex) {
    return new String(bytes.getArray(), offsets[fieldIndex], getLength(fieldIndex), UTF_8).trim();
  }

  void appendField(int fieldIndex, BytesVectorBuilder builder) {
    builder.appendBytes(bytes.getArray(), offsets[fieldIndex], getLength(fieldIndex));
  }

  void verifyEncoding() {
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      if (!Utf8.isWellFormed(bytes.getArray(), offsets[fieldIndex], getLength(fieldIndex))) {
        throw new RecordException(
            lineNumber,
            "field %d is not valid UTF-8; save the file with the UTF-8 encoding"
                .formatted(fieldIndex + 1));
      }
    }
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    lineNumber = startingLineNumber;
    fieldCount = 0;
    bytes.setSize(0);
    quotedFields.clear();
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    byte[] target = bytes.reserveBytes(length);
    int start = bytes.getSize();
    for (int index = 0; index < length; index++) {
      target[start + index] = (byte) buffer[offset + index];
    }
    bytes.setSize(start + length);
    if (isQuoted) {
      quotedFields.set(fieldCount);
    }
    if (++fieldCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[fieldCount] = start + length;
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected void setComment(char[] buffer, int offset, int length) {}

  @Override
  protected void setEmpty() {}

  @Override
  protected CsvFields buildRecord() {
    return this;
  }

  private int getLength(int fieldIndex) {
    return offsets[fieldIndex + 1] - offsets[fieldIndex];
  }

  /** Writers of a single column quote an empty value, to distinguish it from an empty line. */
  private boolean isBlankRecord() {
    for (int index = 0; index < bytes.getSize(); index++) {
      if (bytes.getArray()[index] != ' ' && bytes.getArray()[index] != '\t') {
        return false;
      }
    }
    return fieldCount != 1 || !isQuoted(0);
  }
}
