package dev.waybill.server.api;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The task slots that one unfinished run can use. The reasons for the rules are in
 * journal/autoscaling.md.
 *
 * @param remainingSeconds the estimated slot time, or null while nothing indicates it
 * @param timeLeft the time until its deadline, if it has one
 */
public record SlotDemand(
    int statementCount,
    double doneSeconds,
    @Nullable Double remainingSeconds,
    @Nullable Duration timeLeft) {
  /** A further worker is not worth its start for less work per slot. */
  private static final double MIN_SECONDS_PER_SLOT = 60;

  /** Covers the error of the estimate, and slots that wait for a stage's last tasks. */
  private static final double DEADLINE_MARGIN = 1.25;

  /** A run with a deadline keeps up to this multiple of its demand, because removals move data. */
  private static final double MAX_SURPLUS_FACTOR = 1.5;

  /** Returns the slots that the run needs, or more if it should keep some of the current ones. */
  public double computeSlotCount(int currentSlotCount) {
    if (remainingSeconds == null) {
      return statementCount;
    }
    double availableSeconds = timeLeft == null ? 0 : timeLeft.toSeconds() / DEADLINE_MARGIN;
    if (availableSeconds <= MIN_SECONDS_PER_SLOT) {
      return Math.clamp(
          (double) currentSlotCount,
          remainingSeconds / MIN_SECONDS_PER_SLOT,
          (doneSeconds + remainingSeconds) / MIN_SECONDS_PER_SLOT);
    }
    double requiredCount = remainingSeconds / availableSeconds;
    return Math.clamp((double) currentSlotCount, requiredCount, requiredCount * MAX_SURPLUS_FACTOR);
  }
}
