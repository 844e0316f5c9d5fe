package dev.waybill.shuffle.run;

import dev.waybill.common.io.ByteOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The memory or the file that holds runs. Thread-safe. */
public sealed interface ByteStore permits MemoryByteStore, FileByteStore, InterleavedByteStore {
  /** Fills the remainder of {@code target} with the bytes that start at {@code address}. */
  void readBytes(long address, ByteBuffer target) throws IOException;

  /**
   * Announces a read of {@code [start, end)} by a reader that later continues up to {@code limit}.
   */
  default void announceRead(long start, long end, long limit) {}

  /** Returns {@code length} bytes from {@code address}, followed by the padding of decoders. */
  default byte[] readArray(long address, int length) throws IOException {
    byte[] data = new byte[length + ByteOutput.PADDING_BYTES];
    readBytes(address, ByteBuffer.wrap(data, 0, length));
    return data;
  }
}
