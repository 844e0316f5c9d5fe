package dev.waybill.storage.text;

import com.google.common.collect.EvictingQueue;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Queue;

/**
 * Finds the lines that {@code skip_rows} and {@code footer_rows} exclude. They need not be valid
 * CSV.
 */
final class CsvMargins {
  private static final String BLANK_CHARACTERS = " \t,;|";

  private CsvMargins() {}

  /** Skips {@code lineCount} lines of {@code input}, and returns their size. */
  static int skipLines(BufferedInputStream input, int lineCount) throws IOException {
    int byteCount = 0;
    for (int remainingCount = lineCount; remainingCount > 0; ) {
      int next = input.read();
      if (next < 0) {
        break;
      } else if (++byteCount > TextFile.PREFIX_BYTES) {
        throw new RecordException(
            0, "the lines of skip_rows exceed %d bytes".formatted(TextFile.PREFIX_BYTES));
      }
      input.mark(1);
      remainingCount -= next == '\n' || (next == '\r' && input.read() != '\n') ? 1 : 0;
      input.reset();
    }
    return byteCount;
  }

  /** Returns the start of the footer, which is the last lines that have a value. */
  static long findFooterOffset(TextFile file, long startOffset) throws IOException {
    int lineCount = file.options().getCount(TextOptions.FOOTER_ROWS);
    if (lineCount == 0) {
      return Long.MAX_VALUE;
    }
    long firstOffset =
        file.isCompressed()
            ? startOffset
            : Math.max(startOffset, file.size() - TextFile.PREFIX_BYTES);
    Queue<Long> lineOffsets = EvictingQueue.create(lineCount);
    try (InputStream input = file.openRange(firstOffset, file.size())) {
      byte[] buffer = new byte[64 << 10];
      long offset = firstOffset;
      long lineOffset = firstOffset;
      boolean hasValue = false;
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        for (int index = 0; index < count; index++, offset++) {
          if (buffer[index] == '\n' || buffer[index] == '\r') {
            lineOffset = offset + 1;
            hasValue = false;
          } else if (!hasValue && BLANK_CHARACTERS.indexOf(buffer[index]) < 0) {
            lineOffsets.add(lineOffset);
            hasValue = true;
          }
        }
      }
    }
    long footerOffset = Objects.requireNonNullElse(lineOffsets.peek(), firstOffset);
    if (firstOffset > startOffset
        && (lineOffsets.size() < lineCount || footerOffset == firstOffset)) {
      throw new RecordException(
          1, "the lines of footer_rows exceed %d bytes".formatted(TextFile.PREFIX_BYTES));
    }
    return footerOffset;
  }
}
