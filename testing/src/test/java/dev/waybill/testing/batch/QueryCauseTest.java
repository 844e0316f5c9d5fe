package dev.waybill.testing.batch;

import static dev.waybill.testing.batch.ProfileAssertions.assertMainCause;
import static dev.waybill.testing.batch.ProfileAssertions.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.memory.MemoryPool;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunProfile.CauseKind;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StageTasksInfo;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.TestData;
import dev.waybill.testing.TestRuns;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants the causes that depend on the data, and checks that the profile names them. */
class QueryCauseTest {
  @TempDir Path directory;

  @Test
  void namesASkewedKey() {
    String sql =
        """
        WITH e AS (
          SELECT event_id, CASE WHEN event_id %% %d = 0 THEN -1 ELSE event_id END AS k FROM shipment_events)
        SELECT sum(sin(a.event_id * b.event_id)) FROM e a JOIN e b USING (k)
        """;
    Map<String, String> settings =
        Map.of(
            "shuffle.partitions", "12",
            "shuffle.coalesce", "false",
            "join.broadcast", "false",
            "optimizer.skew_splitting", "false");
    try (var cluster =
        new EmbeddedCluster(directory, TestData.NIGHTLY.getDataDirectory(), 2, 3, 256L << 20)) {
      // The first run loads the classes and the footers.
      profileRun(cluster, createRequest(sql.formatted(10_000), 1, settings));

      RunProfile profile = profileRun(cluster, createRequest(sql.formatted(150), 1, settings));

      RunProfile.Task longest = profile.longestTasks().getFirst();
      assertMainCause(
          profile,
          CauseKind.SKEW,
          "task %d of stage %d of q0".formatted(longest.task().taskIndex(), longest.stageId()));
      assertThat(longest.task().cause()).isEqualTo(StageTasksInfo.TaskCause.SKEW);
    }
  }

  @Test
  void namesAFullDisk() {
    String sql =
        """
        SELECT max(n) FROM (
          SELECT row_number() OVER (PARTITION BY event_id ORDER BY md5(event_id::VARCHAR)) AS n
          FROM shipment_events)
        """;
    try (var cluster =
        new EmbeddedCluster(directory, TestData.NIGHTLY.getDataDirectory(), 0, 1, 0)) {
      cluster.addWorker(4, 256L << 20, new MemoryPool(4 << 20, 4), List.of(), 24L << 20);
      profileRun(cluster, createRequest(sql, 1, Map.of()));

      RunProfile profile = profileRun(cluster, createRequest(sql, 8, Map.of()));

      assertMainCause(profile, CauseKind.FULL_DISK, "disk space");
    }
  }

  private static RunProfile profileRun(EmbeddedCluster cluster, RunRequest request) {
    return cluster
        .getService()
        .getRunProfile(TestRuns.executeRun(cluster.getService(), request).submissionId());
  }
}
