package dev.waybill.server.http;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.waybill.common.id.Principal;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of downloads by their number. A user can hold only half of the permits, and a
 * download that is not being read loses its permits, and its connection, once another waits for
 * them.
 */
final class DownloadLimiter {
  /** A download holds up to 2 MiB, so all together hold at most a quarter of the heap. */
  private static final int MAX_USER_DOWNLOADS =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 24, 8, 32);

  private static final long HEAP_BYTES_PER_REWRITE = 256 << 20;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Shorter than the time for which clients wait for a response. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private final Limit totalLimit = new Limit(2 * MAX_USER_DOWNLOADS);
  private final Limit rewriteLimit =
      new Limit(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REWRITE, 1, MAX_USER_DOWNLOADS));
  private final LoadingCache<Principal, Limit> userLimits =
      Caffeine.newBuilder().weakValues().build(_ -> new Limit(MAX_USER_DOWNLOADS));

  /** Waits for the permits. {@code rewritesRows} is for a download that decodes its result. */
  Download startDownload(Principal principal, boolean rewritesRows) throws InterruptedIOException {
    Limit userLimit = userLimits.get(principal);
    var download =
        new Download(
            rewritesRows
                ? List.of(userLimit, rewriteLimit, totalLimit)
                : List.of(userLimit, totalLimit));
    try {
      for (Limit limit : download.limits) {
        limit.acquirePermit(download);
      }
      return download;
    } catch (InterruptedException _) {
      download.close();
      throw new InterruptedIOException("The server is stopping");
    }
  }

  /** A queue whose first {@code permitCount} downloads are admitted. */
  private static final class Limit {
    private final int permitCount;
    private final List<Download> downloads = new ArrayList<>();

    Limit(int permitCount) {
      this.permitCount = permitCount;
    }

    synchronized void acquirePermit(Download download) throws InterruptedException {
      downloads.add(download);
      while (downloads.indexOf(download) >= permitCount) {
        var _ = downloads.stream().limit(permitCount).anyMatch(Download::interruptIfStalled);
        wait(POLL_INTERVAL.toMillis());
      }
    }

    synchronized void releasePermit(Download download) {
      downloads.remove(download);
      notifyAll();
    }
  }

  /** The permits of the current thread's response. */
  static final class Download implements AutoCloseable {
    private final Thread thread = Thread.currentThread();
    private final List<Limit> limits;
    private @Nullable Long writeStartNanos;

    private Download(List<Limit> limits) {
      this.limits = limits;
    }

    /** Returns a stream to {@code body} by which a stalled client is detected. */
    OutputStream monitorBody(OutputStream body) {
      return new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) throws IOException {
          setWriteStart(System.nanoTime());
          try {
            body.write(source, offset, length);
          } finally {
            setWriteStart(null);
          }
        }
      };
    }

    @Override
    public void close() {
      limits.forEach(limit -> limit.releasePermit(this));
    }

    private synchronized void setWriteStart(@Nullable Long nanos) {
      writeStartNanos = nanos;
    }

    /** An interrupt closes the channel on which the thread is blocked. */
    private synchronized boolean interruptIfStalled() {
      boolean isStalled =
          writeStartNanos != null && System.nanoTime() - writeStartNanos > STALL_TIMEOUT.toNanos();
      if (isStalled) {
        thread.interrupt();
      }
      return isStalled;
    }
  }
}
