package dev.waybill.coordinator.scheduler;

import java.util.Arrays;

/** The number of failures of each kind that one task has had. */
final class FailureHistory {
  private final int[] failureCounts = new int[FailureKind.values().length];

  /** Records a failure and returns the count of its kind. */
  int recordFailure(FailureKind kind) {
    return ++failureCounts[kind.ordinal()];
  }

  int getFailureCount(FailureKind kind) {
    return failureCounts[kind.ordinal()];
  }

  boolean requiresExclusiveRetry() {
    return Arrays.stream(FailureKind.values())
        .anyMatch(kind -> kind.requiresExclusiveRetry(getFailureCount(kind)));
  }
}
