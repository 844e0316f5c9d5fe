package dev.waybill.coordinator.scheduler;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the stage of each launch.
 *
 * <p>Most launches go to the oldest query with a runnable task, so few queries have live shuffles
 * at once. A fixed share rotates among all queries, so none starves. Small stages go first, because
 * they cost little and unblock large ones.
 */
final class SchedulingPolicy {
  private static final long SMALL_STAGE_BYTES = 8 << 20;
  private static final int MAX_CONSECUTIVE_SMALL_LAUNCHES = 4;

  private final int fairSharePercent;
  private int fairShareCredit;
  private int consecutiveSmallLaunches;
  private long launchCount;

  SchedulingPolicy(int fairSharePercent) {
    this.fairSharePercent = fairSharePercent;
  }

  /** Returns a runnable stage with a pending task. {@code queries} are in submission order. */
  @Nullable StageState selectStage(Collection<QueryExecution> queries) {
    StageState oldest = null;
    StageState leastRecent = null;
    StageState small = null;
    for (QueryExecution query : queries) {
      for (StageState stage : query.getRunnableStages()) {
        if (stage.hasPendingTask()) {
          oldest = oldest == null ? stage : oldest;
          leastRecent = selectLeastRecent(leastRecent, stage);
          if (stage.layout.getInputBytes() <= SMALL_STAGE_BYTES) {
            small = selectLeastRecent(small, stage);
          }
        }
      }
    }
    if (oldest == null || leastRecent == null) {
      return null;
    }
    StageState selected;
    if (small != null && consecutiveSmallLaunches++ < MAX_CONSECUTIVE_SMALL_LAUNCHES) {
      selected = small;
    } else {
      consecutiveSmallLaunches = 0;
      fairShareCredit += fairSharePercent;
      selected = fairShareCredit >= 100 ? leastRecent : oldest;
      fairShareCredit %= 100;
    }
    selected.query.lastLaunchNumber = ++launchCount;
    return selected;
  }

  private static StageState selectLeastRecent(@Nullable StageState best, StageState candidate) {
    return best == null || candidate.query.lastLaunchNumber < best.query.lastLaunchNumber
        ? candidate
        : best;
  }
}
