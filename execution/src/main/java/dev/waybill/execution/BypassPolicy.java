package dev.waybill.execution;

/**
 * Suspends an optional reduction that was ineffective, with exponential backoff, so that retrying
 * it costs a small fraction of the input.
 */
public final class BypassPolicy {
  private static final int INITIAL_FACTOR = 16;
  private static final int MAX_FACTOR = 128;

  private int factor = INITIAL_FACTOR;
  private long remainingRowCount;

  /** Returns whether the next {@code rowCount} rows bypass the reduction. */
  public boolean bypassesRows(int rowCount) {
    if (remainingRowCount <= 0) {
      return false;
    }
    remainingRowCount -= rowCount;
    return true;
  }

  /** Records the outcome of reducing {@code inputRowCount} rows. */
  public void recordAttempt(long inputRowCount, boolean wasEffective) {
    remainingRowCount = wasEffective ? 0 : factor * inputRowCount;
    factor = wasEffective ? INITIAL_FACTOR : Math.min(2 * factor, MAX_FACTOR);
  }
}
