package dev.waybill.coordinator.scheduler.health;

import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerSpeeds;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.scheduler.worker.WorkerState.Exclusion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Excludes the few workers that are several times slower than the median. Every reader waits for
 * their outputs, and their requests, broadcasts and compilation do not shrink with their share, so
 * they cost a large cluster more than they contribute (journal/lagging-workers.md).
 *
 * <p>Such a worker keeps serving its outputs. When its exclusion ends it receives tasks again, but
 * owns no buckets until those tasks show that it has recovered.
 */
public final class LaggingWorkers {
  private static final double MIN_SLOWDOWN = 2.5;

  /** Below this slowdown, a lagging worker has recovered. */
  private static final double RECOVERED_SLOWDOWN = 2;

  /** In a smaller cluster, a worker delays too few readers to outweigh its own work. */
  private static final int MIN_WORKER_COUNT = 64;

  private static final int WORKERS_PER_EXCLUSION = 16;

  /** Exclusions last while the cluster keeps this share of the size that they required. */
  private static final double MIN_REMAINING_SHARE = 0.75;

  private static final long MIN_EXCLUSION_MILLIS = 120_000;
  private static final long MAX_EXCLUSION_MILLIS = 1_920_000;
  private static final int EXCLUSION_GROWTH_FACTOR = 4;
  private static final long REVISION_INTERVAL_MILLIS = 2000;

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final WorkerSpeeds speeds;
  private final Map<WorkerState, Long> exclusionMillisByWorker = new WeakHashMap<>();

  public LaggingWorkers(SchedulerContext context, WorkerRegistry workers, WorkerSpeeds speeds) {
    this.context = context;
    this.workers = workers;
    this.speeds = speeds;
  }

  /**
   * Revises the speeds, excludes the slowest workers, and returns those that this call has
   * excluded.
   *
   * @param spareDiskShare the fraction of all disks that the buckets do not need
   */
  public List<WorkerState> reviseExclusions(double spareDiskShare) {
    if (context.getTickMillis() % REVISION_INTERVAL_MILLIS != 0) {
      return List.of();
    }
    speeds.reviseSpeeds(workers.getWorkers());
    int workerCount = workers.getWorkers().size();
    List<WorkerState> lagging =
        workers.getWorkers().stream().filter(worker -> worker.isLagging).toList();
    lagging.stream()
        .skip(computeMaxCount(workerCount / MIN_REMAINING_SHARE, spareDiskShare))
        .forEach(this::readmitWorker);
    List<WorkerState> measured =
        workers.getWorkers().stream()
            .filter(worker -> speeds.findSlowdown(worker).isPresent())
            .sorted(Comparator.comparingDouble(worker -> -getSlowdown(worker)))
            .toList();
    int remainingCount = computeMaxCount(workerCount, spareDiskShare) - lagging.size();
    List<WorkerState> excluded = new ArrayList<>();
    for (WorkerState worker : measured) {
      double slowdown = getSlowdown(worker);
      if (worker.isLagging && slowdown < RECOVERED_SLOWDOWN) {
        readmitWorker(worker);
      } else if (worker.isLagging || (slowdown >= MIN_SLOWDOWN && remainingCount-- > 0)) {
        excludeWorker(worker);
        excluded.add(worker);
      }
    }
    return excluded;
  }

  private static int computeMaxCount(double workerCount, double spareDiskShare) {
    return workerCount < MIN_WORKER_COUNT
        ? 0
        : (int) (workerCount * Math.min(1.0 / WORKERS_PER_EXCLUSION, spareDiskShare));
  }

  private double getSlowdown(WorkerState worker) {
    return speeds.findSlowdown(worker).orElseThrow();
  }

  private void excludeWorker(WorkerState worker) {
    long durationMillis =
        exclusionMillisByWorker.merge(
            worker,
            MIN_EXCLUSION_MILLIS,
            (previous, _) -> Math.min(MAX_EXCLUSION_MILLIS, EXCLUSION_GROWTH_FACTOR * previous));
    speeds.resetEstimate(worker);
    worker.isLagging = true;
    workers.quarantineWorker(worker, Exclusion.LAGGING, durationMillis);
  }

  private void readmitWorker(WorkerState worker) {
    exclusionMillisByWorker.remove(worker);
    worker.isLagging = false;
    workers.excludeWorker(worker, Exclusion.LAGGING, 0);
  }
}
