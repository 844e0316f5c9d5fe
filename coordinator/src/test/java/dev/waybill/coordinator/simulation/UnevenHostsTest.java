package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.io.FileSplit;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.coordinator.simulation.SimulatedWorker.Task;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.BucketRange;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A first night on workers of different speeds: a fill, queries on its buckets, and scans.
 * Durations are simulated. {@code -Dsimulation.workers=N} sets the size of the cluster.
 */
class UnevenHostsTest {
  private static final int WORKER_COUNT = Integer.getInteger("simulation.workers", 8);
  private static final int BUCKET_COUNT = Integer.highestOneBit(48 * WORKER_COUNT);
  private static final int GROUP_COUNT = 32;
  private static final int FILES_PER_GROUP = 2 * WORKER_COUNT;
  private static final long ROWS_PER_FILE = 1_300_000;

  /** The number of groups that each query reads. */
  private static final List<Integer> WINDOWS = List.of(1, 1, 1, 1, 3, 3, 3, 8, 20, 100);

  private static final int QUERIES_PER_WINDOW = 4;
  private static final int SCAN_COUNT = Integer.getInteger("simulation.scans", 30);
  private static final long SCAN_TASK_MILLIS = 1000;

  // The costs of a million rows.
  private static final double MAP_MILLIS = 320;
  private static final double LOAD_MILLIS = 250;
  private static final double READ_MILLIS = 170;
  private static final double COPY_MILLIS = 110;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(SchedulerOptions.of(200, Duration.ofSeconds(10), null), 0, 1);

  /** The task time at full speed, without copies. */
  private double workMillis;

  private double copyMillis;
  private final Set<List<Object>> chargedTasks = new HashSet<>();

  /** The first {@code slowCount} of every 8 workers take {@code slowdownFactor} times as long. */
  @ParameterizedTest
  @CsvSource({"1, 4", "4, 2"})
  void finishesSoonAfterTheTimeThatTheCapacityRequires(int slowCount, int slowdownFactor) {
    cluster.hasTableCaches = true;
    cluster.checksSchedulerState = false;
    cluster.reportsSimulatedTimes = true;
    cluster.maxMetadataBytes = 1L << 30;
    cluster.taskDurationMillis = this::chargeTask;
    double capacity = 0;
    for (int index = 0; index < WORKER_COUNT; index++) {
      boolean isSlow = slowCount == 1 ? index == 0 : index % 8 < slowCount;
      cluster.addWorker(1).slowdownFactor = isSlow ? slowdownFactor : 1;
      capacity += isSlow ? 1.0 / slowdownFactor : 1;
    }
    cluster.restartCoordinator(0);
    cluster.restartCoordinator(1);
    cluster.runUntil(cluster::isStable);
    long startMillis = cluster.events.getNowMillis();

    submitNight().forEach(cluster::awaitSuccess);

    double ratio = (double) (cluster.events.getNowMillis() - startMillis) / (workMillis / capacity);
    System.out.printf(
        "%d workers, %d at 1/%d: makespan %.3f of the limit %.0f s, copies %.1f%%, %d tasks%n",
        WORKER_COUNT,
        slowCount,
        slowdownFactor,
        ratio,
        workMillis / capacity / 1000,
        100 * copyMillis / workMillis,
        cluster.completedTasks.size());
    assertThat(ratio).isLessThan(1.1);
  }

  private List<SimulatedClient> submitNight() {
    List<SimulatedClient> clients = new ArrayList<>();
    for (int groupCount : WINDOWS.reversed()) {
      SyntheticQuery query =
          SyntheticQuery.createBucketReader(
              GROUP_COUNT * FILES_PER_GROUP,
              ROWS_PER_FILE,
              FILES_PER_GROUP,
              BUCKET_COUNT,
              Volume.TINY);
      query.keepLastGroups(groupCount);
      query.shuffleResult(Volume.TINY);
      IntStream.range(0, QUERIES_PER_WINDOW).forEach(_ -> clients.add(cluster.submitQuery(query)));
    }
    for (int index = 0; index < SCAN_COUNT; index++) {
      clients.add(
          cluster.submitQuery(
              SyntheticQuery.createCoalescedChain(2, 4 * WORKER_COUNT, 256 << 20, 1, Volume.TINY)));
    }
    return clients;
  }

  private long chargeTask(Task task) {
    Stage stage = task.context().stage();
    int taskIndex = task.getId().taskIndex();
    long byteCount = task.assignment().input().splits().stream().mapToLong(FileSplit::length).sum();
    double millis = SCAN_TASK_MILLIS * (double) byteCount / (256 << 20);
    double addedMillis = 0;
    if (stage.output() instanceof StageOutput.Buckets) {
      millis = MAP_MILLIS * ROWS_PER_FILE / 1e6 * (double) byteCount / SyntheticQuery.FILE_BYTES;
    } else if (stage.output() instanceof StageOutput.Cache output) {
      BucketRange range = output.ranges().get(taskIndex).range();
      boolean isCopy = task.tables().isEmpty();
      millis =
          isCopy ? 0 : LOAD_MILLIS * countMillionRows(output.groups()) * range.getBucketCount();
      addedMillis = isCopy ? estimateCopyMillis(task, output.layout(), output.groups(), range) : 0;
    } else if (task.readsBuckets()) {
      BucketSource source = Scan.findBucketSources(stage.root()).getFirst();
      millis = READ_MILLIS * countMillionRows(source.groups());
      addedMillis =
          estimateCopyMillis(
              task, source.layout(), source.groups(), new BucketRange(taskIndex, taskIndex + 1));
    }
    if (chargedTasks.add(List.of(task.getId().stageId(), taskIndex))) {
      workMillis += millis;
    }
    copyMillis += addedMillis;
    return Math.max(1, Math.round(millis + addedMillis));
  }

  private static double estimateCopyMillis(
      Task task, BucketLayout layout, List<FileGroup> groups, BucketRange range) {
    double millis = 0;
    for (FileGroup group : groups) {
      Set<Integer> cached = task.worker().cachedBuckets.get(layout.getGroupKey(group.id()));
      long missingCount =
          IntStream.range(range.start(), range.end())
              .filter(index -> !cached.contains(index))
              .count();
      millis += COPY_MILLIS * countMillionRows(List.of(group)) * (double) missingCount;
    }
    return millis;
  }

  /** Returns the size of one bucket of {@code groups}. */
  private static double countMillionRows(List<FileGroup> groups) {
    return (double) FileGroup.sumRowCounts(groups) / BUCKET_COUNT / 1e6;
  }
}
