package dev.waybill.shuffle.run;

import java.io.IOException;
import java.nio.ByteBuffer;

/** An append-only sequence of bytes. Concurrent appends receive disjoint ranges. Thread-safe. */
public sealed interface ByteStore permits MemoryByteStore, FileByteStore {
  /** Fills the remainder of {@code target} with the bytes that start at {@code address}. */
  void readBytes(long address, ByteBuffer target) throws IOException;
}
