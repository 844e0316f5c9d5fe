package dev.waybill.coordinator.scheduler.dispatch;

import com.google.common.base.Suppliers;
import dev.waybill.coordinator.scheduler.stage.StageExecution;
import dev.waybill.plan.node.ShuffleRead;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The pending tasks of the stages with one bucket count whose inputs are complete. */
final class BucketBacklog implements BucketStealing.Backlog {
  /** The processor time of both workers for a value of about 3 bytes (journal/uneven-hosts.md). */
  private static final double COPY_NANOS_PER_VALUE = 25;

  /** A stolen task fetches alone what its owner would fetch together with the adjacent buckets. */
  private static final double REQUEST_NANOS = 100_000;

  /** A task moves to a busy worker only if it costs this multiple of its additional requests. */
  private static final double MIN_TASK_TO_REQUEST_RATIO = 2;

  private static final long UNMEASURED_TASK_NANOS = 10_000_000;

  private final BucketPass pass;
  private final int workerCount;
  private final Supplier<double[]> taskNanosByBucket =
      Suppliers.memoize(() ->
          sumTaskNanos(
              stage -> (double) stage.counters.getMeanTaskNanos().orElse(UNMEASURED_TASK_NANOS)));
  private final Supplier<double[]> portableNanosByBucket =
      Suppliers.memoize(
          () -> sumTaskNanos(stage -> isPortable(stage) ? estimateCostNanos(stage) : 0));

  private final Supplier<BitSet> coldIndexes;

  BucketBacklog(List<StageExecution> stages, int workerCount, ColdBuckets coldBuckets) {
    pass = new BucketPass(stages.stream().filter(StageExecution::isRunnable).toList());
    this.workerCount = workerCount;
    coldIndexes = Suppliers.memoize(() -> selectColdBuckets(coldBuckets));
  }

  /** Returns whether the tasks of {@code stage} are worth their requests on a busy worker. */
  boolean isPortable(StageExecution stage) {
    return stage.isRepairing()
        || estimateCostNanos(stage) >= MIN_TASK_TO_REQUEST_RATIO * estimateRequestNanos(stage);
  }

  @Override
  public double estimatePortableNanos(int bucketIndex) {
    return portableNanosByBucket.get()[bucketIndex];
  }

  @Override
  public boolean hasPendingTask(int bucketIndex) {
    return pass.hasPendingTask(bucketIndex);
  }

  @Override
  public double estimateTaskNanos(int bucketIndex) {
    return taskNanosByBucket.get()[bucketIndex];
  }

  @Override
  public boolean isCold(int bucketIndex) {
    return coldIndexes.get().get(bucketIndex);
  }

  /** The stages mostly read the same entries, so the largest input stands for all. */
  @Override
  public double estimateCopyNanos(int bucketIndex) {
    double valueCount = 0;
    double requestNanos = 0;
    for (StageExecution stage : pass.stages) {
      if (stage.tasks.getPendingTasks().containsTask(bucketIndex)) {
        valueCount = Math.max(valueCount, stage.valuesPerBucket);
        requestNanos += estimateRequestNanos(stage);
      }
    }
    return COPY_NANOS_PER_VALUE * valueCount + requestNanos;
  }

  private double estimateRequestNanos(StageExecution stage) {
    return REQUEST_NANOS
        * workerCount
        * (double)
            stage.plan.reads().stream()
                .filter(read -> read.mode() == ShuffleRead.Mode.PARTITIONED)
                .count();
  }

  /** Omits the waits for sources, which the requests of a stolen task would only lengthen. */
  private static double estimateCostNanos(StageExecution stage) {
    double nanos = stage.counters.estimateTaskCostNanos();
    return nanos == 0 ? UNMEASURED_TASK_NANOS : nanos;
  }

  private BitSet selectColdBuckets(ColdBuckets coldBuckets) {
    var selectedIndexes = new BitSet();
    for (StageExecution stage : pass.stages) {
      coldBuckets.selectBuckets(stage).stream()
          .filter(stage.tasks.getPendingTasks()::containsTask)
          .forEach(selectedIndexes::set);
    }
    return selectedIndexes;
  }

  private double[] sumTaskNanos(ToDoubleFunction<StageExecution> nanosOfStage) {
    double[] sums = new double[pass.pendingBuckets.length()];
    for (StageExecution stage : pass.stages) {
      double taskNanos = nanosOfStage.applyAsDouble(stage);
      var taskIndexes = new BitSet();
      stage.tasks.getPendingTasks().collectTasks(taskIndexes);
      taskIndexes.stream().forEach(index -> sums[index] += taskNanos);
    }
    return sums;
  }
}
