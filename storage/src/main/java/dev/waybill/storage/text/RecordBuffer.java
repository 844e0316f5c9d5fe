package dev.waybill.storage.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * The unread bytes {@code data[position, limit)} of a stream, which grow to hold any record. At
 * least two words of padding follow them.
 */
final class RecordBuffer {
  private static final int READ_BYTES = 64 << 10;
  private static final int PADDING_BYTES = 2 * Long.BYTES;

  private final InputStream input;
  byte[] data = new byte[2 * READ_BYTES];
  int position;
  int limit;

  /** Whether the stream ends at {@link #limit}. */
  boolean isAtEnd;

  RecordBuffer(InputStream input) {
    this.input = input;
  }

  /**
   * Moves the unread bytes to the start, and at least doubles them unless the stream ends. Parsing
   * an incomplete record again after each call therefore takes linear time.
   */
  void readMore(long lineNumber) throws IOException {
    int unreadCount = limit - position;
    if (unreadCount > 2 * RecordStream.MAX_RECORD_BYTES) {
      throw new RecordException(
          lineNumber,
          "the record is longer than %d bytes".formatted(RecordStream.MAX_RECORD_BYTES));
    }
    System.arraycopy(data, position, data, 0, unreadCount);
    position = 0;
    limit = unreadCount;
    int requiredBytes = 2 * unreadCount + READ_BYTES + PADDING_BYTES;
    if (requiredBytes > data.length) {
      data = Arrays.copyOf(data, requiredBytes);
    }
    while (limit <= 2 * unreadCount && !isAtEnd) {
      int count = input.read(data, limit, READ_BYTES);
      isAtEnd = count < 0;
      limit += Math.max(0, count);
    }
  }
}
