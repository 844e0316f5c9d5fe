package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import dev.waybill.plan.stage.StageOutput;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Workers that are live but much slower than the others. Times are simulated. */
class LaggingWorkerTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.start(SchedulerOptions.of(32, Duration.ofSeconds(10), null), 0, 1);

  @ParameterizedTest
  @CsvSource({"64, 1, 5, 1", "64, 6, 5, 4", "64, 1, 2, 0", "32, 1, 5, 0"})
  void excludesOnlyAFewMuchSlowerWorkersOfALargeCluster(
      int workerCount, int slowCount, int slowdownFactor, int expectedCount) {
    List<SimulatedWorker> slowWorkers = addWorkers(workerCount).subList(0, slowCount);
    slowWorkers.forEach(worker -> worker.slowdownFactor = slowdownFactor);

    cluster.awaitSuccess(submitScan(60));

    assertThat(listExcludedHosts())
        .hasSize(expectedCount)
        .isSubsetOf(slowWorkers.stream().map(worker -> worker.process.host).toList());
    assertThat(cluster.getMetric(Metric.OUTPUTS_LOST)).isZero();
    assertThat(cluster.getMetric(Metric.TASKS_FAILED)).isZero();
  }

  @Test
  void keepsAnExclusionWhileTheClusterLosesAFewWorkers() {
    List<SimulatedWorker> workers = addWorkers(64);
    workers.getFirst().slowdownFactor = 5;
    submitScan(60);
    cluster.runUntil(() -> !listExcludedHosts().isEmpty());

    workers.subList(60, 64).forEach(worker -> worker.process.crash());
    cluster.events.runFor(20_000);

    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isEqualTo(4);
    assertThat(listExcludedHosts()).containsExactly(workers.getFirst().process.host);
  }

  @Test
  void excludesNoNewWorkerWhileItCompilesItsCode() {
    addWorkers(64);
    SimulatedClient scan = submitScan(150);
    cluster.events.runFor(20_000);

    SimulatedWorker newWorker = cluster.addWorker(1);
    newWorker.slowdownFactor = 5;
    cluster.events.runFor(70_000);
    newWorker.slowdownFactor = 1;

    cluster.awaitSuccess(scan);
    assertThat(cluster.getMetric(Metric.WORKERS_QUARANTINED)).isZero();
  }

  @Test
  void excludesNoWorkerForTasksWithFrequentKeys() {
    addWorkers(64);
    var random = new Random(1);
    cluster.taskDurationMillis = _ -> random.nextInt(50) == 0 ? 30_000 : 500 + random.nextInt(2000);

    cluster.awaitSuccess(submitScan(100));

    assertThat(cluster.getMetric(Metric.WORKERS_QUARANTINED)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1, true", "5, 1, 2, false", "5, 10000000, 2, true"})
  void givesBucketsOnlyToAWorkerThatHasRecoveredOrWhoseDiskIsNeeded(
      int laterSlowdownFactor, long rowsPerFile, int exclusionCount, boolean ownsBuckets) {
    SimulatedWorker slowWorker = addWorkers(64).getFirst();
    slowWorker.slowdownFactor = 5;
    SimulatedClient scan = submitScan(200);
    cluster.runUntil(() -> !listExcludedHosts().isEmpty());
    slowWorker.slowdownFactor = laterSlowdownFactor;
    cluster.awaitSuccess(scan);
    cluster.completedTasks.clear();

    cluster.awaitSuccess(
        cluster.submitQuery(
            SyntheticQuery.createBucketReader(32, rowsPerFile, 16, 256, Volume.TINY)));

    assertThat(cluster.getMetric(Metric.WORKERS_QUARANTINED)).isEqualTo(exclusionCount);
    assertThat(slowWorker.cachedBuckets.isEmpty()).isEqualTo(!ownsBuckets);
  }

  @Test
  void movesTheBucketsOfALaggingWorkerWithoutBuildingThemAgain() {
    SimulatedWorker slowWorker = addWorkers(64).getFirst();
    SyntheticQuery reader = SyntheticQuery.createBucketReader(32, 1, 16, 256, Volume.TINY);
    cluster.awaitSuccess(cluster.submitQuery(reader));
    slowWorker.slowdownFactor = 5;
    cluster.awaitSuccess(submitScan(60));
    cluster.completedTasks.clear();

    cluster.awaitSuccess(cluster.submitQuery(reader));

    assertThat(cluster.completedTasks).isNotEmpty().noneMatch(task -> task.worker() == slowWorker);
    assertThat(cluster.getMetric(Metric.BUCKETS_RECOMPUTED)).isZero();
  }

  @Test
  void repeatsAStalledMapOfAWaveAlthoughNoSlotIsIdle() {
    addWorkers(4);
    cluster.taskDurationMillis =
        task ->
            task.context().stage().output() instanceof StageOutput.Buckets
                    && task.getId().taskIndex() == 0
                    && task.getId().attempt() == 0
                ? 200_000
                : 1000;
    submitScan(300);
    long startMillis = cluster.events.getNowMillis();

    cluster.awaitSuccess(
        cluster.submitQuery(SyntheticQuery.createBucketReader(16, 100_000, 16, 8, Volume.TINY)));

    assertThat(cluster.events.getNowMillis() - startMillis).isLessThan(100_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 5, 15, 1", "3, 5, 25, 0", "3, 5, 35, 1", "3, 70, 15, 1"})
  void triplesTheTimeoutForAMinuteAfterALateHeartbeat(
      int firstPauseSeconds, int intervalSeconds, int secondPauseSeconds, int removedCount) {
    SimulatedWorker worker = addWorkers(4).getFirst();

    worker.process.pause(1000L * firstPauseSeconds);
    cluster.events.runFor(1000L * (firstPauseSeconds + intervalSeconds));
    worker.process.pause(1000L * secondPauseSeconds);
    cluster.events.runFor(1000L * secondPauseSeconds + 5000);

    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isEqualTo(removedCount);
  }

  private List<SimulatedWorker> addWorkers(int workerCount) {
    cluster.hasTableCaches = true;
    cluster.checksSchedulerState = false;
    cluster.reportsSimulatedTimes = true;
    cluster.taskDurationMillis = _ -> 1000;
    for (int index = 0; index < workerCount; index++) {
      cluster.addWorker(1);
    }
    cluster.restartCoordinator(0);
    cluster.restartCoordinator(1);
    cluster.runUntil(cluster::isStable);
    return cluster.getWorkers();
  }

  private SimulatedClient submitScan(int tasksPerWorker) {
    return cluster.submitQuery(
        SyntheticQuery.createCoalescedChain(
            2, tasksPerWorker * cluster.getWorkers().size(), 256 << 20, 1, Volume.TINY));
  }

  private List<String> listExcludedHosts() {
    return cluster.getStatus().workers().stream()
        .filter(worker -> worker.status() == WorkerInfo.Status.EXCLUDED)
        .map(WorkerInfo::host)
        .toList();
  }
}
