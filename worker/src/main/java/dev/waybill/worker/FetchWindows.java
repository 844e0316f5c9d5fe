package dev.waybill.worker;

import static dev.waybill.shuffle.read.ReaderFactory.MIN_CHUNK_BYTES;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.common.memory.MemoryReservation;

/**
 * Sizes the memory of a reader that holds two chunks of each source. A chunk has a piece of each
 * run of its source, and each piece costs a read, so chunks are as large as memory permits.
 */
final class FetchWindows {
  private static final long MAX_CHUNK_BYTES = 8 << 20;
  private static final long MAX_WINDOW_BYTES = 128 << 20;

  /** A window takes at most a third of the memory that is available to the task. */
  private static final int OPERATOR_HEADROOM_FACTOR = 3;

  /**
   * Larger chunks take at most a quarter of a slot's share. The memory that is available when a
   * task starts also belongs to the operators of the other slots, which would spill.
   */
  private static final int SLOT_SHARE_DIVISOR = 4;

  private FetchWindows() {}

  /**
   * Resizes {@code reservation} of {@code pool} to the bytes that the window needs beyond {@code
   * defaultWindowBytes}. Returns false if memory does not suffice for the smallest chunks.
   *
   * @param sourceBytes the expected bytes from each of {@code sourceCount} sources
   */
  static boolean tryReserveWindow(
      MemoryPool pool,
      MemoryReservation reservation,
      int sourceCount,
      long sourceBytes,
      long defaultWindowBytes) {
    for (long chunkBytes =
            Long.highestOneBit(
                2 * Math.clamp(sourceBytes, MIN_CHUNK_BYTES / 2, MAX_CHUNK_BYTES / 2));
        chunkBytes >= MIN_CHUNK_BYTES;
        chunkBytes /= 2) {
      long extraBytes = Math.max(0, 2L * sourceCount * chunkBytes - defaultWindowBytes);
      if (extraBytes == 0
          || (extraBytes <= MAX_WINDOW_BYTES
              && (chunkBytes == MIN_CHUNK_BYTES
                  || extraBytes <= pool.getSlotShareBytes() / SLOT_SHARE_DIVISOR)
              && reservation.tryResize(OPERATOR_HEADROOM_FACTOR * extraBytes))) {
        reservation.forceResize(extraBytes);
        return true;
      }
    }
    return false;
  }
}
