package dev.waybill.shuffle;

/** Decides whether the task of the current thread waits for a source that it cannot reach. */
@FunctionalInterface
public interface SourceWaitPolicy {
  /** A thread without a policy does not wait. */
  ScopedValue<SourceWaitPolicy> CURRENT = ScopedValue.newInstance();

  /** Is called at each failed request, and periodically while the task is blocked. */
  boolean allowsWait(int sourceWorkerId);
}
