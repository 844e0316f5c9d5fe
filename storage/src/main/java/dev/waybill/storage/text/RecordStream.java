package dev.waybill.storage.text;

import com.google.common.base.Utf8;
import dev.waybill.common.io.ByteOutput;
import java.io.IOException;
import java.io.InputStream;

/** Ends a stream with the first record that ends after a given number of bytes. */
final class RecordStream extends InputStream {
  static final int MAX_RECORD_BYTES = 16 << 20;

  private final InputStream source;
  private final long minByteCount;
  private final TextSyntax syntax;
  private final boolean tracksQuotes;
  private long byteCount;
  private long lineCount;
  private long recordOffset;
  private long recordLineNumber = 1;
  private boolean isInQuotes;

  /** True at the start of a field, and after a closing quote, which a second quote escapes. */
  private boolean canOpenQuotes = true;

  private boolean isFinished;

  /** The bytes since the last ASCII character of a JSON record. */
  private final ByteOutput nonAsciiBytes = new ByteOutput();

  RecordStream(InputStream source, long minByteCount, TextSyntax syntax) {
    this.source = source;
    this.minByteCount = minByteCount;
    this.syntax = syntax;
    tracksQuotes = !syntax.isJson() && !syntax.getOptions().readsLines();
    isFinished = minByteCount <= 0;
  }

  long getByteCount() {
    return byteCount;
  }

  long getLineCount() {
    return lineCount;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (byteCount - recordOffset > MAX_RECORD_BYTES) {
      throw new RecordException(
          recordLineNumber,
          "the record is longer than %d bytes%s"
              .formatted(MAX_RECORD_BYTES, isInQuotes ? ", or a quote is not closed" : ""));
    }
    int readCount = isFinished ? -1 : source.read(target, offset, length);
    if (readCount < 0 && isInQuotes) {
      throw new RecordException(recordLineNumber, "a quote is not closed");
    } else if (readCount < 0) {
      return -1;
    }
    char delimiter = syntax.delimiter();
    boolean verifiesEncoding =
        syntax.isJson()
            && (nonAsciiBytes.getSize() > 0
                || !ByteSearch.isAscii(target, offset, offset + readCount));
    int count = verifiesEncoding || isInQuotes ? 0 : skipLines(target, offset, readCount);
    while (count < readCount && !isFinished) {
      if (!verifiesEncoding) {
        // Of the bytes before the next quote or line break, only the last one matters.
        int end =
            ByteSearch.findByte(
                target,
                offset + count,
                offset + readCount - 1,
                '\n',
                '\r',
                tracksQuotes ? '"' : '\n');
        canOpenQuotes = end > offset + count ? target[end - 1] == delimiter : canOpenQuotes;
        count = end - offset;
      }
      byte next = target[offset + count++];
      if (verifiesEncoding) {
        verifyEncoding(next);
      }
      if (next == '"' && tracksQuotes) {
        boolean wasInQuotes = isInQuotes;
        isInQuotes = !wasInQuotes && canOpenQuotes;
        canOpenQuotes = wasInQuotes;
      } else if (next == '\n' || next == '\r') {
        addLineBreak(next == '\n', byteCount + count);
      } else {
        canOpenQuotes = next == delimiter;
      }
    }
    byteCount += count;
    return count;
  }

  /**
   * Returns the number of bytes before the last line break that precedes {@link #minByteCount}, and
   * counts their lines. Returns 0 if they have a quote.
   */
  private int skipLines(byte[] data, int offset, int length) {
    int end =
        ByteSearch.findLastLineBreak(
            data, offset, offset + Math.clamp(minByteCount - byteCount, 0, length));
    if (end < offset || (tracksQuotes && ByteSearch.countBytes(data, offset, end, '"') > 0)) {
      return 0;
    }
    lineCount += ByteSearch.countBytes(data, offset, end, '\n');
    return end - offset;
  }

  /** The JSON parser decodes invalid UTF-8, or skips it. A valid record ends with an ASCII byte. */
  private void verifyEncoding(byte next) {
    if (next < 0) {
      nonAsciiBytes.writeByte(next);
    } else if (nonAsciiBytes.getSize() > 0) {
      if (!Utf8.isWellFormed(nonAsciiBytes.getArray(), 0, nonAsciiBytes.getSize())) {
        throw new RecordException(
            recordLineNumber, "it is not valid UTF-8; save the file with the UTF-8 encoding");
      }
      nonAsciiBytes.setSize(0);
    }
  }

  private void addLineBreak(boolean isLineFeed, long nextOffset) {
    lineCount += isLineFeed ? 1 : 0;
    if (!isInQuotes) {
      canOpenQuotes = true;
      recordOffset = nextOffset;
      recordLineNumber = lineCount + 1;
      isFinished = isLineFeed && nextOffset >= minByteCount;
    }
  }
}
