package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.cluster.ClusterStatus;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.RunRecord;
import dev.waybill.coordinator.run.RunRecords;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import dev.waybill.coordinator.state.QueryArchive;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.FileIndex;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All durations here are simulated time. */
class SchedulingTest {
  @Test
  void startsQueuedTaskWithoutRoundTrip() {
    var cluster = SimulatedCluster.start(2, 1);

    QueryInfo outcome =
        cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(1, 200, Volume.LARGE)));

    assertThat(outcome.stages().getFirst().elapsedMillis()).isBetween(10_000L, 10_020L);
  }

  @Test
  void movesQueuedTaskToIdleWorker() {
    var cluster = SimulatedCluster.start(2, 1);
    cluster.taskDurationMillis = task -> task.getId().taskIndex() == 0 ? 2000 : 500;

    StageInfo stage =
        cluster
            .awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(1, 4, Volume.LARGE)))
            .stages()
            .getFirst();

    assertThat(stage.elapsedMillis()).isLessThan(2100);
    assertThat(stage.attemptCount()).isEqualTo(4);
  }

  @Test
  void speculatesTaskOnSlowWorker() {
    var cluster = SimulatedCluster.start(4, 1);
    cluster.getWorkers().getFirst().slowdownFactor = 1000;

    QueryInfo outcome =
        cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(1, 4, Volume.LARGE)));

    assertThat(outcome.elapsedTime()).isLessThan(Duration.ofSeconds(5));
    assertThat(cluster.getMetric(Metric.TASKS_SPECULATED)).isEqualTo(1);
  }

  @Test
  void givesSkewedPartitionOfWideShuffleItsOwnTask() {
    var cluster = SimulatedCluster.start(8, 4);
    SyntheticQuery query = SyntheticQuery.createChain(2, 2500, Volume.SKEWED);
    query.settings.clear();

    cluster.awaitSuccess(cluster.submitQuery(query));

    assertThat(cluster.getCompletedTasks(1))
        .map(task -> task.assignment().input())
        .filteredOn(input -> input.partitionEnd() < 2500)
        .hasSizeGreaterThan(50)
        .allMatch(input ->
            (input.partitionEnd() - input.partitionStart() == 1) == (input.partitionStart() == 0));
  }

  @Test
  void givesLaterQueryShareOfSlots() {
    var cluster = SimulatedCluster.start(4, 2);
    cluster.checksSchedulerState = false;
    SimulatedClient large =
        cluster.submitQuery(SyntheticQuery.createChain(1, 10_000, Volume.LARGE));
    cluster.events.runFor(500);

    cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(2, 16, Volume.LARGE)));

    assertThat(cluster.describeQuery(large).stages().getFirst().completedTaskCount())
        .isBetween(1, 3000);
  }

  @Test
  void launchesShortQueryWhileRunawayQueryFillsEveryQueue() {
    var cluster = SimulatedCluster.start(2, 2);
    cluster.getWorkers().forEach(worker -> worker.sharesCoresByTime = true);
    SimulatedClient runaway = cluster.submitQuery(SyntheticQuery.createChain(1, 100, Volume.LARGE));
    cluster.taskDurationMillis =
        task -> task.context().queryId().equals(runaway.queryId.value()) ? 3_600_000 : 20;
    cluster.events.runFor(200);
    int runawayAttemptCount = cluster.describeQuery(runaway).stages().getFirst().attemptCount();

    QueryInfo outcome =
        cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(3, 4, Volume.TINY)));

    assertThat(outcome.elapsedTime()).isLessThan(Duration.ofSeconds(1));
    assertThat(cluster.describeQuery(runaway).stages().getFirst().attemptCount())
        .isEqualTo(runawayAttemptCount);
  }

  @Test
  void finishesTheOldestOfSeveralQueriesWithForcedPartitionsFirst() {
    var cluster = SimulatedCluster.start(2, 2);
    cluster.checksSchedulerState = false;
    cluster.taskDurationMillis = _ -> 4;
    SyntheticQuery query = SyntheticQuery.createWideShuffle(6000);

    List<SimulatedClient> clients =
        Stream.generate(() -> cluster.submitQuery(query)).limit(6).toList();
    List<Duration> elapsedTimes =
        clients.stream()
            .map(client -> cluster.awaitSuccess(client).elapsedTime())
            .sorted()
            .toList();

    assertThat(elapsedTimes.getFirst()).isLessThan(elapsedTimes.getLast().dividedBy(2));
  }

  @Test
  void runsQueryWhileOthersWaitForTheSnapshotOfAnotherTable(@TempDir Path directory) {
    ObjectStore store = ObjectStores.open(directory.toString());
    IntStream.range(0, 200).forEach(index -> store.putObject("large/" + index, new byte[1]));
    var footers = new CompletableFuture<Optional<byte[]>>();
    var cluster = SimulatedCluster.start(1, 1);
    cluster.planner.sourceTables =
        new FileCatalog(
            List.of(directory.toString()),
            new FileIndex(store, "build", _ -> footers.join(), Runnable::run));
    for (int index = 0; index < 100; index++) {
      RunRecord.Builder run =
          RunRecords.encodeQuery(
              QueryRequest.of("", QuerySettings.DEFAULTS), Principal.ADMINISTRATOR)
              .toBuilder();
      run.getStatementsBuilder(0).addReadNames("large");
      cluster.runUntil(
          cluster.findLeader().getScheduler().getRunRequests().submitRun(run.build())::isDone);
    }

    try {
      cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY)));
    } finally {
      footers.cancel(false);
    }
  }

  @Test
  void usesWorkerThatJoinsDuringStage() {
    var cluster = SimulatedCluster.start(1, 1);
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(2, 40, Volume.LARGE));
    cluster.runUntil(() -> !cluster.getCompletedTasks(1).isEmpty());

    SimulatedWorker added = cluster.addWorker(1);
    cluster.awaitSuccess(client);

    assertThat(cluster.getCompletedTasks(1).stream().filter(task -> task.worker() == added).count())
        .isGreaterThan(15);
  }

  @Test
  void drainsWorkerWithoutRecomputation() {
    var cluster = SimulatedCluster.start(3, 1);
    SimulatedClient client = cluster.submitQuery(SyntheticQuery.createChain(4, 30, Volume.LARGE));
    cluster.runUntil(() -> cluster.completedTasks.size() > 10);
    SimulatedWorker worker = cluster.getWorkers().getFirst();

    cluster.runUntil(worker.session.startDraining()::isDone);
    assertThat(client.isFinished()).isFalse();
    worker.process.crash();

    assertThat(cluster.awaitSuccess(client).stages())
        .extracting(StageInfo::attemptCount)
        .containsOnly(30);
  }

  @Test
  void limitsRunningAndQueuedQueries() {
    var cluster =
        SimulatedCluster.start(
            new SchedulerOptions(2, 3, 10, 25, Duration.ofSeconds(10), null, 1 << 20), 1, 1);
    for (int index = 0; index < 5; index++) {
      cluster.submitQuery(SyntheticQuery.createChain(2, 20, Volume.LARGE));
      cluster.events.runFor(50);
    }

    var rejected =
        cluster
            .findLeader()
            .getScheduler()
            .getRunRequests()
            .submitRun(
                RunRecords.encodeQuery(
                    QueryRequest.of("", QuerySettings.DEFAULTS), Principal.ADMINISTRATOR));
    cluster.runUntil(rejected::isDone);

    assertThat(WaybillException.from(rejected.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.QUEUE_FULL);
    assertThat(cluster.getStatus())
        .extracting(ClusterStatus::runningQueryCount, ClusterStatus::queuedQueryCount)
        .containsExactly(2, 3);
    cluster.clients.forEach(cluster::awaitSuccess);
  }

  @Test
  void delaysQueryUntilItsMetadataFits() {
    var cluster = SimulatedCluster.start(1, 1);
    cluster.checksSchedulerState = false;
    for (int taskCount : new int[] {30_000, 30_000, 50_000}) {
      cluster.submitQuery(SyntheticQuery.createChain(2, taskCount, Volume.TINY));
      cluster.events.runFor(200);
    }
    assertThat(cluster.clients)
        .map(client -> cluster.describeQuery(client).state())
        .containsExactly(QueryState.RUNNING, QueryState.PLANNING, QueryState.FAILED);

    cluster.clients.getFirst().cancelQuery();
    cluster.events.runFor(200);

    assertThat(cluster.describeQuery(cluster.clients.get(1)).state()).isEqualTo(QueryState.RUNNING);
  }

  @Test
  void releasesResourcesAfterCancellationAndTimeout() {
    var cluster = SimulatedCluster.start(2, 2);
    SyntheticQuery limitedQuery = SyntheticQuery.createChain(2, 200, Volume.LARGE);
    limitedQuery.settings.put("query.timeout", "3s");
    SimulatedClient canceled =
        cluster.submitQuery(SyntheticQuery.createChain(1, 200, Volume.LARGE));
    SimulatedClient limited = cluster.submitQuery(limitedQuery);
    cluster.runUntil(() -> !cluster.store.listKeys(StoreKeys.RESULTS_DIRECTORY).isEmpty());

    canceled.cancelQuery();

    assertThat(cluster.awaitOutcome(canceled).state()).isEqualTo(QueryState.CANCELED);
    assertThat(cluster.awaitOutcome(limited).error().code()).isEqualTo(ErrorCode.QUERY_TIMEOUT);
    cluster.awaitCleanup();
  }

  @Test
  void failsQueryWhenNoWorkerReturns() {
    var cluster = SimulatedCluster.start(1, 1);
    cluster.getWorkers().getFirst().process.crash();

    QueryInfo outcome =
        cluster.awaitOutcome(cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY)));

    assertThat(outcome.error().code()).isEqualTo(ErrorCode.NO_WORKERS);
  }

  @Test
  void expiresRecentAndArchivedQueriesWithoutFiles() {
    var cluster =
        SimulatedCluster.start(
            new SchedulerOptions(
                4, 100, 2, 25, Duration.ofSeconds(10), Duration.ofMinutes(1), 1 << 20),
            1,
            1);
    cluster.getWorkers().getFirst().process.crash();
    List<SimulatedClient> clients =
        Stream.generate(() -> cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY)))
            .limit(4)
            .toList();
    List<QueryInfo> failures = clients.stream().map(cluster::awaitOutcome).toList();
    clients.forEach(client -> client.isDeleteRequested = true);

    cluster.events.runFor(100_000);

    var archive = new QueryArchive(cluster.store);
    assertThat(failures)
        .allMatch(query ->
            archive.readSummary(query.queryId()).filter(QuerySummary::getIsDeleted).isPresent());
  }

  @Test
  void servesArchivedQueriesUntilRetentionExpires() {
    var cluster =
        SimulatedCluster.start(
            new SchedulerOptions(
                4, 100, 2, 25, Duration.ofSeconds(10), Duration.ofMinutes(1), 1 << 20),
            1,
            4);
    for (int index = 0; index < 10; index++) {
      cluster.awaitSuccess(cluster.submitQuery(SyntheticQuery.createChain(1, 1, Volume.TINY)));
    }

    cluster.events.runFor(50_000);
    assertThat(cluster.findLeader().getScheduler().getClientRequests().listQueries()).hasSize(2);
    cluster.clients.forEach(SimulatedClient::verifyOutcomeIsDurable);
    cluster.clients.forEach(client -> client.isDeleteRequested = true);
    cluster.events.runFor(50_000);

    assertThat(cluster.store.listKeys(StoreKeys.RESULTS_DIRECTORY)).isEmpty();
    assertThat(cluster.findLeader().getScheduler().getClientRequests().listQueries()).isEmpty();
  }
}
