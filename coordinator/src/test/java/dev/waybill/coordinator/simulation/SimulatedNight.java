package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.Principal;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.protocol.worker.WorkerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One run on {@link NightWorker}s, with the production planner, admission and scheduler. */
final class SimulatedNight {
  private static final long MAX_DURATION_MILLIS = TimeUnit.HOURS.toMillis(2);
  private static final int CONCURRENCY = 16;
  private static final long WORKER_START_MILLIS = 3000;

  /**
   * The largest stage, as a share of all disks up to their typical size. A query then fits beside
   * its buckets.
   */
  private static final double MAX_STAGE_DISK_SHARE = 0.08;

  final SimulatedCluster cluster;
  final NightWorker.Records records = new NightWorker.Records();

  /** The most that the ledger has reserved of all disks. */
  double maxReservedShare;

  private final NightPlanner planner;
  private final double diskBytes;
  private final int slotCount;
  private final int workerCount;
  private final List<NightWorker> workers = new ArrayList<>();
  private int startedWorkerCount;
  private int statementCount;
  private long startMillis;
  private long endMillis;

  /** The disks of all workers together have {@code diskFactor} times the size of the lake. */
  SimulatedNight(
      long seed,
      SyntheticLake lake,
      int workerCount,
      int slotsPerWorker,
      double diskFactor,
      long maxMetadataBytes) {
    diskBytes = diskFactor * (double) lake.getSizeBytes();
    slotCount = workerCount * slotsPerWorker;
    this.workerCount = workerCount;
    planner =
        new NightPlanner(
            lake,
            MAX_STAGE_DISK_SHARE
                * Math.min(diskFactor, FullSizeNight.DISK_FACTOR)
                * (double) lake.getSizeBytes(),
            seed);
    cluster = new SimulatedCluster(seed, SchedulerOptions.DEFAULTS, 1);
    cluster.plannerOverride = planner;
    cluster.maxMetadataBytes = maxMetadataBytes;
    cluster.checksSchedulerState = false;
    for (int index = 0; index < workerCount; index++) {
      addWorker();
    }
    cluster.runUntil(() -> cluster.findLeader() != null);
    cluster.events.runFor(4 * WorkerSession.HEARTBEAT_INTERVAL_MILLIS);
  }

  /** Returns every {@code step}th of {@code statements}, from the one at {@code offset}. */
  static List<RunStatement> sampleStatements(List<RunStatement> statements, int offset, int step) {
    return IntStream.iterate(offset, index -> index < statements.size(), index -> index + step)
        .mapToObj(statements::get)
        .toList();
  }

  /**
   * From now on, replaces a random worker by an empty one at each interval. The worker is killed
   * {@code noticeMillis} after it starts to drain.
   */
  void replaceWorkers(long intervalMillis, long noticeMillis) {
    cluster.events.schedule(
        intervalMillis,
        () -> {
          NightWorker worker = workers.remove(cluster.events.random.nextInt(workers.size()));
          if (noticeMillis == 0) {
            worker.kill();
          } else {
            worker.drain(noticeMillis);
          }
          cluster.events.schedule(WORKER_START_MILLIS, this::addWorker);
          replaceWorkers(intervalMillis, noticeMillis);
        });
  }

  /** Adds empty workers, or drains the latest ones, until there are {@code newWorkerCount}. */
  void resizeCluster(int newWorkerCount) {
    while (workers.size() < newWorkerCount) {
      addWorker();
    }
    while (workers.size() > newWorkerCount) {
      workers.removeLast().drain(MAX_DURATION_MILLIS);
    }
  }

  void setSettings(Map<String, String> overrides) {
    planner.settings = new QuerySettings(overrides);
  }

  void submitRun(List<RunStatement> statements) {
    statementCount = statements.size();
    startMillis = cluster.events.getNowMillis();
    RunRecord run =
        RunRecord.newBuilder()
            .setSubmissionId(Principal.ADMINISTRATOR.deriveId("night"))
            .setRequestId("night")
            .setPrincipal(Principal.ADMINISTRATOR.name())
            .setRunId("night")
            .setConcurrency(CONCURRENCY)
            .addAllStatements(statements)
            .build();
    cluster
        .findLeader()
        .deliverEvent(scheduler -> {
          var _ = scheduler.getRunRequests().submitRun(run);
        });
  }

  /** Runs until every statement has ended, and checks the metadata every second. */
  void awaitRun() {
    do {
      cluster.events.runFor(1000);
      assertThat(cluster.events.getNowMillis() - startMillis)
          .as("the run has stalled")
          .isLessThan(MAX_DURATION_MILLIS);

    } while (cluster.findLeader() == null || hasUnfinishedStatement());
    endMillis = cluster.events.getNowMillis();
    // A query counts as succeeded once its record is durable.
    cluster.events.runFor(1000);
  }

  /** Checks a run without faults. */
  void assertNoDiscardedWork() {
    Map<Metric, Long> metrics = cluster.findLeader().getScheduler().getMetrics();
    assertThat(metrics)
        .containsEntry(Metric.QUERIES_SUCCEEDED, (long) statementCount)
        .containsEntry(Metric.TASKS_FAILED, 0L)
        .containsEntry(Metric.OUTPUTS_LOST, 0L)
        .containsEntry(Metric.BUCKETS_RECOMPUTED, 0L);
    // A task that is moved to an idle worker may just have started.
    assertThat(records.repeatedMillis).isLessThanOrEqualTo(records.taskMillis / 1000);
    assertThat(planner.plannedNames.entrySet())
        .as("one plan without buckets, and at most one with them")
        .allMatch(entry -> entry.getCount() <= 2);
  }

  /** Returns the share of the slots' time in which they ran tasks. */
  double computeUtilization() {
    return (double) records.taskMillis / (double) getElapsedMillis() / slotCount;
  }

  long getElapsedMillis() {
    return endMillis - startMillis;
  }

  private void addWorker() {
    workers.add(
        new NightWorker(
            cluster,
            planner,
            records,
            startedWorkerCount++,
            slotCount / workerCount,
            (long) (diskBytes / workerCount)));
  }

  private boolean hasUnfinishedStatement() {
    Map<Metric, Long> metrics = cluster.findLeader().getScheduler().getMetrics();
    assertThat(metrics.get(Metric.QUERIES_FAILED)).isZero();
    maxReservedShare =
        Math.max(maxReservedShare, (double) metrics.get(Metric.RESERVED_DISK_BYTES) / diskBytes);
    assertThat(List.of(Metric.RESERVED_METADATA_BYTES, Metric.SHUFFLE_METADATA_BYTES))
        .allMatch(metric -> metrics.get(metric) <= cluster.maxMetadataBytes);
    return metrics.get(Metric.RUNNING_QUERIES) + metrics.get(Metric.QUEUED_QUERIES) > 0;
  }
}
