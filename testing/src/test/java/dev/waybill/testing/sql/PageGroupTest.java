package dev.waybill.testing.sql;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.memory.MemoryPool;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.TestData;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs shuffles on enough slots that their pages and tasks end at page groups. */
class PageGroupTest {
  private static final int THREADS_PER_WORKER = 64;
  private static final String ROWS =
      "WITH t AS (SELECT i, CASE WHEN i % 5 = 0 THEN 7 ELSE nullif(i * 7919 % 100003, 5) END AS k FROM (SELECT event_id * 20 + n AS i FROM shipment_events, range(20) r(n))) ";

  @AutoClose private static EmbeddedCluster cluster;
  @AutoClose private static DuckDbReference reference;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    Path dataDirectory = TestData.NIGHTLY.getDataDirectory();
    reference = new DuckDbReference(dataDirectory, 2);
    cluster = new EmbeddedCluster(directory, dataDirectory, 0, 1, 0);
    for (int index = 0; index < 2; index++) {
      cluster.addWorker(
          THREADS_PER_WORKER, 2L << 30, new MemoryPool(128 << 20, THREADS_PER_WORKER));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(r * i) FROM (SELECT i, rank() OVER (PARTITION BY k ORDER BY i) AS r FROM t)",
        "SELECT count(*), sum(a.i - b.k) FROM t a FULL JOIN t b ON a.i = b.i + 9",
        "SELECT count(*), sum(a.i - b.i) FROM t a JOIN t b ON a.k = b.i",
        "SELECT sum(m) FROM (SELECT quantile_disc(i, 0.5) AS m FROM t GROUP BY 'key ' || k)"
      })
  void matchesReference(String query) {
    cluster.assertEqualsReference(
        reference,
        ROWS + query,
        Map.of("shuffle.partitions", "3000", "join.broadcast", "false", "reuse.enabled", "false"));
  }
}
