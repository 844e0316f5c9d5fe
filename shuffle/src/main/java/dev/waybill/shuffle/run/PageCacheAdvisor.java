package dev.waybill.shuffle.run;

import static dev.waybill.common.io.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.waybill.common.error.WaybillException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Tells Linux which ranges of one file to load into the page cache. Thread-safe.
 *
 * <p>A reader advances through hundreds of runs at once. The kernel's own read-ahead would load
 * megabytes of each and evict them before they are used. It starts only at a cache miss, so
 * announcing every range first prevents it, and also makes the reads of a chunk concurrent.
 */
final class PageCacheAdvisor {
  private static final boolean IS_SUPPORTED = System.getProperty("os.name").equals("Linux");
  private static final int BLOCK_BYTES = 8 * 1024;

  /**
   * A smaller read costs as much, and the rest probably serves the reader of the next partition.
   */
  private static final int MIN_READ_BYTES = 64 * 1024;

  private static final int WINDOW_BYTES = 256 * 1024;

  /** After this long, an announced block may have been evicted. */
  private static final long ADVICE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int NO_DESCRIPTOR = -1;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_WILLNEED = 3;

  private final Path file;
  private final BitSet announcedBlocks = new BitSet();
  private long clearNanos = System.nanoTime();

  /** The JDK does not expose the descriptor of a channel, so the file is opened a second time. */
  private int descriptor = NO_DESCRIPTOR;

  PageCacheAdvisor(Path file) {
    this.file = file;
  }

  /** Starts to load {@code [start, end)}, and a window of what follows before {@code limit}. */
  void announceRange(long start, long end, long limit) {
    if (!IS_SUPPORTED) {
      return;
    }
    int endBlock = (int) Math.ceilDiv(Math.min(limit, end + WINDOW_BYTES), BLOCK_BYTES);
    int startBlock;
    synchronized (this) {
      if (System.nanoTime() - clearNanos > ADVICE_TIMEOUT_NANOS) {
        announcedBlocks.clear();
        clearNanos = System.nanoTime();
      }
      startBlock = announcedBlocks.nextClearBit((int) (start / BLOCK_BYTES));
      if ((long) startBlock * BLOCK_BYTES >= Math.min(limit, end + MIN_READ_BYTES)) {
        return;
      }
      endBlock = Math.max(endBlock, startBlock + MIN_READ_BYTES / BLOCK_BYTES);
      announcedBlocks.set(startBlock, endBlock);
    }
    try {
      // Advice is optional, so an error number is ignored.
      var _ =
          (int)
              Libc.FADVISE.invokeExact(
                  getOrOpenDescriptor(),
                  (long) startBlock * BLOCK_BYTES,
                  (long) (endBlock - startBlock) * BLOCK_BYTES,
                  POSIX_FADV_WILLNEED);
    } catch (Throwable e) {
      throw WaybillException.from(e);
    }
  }

  /** No call of {@link #announceRange} may be in progress or follow. */
  synchronized void close() {
    if (descriptor != NO_DESCRIPTOR) {
      try {
        var _ = (int) Libc.CLOSE.invokeExact(descriptor);
      } catch (Throwable e) {
        throw WaybillException.from(e);
      }
      descriptor = NO_DESCRIPTOR;
    }
  }

  private synchronized int getOrOpenDescriptor() throws Throwable {
    if (descriptor == NO_DESCRIPTOR) {
      try (Arena arena = Arena.ofConfined()) {
        descriptor =
            (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
      }
    }
    return descriptor;
  }

  /** The functions of the C library, which are linked at their first use. */
  private static final class Libc {
    static final MethodHandle OPEN =
        linkFunction(
            "open",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle CLOSE =
        linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    static final MethodHandle FADVISE =
        linkFunction(
            "posix_fadvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }
}
