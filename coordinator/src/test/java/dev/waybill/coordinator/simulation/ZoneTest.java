package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine workers in three zones. Times are simulated. */
class ZoneTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, SchedulerOptions.DEFAULTS, 2);

  @BeforeEach
  void startWorkers() {
    cluster.zoneOfHost = ZoneTest::getZone;
    IntStream.range(0, 9).forEach(_ -> cluster.addWorker(1));
    cluster.runUntil(cluster::isStable);
    cluster.taskDurationMillis = _ -> 1000;
  }

  @ParameterizedTest
  @CsvSource({"15000, true", "15000, false", "50000, true", "50000, false"})
  void discardsNoOutputDuringAShortOutage(long durationMillis, boolean isLeaderReachable) {
    SimulatedClient client = submitAndCutZone(isLeaderReachable);

    cluster.events.runFor(durationMillis);
    cluster.network.healLinks();
    cluster.awaitSuccess(client);

    assertThat(cluster.getCompletedTasks(0)).hasSize(27);
    assertThat(cluster.getMetric(Metric.OUTPUTS_LOST)).isZero();
    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isZero();
    cluster.awaitCleanup();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWithoutAZoneThatStaysAway(boolean isLeaderReachable) {
    cluster.awaitSuccess(submitAndCutZone(isLeaderReachable));

    assertThat(cluster.getMetric(Metric.OUTPUTS_LOST)).isEqualTo(9);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "false, false", "true, true", "true, false"})
  void buildsNoBucketAgainDuringAShortOutage(boolean isStored, boolean isLeaderReachable) {
    cluster.hasTableCaches = true;
    cluster.getWorkers().forEach(cluster::restartWorker);
    cluster.runUntil(cluster::isStable);
    SyntheticQuery query = SyntheticQuery.createBucketReader(8, 32, Volume.TINY);
    cluster.awaitSuccess(cluster.submitQuery(isStored ? query.storeBuckets() : query));
    cluster.events.runFor(5000);

    cutZone(isLeaderReachable);
    SimulatedClient reader = cluster.submitQuery(query);
    cluster.events.runFor(50_000);
    cluster.network.healLinks();

    cluster.awaitSuccess(reader);
    assertThat(cluster.getMetric(Metric.BUCKETS_RECOMPUTED)).isZero();
  }

  @Test
  void removesTheKilledWorkersOfAZoneAtOnce() {
    cluster.getWorkers().stream()
        .filter(worker -> getZone(worker.process.host).equals("0"))
        .forEach(worker -> worker.process.crash());

    cluster.events.runFor(2000);

    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isEqualTo(3);
  }

  @Test
  void repeatsASlowTaskInAnotherZone() {
    cluster.getWorker("worker-0").slowdownFactor = 100;

    cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(2, 9, Volume.LARGE)));

    assertThat(cluster.getCompletedTasks(0))
        .filteredOn(task -> task.getId().attempt() > 0)
        .isNotEmpty()
        .noneMatch(task -> getZone(task.worker().process.host).equals("0"));
  }

  private SimulatedClient submitAndCutZone(boolean isLeaderReachable) {
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 27, Volume.LARGE));
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 1);
    cluster.events.runFor(500);
    cutZone(isLeaderReachable);
    return client;
  }

  private void cutZone(boolean isLeaderReachable) {
    List<String> hosts =
        new ArrayList<>(Lists.transform(cluster.getWorkers(), worker -> worker.process.host));
    List<String> zoneHosts = hosts.stream().filter(host -> getZone(host).equals("0")).toList();
    hosts.removeAll(zoneHosts);
    if (!isLeaderReachable) {
      cluster.coordinators.forEach(coordinator -> hosts.add(coordinator.process.host));
    }
    for (String host : zoneHosts) {
      hosts.forEach(peer -> cluster.network.blockLink(host, peer));
      hosts.forEach(peer -> cluster.network.blockLink(peer, host));
    }
  }

  private static String getZone(String host) {
    return Integer.toString(Integer.parseInt(host.substring("worker-".length())) / 3);
  }
}
