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

  /** A shorter transfer has only copied from or to the page cache. */
  private static final long MIN_BLOCKED_TRANSFER_NANOS = 200_000;

  /** A period in one state. Closing it restores the previous state. */
  public interface Period extends AutoCloseable {
    @Override
    void close();
  }

  private record Transfer(TaskState state, long startNanos) {}

  private final SlotClock clock;
  private final long[] threadNanos = new long[TaskState.values().length];
  private final long[] slotNanos = new long[TaskState.values().length];
  private volatile long threadId;
  private volatile @Nullable Transfer transfer;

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

  /** Except for DISK, it reads the thread's CPU clock twice, which takes two system calls. */
  public static Period enterState(TaskState state) {
    if (state == TaskState.DISK) {
      return startTransfer(state);
    }
    if (!CURRENT.isBound()) {
      return () -> {};
    }
    TaskTimer timer = CURRENT.get();
    TaskState previousState = timer.changeState(state);
    return () -> timer.changeState(previousState);
  }

  /**
   * Like {@link #enterState}, for file I/O, which rarely blocks. It makes no system call unless the
   * transfer is slow. The time for which the thread then did not run counts as {@code state}, up to
   * the length of the transfer.
   */
  public static Period startTransfer(TaskState state) {
    if (!CURRENT.isBound()) {
      return () -> {};
    }
    TaskTimer timer = CURRENT.get();
    Transfer outer = timer.transfer;
    var started = new Transfer(state, timer.clock.nanoClock.getAsLong());
    timer.transfer = started;
    return () -> {
      if (timer.clock.nanoClock.getAsLong() - started.startNanos() >= MIN_BLOCKED_TRANSFER_NANOS) {
        timer.changeState(timer.state);
      }
      timer.transfer = outer;
    };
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
      long stoppedNanos = elapsedNanos - usedNanos;
      Transfer current = state == TaskState.CPU_WAIT ? transfer : null;
      int blockedIndex = (current == null ? state : current.state()).ordinal();
      long blockedNanos =
          current == null ? 0 : Math.clamp(nowNanos - current.startNanos(), 0, stoppedNanos);
      threadNanos[blockedIndex] += blockedNanos;
      threadNanos[state.ordinal()] += stoppedNanos - blockedNanos;

      long shareNanos = clock.getSlotNanos(state) - periodStartSlotNanos;
      long cpuShareNanos =
          Math.min(shareNanos, usedNanos + (SlotClock.isActive(state) ? excessCpuNanos : 0));
      excessCpuNanos += usedNanos - cpuShareNanos;
      slotNanos[CPU_INDEX] += cpuShareNanos;
      long blockedShareNanos =
          (long) ((double) blockedNanos / Math.max(1, stoppedNanos) * (shareNanos - cpuShareNanos));
      slotNanos[blockedIndex] += blockedShareNanos;
      slotNanos[state.ordinal()] += shareNanos - cpuShareNanos - blockedShareNanos;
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
