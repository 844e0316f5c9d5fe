package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.protocol.StoreKeys;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CrashIsolationTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(4, 2);
  private int crashCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1500})
  void failsOnlyTheStatementThatCrashesLeaders(int crashDelayMillis) {
    cluster.taskDurationMillis = _ -> 2500;
    SyntheticQuery harmfulQuery = createQuery();
    cluster.planner.planningListener =
        query -> {
          if (query.equals(harmfulQuery) && crashDelayMillis == 0) {
            crashLeader();
          }
        };
    SimulatedClient earlier = cluster.submitQuery(createQuery());
    SimulatedClient harmful = cluster.submitQuery(harmfulQuery);
    SimulatedClient later = cluster.submitQuery(createQuery());

    while (!harmful.isFinished() && crashCount < 10) {
      cluster.runUntil(() -> harmful.isFinished() || isRunning(harmful));
      cluster.events.runFor(crashDelayMillis);
      if (isRunning(harmful)) {
        crashLeader();
      }
    }

    assertThat(cluster.awaitOutcome(harmful).error().code())
        .isEqualTo(ErrorCode.STATEMENT_CRASHED_COORDINATORS);
    cluster.awaitSuccess(earlier);
    cluster.awaitSuccess(later);
    assertThat(crashCount).isBetween(5, 9);
    cluster.awaitCleanup();
  }

  @Test
  void finishesAStatementThatProgressesBetweenCrashes() {
    cluster.taskDurationMillis = _ -> 1000;
    SimulatedClient client =
        cluster.submitQuery(SyntheticQuery.createChain(16, 2, SyntheticQuery.Volume.TINY));

    while (!client.isFinished()) {
      cluster.runUntil(cluster::isStable);
      cluster.events.runFor(2000);
      crashLeader();
    }

    cluster.awaitSuccess(client);
    assertThat(crashCount).isGreaterThan(5);
  }

  @Test
  void runsIsolatedStatementsTogetherOnceSomeHaveProgressed() {
    cluster.taskDurationMillis = _ -> 60_000;
    List<SimulatedClient> clients =
        Stream.generate(() -> cluster.submitQuery(createQuery())).limit(15).toList();
    while (crashCount < 3) {
      cluster.runUntil(() -> clients.stream().allMatch(this::isRunning));
      cluster.events.runFor(1000);
      crashLeader();
    }
    cluster.runUntil(() -> clients.stream().anyMatch(this::isRunning));
    cluster.events.runFor(50_000);
    assertThat(clients).filteredOn(this::isRunning).hasSize(1);

    // One at a time, 15 statements would need 14 task durations to start.
    cluster.events.runFor(4 * 60_000);

    assertThat(clients).allMatch(client -> client.isFinished() || isRunning(client));
    cluster.taskDurationMillis = _ -> 100;
    clients.forEach(cluster::awaitSuccess);
  }

  @ParameterizedTest
  @CsvSource({"5,", "19,", "20,RETRIES_EXHAUSTED"})
  void blamesNoStatementForKillsOfLeaders(int killCount, ErrorCode expectedCode) {
    cluster.taskDurationMillis = _ -> 60_000;
    SimulatedClient client = cluster.submitQuery(createQuery());
    while (crashCount < killCount && !client.isFinished()) {
      cluster.runUntil(() -> isRunning(client) || client.isFinished());
      cluster.events.runFor(1000);
      killLeader();
    }

    QueryInfo outcome = cluster.awaitOutcome(client);

    assertThat(outcome.error() == null ? null : outcome.error().code()).isEqualTo(expectedCode);
  }

  private boolean isRunning(SimulatedClient client) {
    QueryInfo query = cluster.findLeader() == null ? null : cluster.describeQuery(client);
    return query != null && query.state() == QueryState.RUNNING;
  }

  private void crashLeader() {
    cluster.store.objects.put(
        StoreKeys.getCrashReportKey(StoreKeys.COORDINATOR_CRASH_REPORT_ID), new byte[0]);
    killLeader();
  }

  private void killLeader() {
    crashCount++;
    cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.findLeader()));
  }

  private static SyntheticQuery createQuery() {
    return SyntheticQuery.createChain(2, 2, SyntheticQuery.Volume.TINY);
  }
}
