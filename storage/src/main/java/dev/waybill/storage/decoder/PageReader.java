package dev.waybill.storage.decoder;

import dev.waybill.common.io.ByteReader;
import dev.waybill.storage.parquet.ParquetErrors;
import dev.waybill.storage.parquet.ThriftCodec;
import dev.waybill.storage.store.ObjectReader;
import dev.waybill.storage.store.ObjectReader.ByteRange;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;

/** Iterates over the pages of a column chunk. The body of a page is read only on request. */
final class PageReader {
  /** Read beyond each request, so that one read returns a body and the next header. */
  private static final int READ_AHEAD_BYTES = 8 << 10;

  /** The remainder of a chunk is read at once if it is this small. */
  private static final int SMALL_CHUNK_BYTES = 192 << 10;

  private static final int TYPICAL_HEADER_BYTES = 256;

  private final ObjectReader file;
  private final PageBuffer window;
  private final long chunkEnd;
  private long windowStart;
  private long windowEnd;
  private long bodyPosition;
  private long nextHeaderPosition;

  PageReader(ObjectReader file, ByteRange chunk, PageBuffer window) {
    this.file = file;
    this.window = window;
    nextHeaderPosition = chunk.offset();
    chunkEnd = chunk.offset() + chunk.length();
  }

  /** Reads the next header, which invalidates the previous body. */
  PageHeader readHeader() {
    long remainingBytes = chunkEnd - nextHeaderPosition;
    for (long requestedBytes = TYPICAL_HEADER_BYTES; ; requestedBytes *= 16) {
      ByteReader input = readRange(nextHeaderPosition, Math.min(requestedBytes, remainingBytes));
      int start = input.getPosition();
      var header = new PageHeader();
      if (ThriftCodec.tryReadStructure(input, header)) {
        locateBody(input.getPosition() - start, header.getCompressed_page_size());
        return header;
      }
      if (requestedBytes >= remainingBytes) {
        throw ParquetErrors.createCorruptionError(
            "the page header at offset %d is truncated", nextHeaderPosition);
      }
    }
  }

  /** Returns the stored body of the page whose {@code header} was read last. */
  ByteReader readBody(PageHeader header) {
    ByteReader body = readRange(bodyPosition, header.getCompressed_page_size());
    if (header.isSetCrc()) {
      var checksum = new CRC32();
      checksum.update(body.getBuffer(), body.getPosition(), body.getRemainingBytes());
      if ((int) checksum.getValue() != header.getCrc()) {
        throw ParquetErrors.createCorruptionError(
            "the page at offset %d has a wrong checksum", bodyPosition);
      }
    }
    return body;
  }

  /**
   * Frees the bytes before the next header if they fill most of the window. Invalidates the body.
   */
  void releaseConsumedBytes() {
    int retainedLength = (int) (windowEnd - nextHeaderPosition);
    if (retainedLength < window.getRetainedBytes() / 4) {
      window.shrinkArray((int) (nextHeaderPosition - windowStart), retainedLength);
      windowStart = nextHeaderPosition;
    }
  }

  private void locateBody(int headerSize, int bodySize) {
    bodyPosition = nextHeaderPosition + headerSize;
    if (bodySize < 0 || bodySize > chunkEnd - bodyPosition) {
      throw ParquetErrors.createCorruptionError(
          "the page of %d bytes at offset %d exceeds its column chunk", bodySize, bodyPosition);
    }
    nextHeaderPosition = bodyPosition + bodySize;
  }

  /** Positions never decrease, and no byte is requested from the file twice. */
  private ByteReader readRange(long position, long length) {
    if (position + length > windowEnd) {
      int retainedLength = (int) Math.max(0, windowEnd - position);
      int retainedOffset = retainedLength == 0 ? 0 : (int) (position - windowStart);
      long end =
          chunkEnd - position <= SMALL_CHUNK_BYTES
              ? chunkEnd
              : Math.min(chunkEnd, position + length + READ_AHEAD_BYTES);
      byte[] array = window.compactArray(retainedOffset, retainedLength, end - position);
      file.readFully(
          position + retainedLength,
          array,
          retainedLength,
          (int) (end - position) - retainedLength);
      windowStart = position;
      windowEnd = end;
    }
    return new ByteReader(window.getArray(), (int) (position - windowStart), (int) length);
  }
}
