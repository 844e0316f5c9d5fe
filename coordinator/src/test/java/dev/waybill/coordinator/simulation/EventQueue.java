package dev.waybill.coordinator.simulation;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time, the only source of randomness, and the pending events of all processes. */
final class EventQueue {
  private record Event(long timeMillis, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMillis == other.timeMillis
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeMillis, other.timeMillis);
    }
  }

  final SplittableRandom random;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMillis;
  private long eventCount;
  private AssertionError violation;

  EventQueue(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNowMillis() {
    return nowMillis;
  }

  long getEventCount() {
    return eventCount;
  }

  boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void schedule(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, action));
  }

  /** Ends the run after the current event, even if production code catches every exception. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  void checkInvariant(boolean condition, String format, Object... arguments) {
    if (!condition && violation == null) {
      violation = new AssertionError("At " + nowMillis + " ms: " + format.formatted(arguments));
    }
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    schedule(durationMillis, () -> {});
    runUntil(() -> nowMillis >= endMillis, Long.MAX_VALUE);
  }

  /** Runs events until {@code condition} holds. An event may call this method again. */
  void runUntil(BooleanSupplier condition, long timeoutMillis) {
    long startMillis = nowMillis;
    while (violation == null && !condition.getAsBoolean()) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
      if (nowMillis - startMillis > timeoutMillis) {
        checkInvariant(false, "the awaited condition did not hold within %d ms", timeoutMillis);
      }
    }
    if (violation != null) {
      throw violation;
    }
  }
}
