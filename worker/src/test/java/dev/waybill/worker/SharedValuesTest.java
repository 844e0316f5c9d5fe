package dev.waybill.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedValuesTest {
  private final SharedValues<Integer> values = new SharedValues<>();
  private final AtomicInteger closeCount = new AtomicInteger();

  @Test
  void createsValueOnceAndClosesItWithLastReference() {
    AutoCloseable first = getValue(() -> closeCount::incrementAndGet, () -> {});
    values.retain();

    assertThat(getValue(() -> () -> {}, () -> {})).isSameAs(first);
    values.release();
    assertThat(closeCount).hasValue(0);
    values.release();
    assertThat(closeCount).hasValue(1);
  }

  @Test
  void runsFactoryOfWaitingTaskWhenCreatorFails() {
    AutoCloseable replacement = closeCount::incrementAndGet;
    var creatorStarted = new CompletableFuture<Void>();
    var waiterStarted = new CompletableFuture<Void>();
    CompletableFuture<AutoCloseable> waiterValue =
        creatorStarted.thenApplyAsync(
            _ -> getValue(() -> replacement, () -> waiterStarted.complete(null)));
    Supplier<AutoCloseable> failingFactory =
        () -> {
          creatorStarted.complete(null);
          waiterStarted.join();
          throw new IllegalStateException("creator failed");
        };

    assertThatThrownBy(() -> getValue(failingFactory, () -> {})).hasMessage("creator failed");
    assertThat(waiterValue.join()).isSameAs(replacement);
  }

  private AutoCloseable getValue(Supplier<AutoCloseable> factory, Runnable cancellationCheck) {
    return values.getValue(0, AutoCloseable.class, factory, cancellationCheck);
  }
}
