package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
  enum CrashPoint {
    BEFORE_COMMIT,
    BEFORE_ACKNOWLEDGEMENT,
    AFTER_ACKNOWLEDGEMENT
  }

  private final SimulatedCluster cluster = SimulatedCluster.start(4, 2);

  @Test
  void resumesFromSealedStagesWithinTenSeconds() {
    SimulatedClient client = submitAndReachLastStage();
    SimulatedCoordinator leader = cluster.findLeader();

    leader.process.crash();
    cluster.events.runUntil(
        () -> cluster.findLeader() != null && cluster.getMetric(Metric.TASKS_LAUNCHED) > 0, 10_000);

    assertThat(cluster.awaitSuccess(client).stages())
        .extracting(StageInfo::attemptCount)
        .containsExactly(8, 8, 8);
    assertThat(cluster.completedTasks).hasSize(24);
    cluster.awaitCleanup();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resumesLongStageFromItsCheckpoint(int stageIndex) {
    cluster.taskDurationMillis = _ -> 1000;
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 320, Volume.TINY));
    cluster.runUntil(() -> cluster.getCompletedTasks(stageIndex).size() >= 200);

    cluster.findLeader().process.crash();

    cluster.awaitSuccess(client);
    // Eight slots repeat the tasks of one checkpoint interval, and those that were queued.
    assertThat(cluster.getCompletedTasks(stageIndex)).hasSizeBetween(320, 320 + 8 * 6);
    cluster.awaitCleanup();
  }

  @Test
  void recomputesSealedStageWithLoggedRangesOnSmallerCluster() {
    SyntheticQuery query = SyntheticQuery.createChain(3, 64, Volume.LARGE);
    query.settings.clear();
    SimulatedClient client = cluster.submitQuery(query);
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 2);
    cluster.events.runFor(50);

    cluster.findLeader().process.crash();
    cluster.getWorkers().subList(0, 3).forEach(worker -> worker.process.crash());

    assertThat(cluster.awaitSuccess(client).stages().get(1).taskCount()).isEqualTo(16);
  }

  @Test
  void recomputesOnlyPrefixOfStageThatEndedAtItsRowLimit() {
    SyntheticQuery query = SyntheticQuery.createChain(2, 100, Volume.TINY);
    query.limitScan(3);
    SimulatedClient client = cluster.submitQuery(query);
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 1);
    cluster.events.runFor(50);
    assertThat(cluster.getCompletedTasks(0)).hasSizeBetween(3, 8);
    cluster.completedTasks.clear();

    cluster.findLeader().process.crash();
    cluster.getWorkers().forEach(cluster::restartWorker);

    assertThat(cluster.awaitSuccess(client).stages().getFirst().taskCount()).isEqualTo(3);
    assertThat(cluster.getCompletedTasks(0)).hasSize(3);
  }

  @Test
  void replacesTableVersionThatFormerLeaderDidNotLog() {
    cluster.reportedTaskMillis = 10_000;
    SimulatedClient client = submitAndReachLastStage();
    cluster.store.operationListener =
        (operation, key) -> {
          if (isLogAppend(operation, key)) {
            throw new WaybillException(ErrorCode.STORE_UNAVAILABLE, "");
          }
        };
    cluster.getWorker("worker-3").process.crash();
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 4);
    cluster.events.runFor(50);

    cluster.findLeader().process.crash();
    cluster.getWorker("worker-2").process.crash();
    cluster.store.operationListener = (_, _) -> {};

    cluster.awaitSuccess(client);
  }

  @Test
  void restartsQueryAfterChangeOfBuild() {
    SimulatedClient client = submitAndReachLastStage();
    SimulatedWorker oldWorker = cluster.getWorkers().getFirst();

    cluster.buildId = "build-2";
    cluster.restartCoordinator(0);
    cluster.restartCoordinator(1);
    cluster.runUntil(oldWorker.session.getRefusal()::isDone);
    cluster.getWorkers().forEach(cluster::restartWorker);

    assertThat(oldWorker.session.getRefusal().join()).contains("build-1", "build-2");
    assertThat(cluster.awaitSuccess(client).stages())
        .extracting(StageInfo::attemptCount)
        .containsExactly(8, 8, 8);
    assertThat(cluster.getCompletedTasks(0)).hasSize(16);
  }

  @ParameterizedTest
  @EnumSource
  void commitsOneResultWhenLeaderCrashesAroundCommit(CrashPoint crashPoint) {
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(1, 4, Volume.TINY));
    SimulatedCoordinator leader = cluster.findLeader();
    cluster.runUntil(() -> cluster.completedTasks.size() == 4);
    if (crashPoint == CrashPoint.BEFORE_ACKNOWLEDGEMENT) {
      var isCommitted = new AtomicBoolean();
      cluster.store.operationListener =
          (operation, key) -> isCommitted.compareAndSet(false, isLogAppend(operation, key));
      cluster.runUntil(isCommitted::get);
    } else if (crashPoint == CrashPoint.AFTER_ACKNOWLEDGEMENT) {
      cluster.awaitSuccess(client);
    }
    assertThat(client.isFinished()).isEqualTo(crashPoint == CrashPoint.AFTER_ACKNOWLEDGEMENT);

    leader.process.crash();
    cluster.runUntil(cluster::isStable);
    cluster.awaitSuccess(client);
    cluster.awaitCleanup();

    client.verifyOutcomeIsDurable();
    assertThat(client.submitQuery(cluster.findLeader().getScheduler()))
        .isCompletedWithValue(client.outcome);
    assertThat(cluster.completedTasks).hasSize(crashPoint == CrashPoint.BEFORE_COMMIT ? 8 : 4);
  }

  @Test
  void fencesLeaderThatResumesItsCommitAfterCompaction() {
    resumeCommitAfterCompaction();
  }

  @Test
  void acknowledgesTwoResultsWithoutFencing() {
    cluster.store.isFencingDisabled = true;

    assertThatThrownBy(this::resumeCommitAfterCompaction)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the acknowledged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"results", "results/.*"})
  void keepsSuccessorsResultsWhenLeaderResumesItsCleanup(String pausedKeyPattern) {
    SimulatedClient finished = cluster.submitQuery(SyntheticQuery.createChain(1, 4, Volume.TINY));
    cluster.awaitSuccess(finished);
    cluster.events.runFor(1000);
    SimulatedCoordinator leader = cluster.findLeader();
    cluster.taskDurationMillis =
        task -> cluster.findLeader() == leader && task.getId().taskIndex() > 0 ? 100_000 : 100;
    SimulatedClient running = cluster.submitQuery(SyntheticQuery.createChain(1, 4, Volume.TINY));

    pauseLeaderAt(
        (operation, key) -> operation.equals("list") && key.matches(pausedKeyPattern),
        () -> {
          // Clients stop contacting the former leader, so that no append reveals its successor.
          cluster.coordinators.remove(leader);
          cluster.awaitSuccess(running);
          cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(1, 4, Volume.TINY)));
        });
    cluster.events.runFor(500);

    assertThat(leader.isLeader()).as("the former leader has not noticed its successor").isTrue();
    assertThat(cluster.clients)
        .hasSize(3)
        .allSatisfy(client ->
            assertThat(cluster.store.objects.keySet()).containsAll(client.getSavedKeys()));
    cluster.awaitCleanup();
  }

  @Test
  void resignsInsteadOfRemovingWorkersThatOnlyStandbyReaches() {
    SimulatedClient client = submitAndReachLastStage();
    SimulatedCoordinator leader = cluster.findLeader();

    cluster
        .getWorkers()
        .forEach(worker -> cluster.network.blockLink(worker.process.host, leader.process.host));
    cluster.awaitSuccess(client);

    assertThat(cluster.findLeader()).isNotSameAs(leader);
    assertThat(cluster.getCompletedTasks(1)).hasSize(8);
  }

  @Test
  void newLeaderResignsIfWorkersCannotAttach() {
    SimulatedClient client = submitAndReachLastStage();
    cluster
        .getWorkers()
        .forEach(worker -> cluster.network.blockLink(worker.process.host, "coordinator-1"));
    cluster.findLeader().process.crash();
    cluster.runUntil(() -> cluster.findLeader() != null);

    cluster.restartCoordinator(0);
    cluster.awaitSuccess(client);

    assertThat(cluster.getCompletedTasks(1)).hasSize(8);
  }

  @Test
  void keepsWorkersThatAllReachARestartedLeaderLate() {
    SimulatedClient client = submitAndReachLastStage();
    SimulatedCoordinator leader = cluster.findLeader();
    int leaderIndex = cluster.coordinators.indexOf(leader);
    cluster
        .getWorkers()
        .forEach(worker -> cluster.network.blockLink(worker.process.host, leader.process.host));
    cluster.coordinators.forEach(coordinator -> coordinator.process.crash());
    cluster.restartCoordinator(leaderIndex);
    cluster.events.runFor(15_000);

    cluster.network.healLinks();

    cluster.awaitSuccess(client);
    assertThat(cluster.getMetric(Metric.WORKERS_REMOVED)).isZero();
  }

  @Test
  void ignoresWallClockStepInQueryTimeout() {
    SimulatedClient client = submitAndReachLastStage();

    cluster.coordinators.forEach(
        coordinator -> coordinator.clockSkewMillis = Duration.ofDays(2).toMillis());
    cluster.findLeader().process.crash();

    cluster.awaitSuccess(client);
  }

  @Test
  void withholdsAcknowledgementWhileStoreIsUnavailable() {
    SimulatedClient client = submitAndReachLastStage();

    cluster.store.operationListener =
        (_, _) -> {
          throw new WaybillException(ErrorCode.STORE_UNAVAILABLE, "");
        };
    cluster.events.runFor(20_000);
    assertThat(client.isFinished()).isFalse();
    cluster.store.operationListener = (_, _) -> {};

    cluster.awaitSuccess(client);
  }

  private void resumeCommitAfterCompaction() {
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(1, 4, Volume.TINY));
    cluster.runUntil(() -> cluster.completedTasks.size() == 4);
    List<String> pausedKeys = new ArrayList<>();
    pauseLeaderAt(
        (operation, key) -> isLogAppend(operation, key) && pausedKeys.add(key),
        () -> {
          cluster.awaitSuccess(client);
          while (cluster.store.objects.containsKey(pausedKeys.getFirst())) {
            cluster.awaitSuccess(
                cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY)));
          }
        });
    assertThat(cluster.store.objects).containsKey(pausedKeys.getFirst());
    cluster.awaitCleanup();
    client.verifyOutcomeIsDurable();
  }

  /** Runs {@code duringPause} before a store operation. The leader then resumes, unaware. */
  private void pauseLeaderAt(BiPredicate<String, String> isPausedOperation, Runnable duringPause) {
    SimulatedCoordinator leader = cluster.findLeader();
    var hasResumed = new AtomicBoolean();
    cluster.store.operationListener =
        (operation, key) -> {
          if (isPausedOperation.test(operation, key)) {
            cluster.store.operationListener = (_, _) -> {};
            leader.leaseStalledUntilMillis = Long.MAX_VALUE;
            duringPause.run();
            hasResumed.set(true);
          }
        };
    cluster.runUntil(hasResumed::get);
  }

  private SimulatedClient submitAndReachLastStage() {
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(3, 8, Volume.LARGE));
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 2);
    cluster.events.runFor(50);
    return client;
  }

  private static boolean isLogAppend(String operation, String key) {
    return operation.equals("put") && key.startsWith("log/entries/");
  }
}
