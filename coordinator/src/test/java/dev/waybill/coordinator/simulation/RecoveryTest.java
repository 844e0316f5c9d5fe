package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.planning.InputTable;
import dev.waybill.coordinator.planning.RestoredPlans;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import dev.waybill.coordinator.state.DurableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state of one statement never ends a term, or prevents the next. */
class RecoveryTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 1);

  @ParameterizedTest
  @CsvSource({
    "reuse.stages,false,SUCCEEDED",
    "reuse.partial_results,false,SUCCEEDED",
    "reuse.partitioned_copies,true,SUCCEEDED",
    "unknown.setting,1,FAILED",
    "query.timeout,invalid,FAILED",
    "sql.time_zone,Invalid/Zone,FAILED"
  })
  void leadsWithALoggedSettingOfAnotherBuild(String key, String value, QueryState expectedState) {
    cluster.coordinators.forEach(coordinator -> coordinator.process.crash());
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY));
    var record =
        LogRecord.newBuilder().setRunSubmitted(client.run.toBuilder().putSettings(key, value));
    FencedLog.recoverLog(cluster.store).log().appendRecords(List.of(record.build().toByteArray()));
    cluster.restartCoordinator(0);

    assertThat(cluster.awaitOutcome(client).state()).isEqualTo(expectedState);
    cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY)));
  }

  @Test
  void finishesACancellationOfWhichOnlyTheFirstRecordIsLogged() {
    cluster.taskDurationMillis = _ -> 20_000;
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY));
    cluster.events.runFor(2000);
    cluster.coordinators.forEach(coordinator -> coordinator.process.crash());
    var record = LogRecord.newBuilder().setCanceledSubmissionId(client.run.getSubmissionId());
    FencedLog.recoverLog(cluster.store).log().appendRecords(List.of(record.build().toByteArray()));
    client.isCancelRequested = true;
    cluster.restartCoordinator(0);

    assertThat(cluster.awaitOutcome(client).state()).isEqualTo(QueryState.CANCELED);
  }

  @Test
  void acceptsAReportWithADueCheckpointInTheBatchOfACancellation() {
    cluster.taskDurationMillis = _ -> 3200;
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 4, Volume.TINY));
    SimulatedCoordinator leader = cluster.findLeader();
    cluster.network.interceptor =
        frame -> {
          if (!frame.decodeReport().hasTaskReport()) {
            return false;
          }
          leader.deliverEvent(scheduler -> {
            var _ = scheduler.getClientRequests().cancelQuery(client.queryId);
            scheduler.onFrame(frame.getReceiver(), frame.bytes());
          });
          return true;
        };

    assertThat(cluster.awaitOutcome(client).error().code()).isEqualTo(ErrorCode.CANCELED);
    cluster.awaitCleanup();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void restoresOtherPlansWhileOneTableIsUnreachable() {
    cluster.taskDurationMillis = _ -> 60_000;
    SyntheticQuery blockedQuery = SyntheticQuery.createChain(1, 2, Volume.TINY);
    cluster.submitQuery(blockedQuery);
    SimulatedClient healthy = cluster.submitQuery(SyntheticQuery.createChain(1, 3, Volume.TINY));
    cluster.events.runFor(2000);
    DurableState state = DurableState.replayLog(FencedLog.recoverLog(cluster.store));
    String blockedDigest = InputTable.encodeSnapshot(blockedQuery.table).digest();
    var outageEnd = new CompletableFuture<Void>();
    var idleThreads = new Semaphore(0);
    cluster.planner.restorationListener =
        digest -> {
          if (digest.equals(blockedDigest)) {
            idleThreads.release();
            outageEnd.join();
          }
        };
    // Each restoration has ended or is blocked before the timeout starts.
    Executor executor =
        action -> {
          Thread.ofPlatform()
              .start(() -> {
                action.run();
                idleThreads.release();
              });
          idleThreads.acquireUninterruptibly();
        };

    RestoredPlans plans =
        RestoredPlans.restorePlans(
            state, cluster.planner, cluster.buildId, executor, Duration.ZERO);
    outageEnd.complete(null);

    assertThat(state.getUnfinishedQueries())
        .filteredOn(query -> plans.takePlan(query.submission()).isPresent())
        .extracting(query -> query.submission().getQueryId())
        .containsExactly(healthy.queryId.value());
  }
}
