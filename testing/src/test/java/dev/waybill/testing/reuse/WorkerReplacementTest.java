package dev.waybill.testing.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.Polling;
import dev.waybill.worker.WorkerServer;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replaces workers while a run has live shuffles, and compares the answers with DuckDB's. */
class WorkerReplacementTest extends EventLakeFixture {
  private static final String[] QUERIES = {
    SharedShuffleTest.JOIN,
    SharedShuffleTest.WINDOW,
    SharedShuffleTest.AGGREGATE,
    "SELECT n, count(*), sum(v) FROM (SELECT k, count(DISTINCT note) n, sum(v) v FROM events JOIN keys USING (k) GROUP BY k) GROUP BY n"
  };

  /** A run can end before the replacement affects it, and is then followed by another. */
  private static final int MAX_ROUND_COUNT = 20;

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "auto, true"})
  void answersCorrectly(String uploadPolicy, boolean drains) {
    var random = new Random(1);
    Map<String, String> settings =
        Map.of(
            "shuffle.upload",
            uploadPolicy,
            "shuffle.partitions",
            "300",
            "shuffle.coalesce",
            "false",
            "join.broadcast",
            "false",
            "reuse.buckets",
            "false");
    Metric expectedEffect =
        uploadPolicy.equals("false") ? Metric.OUTPUTS_LOST : Metric.OUTPUTS_MOVED_TO_STORE;

    for (int round = 0; round < MAX_ROUND_COUNT && getMetric(expectedEffect) == 0; round++) {
      long uploadedBytes = getMetric(Metric.SHUFFLE_UPLOADED_BYTES);
      long launchCount = getMetric(Metric.TASKS_LAUNCHED);
      long runCount = countEndedRuns();
      RunInfo run = submitRun(settings, QUERIES);
      Polling.waitUntil(
          "the run has progressed",
          () ->
              countEndedRuns() > runCount
                  || (uploadPolicy.equals("true")
                      ? getMetric(Metric.SHUFFLE_UPLOADED_BYTES) > uploadedBytes
                      : getMetric(Metric.TASKS_LAUNCHED) > launchCount + 100));
      WorkerServer worker = cluster.getWorkers().get(random.nextInt(2));
      if (drains) {
        worker.startDraining().join();
      }
      cluster.removeWorker(worker);
      cluster.addWorker(2, 512L << 20);

      assertThat(awaitAndCompare(run, QUERIES).statements())
          .allMatch(statement -> statement.error() == null);
    }

    assertThat(getMetric(expectedEffect)).isPositive();
    ObjectStore store = ObjectStores.open(directory.resolve("cluster/store").toString());
    if (uploadPolicy.equals("false")) {
      assertThat(getMetric(Metric.SHUFFLE_UPLOADED_BYTES)).isZero();
    }
    // An upload that a stopped worker commits late is left to the periodic sweep.
    if (drains) {
      Polling.waitUntil(
          "the copies are deleted", () -> store.listObjects(StoreKeys.OUTPUTS_DIRECTORY).isEmpty());
    }
  }

  private long countEndedRuns() {
    return getMetric(Metric.RUNS_SUCCEEDED) + getMetric(Metric.RUNS_FAILED);
  }

  private long getMetric(Metric metric) {
    return cluster.getService().getMetrics().get(metric);
  }
}
