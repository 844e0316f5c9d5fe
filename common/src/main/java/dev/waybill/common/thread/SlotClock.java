package dev.waybill.common.thread;

import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Divides the slots of a worker among its running tasks, of which there may be more than slots.
 *
 * <p>At each instant the active tasks share the slots equally, and the waiting tasks share what is
 * left; no task has more than one slot. So the slot times of all tasks sum to the time for which
 * slots were occupied, and a wait costs slot time only while no other task replaces it. The two
 * shares are integrated once for all tasks, which makes a transition O(1). {@link TaskTimer}
 * synchronizes on this object.
 */
public final class SlotClock {
  final LongSupplier nanoClock;
  final LongUnaryOperator threadCpuClock;

  private final int slotCount;
  private int activeCount;
  private int waitingCount;
  private long nowNanos;
  private long activeSlotNanos;
  private long waitingSlotNanos;

  /** {@code threadCpuClock} returns the CPU nanoseconds of the thread with the given id. */
  public SlotClock(int slotCount, LongSupplier nanoClock, LongUnaryOperator threadCpuClock) {
    this.slotCount = slotCount;
    this.nanoClock = nanoClock;
    this.threadCpuClock = threadCpuClock;
  }

  /** Returns whether a task in {@code state} may be using a core. */
  static boolean isActive(TaskState state) {
    return state == TaskState.CPU_WAIT;
  }

  /** Integrates the shares up to the current time, and returns that time. */
  long advanceTime() {
    long elapsedNanos = nanoClock.getAsLong() - nowNanos;
    nowNanos += elapsedNanos;
    int activeSlotCount = Math.min(activeCount, slotCount);
    if (activeCount > 0) {
      activeSlotNanos += elapsedNanos * activeSlotCount / activeCount;
    }
    if (waitingCount > 0) {
      waitingSlotNanos +=
          elapsedNanos * Math.min(waitingCount, slotCount - activeSlotCount) / waitingCount;
    }
    return nowNanos;
  }

  /** Returns the slot time that a task would have had in {@code state} since any fixed time. */
  long getSlotNanos(TaskState state) {
    return isActive(state) ? activeSlotNanos : waitingSlotNanos;
  }

  void addTasks(TaskState state, int count) {
    if (isActive(state)) {
      activeCount += count;
    } else {
      waitingCount += count;
    }
  }
}
