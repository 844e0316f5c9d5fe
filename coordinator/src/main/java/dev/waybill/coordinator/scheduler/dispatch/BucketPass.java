package dev.waybill.coordinator.scheduler.dispatch;

import dev.waybill.coordinator.scheduler.stage.StageExecution;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Some runnable stages with one bucket count, and their pending tasks at one moment. */
final class BucketPass implements BucketStealing.Backlog {
  /** The processor time for sending the values of one row. */
  private static final double COPY_NANOS_PER_ROW = 60;

  final List<StageExecution> stages;

  /** The buckets with a pending task. The dispatcher clears those whose tasks it has launched. */
  final BitSet pendingBuckets = new BitSet();

  /** The owners with no task in this pass that could be launched. */
  final Set<BucketOwnership.Owner> finishedOwners = new HashSet<>();

  BucketPass(List<StageExecution> stages) {
    this.stages = stages;
    stages.forEach(stage -> stage.tasks.getPendingTasks().collectTasks(pendingBuckets));
  }

  @Override
  public boolean hasPendingTask(int bucketIndex) {
    return pendingBuckets.get(bucketIndex);
  }

  @Override
  public double estimateTaskNanos(int bucketIndex) {
    return streamPendingStages(bucketIndex)
        .mapToDouble(stage -> (double) stage.counters.getMeanTaskNanos().orElse(0))
        .sum();
  }

  /** The stages mostly read the same entries, so the largest input stands for all. */
  @Override
  public double estimateCopyNanos(int bucketIndex) {
    return COPY_NANOS_PER_ROW
        * streamPendingStages(bucketIndex)
            .mapToDouble(stage -> stage.rowsPerBucket)
            .max()
            .orElse(0);
  }

  private Stream<StageExecution> streamPendingStages(int bucketIndex) {
    return stages.stream().filter(stage -> stage.tasks.getPendingTasks().containsTask(bucketIndex));
  }
}
