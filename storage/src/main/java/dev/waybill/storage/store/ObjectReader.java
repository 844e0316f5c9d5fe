package dev.waybill.storage.store;

import java.util.List;

/**
 * Reads one version of an object on one thread. If the object was changed or deleted, an operation
 * throws INPUT_CHANGED, at the latest {@link #verifyUnchanged}.
 */
public interface ObjectReader extends AutoCloseable {
  /** The bytes {@code [offset, offset + length)} of an object. */
  record ByteRange(long offset, long length) {}

  void readFully(long position, byte[] target, int targetOffset, int length);

  /**
   * Announces that each of {@code ranges} is about to be read in ascending order, and that ranges
   * announced earlier are no longer required. A remote store starts to download them.
   */
  default void prefetchRanges(List<ByteRange> ranges) {}

  /** Verifies that all bytes read so far belong to the version that was opened. */
  default void verifyUnchanged() {}

  @Override
  void close();
}
