package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.cluster.Metric;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A store that is unavailable, or applies a request late. */
class StoreOutageTest extends RunFixture {
  @Test
  void keepsItsCountersWhileTheLeaderRefusesClients() throws IOException {
    cluster.awaitIdle();
    Path renamed = Files.move(directory.resolve("store"), directory.resolve("renamed"));

    Polling.waitUntil("the leader refuses clients", () -> !service.getClusterStatus().isLeader());

    assertThat(service.getMetrics()).containsEntry(Metric.QUERIES_SUCCEEDED, 1L);
    Files.move(renamed, directory.resolve("store"));
  }

  @Test
  void deletesAFileThatArrivesAfterItsTableIsDeleted() throws IOException {
    QueryInfo creation = cluster.runQuery("CREATE TABLE t AS SELECT 1 AS v", Map.of());
    cluster.runQuery("DROP TABLE t", Map.of());
    cluster.awaitIdle();
    cluster.close();
    Path lateFile =
        directory.resolve("store/results/" + creation.queryId() + "/data/a/part.parquet");
    Files.createDirectories(lateFile.getParent());
    Files.createFile(lateFile);

    startCoordinator();

    Polling.waitUntil("the sweep deletes the file", () -> Files.notExists(lateFile));
    assertThat(cluster.getResultFiles(creation)).allMatch(Files::exists);
  }
}
