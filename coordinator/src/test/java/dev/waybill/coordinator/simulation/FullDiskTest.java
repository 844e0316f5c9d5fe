package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.worker.TaskOutcome;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a query that does not fit on a worker's disk by itself fails with DISK_FULL. */
class FullDiskTest {
  private static final TaskOutcome DISK_FULL =
      new TaskOutcome.Failed(new WaybillException(ErrorCode.DISK_FULL, "simulated"));

  private final SimulatedCluster cluster = SimulatedCluster.start(0, 1);
  private SimulatedWorker worker;

  @BeforeEach
  void startWorker() {
    cluster.hasTableCaches = true;
    cluster.taskDurationMillis = _ -> 1200;
    worker = cluster.addWorker(1);
    worker.hasDiskShortage = true;
  }

  @ParameterizedTest
  @CsvSource({"10,SUCCEEDED", "9,FAILED"})
  void releasesTheFilesThatAFailoverLeftUnused(int maxOutputCount, QueryState expectedState) {
    cluster.taskInterceptor =
        task ->
            task.getPlanStageId() == 0 && worker.outputs.size() >= maxOutputCount
                ? DISK_FULL
                : null;
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 10, Volume.TINY));
    // The checkpoint names three of these outputs.
    cluster.runUntil(() -> worker.outputs.size() == 5);
    cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.findLeader()));

    assertThat(cluster.awaitOutcome(client).state()).isEqualTo(expectedState);
  }

  @Test
  void waitsForOtherFilesToBeDeleted() {
    worker.isDiskShared = true;
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 2, Volume.TINY));
    cluster.taskInterceptor = _ -> worker.outputs.isEmpty() ? null : DISK_FULL;
    cluster.events.runFor(40_000);
    cluster.taskInterceptor = _ -> null;

    cluster.awaitSuccess(client);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISK_FULL", "OUT_OF_MEMORY"})
  void plansAQueryAgainThatDoesNotFitWithBuckets(ErrorCode code) {
    var planCount = new AtomicInteger();
    cluster.planner.planningListener = _ -> planCount.incrementAndGet();
    var failure = new TaskOutcome.Failed(new WaybillException(code, "simulated"));
    cluster.taskInterceptor = task -> planCount.get() == 1 && task.readsBuckets() ? failure : null;

    cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createBucketReader(2, 2, Volume.TINY)));
  }

  @Test
  void deletesTheOffloadedFilesOfEndedWorkersOnly() {
    SimulatedWorker endingWorker = cluster.addWorker(1);
    cluster.runUntil(cluster::isStable);
    String liveKey = StoreKeys.getShuffleDirectory(worker.getIncarnation()) + "/1.pages";
    String endedKey = StoreKeys.getShuffleDirectory(endingWorker.getIncarnation()) + "/2.pages";
    String foreignKey = StoreKeys.SHUFFLE_DIRECTORY + "/notes/3.txt";
    Stream.of(liveKey, endedKey, foreignKey)
        .forEach(key -> cluster.store.objects.put(key, new byte[1]));

    endingWorker.process.crash();
    cluster.runUntil(() -> !cluster.store.objects.containsKey(endedKey));
    cluster.events.runFor(1000);

    assertThat(cluster.store.objects).containsKeys(liveKey, foreignKey);
  }
}
