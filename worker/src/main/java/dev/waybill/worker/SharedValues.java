package dev.waybill.worker;

import dev.waybill.common.thread.TaskState;
import dev.waybill.shuffle.read.Futures;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Values that several tasks share. The first task that needs one creates it. It is reference
 * counted, starts with one reference, and closes its values with the last. Thread-safe.
 */
final class SharedValues<K> {
  /** An empty result tells the waiting tasks that the creator failed, and one of them retries. */
  private final Map<K, CompletableFuture<Optional<Object>>> values = new ConcurrentHashMap<>();

  private final ResourceStack resources = new ResourceStack();
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Returns the value of {@code key}. The caller holds a reference, and factories may nest. */
  <T extends AutoCloseable> T getValue(
      K key, Class<T> valueClass, Supplier<T> factory, Runnable cancellationCheck) {
    while (true) {
      var creation = new CompletableFuture<Optional<Object>>();
      CompletableFuture<Optional<Object>> existing = values.putIfAbsent(key, creation);
      if (existing == null) {
        return createValue(key, factory, creation);
      }
      Optional<Object> value =
          Futures.awaitResult(existing, TaskState.OTHER_TASK, cancellationCheck);
      if (value.isPresent()) {
        return valueClass.cast(value.get());
      }
    }
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      values.clear();
      synchronized (resources) {
        resources.close();
      }
    }
  }

  private <T extends AutoCloseable> T createValue(
      K key, Supplier<T> factory, CompletableFuture<Optional<Object>> creation) {
    try {
      T value = factory.get();
      synchronized (resources) {
        creation.complete(Optional.of(resources.addResource(value)));
      }
      return value;
    } finally {
      if (!creation.isDone()) {
        values.remove(key, creation);
        creation.complete(Optional.empty());
      }
    }
  }
}
