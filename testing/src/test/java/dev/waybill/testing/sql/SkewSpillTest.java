package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.memory.MemoryPool;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.TestData;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries in which one key has 30% of the rows, on a worker with almost no operator memory. */
class SkewSpillTest {
  private static final String SKEWED_EVENTS =
      "WITH e AS (SELECT *, CASE WHEN event_id % 10 < 3 THEN 1 ELSE event_id END AS k FROM shipment_events) ";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), sum(e.delay_minutes * f.facility_id) FROM shipment_events f FULL JOIN e ON e.k = f.event_id",
        "SELECT sum(total) FROM (SELECT sum(delay_minutes) OVER (PARTITION BY k ORDER BY event_time, event_id) AS total FROM e) w",
        "SELECT sum(n), max(n) FROM (SELECT count(DISTINCT event_time) AS n FROM e GROUP BY k) g"
      })
  void spillsAndEqualsReference(String query) {
    Path dataDirectory = TestData.NIGHTLY.getDataDirectory();
    String sql = SKEWED_EVENTS + query;
    try (var cluster = new EmbeddedCluster(directory, dataDirectory, 0, 1, 0);
        var reference = new DuckDbReference(dataDirectory, 2)) {
      cluster.addWorker(2, 256L << 20, new MemoryPool(2 << 20, 2));

      QueryInfo result = cluster.runQuery(sql, Map.of("shuffle.partitions", "2"));

      reference.assertResult(sql, cluster.getResultFiles(result));
      assertThat(result.stages()).anyMatch(stage -> stage.spilledBytes() > 0);
    }
  }
}
