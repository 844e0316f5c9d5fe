package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.simulation.SyntheticQuery.Volume;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a cluster with a remote store does about lost workers by default. Times are simulated. */
class LossPolicyTest {
  private static final int WORKER_COUNT = 8;
  private static final int BUCKET_COUNT = 64;
  private static final int GROUP_COUNT = 3;
  private static final long REPLACEMENT_DELAY_MILLIS = 1500;

  private final SimulatedCluster cluster = SimulatedCluster.start(0, 1);

  @BeforeEach
  void startWorkers() {
    cluster.hasTableCaches = true;
    cluster.store.uri = "s3://bucket/store";
    IntStream.range(0, WORKER_COUNT).forEach(_ -> cluster.addWorker(1));
    cluster.runUntil(cluster::isStable);
    cluster.taskDurationMillis = task -> task.readsBuckets() ? 20_000 : 100;
  }

  @Test
  void storesNoBucketsAfterRestartsThatKeepTheDisks() {
    SimulatedClient reader = startReader();

    for (int index = 0; index < 3; index++) {
      cluster.restartWorker(cluster.getWorker("worker-" + index));
      cluster.events.runFor(20_000);
    }

    cluster.awaitSuccess(reader);
    assertThat(cluster.storedBuckets.size()).isZero();
  }

  @Test
  void storesNoBucketsAfterOneLossOfSeveralWorkers() {
    SimulatedClient reader = startReader();

    IntStream.range(0, 3).forEach(index -> cluster.getWorker("worker-" + index).process.crash());

    cluster.awaitSuccess(reader);
    assertThat(cluster.storedBuckets.size()).isZero();
  }

  @Test
  void storesBucketsAfterTwoSeparateLossesAndThenScansNothing() {
    SimulatedClient reader = startReader();
    for (int index = 0; index < 2; index++) {
      replaceWorker(index);
      cluster.events.runFor(45_000);
    }
    cluster.runUntil(() -> cluster.storedBuckets.size() == GROUP_COUNT * BUCKET_COUNT);
    assertThat(reader.outcome).isNull();
    long scannedFileCount = cluster.countScannedFiles();

    replaceWorker(2);

    cluster.awaitSuccess(reader);
    assertThat(cluster.countScannedFiles()).isEqualTo(scannedFileCount);
  }

  @Test
  void recomputesTheOutputsOfLostBucketsOnManyBusyWorkers() {
    cluster.reportedTaskMillis = 2000;
    cluster.taskDurationMillis =
        task -> task.readsBuckets() ? 2000 : task.getPlanStageId() == 1 ? 1000 : 100;
    // After one timely replacement, the buckets of a lost worker wait for the next one.
    SimulatedClient firstReader = cluster.submitQuery(createReader().storeBuckets());
    cluster.events.runFor(5000);
    replaceWorker(1);
    cluster.awaitSuccess(firstReader);
    SyntheticQuery query = createReader().storeBuckets();
    query.settings.put("shuffle.upload", "false");
    query.shuffleResult(Volume.LARGE);
    SimulatedClient client = cluster.submitQuery(query);
    cluster.runUntil(() -> listBucketTasks(client).size() == BUCKET_COUNT);
    IntStream.range(0, 4).forEach(_ -> cluster.submitQuery(createReader()));
    cluster.events.runFor(500);
    cluster.completedTasks.clear();

    replaceWorker(0);

    cluster.awaitSuccess(client);
    assertThat(listBucketTasks(client)).hasSizeLessThanOrEqualTo(BUCKET_COUNT / WORKER_COUNT + 1);
    assertThat(listBucketTasks(client).stream().map(SimulatedWorker.Task::worker).distinct())
        .hasSizeGreaterThan(WORKER_COUNT / 2);
  }

  private List<SimulatedWorker.Task> listBucketTasks(SimulatedClient client) {
    return cluster.completedTasks.stream()
        .filter(
            task -> task.readsBuckets() && task.context().queryId().equals(client.queryId.value()))
        .toList();
  }

  private void replaceWorker(int index) {
    cluster.getWorker("worker-" + index).process.crash();
    cluster.events.runFor(REPLACEMENT_DELAY_MILLIS);
    cluster.addWorker(1);
  }

  private SimulatedClient startReader() {
    SimulatedClient reader = cluster.submitQuery(createReader());
    cluster.events.runFor(10_000);
    return reader;
  }

  private static SyntheticQuery createReader() {
    return SyntheticQuery.createBucketReader(16, BUCKET_COUNT, Volume.TINY);
  }
}
