package dev.waybill.common.thread;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the running time of one attempt by {@link TaskState}. Code that may block encloses the
 * call in {@code try (var _ = TaskTimer.enterState(state))}. The innermost state counts, and the
 * call does nothing on a thread that runs no task. Thread-safe.
 */
public final class TaskTimer {
  private static final ScopedValue<TaskTimer> CURRENT = ScopedValue.newInstance();
  private static final int CPU_INDEX = TaskState.CPU.ordinal();

  /** A period in one state. Closing it restores the previous state. */
  public interface Period extends AutoCloseable {
    @Override
    void close();
  }

  private final SlotClock clock;
  private final long[] threadNanos = new long[TaskState.values().length];
  private final long[] slotNanos = new long[TaskState.values().length];
  private volatile long threadId;

  /** Null before and after the attempt. */
  private @Nullable TaskState state;

  private long periodStartNanos;
  private long periodStartSlotNanos;
  private long periodStartCpuNanos;

  /** CPU time that exceeded the slot time of its period, because tasks took turns on a core. */
  private long excessCpuNanos;

  public TaskTimer(SlotClock clock) {
    this.clock = clock;
  }

  /** Reads the thread's CPU clock twice, so enclose a whole transfer and not each row. */
  public static Period enterState(TaskState state) {
    if (!CURRENT.isBound()) {
      return () -> {};
    }
    TaskTimer timer = CURRENT.get();
    TaskState previousState = timer.changeState(state);
    return () -> timer.changeState(previousState);
  }

  /** Runs the attempt on the current thread. It must be called at most once. */
  public <T> T runTimed(Supplier<T> attempt) {
    threadId = Thread.currentThread().threadId();
    changeState(TaskState.CPU_WAIT);
    try {
      return ScopedValue.where(CURRENT, this).call(attempt::get);
    } finally {
      changeState(null);
    }
  }

  /** Returns the times so far, none of which ever decreases. */
  public TaskTimes measureTimes() {
    synchronized (clock) {
      if (state != null) {
        startPeriod(state, clock.threadCpuClock.applyAsLong(threadId));
      }
      return new TaskTimes(toMicros(threadNanos), toMicros(slotNanos));
    }
  }

  /** Returns the previous state. */
  @Nullable TaskState changeState(@Nullable TaskState nextState) {
    long cpuNanos = clock.threadCpuClock.applyAsLong(threadId);
    synchronized (clock) {
      TaskState previousState = state;
      startPeriod(nextState, cpuNanos);
      return previousState;
    }
  }

  private void startPeriod(@Nullable TaskState nextState, long cpuNanos) {
    long nowNanos = clock.advanceTime();
    if (state != null) {
      long elapsedNanos = nowNanos - periodStartNanos;
      long usedNanos = Math.clamp(cpuNanos - periodStartCpuNanos, 0, elapsedNanos);
      threadNanos[CPU_INDEX] += usedNanos;
      threadNanos[state.ordinal()] += elapsedNanos - usedNanos;

      long shareNanos = clock.getSlotNanos(state) - periodStartSlotNanos;
      long cpuShareNanos =
          Math.min(shareNanos, usedNanos + (SlotClock.isActive(state) ? excessCpuNanos : 0));
      excessCpuNanos += usedNanos - cpuShareNanos;
      slotNanos[CPU_INDEX] += cpuShareNanos;
      slotNanos[state.ordinal()] += shareNanos - cpuShareNanos;
      periodStartCpuNanos += usedNanos;
      clock.addTasks(state, -1);
    } else {
      periodStartCpuNanos = cpuNanos;
    }
    state = nextState;
    periodStartNanos = nowNanos;
    if (nextState != null) {
      clock.addTasks(nextState, 1);
      periodStartSlotNanos = clock.getSlotNanos(nextState);
    }
  }

  private static List<Long> toMicros(long[] nanos) {
    return Arrays.stream(nanos).mapToObj(value -> value / 1000).toList();
  }
}
