package dev.waybill.testing.sql;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.memory.MemoryPool;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.TestData;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows with long strings, for which operators use smaller batches and window blocks. */
class LongStringTest {
  private static final String LONG_ROWS =
      "WITH t AS (SELECT event_id AS id, event_id % 3 AS g, nullif(delay_minutes % 5, 0) AS v,"
          + " repeat(device_id, 2000) AS s FROM shipment_events WHERE event_id < 700) ";

  private static final List<String> QUERIES =
      List.of(
          """
          SELECT id, rank() OVER (PARTITION BY g ORDER BY s) AS a, right(lag(s, 40) OVER w, 9) AS b,
            lead(v, 30 IGNORE NULLS) OVER w AS c, count(*) OVER (PARTITION BY g) AS d
          FROM t WINDOW w AS (PARTITION BY g ORDER BY s, id)
          """,
          """
          SELECT id, sum(v) OVER w AS a, right(max(s) OVER w, 9) AS b, count(DISTINCT v) OVER w AS c,
            median(id) OVER w AS d, string_agg(v::VARCHAR, '') OVER w AS e
          FROM t WINDOW w AS (PARTITION BY g ORDER BY s, id ROWS BETWEEN 100 PRECEDING AND 20 FOLLOWING)
          """,
          "SELECT right(s, 9) AS a, count(DISTINCT v) AS b, median(v) AS c, string_agg(v::VARCHAR, '' ORDER BY id) AS d FROM t GROUP BY s",
          "SELECT id, s FROM t ORDER BY s, id");

  @TempDir Path directory;

  @Test
  void equalsReferenceWithAndWithoutSpilling() {
    Path dataDirectory = TestData.NIGHTLY.getDataDirectory();
    for (long memoryBytes : new long[] {4 << 20, 1 << 30}) {
      try (var cluster =
              new EmbeddedCluster(
                  directory.resolve("cluster-" + memoryBytes), dataDirectory, 0, 1, 0);
          var reference = new DuckDbReference(dataDirectory, 2)) {
        cluster.addWorker(1, 256L << 20, new MemoryPool(memoryBytes, 1));
        QUERIES.forEach(query ->
            cluster.assertEqualsReference(
                reference, LONG_ROWS + query, Map.of("shuffle.partitions", "1")));
      }
    }
  }
}
