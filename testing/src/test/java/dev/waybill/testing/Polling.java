package dev.waybill.testing;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for conditions that other threads or processes establish. */
public final class Polling {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Polling() {}

  public static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError(
            "Timed out after %s waiting until %s".formatted(TIMEOUT, description));
      }
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }
}
