package dev.waybill.coordinator.scheduler.worker;

import java.util.Collection;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.WeakHashMap;

/**
 * Estimates how long each worker takes for a task, relative to the median worker. An estimate is a
 * geometric mean, weighted by the expected times, so a few tasks with frequent keys do not decide
 * it.
 */
public final class WorkerSpeeds {
  /** The weight of a task falls to 1/e after its worker has run others for this long per slot. */
  private static final double DECAY_NANOS = 60e9;

  /** The task time per slot from which a worker has a slowdown. */
  private static final double MIN_EVIDENCE_NANOS = 12e9;

  /**
   * A new speed moves buckets and divides their ranges, so it requires this task time per slot and
   * this change. Smaller differences are left to task stealing (journal/lagging-workers.md).
   */
  private static final double MIN_SPEED_EVIDENCE_NANOS = 30e9;

  private static final double MIN_CHANGE_RATIO = 1.3;

  private static final double MAX_TASK_RATIO = 8;
  private static final double MAX_TASK_NANOS = 3e9;

  /** A worker that joins a busy cluster is slower than the others while it compiles its code. */
  private static final double WARM_UP_NANOS = 90e9;

  private static final class Estimate {
    /** Negative during the warm-up. */
    double evidenceNanos;

    double weightNanos;
    double weightedLogSum;
    double speed = 1;

    double getRatio() {
      return Math.exp(weightedLogSum / weightNanos);
    }

    boolean isMeasured() {
      return evidenceNanos >= MIN_EVIDENCE_NANOS && weightNanos > 0;
    }
  }

  private final Map<WorkerState, Estimate> estimates = new WeakHashMap<>();

  /** NaN unless most workers are measured. */
  private double medianRatio = Double.NaN;

  private boolean hasWarmWorkers;

  /** Records a task that took {@code actualNanos}, and {@code expectedNanos} on the mean worker. */
  public void recordTask(WorkerState worker, double expectedNanos, double actualNanos) {
    Estimate estimate = getEstimate(worker);
    int slotCount = worker.entry.slotCount();
    if (estimate.evidenceNanos < 0) {
      estimate.evidenceNanos = Math.min(0, estimate.evidenceNanos + actualNanos / slotCount);
      return;
    }
    double nanos = Math.min(actualNanos, MAX_TASK_NANOS) / slotCount;
    double weightNanos = Math.min(expectedNanos, MAX_TASK_NANOS) / slotCount;
    double decay = Math.exp(-nanos / DECAY_NANOS);
    double ratio = Math.clamp(actualNanos / expectedNanos, 1 / MAX_TASK_RATIO, MAX_TASK_RATIO);
    estimate.evidenceNanos += nanos;
    estimate.weightNanos = decay * estimate.weightNanos + weightNanos;
    estimate.weightedLogSum = decay * estimate.weightedLogSum + weightNanos * Math.log(ratio);
  }

  /** Returns the worker's task time relative to the median, if both are measured. */
  public OptionalDouble findSlowdown(WorkerState worker) {
    Estimate estimate = estimates.get(worker);
    return estimate == null || !estimate.isMeasured() || Double.isNaN(medianRatio)
        ? OptionalDouble.empty()
        : OptionalDouble.of(estimate.getRatio() / medianRatio);
  }

  /** Forgets the tasks of {@code worker}, so that only later ones decide its slowdown. */
  public void resetEstimate(WorkerState worker) {
    estimates.put(worker, new Estimate());
  }

  /** Returns the worker's slots, scaled by its speed. It changes only in {@link #reviseSpeeds}. */
  public double getCapacity(WorkerState worker) {
    Estimate estimate = estimates.get(worker);
    return worker.entry.slotCount() * (estimate == null ? 1 : estimate.speed);
  }

  public void reviseSpeeds(Collection<WorkerState> workers) {
    double[] ratios =
        workers.stream()
            .map(this::getEstimate)
            .filter(Estimate::isMeasured)
            .mapToDouble(Estimate::getRatio)
            .sorted()
            .toArray();
    hasWarmWorkers = ratios.length > 0 && (hasWarmWorkers || 2 * ratios.length > workers.size());
    medianRatio = 2 * ratios.length > workers.size() ? ratios[(ratios.length - 1) / 2] : Double.NaN;
    estimates.forEach((worker, estimate) ->
        findSlowdown(worker)
            .ifPresent(slowdown -> {
              double change = slowdown * estimate.speed;
              if (estimate.evidenceNanos >= MIN_SPEED_EVIDENCE_NANOS
                  && Math.max(change, 1 / change) >= MIN_CHANGE_RATIO) {
                estimate.speed = 1 / slowdown;
              }
            }));
  }

  private Estimate getEstimate(WorkerState worker) {
    return estimates.computeIfAbsent(
        worker,
        _ -> {
          var estimate = new Estimate();
          estimate.evidenceNanos = hasWarmWorkers ? -WARM_UP_NANOS : 0;
          return estimate;
        });
  }
}
