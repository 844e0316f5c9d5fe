package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.StageInfo;
import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.protocol.worker.TaskOutcome;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that wait for the same waves. Every success is compared with the reference value. */
class SharedWaveTest {
  private static final int WORKER_COUNT = 4;
  private static final int FILE_COUNT = 16;
  private static final int BUCKET_COUNT = 16;

  /** One scan task per file, and one task per owner of buckets. */
  private static final int WAVE_TASK_COUNT = FILE_COUNT + WORKER_COUNT;

  private final SimulatedCluster cluster = startCluster();

  @Test
  void runsAWaveOnceAndChargesEachAttemptToOneQuery() {
    submitReaders(3);

    cluster.clients.forEach(cluster::awaitSuccess);

    assertThat(cluster.completedTasks).hasSize(WAVE_TASK_COUNT + 3 * BUCKET_COUNT);
    assertThat(cluster.getMetric(Metric.STAGES_REUSED)).isEqualTo(2);
    assertThat(streamStages().mapToInt(StageInfo::attemptCount).sum())
        .isEqualTo(cluster.completedTasks.size());
    cluster.awaitCleanup();
  }

  @Test
  void readsBucketsWithoutRecomputingTheReleasedShuffleOfTheirWave() {
    submitReaders(1);
    cluster.runUntil(() -> countTasks(StageOutput.Result.class) > 0);
    assertThat(cluster.getMetric(Metric.LIVE_SHUFFLES)).isZero();

    submitReaders(1);

    cluster.clients.forEach(cluster::awaitSuccess);
    assertThat(cluster.completedTasks).hasSize(WAVE_TASK_COUNT + 2 * BUCKET_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCELED", "QUERY_TIMEOUT", "INVALID_CAST"})
  void continuesAWaveWhenTheQueryThatStartedItEnds(ErrorCode code) {
    cluster.taskDurationMillis = task -> hasOutput(task, StageOutput.Result.class) ? 100 : 500;
    SyntheticQuery firstQuery = createReader();
    firstQuery.settings.put("query.timeout", code == ErrorCode.QUERY_TIMEOUT ? "1s" : "1h");
    if (code == ErrorCode.INVALID_CAST) {
      firstQuery.joinWithScan(false, ShuffleRead.Mode.BROADCAST);
      cluster.taskInterceptor =
          task -> hasOutput(task, StageOutput.Hash.class) ? createFailure(code) : null;
    }
    SimulatedClient first = cluster.submitQuery(firstQuery);
    cluster.runUntil(() -> cluster.getMetric(Metric.TASKS_LAUNCHED) > 0);
    SimulatedClient second = cluster.submitQuery(createReader());
    cluster.runUntil(() -> !cluster.completedTasks.isEmpty());
    if (code == ErrorCode.CANCELED) {
      first.cancelQuery();
    }

    assertThat(cluster.awaitOutcome(first).error().code()).isEqualTo(code);
    assertThat(cluster.completedTasks).as("the wave runs").hasSizeLessThan(WAVE_TASK_COUNT);
    cluster.awaitSuccess(second);
    assertThat(cluster.completedTasks).hasSize(WAVE_TASK_COUNT + BUCKET_COUNT);
    assertThat(
            streamStages().filter(StageInfo::fillsBuckets).mapToInt(StageInfo::attemptCount).sum())
        .isEqualTo(WAVE_TASK_COUNT);
    cluster.awaitCleanup();
  }

  @Test
  void stopsAWaveWhenItsLastQueryEnds() {
    cluster.taskDurationMillis = _ -> 2000;
    submitReaders(2);
    cluster.runUntil(() -> cluster.completedTasks.size() == WORKER_COUNT);

    cluster.clients.forEach(SimulatedClient::cancelQuery);

    cluster.awaitCleanup();
    assertThat(cluster.completedTasks).hasSize(WORKER_COUNT);
  }

  @Test
  void failsOnlyTheQueriesThatNeedAFailingWave() {
    cluster.taskInterceptor =
        task ->
            task.assignment().input().splits().stream().anyMatch(split -> split.fileIndex() == 0)
                ? createFailure(ErrorCode.INVALID_CAST)
                : null;
    List<SyntheticQuery> queries =
        Stream.generate(() ->
                SyntheticQuery.createBucketReader(
                        FILE_COUNT, 1 << 20, FILE_COUNT / 2, BUCKET_COUNT, Volume.TINY)
                    .followOffers())
            .limit(3)
            .toList();
    queries.getLast().keepLastGroups(1);
    queries.forEach(cluster::submitQuery);

    cluster.awaitSuccess(cluster.clients.getLast());

    assertThat(cluster.clients.subList(0, 2))
        .map(client -> cluster.awaitOutcome(client).error().code())
        .containsOnly(ErrorCode.INVALID_CAST);
    assertThat(queries).map(query -> query.planCount).containsExactly(2, 2, 1);
    assertThat(
            cluster.completedTasks.stream()
                .filter(task -> hasOutput(task, StageOutput.Buckets.class))
                .flatMap(task -> task.assignment().input().splits().stream())
                .map(split -> List.of(split.fileIndex(), split.offset())))
        .doesNotHaveDuplicates();
    assertThat(countTasks(StageOutput.Result.class)).isEqualTo(BUCKET_COUNT);
    cluster.awaitCleanup();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recomputesTheLostOutputsOfAWaveOnceAfterItsFirstQueryHasEnded(boolean crashesLeader) {
    cluster.taskDurationMillis = task -> hasOutput(task, StageOutput.Cache.class) ? 2000 : 100;
    submitReaders(4);
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 1);

    int lostOutputCount = cancelFirstQuery().outputs.size();
    crashAndAwaitOtherQueries(crashesLeader);

    assertThat(lostOutputCount).isEqualTo(FILE_COUNT / WORKER_COUNT);
    assertThat(cluster.countScannedFiles()).isEqualTo(FILE_COUNT + lostOutputCount);
    assertThat(countTasks(StageOutput.Result.class)).isEqualTo(3 * BUCKET_COUNT);
  }

  @Test
  void continuesTheScanOfAWaveFromItsCheckpointUnderTwoNewLeaders() {
    cluster.taskDurationMillis = task -> hasOutput(task, StageOutput.Buckets.class) ? 20_000 : 100;
    cluster.reportedTaskMillis = 20_000;
    submitReaders(2);

    for (int round = 1; round <= 2; round++) {
      int scannedFileCount = round * WORKER_COUNT;
      cluster.runUntil(() -> cluster.countScannedFiles() == scannedFileCount);
      cluster.events.runFor(1000);
      cluster.restartCoordinator(0);
    }

    cluster.clients.forEach(cluster::awaitSuccess);
    assertThat(cluster.countScannedFiles()).isEqualTo(FILE_COUNT);
    cluster.awaitCleanup();
  }

  @Test
  void endsAResumedWaveWithItsLastQuery() {
    cluster.taskDurationMillis = task -> hasOutput(task, StageOutput.Cache.class) ? 60_000 : 100;
    submitReaders(1);
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 1);
    cluster.events.runFor(1000);
    cluster.restartCoordinator(0);
    cluster.runUntil(cluster::isStable);

    cancelFirstQuery();

    cluster.awaitCleanup();
    assertThat(cluster.completedTasks).hasSize(FILE_COUNT);
  }

  @Test
  void repeatsTheWaveOfAnotherBuild() {
    cluster.taskDurationMillis = task -> hasOutput(task, StageOutput.Cache.class) ? 2000 : 100;
    submitReaders(1);
    cluster.runUntil(() -> cluster.getMetric(Metric.TABLE_SERIALIZATIONS) == 1);
    cluster.events.runFor(1000);

    cluster.buildId = "build-2";
    cluster.restartCoordinator(0);
    cluster.getWorkers().forEach(cluster::restartWorker);

    cluster.clients.forEach(cluster::awaitSuccess);
    assertThat(cluster.countScannedFiles()).isEqualTo(2 * FILE_COUNT);
    cluster.awaitCleanup();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recomputesLostBucketsOnceAfterTheirFirstQueryHasEnded(boolean crashesLeader) {
    cluster.taskDurationMillis = task -> task.readsBuckets() ? 2000 : 100;
    submitReaders(4);
    cluster.runUntil(() -> countTasks(StageOutput.Result.class) > 0);

    int lostBucketCount = Set.copyOf(cancelFirstQuery().cachedBuckets.values()).size();
    crashAndAwaitOtherQueries(crashesLeader);

    assertThat(lostBucketCount).isEqualTo(BUCKET_COUNT / WORKER_COUNT);
    assertThat(cluster.getMetric(Metric.BUCKETS_RECOMPUTED)).isEqualTo(lostBucketCount);
    assertThat(cluster.countScannedFiles()).isEqualTo(2 * FILE_COUNT);
  }

  /** Returns the worker that {@link #crashAndAwaitOtherQueries} crashes. */
  private SimulatedWorker cancelFirstQuery() {
    cluster.clients.getFirst().cancelQuery();
    assertThat(cluster.awaitOutcome(cluster.clients.getFirst()).error().code())
        .isEqualTo(ErrorCode.CANCELED);
    return cluster.getWorkers().getFirst();
  }

  private void crashAndAwaitOtherQueries(boolean crashesLeader) {
    cluster.getWorkers().getFirst().process.crash();
    if (crashesLeader) {
      cluster.findLeader().process.crash();
    }
    cluster.clients.stream().skip(1).forEach(cluster::awaitSuccess);
    cluster.awaitCleanup();
  }

  private void submitReaders(int queryCount) {
    for (int index = 0; index < queryCount; index++) {
      cluster.submitQuery(createReader());
      cluster.events.runFor(30);
    }
  }

  private Stream<StageInfo> streamStages() {
    return cluster.clients.stream().flatMap(client -> client.outcome.stages().stream());
  }

  private long countTasks(Class<? extends StageOutput> outputType) {
    return cluster.completedTasks.stream().filter(task -> hasOutput(task, outputType)).count();
  }

  private static boolean hasOutput(
      SimulatedWorker.Task task, Class<? extends StageOutput> outputType) {
    return outputType.isInstance(task.context().stage().output());
  }

  private static TaskOutcome createFailure(ErrorCode code) {
    return new TaskOutcome.Failed(new WaybillException(code, ""));
  }

  private static SyntheticQuery createReader() {
    SyntheticQuery query = SyntheticQuery.createBucketReader(FILE_COUNT, BUCKET_COUNT, Volume.TINY);
    query.settings.put("scan.coalesce", "false");
    return query;
  }

  private static SimulatedCluster startCluster() {
    var cluster = SimulatedCluster.start(0, 1);
    cluster.hasTableCaches = true;
    for (int index = 0; index < WORKER_COUNT; index++) {
      cluster.addWorker(1);
    }
    cluster.runUntil(cluster::isStable);
    return cluster;
  }
}
