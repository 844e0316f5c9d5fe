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
   * Announces that {@code ranges} are read next, each in ascending order, and {@code
   * followingRanges} after the next call. A remote store starts to download both.
   */
  default void prefetchRanges(List<ByteRange> ranges, List<ByteRange> followingRanges) {}

  /** Verifies that all bytes read so far belong to the version that was opened. */
  default void verifyUnchanged() {}

  @Override
  void close();
}
