package dev.waybill.common.thread;

import java.util.concurrent.Future;

/** Observes the periods in which the current thread waits for the network or another thread. */
@FunctionalInterface
public interface BlockingListener {
  ScopedValue<BlockingListener> CURRENT = ScopedValue.newInstance();

  /** A period of waiting, which ends when it is closed. */
  interface Wait extends AutoCloseable {
    @Override
    void close();
  }

  Wait startWait();

  /** Calls {@link #startCurrentWait} unless {@code future} is done. */
  static Wait startWaitFor(Future<?> future, TaskState state) {
    return future.isDone() ? () -> {} : startCurrentWait(state);
  }

  /** Notifies the current thread's listener, if it has one, and enters {@code state}. */
  static Wait startCurrentWait(TaskState state) {
    Wait wait = CURRENT.isBound() ? CURRENT.get().startWait() : () -> {};
    TaskTimer.Period period = TaskTimer.enterState(state);
    return () -> {
      period.close();
      wait.close();
    };
  }
}
