package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The documented results and refusals that cannot be recorded from Spark. */
class SparkDifferenceTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new EmbeddedCluster(
            directory.resolve("cluster"), Files.createDirectory(directory.resolve("data")));
    cluster.runQuery(
        """
        CREATE VIEW periods AS
        SELECT make_timestamp_ns(a) AS started, coalesce(make_timestamp_ns(b), DATE '9999-12-31') AS ends
        FROM (VALUES (2, 1), (3, NULL)) t(a, b)\
        """,
        Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The second 1730622600 is the first 01:30 of 2024-11-03 in Los Angeles. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | SELECT variance(v), stddev_pop(v), regr_slope(1D, v) FROM VALUES (1e308D), (-1e308D) AS q(v) | [[NaN, NaN, NaN]]
          false | SELECT count(*) OVER (ORDER BY v RANGE BETWEEN CURRENT ROW AND 2 FOLLOWING) FROM VALUES (2147483646), (2147483647) AS q(v) ORDER BY v | [[2], [1]]
          false | SELECT count(*) OVER (ORDER BY v RANGE 2 PRECEDING) FROM VALUES (-9223372036854775807L), (-9223372036854775806L) AS q(v) ORDER BY v | [[1], [2]]
          true  | SELECT count(*) OVER (ORDER BY timestamp_seconds(1730622600 + v * 1800) RANGE INTERVAL 1 DAY PRECEDING) FROM VALUES (-49), (0), (1) AS q(v) ORDER BY v | [[1], [1], [3]]
          true  | SELECT CAST(collect_set(v) AS STRING) FROM VALUES (INTERVAL 40 DAYS), (NULL), (INTERVAL 40 DAYS) AS q(v) | [[[INTERVAL '40' DAY]]]
          true  | SELECT count(*) FROM range(3) WHERE CAST(timestamp_seconds(1730622600 + id * 3600) AS TIMESTAMP_NTZ) = TIMESTAMP_NTZ '2024-11-03 01:30:00' | [[2]]
          """)
  void returnsTheDocumentedRows(String isAnsi, String sql, String expected) {
    Map<String, String> settings =
        Map.of("sql.dialect", "spark", "sql.ansi", isAnsi, "sql.time_zone", "America/Los_Angeles");

    assertThat(cluster.queryRows(sql, settings)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(DISTINCT v) FROM (SELECT stack(2, started, ends) AS v FROM periods) | [[4]]
          SELECT count(DISTINCT v) FROM periods LATERAL VIEW stack(2, started, ends) s AS v | [[4]]
          SELECT count(DISTINCT v) FROM periods UNPIVOT (v FOR k IN (started, ends)) | [[4]]
          SELECT count(*) FROM (SELECT started FROM periods UNION SELECT ends FROM periods) | [[4]]
          SELECT count(*) FROM periods WHERE started > ends | [[1]]
          SELECT count(DISTINCT coalesce(started, u)), count_if(started = if(true, started, u)) FROM periods, (SELECT TIMESTAMP_NTZ '1970-01-01' AS u) | [[2, 2]]
          SELECT count(*) FROM (SELECT started FROM periods UNION SELECT TIMESTAMP_NTZ '1970-01-01') | [[3]]
          SELECT count(*) FROM periods WHERE started = coalesce(started, TIMESTAMP_NTZ '1970-01-01 00:00:00') | [[2]]
          SELECT count(*) FROM periods WHERE started > TIMESTAMP_NTZ '1970-01-01 00:00:00' | [[2]]
          SELECT count(*) FROM periods WHERE started IN (TIMESTAMP_NTZ '1970-01-01', TIMESTAMP_NTZ '9999-12-31') | [[0]]
          SELECT count(*) FROM periods WHERE started IN (TIMESTAMP_NTZ '1970-01-01 00:00:00.000000002', TIMESTAMP_NTZ '9999-12-31') | [[1]]
          SELECT count(*) FROM periods WHERE started = '1970-01-01 00:00:00.000000003' | [[1]]
          SELECT count(*) FROM periods WHERE ends = '1970-01-01 00:00:00.000000001' | [[1]]
          SELECT count(*) FROM periods WHERE started BETWEEN '1969-12-31 23:59:59.9999999' AND '1970-01-01 00:00:00.000000002' | [[1]]
          SELECT count(CASE started WHEN TIMESTAMP_NTZ '1970-01-01 00:00:00.000000003' THEN 1 END) FROM periods | [[1]]
          SELECT count(*) FROM periods WHERE started < TIMESTAMP_NTZ '9999-12-31 23:59:59.999999999' | [[2]]
          SELECT count(nullif(started, '1970-01-01 00:00:00.000000002')), count_if(equal_null(started, TIMESTAMP_NTZ '1970-01-01 00:00:00.000000002')) FROM periods | [[1, 1]]
          SELECT count(*) FROM periods WHERE started < DATE '9999-12-31' | [[2]]
          SELECT count(*) FROM periods WHERE started <= TIMESTAMP_NTZ '1970-01-01 00:00:00.000000003' | [[2]]
          """)
  void preservesNanoseconds(String sql, String expected) {
    assertThat(cluster.queryRows(sql, Map.of("sql.dialect", "spark"))).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "spark, UTC, TIMESTAMP_NTZ",
    "spark, UTC, TIMESTAMP",
    "spark, Asia/Kolkata, TIMESTAMP",
    "default, UTC, TIMESTAMP",
    "default, UTC, TIMESTAMPTZ"
  })
  void comparesNanosecondsWithEachTimestampType(String dialect, String zone, String type) {
    String sql =
        """
        SELECT count(*) FILTER (WHERE started > u), count(*) FILTER (WHERE started = u),
          count(*) FILTER (WHERE started BETWEEN u AND u), count(*) FILTER (WHERE started IN (u, u)),
          count(*) FILTER (WHERE ends > u), count(*) FILTER (WHERE started IN (SELECT u)),
          min(year(started)), count(started - u), count(*) FILTER (WHERE CAST(ends AS %1$s) = u)
        FROM periods, (SELECT %1$s '1970-01-01 00:00:00' AS u)\
        """
            .formatted(type);

    assertThat(cluster.queryRows(sql, Map.of("sql.dialect", dialect, "sql.time_zone", zone)))
        .hasToString("[[2, 0, 0, 0, 2, 0, 1970, 2, 1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          spark   | SELECT coalesce(started, current_timestamp()) FROM periods
          spark   | SELECT started FROM periods UNION SELECT current_timestamp()
          default | SELECT greatest(started, now()) FROM periods
          default | SELECT coalesce(ends, now()) FROM periods
          default | SELECT started FROM periods INTERSECT SELECT now()
          """)
  void refusesToRoundNanosecondsToACommonType(String dialect, String sql) {
    assertThatThrownBy(() -> cluster.runQuery(sql, Map.of("sql.dialect", dialect)))
        .hasMessageContaining("A value has nanoseconds");
  }

  @Test
  void refusesAnArrayOfNanosecondsAndAnotherTimestampType() {
    String sql = "SELECT array(started, current_timestamp()) FROM periods";

    assertThatThrownBy(() -> cluster.runQuery(sql, Map.of("sql.dialect", "spark")))
        .hasMessageContaining("timestamp_ns only beside that type");
  }

  /** A rounded key would differ from its source, so each MERGE would insert it again. */
  @ParameterizedTest
  @CsvSource({"spark, TIMESTAMP_NTZ", "spark, TIMESTAMP", "default, TIMESTAMPTZ"})
  void neverMergesARoundedKeyTwice(String dialect, String type) {
    Map<String, String> settings = Map.of("sql.dialect", dialect);
    cluster.runQuery("CREATE OR REPLACE TABLE copies (u %s)".formatted(type), settings);
    String merge =
        "MERGE INTO copies USING (SELECT DISTINCT %s AS t FROM periods) s ON u = t WHEN NOT MATCHED THEN INSERT (u) VALUES (t)";

    assertThatThrownBy(() -> cluster.runQuery(merge.formatted("started"), settings))
        .hasMessageContaining("A value has nanoseconds");
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.runQuery(merge.formatted("CAST(started AS %s)".formatted(type)), settings);
    }

    assertThat(cluster.queryRows("SELECT count(*) FROM copies", settings)).hasToString("[[1]]");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO t REPLACE WHERE a = 1 SELECT 1, INSERT ... REPLACE WHERE",
    "SELECT * FROM t |> WHERE a, Pipe syntax"
  })
  void refusesAClauseByName(String sql, String name) {
    assertThatThrownBy(() -> cluster.runQuery(sql, Map.of("sql.dialect", "spark")))
        .hasMessageContaining(name + " is not supported");
  }
}
