package dev.waybill.storage.writer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.io.CountingOutputStream;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.DelimitedFormat;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.StringVector;
import dev.waybill.common.vector.Values;
import dev.waybill.common.vector.Vector;
import dev.waybill.storage.store.ObjectWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/** Writes string columns as the lines of a CSV, JSON Lines or text file. */
final class DelimitedFileWriter implements DataFileWriter {
  private static final int BUFFER_BYTES = 256 << 10;

  private final ObjectWriter object;
  private final String name;
  private final DelimitedFormat format;
  private final int columnCount;
  private final CountingOutputStream storedBytes;
  private final OutputStream output;
  private final ByteOutput buffer = new ByteOutput();
  private final byte[] delimiter;
  private final byte[] lineSeparator;
  private final byte[] nullValue;
  private final byte[] emptyValue;

  /** For JSON, the comma, the name and the colon that precede each value. */
  private final byte[][] memberPrefixes;

  /** Whether a value with each byte is quoted. */
  private final boolean[] requiresQuotes = new boolean[256];

  private long rowCount;

  DelimitedFileWriter(
      ObjectWriter object, String name, List<Field> fields, DelimitedFormat format) {
    this.object = object;
    this.name = name;
    this.format = format;
    columnCount = fields.size();
    memberPrefixes =
        fields.stream()
            .map(field ->
                ",\"%s\":"
                    .formatted(
                        new String(JsonStringEncoder.getInstance().quoteAsString(field.name())))
                    .getBytes(UTF_8))
            .toArray(byte[][]::new);
    delimiter = format.delimiter().getBytes(UTF_8);
    lineSeparator = format.lineSeparator().getBytes(UTF_8);
    nullValue = format.nullValue().getBytes(UTF_8);
    emptyValue = format.emptyValue().getBytes(UTF_8);
    ("\r\n" + format.delimiter() + (format.escapesQuotes() ? format.quote() : ""))
        .chars()
        .forEach(character -> requiresQuotes[character] = true);
    // Closing the compressor must not close the object, which the caller commits.
    storedBytes = new CountingOutputStream(CloseShieldOutputStream.wrap(object));
    try {
      output =
          format.suffix().endsWith(".gz")
              ? new GZIPOutputStream(storedBytes, BUFFER_BYTES)
              : format.suffix().endsWith(".bz2")
                  ? new BZip2CompressorOutputStream(
                      new BufferedOutputStream(storedBytes, BUFFER_BYTES))
                  : storedBytes;
    } catch (IOException e) {
      object.close();
      throw WaybillException.from(e);
    }
    if (format.hasHeader()) {
      appendRows(
          new Batch(
              1,
              fields.stream()
                  .map(field -> Values.createVector(Type.VARCHAR, List.of(field.name())))
                  .toArray(Vector[]::new)));
    }
  }

  @Override
  public void addBatch(Batch batch) {
    appendRows(batch);
    rowCount += batch.rowCount();
  }

  @Override
  public long getWrittenBytes() {
    return storedBytes.getCount();
  }

  @Override
  public WrittenFile finishFile() {
    flushBuffer();
    try {
      output.close();
    } catch (IOException e) {
      throw WaybillException.from(e);
    }
    return new WrittenFile(name, getWrittenBytes(), rowCount, List.of(), List.of(), List.of(), "");
  }

  @Override
  public ObjectWriter getObject() {
    return object;
  }

  private void appendRows(Batch batch) {
    StringVector[] columns = new StringVector[columnCount];
    Arrays.setAll(columns, index -> (StringVector) batch.getColumn(index));
    boolean isJson = format.suffix().startsWith(".json");
    boolean isCsv = format.suffix().startsWith(".csv");
    for (int row = 0; row < batch.rowCount(); row++) {
      int rowOffset = buffer.getSize();
      if (isJson) {
        appendObject(columns, row);
      } else {
        appendFields(columns, row);
      }
      appendBytes(lineSeparator, 0, lineSeparator.length);
      if (isCsv && buffer.getSize() == rowOffset + lineSeparator.length) {
        // Spark omits the empty line of a single NULL, which CSV readers skip.
        buffer.setSize(rowOffset);
      } else if (buffer.getSize() >= BUFFER_BYTES) {
        flushBuffer();
      }
    }
  }

  private void appendObject(StringVector[] columns, int row) {
    int rowOffset = buffer.getSize();
    for (int index = 0; index < columnCount; index++) {
      StringVector column = columns[index];
      if (!column.isNull(row)) {
        appendBytes(memberPrefixes[index], 0, memberPrefixes[index].length);
        appendBytes(column.data(), column.getStart(row), column.getEnd(row));
      }
    }
    if (buffer.getSize() == rowOffset) {
      buffer.writeByte(',');
    }
    // The brace replaces the first comma.
    buffer.getArray()[rowOffset] = '{';
    buffer.writeByte('}');
  }

  private void appendFields(StringVector[] columns, int row) {
    for (int index = 0; index < columnCount; index++) {
      StringVector column = columns[index];
      if (index > 0) {
        appendBytes(delimiter, 0, delimiter.length);
      }
      if (column.isNull(row)) {
        appendValue(nullValue, 0, nullValue.length, index);
      } else {
        appendText(column.data(), column.getStart(row), column.getEnd(row), index);
      }
    }
  }

  /** Most values are too short to repay the call of {@code System.arraycopy}. */
  private void appendBytes(byte[] bytes, int start, int end) {
    if (end - start == 1) {
      buffer.writeByte(bytes[start]);
    } else if (end - start <= 2 * Long.BYTES && start <= bytes.length - 2 * Long.BYTES) {
      byte[] target = buffer.reserveBytes(end - start);
      int offset = buffer.getSize();
      LittleEndian.putLong(target, offset, LittleEndian.getLong(bytes, start));
      LittleEndian.putLong(
          target, offset + Long.BYTES, LittleEndian.getLong(bytes, start + Long.BYTES));
      buffer.setSize(offset + end - start);
    } else {
      buffer.writeBytes(bytes, start, end - start);
    }
  }

  private void appendText(byte[] bytes, int startIndex, int endIndex, int columnIndex) {
    int start = startIndex;
    int end = endIndex;
    while (format.trimsStart() && start < end && Byte.toUnsignedInt(bytes[start]) <= ' ') {
      start++;
    }
    while (format.trimsEnd() && start < end && Byte.toUnsignedInt(bytes[end - 1]) <= ' ') {
      end--;
    }
    if (start == end && !format.quotesAll()) {
      buffer.writeBytes(emptyValue, 0, emptyValue.length);
    } else {
      appendValue(bytes, start, end, columnIndex);
    }
  }

  private void appendValue(byte[] bytes, int start, int end, int columnIndex) {
    if (format.quote().isEmpty() || !isQuoted(bytes, start, end, columnIndex)) {
      appendBytes(bytes, start, end);
      return;
    }
    char quote = format.quote().charAt(0);
    char escape = format.escape().charAt(0);
    buffer.writeByte(quote);
    for (int index = start; index < end; index++) {
      if (bytes[index] == quote || bytes[index] == escape) {
        buffer.writeByte(escape);
      }
      buffer.writeByte(bytes[index]);
    }
    buffer.writeByte(quote);
  }

  private boolean isQuoted(byte[] bytes, int start, int end, int columnIndex) {
    boolean isQuoted =
        format.quotesAll()
            || (start < end
                && (bytes[start] == format.quote().charAt(0)
                    || (columnIndex == 0 && bytes[start] == '#')));
    for (int index = start; index < end; index++) {
      isQuoted |= requiresQuotes[Byte.toUnsignedInt(bytes[index])];
    }
    return isQuoted;
  }

  private void flushBuffer() {
    try {
      output.write(buffer.getArray(), 0, buffer.getSize());
      buffer.setSize(0);
    } catch (IOException e) {
      throw WaybillException.from(e);
    }
  }
}
