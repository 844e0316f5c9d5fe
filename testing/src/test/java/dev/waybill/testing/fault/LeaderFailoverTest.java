package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.data.Workload;
import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.log.SalvagedLog;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills or pauses the leader process during a query. */
class LeaderFailoverTest {
  private static final String SQL = Workload.WIDE.loadQueries().firstEntry().getValue();
  private static final QuerySettings MANY_TASKS =
      new QuerySettings(
          Map.of(
              "shuffle.partitions",
              "20000",
              "shuffle.coalesce",
              "false",
              "join.broadcast",
              "false"));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"KILL,true", "STOP,true", "KILL,false", "STOP,false"})
  void standbyResumesFromSealedStages(String signal, boolean awaitsSeals) {
    try (var cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            TestData.WIDE.getDataDirectory(),
            2,
            "--coordinators=2")) {
      long leaderPid = getLeaderPids(cluster).getFirst();
      WaybillClient client = cluster.createClient();
      QueryRequest request = QueryRequest.of(SQL, MANY_TASKS);
      QueryId queryId = client.submitQuery(request).queryId();
      Polling.waitUntil(
          "a join task completes",
          () ->
              client.getQuery(queryId).stages().stream()
                  .anyMatch(
                      stage -> stage.taskCount() == 20_000 && stage.completedTaskCount() > 0));

      if (awaitsSeals) {
        // Sealed stages are logged asynchronously, and no request of this test flushes them.
        long scanCount =
            client.getQuery(queryId).stages().stream()
                .filter(stage -> !stage.tables().isEmpty())
                .count();
        Polling.waitUntil(
            "the store has the seals of the scans", () -> countLoggedStages(cluster) >= scanCount);
      }
      ProcessCluster.sendSignal(signal, leaderPid);
      QueryInfo outcome = client.runQuery(request, _ -> {});
      if (signal.equals("STOP")) {
        ProcessCluster.sendSignal("CONT", leaderPid);
        Polling.waitUntil(
            "the former leader is a standby", () -> !getLeaderPids(cluster).contains(leaderPid));
      }

      assertThat(outcome.error()).isNull();
      assertThat(client.getQuery(queryId)).isEqualTo(outcome);
      assertThat(client.getMetrics()).containsEntry(Metric.QUERIES_SUCCEEDED, 1L);
      if (awaitsSeals) {
        assertThat(client.getMetrics()).containsEntry(Metric.SCAN_LAUNCH_BYTES, 0L);
      }
      Path resultFile = directory.resolve("result.parquet");
      client.downloadResult(queryId, resultFile);
      try (var reference = new DuckDbReference(TestData.WIDE.getDataDirectory(), 2)) {
        reference.assertResult(SQL, List.of(resultFile));
      }
    }
  }

  private static long countLoggedStages(ProcessCluster cluster) {
    var log =
        new SalvagedLog(ObjectStores.open(cluster.getDirectory().resolve("store").toString()));
    long count = 0;
    for (byte[] record : log.getRecordsBeforeLoss()) {
      try {
        count += LogRecord.parseFrom(record).hasStageSealed() ? 1 : 0;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return count;
  }

  private static List<Long> getLeaderPids(ProcessCluster cluster) {
    return cluster.getStatus().coordinators().stream()
        .filter(LocalClusterStatus.Coordinator::isLeader)
        .map(LocalClusterStatus.Coordinator::pid)
        .toList();
  }
}
