package dev.waybill.coordinator.scheduler.health;

import dev.waybill.coordinator.planning.CacheLayout;
import dev.waybill.coordinator.scheduler.context.SchedulerContext;
import dev.waybill.coordinator.scheduler.stage.Attempt;
import dev.waybill.coordinator.scheduler.stage.StageCounters;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.coordinator.scheduler.worker.WorkerRegistry;
import dev.waybill.coordinator.scheduler.worker.WorkerSpeeds;
import dev.waybill.coordinator.scheduler.worker.WorkerState;
import dev.waybill.coordinator.scheduler.worker.WorkerState.Exclusion;
import dev.waybill.protocol.message.TaskReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Excludes the few workers that are several times slower than the median. Every reader waits for
 * their outputs, and their requests, broadcasts and compilation do not shrink with their share, so
 * they cost a large cluster more than they contribute (journal/uneven-hosts.md).
 *
 * <p>Such a worker keeps serving its outputs. When its exclusion ends it receives tasks again, but
 * owns no buckets until those tasks show that it has recovered.
 */
public final class LaggingWorkers {
  private static final double MIN_SLOWDOWN = 2.5;

  /** Below this slowdown, a lagging worker has recovered. */
  private static final double RECOVERED_SLOWDOWN = 2;

  /** At most one of this many workers lags, so a smaller cluster uses all of its workers. */
  private static final int WORKERS_PER_EXCLUSION = 16;

  private static final long MIN_EXCLUSION_MILLIS = 120_000;
  private static final long MAX_EXCLUSION_MILLIS = 1_920_000;
  private static final int EXCLUSION_GROWTH_FACTOR = 4;
  private static final long REVISION_INTERVAL_MILLIS = 2000;
  private static final int MIN_COMPARED_TASK_COUNT = 4;

  /** The limits keep one task with a frequent key from deciding an estimate. */
  private static final double MAX_TASK_RATIO = 8;

  private static final double MAX_TASK_NANOS = 3e9;

  /** The task time per slot from which an estimate is used. */
  private static final double MIN_EVIDENCE_NANOS = 12e9;

  /**
   * The weight of a task falls to 1/e after further tasks that are expected to take this long per
   * slot.
   */
  private static final double DECAY_NANOS = 20e9;

  /** The weighted geometric mean of a worker's task times, relative to the expected ones. */
  private static final class Estimate {
    double evidenceNanos;
    double weightNanos;
    double weightedLogSum;
    long exclusionMillis;

    double getRatio() {
      return Math.exp(weightedLogSum / weightNanos);
    }
  }

  private static final class StageTotals {
    long taskCount;
    double nanos;
    double size;
  }

  private final SchedulerContext context;
  private final WorkerRegistry workers;
  private final Map<WorkerState, Estimate> estimates = new WeakHashMap<>();
  private final Map<StageExecution, StageTotals> totalsByStage = new WeakHashMap<>();

  public LaggingWorkers(SchedulerContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
  }

  /** Compares the time of an attempt with that of its stage's other tasks, per input byte. */
  public void recordSuccess(Attempt attempt, TaskReport.Success success) {
    StageExecution stage = attempt.stage();
    double nanos = WorkerSpeeds.getBusyNanos(success);
    if (nanos <= 0
        || (stage.layout instanceof CacheLayout layout && layout.isCopy())
        || attempt.worker().hasExclusion(Exclusion.LAGGING, context.getTickMillis())) {
      return;
    }
    // Buckets are equal, but the first task of a shared fetch reports the bytes of all.
    double size = stage.plan.readsBuckets() ? 1 : Math.max(1, StageCounters.getInputBytes(success));
    StageTotals totals = totalsByStage.computeIfAbsent(stage, _ -> new StageTotals());
    if (totals.taskCount++ >= MIN_COMPARED_TASK_COUNT) {
      recordTask(attempt.worker(), totals.nanos / totals.size * size, nanos);
    }
    totals.nanos += nanos;
    totals.size += size;
  }

  private void recordTask(WorkerState worker, double expectedNanos, double actualNanos) {
    Estimate estimate = getEstimate(worker);
    int slotCount = worker.entry.slotCount();
    estimate.evidenceNanos += Math.min(actualNanos, MAX_TASK_NANOS) / slotCount;
    double weightNanos = Math.min(expectedNanos, MAX_TASK_NANOS) / slotCount;
    double decay = Math.exp(-weightNanos / DECAY_NANOS);
    double ratio = Math.clamp(actualNanos / expectedNanos, 1 / MAX_TASK_RATIO, MAX_TASK_RATIO);
    estimate.weightNanos = decay * estimate.weightNanos + weightNanos;
    estimate.weightedLogSum = decay * estimate.weightedLogSum + weightNanos * Math.log(ratio);
  }

  /**
   * Excludes the slowest workers, and returns those that this call has excluded.
   *
   * @param spareDiskShare the fraction of all disks that the buckets do not need
   */
  public List<WorkerState> reviseExclusions(double spareDiskShare) {
    if (context.getTickMillis() % REVISION_INTERVAL_MILLIS != 0) {
      return List.of();
    }
    int workerCount = workers.getWorkers().size();
    int maxCount =
        Math.min(workerCount / WORKERS_PER_EXCLUSION, (int) (spareDiskShare * workerCount));
    List<WorkerState> lagging =
        workers.getWorkers().stream().filter(worker -> worker.isLagging).toList();
    lagging.stream().skip(maxCount).forEach(this::readmitWorker);
    List<WorkerState> measured =
        workers.getWorkers().stream()
            .filter(worker -> getEstimate(worker).evidenceNanos >= MIN_EVIDENCE_NANOS)
            .sorted(Comparator.comparingDouble(worker -> -getEstimate(worker).getRatio()))
            .toList();
    if (2 * measured.size() <= workerCount) {
      return List.of();
    }
    double medianRatio = getEstimate(measured.get(measured.size() / 2)).getRatio();
    int remainingCount = maxCount - lagging.size();
    List<WorkerState> excluded = new ArrayList<>();
    for (WorkerState worker : measured) {
      double slowdown = getEstimate(worker).getRatio() / medianRatio;
      if (worker.isLagging && slowdown < RECOVERED_SLOWDOWN) {
        readmitWorker(worker);
      } else if (worker.isLagging || (slowdown >= MIN_SLOWDOWN && remainingCount-- > 0)) {
        excludeWorker(worker);
        excluded.add(worker);
      }
    }
    return excluded;
  }

  private void excludeWorker(WorkerState worker) {
    var estimate = new Estimate();
    estimate.exclusionMillis =
        Math.clamp(
            worker.isLagging ? EXCLUSION_GROWTH_FACTOR * getEstimate(worker).exclusionMillis : 0,
            MIN_EXCLUSION_MILLIS,
            MAX_EXCLUSION_MILLIS);
    estimates.put(worker, estimate);
    worker.isLagging = true;
    workers.quarantineWorker(worker, Exclusion.LAGGING, estimate.exclusionMillis);
  }

  private void readmitWorker(WorkerState worker) {
    worker.isLagging = false;
    workers.excludeWorker(worker, Exclusion.LAGGING, 0);
  }

  private Estimate getEstimate(WorkerState worker) {
    return estimates.computeIfAbsent(worker, _ -> new Estimate());
  }
}
