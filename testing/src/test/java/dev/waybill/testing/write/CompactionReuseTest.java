package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** OPTIMIZE reads only some files of its table, so it shares no buckets with other statements. */
class CompactionReuseTest extends WriteFixture {
  private static final Map<String, String> USE_BUCKETS = Map.of("reuse.buckets", "true");
  private static final String REPORT =
      "SELECT count(*) FROM (SELECT *, rank() OVER (PARTITION BY day ORDER BY id) AS r FROM t) WHERE r > 0";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t VALUES (-1, 1000)         | false | 300001
          DELETE FROM t WHERE id < 60 AND day > 9 | true  | 299950
          """)
  void keepsTheRowsOfATableWithCachedBuckets(
      String changeSql, boolean refreshesBuckets, int expectedRowCount) {
    runSql(
        "CREATE TABLE t PARTITIONED BY (day) AS SELECT i AS id, i % 60 AS day FROM range(300000) r(i)");
    cluster.runQuery(REPORT, USE_BUCKETS);
    runSql(changeSql);
    if (refreshesBuckets) {
      cluster.runQuery(REPORT, USE_BUCKETS);
    }

    cluster.runQuery("OPTIMIZE t", USE_BUCKETS);

    assertThat(cluster.queryRows(REPORT, USE_BUCKETS)).hasToString("[[" + expectedRowCount + "]]");
    assertThat(runSql("SELECT count(id) FROM t")).isEqualTo("[[" + expectedRowCount + "]]");
  }
}
