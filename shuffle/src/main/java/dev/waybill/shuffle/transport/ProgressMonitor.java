package dev.waybill.shuffle.transport;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Fails a connection whose pending requests receive nothing.
 *
 * <p>A source may be silent because it is busy, so it has a long timeout. Meanwhile it is probed
 * with new connections. If none of those succeeds either, it is reported as unreachable, and the
 * coordinator decides whether its readers keep waiting. Time is counted in checks, so a pause of
 * this process does not look like a silent peer. Only the event loop changes the state.
 */
final class ProgressMonitor {
  /** The timeout of a source whose probes have not failed, so that it may only be overloaded. */
  static final class ReachableTimeoutException extends SocketTimeoutException {
    private static final long serialVersionUID = 1;

    ReachableTimeoutException(String message) {
      super(message);
    }
  }

  private static final long MAX_CHECK_INTERVAL_MILLIS = 250;
  private static final int MIN_CHECKS_PER_TIMEOUT = 8;
  private static final long PROBE_DELAY_MILLIS = 750;
  private static final long UNREACHABLE_TIMEOUT_MILLIS = 2000;

  /** All readers of a busy source probe it, so frequent probes would fill its accept queue. */
  private static final long PROBE_INTERVAL_MILLIS = 8000;

  private final EventLoop eventLoop;
  private final long timeoutMillis;
  private final long intervalMillis;
  private final Supplier<CompletableFuture<Boolean>> probe;
  private final Consumer<IOException> failureListener;

  private boolean isBusy;
  private boolean isCheckScheduled;
  private long millisWithoutData;
  private boolean isProbePending;

  /** Negative while a successful probe is recent. */
  private long millisWithoutContact;

  private volatile boolean isUnreachable;

  ProgressMonitor(
      EventLoop eventLoop,
      Duration timeout,
      Supplier<CompletableFuture<Boolean>> probe,
      Consumer<IOException> failureListener) {
    this.eventLoop = eventLoop;
    this.probe = probe;
    this.failureListener = failureListener;
    timeoutMillis = timeout.toMillis();
    intervalMillis =
        Math.clamp(timeoutMillis / MIN_CHECKS_PER_TIMEOUT, 1, MAX_CHECK_INTERVAL_MILLIS);
  }

  void setBusy(boolean hasPendingRequests) {
    isBusy = hasPendingRequests;
    recordProgress();
    scheduleCheck();
  }

  void recordProgress() {
    millisWithoutData = 0;
    recordContact();
  }

  /** May be called from any thread. */
  boolean isUnreachable() {
    return isUnreachable;
  }

  private void scheduleCheck() {
    if (isBusy && !isCheckScheduled) {
      isCheckScheduled = true;
      var _ = eventLoop.schedule(this::checkProgress, intervalMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void checkProgress() {
    isCheckScheduled = false;
    if (!isBusy) {
      return;
    }
    if (millisWithoutData >= timeoutMillis) {
      String message = "No data arrived within " + timeoutMillis + " ms";
      failureListener.accept(
          isUnreachable
              ? new SocketTimeoutException(message)
              : new ReachableTimeoutException(message));
    } else {
      if (millisWithoutContact >= PROBE_DELAY_MILLIS && !isProbePending) {
        isProbePending = true;
        var _ = probe.get().thenAcceptAsync(this::recordProbe, eventLoop);
      }
      millisWithoutData += intervalMillis;
      isUnreachable = millisWithoutContact >= UNREACHABLE_TIMEOUT_MILLIS;
      millisWithoutContact += intervalMillis;
      scheduleCheck();
    }
  }

  private void recordProbe(boolean isReachable) {
    isProbePending = false;
    if (isReachable) {
      millisWithoutContact = -PROBE_INTERVAL_MILLIS;
      recordContact();
    }
  }

  private void recordContact() {
    millisWithoutContact = Math.min(0, millisWithoutContact);
    isUnreachable = false;
  }
}
