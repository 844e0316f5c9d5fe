package dev.waybill.coordinator.simulation;

import static dev.waybill.coordinator.simulation.WorkerFailureTest.submitAndSealFirstStage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.cluster.WorkerInfo;
import dev.waybill.coordinator.scheduler.Scheduler;
import dev.waybill.coordinator.scheduler.SchedulerInvariants;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a silent or unreachable worker costs while its incarnation lasts. Times are simulated. */
class SuspicionTest {
  private static final SchedulerOptions LONG_WORKER_TIMEOUT =
      SchedulerOptions.of(32, Duration.ofMinutes(5), null);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoFinishedTaskAndNoReaderAfterAShortOutage(boolean isPaused) {
    var cluster = SimulatedCluster.start(4, 1);
    cluster.taskDurationMillis = _ -> 30_000;
    SimulatedClient client = submitAndSealFirstStage(cluster, 16);
    cluster.events.runFor(29_500);

    interruptWorker(cluster, cluster.getWorker("worker-1"), isPaused, 9400);

    cluster.awaitSuccess(client);
    assertThat(cluster.getMetric(Metric.TABLE_SERIALIZATIONS))
        .as("reinstatements + 1")
        .isEqualTo(2);
    assertThat(cluster.getCompletedTasks(0)).hasSize(16);
    assertThat(cluster.getMetric(Metric.TASKS_FAILED)).isZero();
    assertThat(cluster.getMetric(Metric.FETCH_FAILURES)).isZero();
    assertThat(cluster.getMetric(Metric.OUTPUTS_LOST)).isZero();
    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isZero();
    cluster.awaitCleanup();
  }

  @Test
  void replacesTheOutputsOfASilentWorkerWithoutRemovingIt() {
    var cluster = SimulatedCluster.start(LONG_WORKER_TIMEOUT, 4, 1);
    SimulatedClient client = submitAndSealFirstStage(cluster, 8);
    cluster.events.runFor(50);
    SimulatedWorker worker = cluster.getWorker("worker-1");

    worker.process.pause(15_000);

    cluster.awaitSuccess(client);
    assertThat(worker.process.isPaused()).isTrue();
    assertThat(cluster.getMetric(Metric.OUTPUTS_LOST)).isEqualTo(2);
    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isZero();
  }

  @Test
  void keepsExpensiveReleasedInputsFromBeingRecomputedDuringAShortOutage() {
    var cluster = SimulatedCluster.start(4, 1);
    cluster.reportedTaskMillis = 20_000;
    cluster.getWorkers().forEach(worker -> worker.isDiskLow = true);
    cluster.taskDurationMillis = _ -> 1000;
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(3, 8, Volume.LARGE));
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 2);
    cluster.events.runFor(500);

    interruptWorker(cluster, cluster.getWorker("worker-1"), /* isPaused= */ false, 9000);

    cluster.awaitSuccess(client);
    assertThat(cluster.getMetric(Metric.WORKERS_QUARANTINED)).isEqualTo(1);
    assertThat(cluster.getCompletedTasks(0)).hasSize(8);
    assertThat(cluster.getCompletedTasks(1)).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 40})
  void findsTheSmallerSideOfALargeClusterWithLinearlyManyProbes(int sideSize) {
    var cluster = SimulatedCluster.start(100, 1);
    cluster.checksSchedulerState = false;
    SimulatedClient client = submitAndSealFirstStage(cluster, 200);
    List<String> hosts = cluster.getWorkers().stream().map(worker -> worker.process.host).toList();
    List<String> side = hosts.subList(0, sideSize);

    side.forEach(host ->
        hosts.subList(sideSize, 100).forEach(peer -> cluster.network.blockLink(host, peer)));
    cluster.events.runFor(5000);

    assertThat(cluster.getStatus().workers())
        .filteredOn(worker -> worker.status() == WorkerInfo.Status.EXCLUDED)
        .map(WorkerInfo::host)
        .containsExactlyInAnyOrderElementsOf(side);
    assertThat(cluster.getWorkers().stream().mapToInt(worker -> worker.probeCount).sum())
        .isLessThanOrEqualTo(32 * 100);
    cluster.awaitSuccess(client);
  }

  @Test
  void searchesTheOutputsOfASuspectOncePerTickForAllWaitingReaders() {
    var cluster = SimulatedCluster.start(LONG_WORKER_TIMEOUT, 100, 1);
    cluster.checksSchedulerState = false;
    submitAndSealFirstStage(cluster, 400);
    cluster.events.runFor(50);
    cluster.getWorker("worker-1").process.pause(60_000);
    cluster.events.runFor(3500);
    Scheduler scheduler = cluster.findLeader().getScheduler();
    long initialCount = SchedulerInvariants.countOutputScans(scheduler);
    int tickCount = 30;

    cluster.events.runFor(tickCount * Scheduler.TICK_MILLIS);

    assertThat(SchedulerInvariants.countOutputScans(scheduler) - initialCount)
        .isBetween(1L, 2L * tickCount);
  }

  /** The client compares each result with the reference value. */
  @Test
  void answersCorrectlyAndKeepsEveryWorkerUnderRepeatedOutages() {
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed);
      var cluster = SimulatedCluster.start(6, 2);
      cluster.taskDurationMillis = _ -> 100 + random.nextInt(4000);
      SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(4, 24, Volume.LARGE));

      for (int index = 0; index < 8; index++) {
        SimulatedWorker worker = cluster.getWorkers().get(random.nextInt(6));
        interruptWorker(cluster, worker, random.nextBoolean(), random.nextInt(8000));
        cluster.events.runFor(1000 + random.nextInt(3000));
      }

      cluster.awaitSuccess(client);
      assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).as("seed %d", seed).isZero();
      cluster.awaitCleanup();
    }
  }

  private static void interruptWorker(
      SimulatedCluster cluster, SimulatedWorker worker, boolean isPaused, long durationMillis) {
    if (isPaused) {
      worker.process.pause(durationMillis);
    } else {
      cluster
          .getWorkers()
          .forEach(peer -> cluster.network.blockLink(worker.process.host, peer.process.host));
    }
    cluster.events.runFor(durationMillis);
    cluster.network.healLinks();
  }
}
