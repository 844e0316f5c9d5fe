package dev.waybill.storage.decoder;

import dev.waybill.storage.parquet.ParquetErrors;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reusable array for page data. Closed buffers return their arrays to a bounded pool, so that a
 * new task neither allocates nor clears them.
 */
final class PageBuffer implements AutoCloseable {
  /** Decoders may load and store whole words up to this many bytes after the end of the data. */
  static final int PADDING_BYTES = 64;

  /** Keeps an array and its header within a power of two, which fills whole collector regions. */
  private static final int ARRAY_HEADER_BYTES = 32;

  private static final int MIN_SIZE_CLASS = 12;
  private static final long MAX_POOLED_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);
  private static final byte[] EMPTY = {};
  private static final List<ArrayDeque<byte[]>> POOL =
      Stream.generate(() -> new ArrayDeque<byte[]>()).limit(Integer.SIZE).toList();
  private static final long SCARCITY_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final AtomicLong USED_BYTES = new AtomicLong();
  private static long pooledBytes;

  private byte[] array = EMPTY;

  /** Returns whether the open buffers of this process use much of the heap, as in wide scans. */
  static boolean isMemoryScarce() {
    return USED_BYTES.get() > SCARCITY_BYTES;
  }

  /** Returns an array for {@code size} bytes and the padding. Its content is unspecified. */
  byte[] reserveArray(long size) {
    int length = ParquetErrors.checkBufferSize(size) + PADDING_BYTES;
    if (array.length < length) {
      close();
      array = acquireArray(length);
    }
    return array;
  }

  /** Like {@link #reserveArray}, and moves {@code length} bytes from {@code offset} to index 0. */
  byte[] compactArray(int offset, int length, long size) {
    int requiredLength = ParquetErrors.checkBufferSize(size) + PADDING_BYTES;
    byte[] target = array.length < requiredLength ? acquireArray(requiredLength) : array;
    System.arraycopy(array, offset, target, 0, length);
    if (target.length > array.length) {
      close();
      array = target;
    }
    return array;
  }

  /**
   * Replaces the array with a smaller one that has only {@code length} bytes from {@code offset}.
   */
  void shrinkArray(int offset, int length) {
    byte[] target = acquireArray(length + PADDING_BYTES);
    System.arraycopy(array, offset, target, 0, length);
    close();
    array = target;
  }

  byte[] getArray() {
    return array;
  }

  long getRetainedBytes() {
    return array.length;
  }

  @Override
  public void close() {
    if (array.length > 0) {
      USED_BYTES.addAndGet(-array.length);
      offerArray(array);
      array = EMPTY;
    }
  }

  private static byte[] acquireArray(int length) {
    int sizeClass = getSizeClass(length);
    boolean isPooledSize = getClassLength(sizeClass) <= MAX_POOLED_BYTES / 2;
    byte[] acquired = isPooledSize ? pollArray(sizeClass) : new byte[length];
    if (acquired == null) {
      acquired = new byte[(int) getClassLength(sizeClass)];
    }
    USED_BYTES.addAndGet(acquired.length);
    return acquired;
  }

  private static synchronized byte @Nullable [] pollArray(int sizeClass) {
    byte[] pooled = POOL.get(sizeClass).pollLast();
    pooledBytes -= pooled == null ? 0 : pooled.length;
    return pooled;
  }

  private static synchronized void offerArray(byte[] released) {
    int sizeClass = getSizeClass(released.length);
    if (released.length == getClassLength(sizeClass)
        && pooledBytes + released.length <= MAX_POOLED_BYTES) {
      POOL.get(sizeClass).addLast(released);
      pooledBytes += released.length;
    }
  }

  private static int getSizeClass(int length) {
    return Math.max(
        MIN_SIZE_CLASS,
        Integer.SIZE - Integer.numberOfLeadingZeros(length + ARRAY_HEADER_BYTES - 1));
  }

  private static long getClassLength(int sizeClass) {
    return (1L << sizeClass) - ARRAY_HEADER_BYTES;
  }
}
