package dev.waybill.storage.text;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** The bytes of a gzip file, without the parts that gzip ignores but the decoder refuses. */
final class GzipMembers extends BufferedInputStream {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int HEADER_BYTES = 10;
  private static final int FLAGS_OFFSET = 3;
  private static final int EXTRA_FIELD_FLAG = 4;

  GzipMembers(InputStream file) {
    super(file, BUFFER_BYTES);
  }

  /** Returns the decompressed bytes of all members. Closing them closes the file. */
  InputStream openContent() throws IOException {
    removeExtraField();
    // The JDK's decoder takes a truncated header of a later member for the end of the file.
    return GzipCompressorInputStream.builder()
        .setInputStream(this)
        .setDecompressConcatenated(true)
        .setOnMemberEnd(_ -> {
          skipPadding();
          removeExtraField();
        })
        .get();
  }

  /** Moves the next header over the end of its extra field, which need not have valid subfields. */
  private void removeExtraField() throws IOException {
    mark(BUFFER_BYTES);
    byte[] header = readNBytes(HEADER_BYTES);
    if (header.length == HEADER_BYTES && (header[FLAGS_OFFSET] & EXTRA_FIELD_FLAG) != 0) {
      var input = new DataInputStream(this);
      input.readFully(new byte[Short.toUnsignedInt(Short.reverseBytes(input.readShort()))]);
      header[FLAGS_OFFSET] = (byte) (header[FLAGS_OFFSET] & ~EXTRA_FIELD_FLAG);
      pos -= HEADER_BYTES;
      System.arraycopy(header, 0, buf, pos, HEADER_BYTES);
    } else {
      reset();
    }
  }

  /** Skips zeros and line breaks up to the end of the file. Elsewhere they may replace a member. */
  private void skipPadding() throws IOException {
    mark(1);
    int nextByte = read();
    if (!isPadding(nextByte)) {
      reset();
      return;
    }
    while (isPadding(nextByte)) {
      nextByte = read();
    }
    if (nextByte >= 0) {
      throw new IOException("Data follows the padding after a gzip member");
    }
  }

  private static boolean isPadding(int value) {
    return value == 0 || value == '\n' || value == '\r';
  }
}
