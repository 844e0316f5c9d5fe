package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares aggregates and windows with DuckDB, and with themselves under other partitionings. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AggregateAndWindowTest {
  private static final Map<String, String> ONE_PARTITION = Map.of("shuffle.partitions", "1");
  private static final Map<String, String> MANY_PARTITIONS =
      Map.of("shuffle.partitions", "7", "scan.coalesce", "false");

  private static final String MEASUREMENTS =
      """
      SELECT i AS id, nullif(i % 5, 0) AS category, i // 7 AS bucket, hash(i) % 3 AS part,
        nullif((hash(i, 1) % 41)::INTEGER - 20, 7) AS small,
        CASE WHEN i % 11 > 0 THEN (hash(i, 2) % 1000000000000)::BIGINT END AS large,
        CASE WHEN i % 13 > 0 THEN exp((hash(i, 3) % 100000) / 30000.0) END AS weight,
        ((hash(i, 4) % 1000) / 8)::REAL AS ratio,
        CASE WHEN i % 17 > 0 THEN ((hash(i, 5) % 200000) / 100 - 500)::DECIMAL(12, 2) END AS price,
        ((hash(i, 6) % 200000) / 1000 - 50)::DECIMAL(30, 3) AS wide,
        CASE WHEN i % 19 > 0 THEN 'é' || hash(i, 7) % 300 END AS label,
        DATE '2026-01-01' + (hash(i, 8) % 400)::INTEGER AS shipped,
        TIMESTAMP '2026-01-01' + to_seconds((hash(i, 9) % 9000000)::BIGINT) AS scanned,
        CASE WHEN i % 3 > 0 THEN hash(i, 10) % 4 = 0 END AS flag
      FROM range(5000) t(i)\
      """;

  private DuckDbReference reference;
  private EmbeddedCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    Map<String, String> tables =
        Map.of(
            "measurements", MEASUREMENTS,
            "canceling",
                "SELECT i AS part, [1e16, 1, -1e16, 1][i + 1]::DOUBLE AS x FROM range(4) t(i)",
            "huge",
                "SELECT i AS part, ('1' || repeat('0', 37))::DECIMAL(38, 0) AS x FROM range(12) t(i)");
    try (var database = new DuckDb(1)) {
      tables.forEach((name, sql) ->
          database.execute(
              "COPY (%s) TO %s (FORMAT parquet, PARTITION_BY part)"
                  .formatted(sql, DuckDb.quoteLiteral(dataDirectory.resolve(name)))));
    }
    reference = new DuckDbReference(dataDirectory, 1);
    cluster = new EmbeddedCluster(directory, dataDirectory);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
    reference.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          count($), min($), max($), count(DISTINCT $), median($), entropy($) | small large weight ratio price wide label shipped scanned flag
          first($ ORDER BY id), last($ ORDER BY id), any_value($ ORDER BY id DESC) | small weight wide label flag
          arg_min($, id), max_by($, -id), arg_max_null($, id), arg_min(id, $ ORDER BY id DESC) | small weight wide label
          sum($), avg($), sum(DISTINCT $), avg($) FILTER (WHERE flag), fsum($) | small large weight ratio price wide
          quantile_cont($, 0.25), percentile_cont(0.75) WITHIN GROUP (ORDER BY $ DESC) | small large weight ratio price wide shipped scanned
          quantile_disc($, 0.7), percentile_disc(0.1) WITHIN GROUP (ORDER BY $ DESC) | small weight price label shipped
          mode() WITHIN GROUP (ORDER BY $), mode($ ORDER BY $ DESC) | small label flag
          stddev($), stddev_pop($), variance($), var_pop($), sem($), mad($) | small large weight price
          skewness($), kurtosis($), kurtosis_pop($), geometric_mean($), product(1 + $ / 100) | weight
          corr($, weight), covar_pop($, weight), covar_samp($, weight), regr_count($, weight) | small price
          regr_slope($, weight), regr_intercept($, weight), regr_r2($, weight), regr_avgx($, weight) | small price
          regr_avgy($, weight), regr_sxx($, weight), regr_syy($, weight), regr_sxy($, weight) | small price
          bool_and($), bool_or($), count_if($), count(*) FILTER (WHERE $) | flag
          bit_and($), bit_or($), bit_xor($) | small large
          string_agg($, '; ' ORDER BY small, id), string_agg(DISTINCT $, ',' ORDER BY $ DESC) | label
          avg($), epoch(avg($ - TIMESTAMP '2026-02-01')), epoch(max($ - TIMESTAMP '2026-02-01')) | scanned
          """)
  void aggregatesEqualReference(String calls, String columns) {
    String items =
        Arrays.stream(columns.split(" "))
            .map(column -> calls.replace("$", column))
            .collect(Collectors.joining(", "));

    assertEqualsReference("SELECT %s FROM measurements".formatted(items));
    assertEqualsReference("SELECT %s FROM measurements WHERE id + small = -99".formatted(items));
    assertEqualsReference(
        "SELECT category, %s FROM measurements GROUP BY category".formatted(items));
    assertEqualsReference("SELECT bucket, %s FROM measurements GROUP BY bucket".formatted(items));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "PARTITION BY bucket",
        "PARTITION BY category ORDER BY small DESC NULLS FIRST",
        "ORDER BY id ROWS BETWEEN 6 PRECEDING AND CURRENT ROW",
        "PARTITION BY label ORDER BY id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING",
        "PARTITION BY category ORDER BY small RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE TIES",
        "ORDER BY weight DESC RANGE BETWEEN 0.05 PRECEDING AND 0.01 PRECEDING",
        "ORDER BY price RANGE BETWEEN 1.5 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW",
        "PARTITION BY flag ORDER BY shipped RANGE BETWEEN INTERVAL '3' DAY PRECEDING AND CURRENT ROW EXCLUDE GROUP",
        "ORDER BY scanned RANGE BETWEEN CURRENT ROW AND INTERVAL '5 hours' FOLLOWING"
      })
  void windowAggregatesEqualReference(String window) {
    assertEqualsReference(
        """
        SELECT id, count(*) OVER w, sum(price) OVER w, avg(weight) OVER w, max(label) OVER w,
          stddev(weight) OVER w, sum(small) FILTER (WHERE flag) OVER w, bool_or(flag) OVER w,
          arg_max(label, id) OVER w, count(DISTINCT label) OVER w, sum(DISTINCT small) OVER w,
          median(large) OVER w, quantile_disc(label, 0.9) OVER w
        FROM measurements WINDOW w AS (%s)\
        """
            .formatted(window));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "PARTITION BY bucket", "PARTITION BY category, flag"})
  void windowFunctionsEqualReference(String partition) {
    assertEqualsReference(
        """
        SELECT id, rank() OVER p, dense_rank() OVER p, percent_rank() OVER p, cume_dist() OVER p,
          row_number() OVER w, ntile(4) OVER w, lag(label) OVER w, lead(price, 2, 0) OVER w,
          lag(small, 2 IGNORE NULLS) OVER w, lead(id, small) OVER w, first_value(weight) OVER f,
          last_value(flag IGNORE NULLS) OVER f, nth_value(label, 3) OVER f, string_agg(label, '-') OVER f
        FROM measurements
        WINDOW p AS (%1$s ORDER BY small), w AS (%1$s ORDER BY small DESC, id),
          f AS (%1$s ORDER BY id ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING)\
        """
            .formatted(partition));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT category, any_value(label), first(weight), last(small), arg_min(id, small), mode(small), string_agg(label, ','), approx_count_distinct(large) FROM measurements GROUP BY category",
        "SELECT id, row_number() OVER (PARTITION BY category), lag(label) OVER (ORDER BY small), sum(weight) OVER (ORDER BY flag ROWS 2 PRECEDING) FROM measurements"
      })
  void orderDependentResultsAreReproducible(String sql) {
    assertReproducible(sql);
  }

  @Test
  void floatingPointSumIsExactAcrossTasks() {
    assertThat(cluster.queryRows("SELECT sum(x) FROM canceling", MANY_PARTITIONS))
        .containsExactly(List.of(2.0));
    assertThat(
            cluster.queryRows(
                """
                SELECT category FROM measurements GROUP BY category
                HAVING sum(weight) = (SELECT max(s) FROM (SELECT sum(weight) OVER (PARTITION BY category) AS s FROM measurements) t)\
                """,
                MANY_PARTITIONS))
        .hasSize(1);
  }

  @Test
  void onlyTheFinalDecimalSumOverflows() {
    assertThatThrownBy(() -> cluster.queryRows("SELECT sum(x) FROM huge", MANY_PARTITIONS))
        .isInstanceOfSatisfying(
            WaybillException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.NUMERIC_OVERFLOW));
    for (int negativePart = 0; negativePart < 3; negativePart++) {
      String sql =
          "SELECT sum(x * CASE WHEN part = %d THEN -9 ELSE 9 END) FROM huge WHERE part < 3"
              .formatted(negativePart);
      assertThat(cluster.queryRows(sql, MANY_PARTITIONS))
          .containsExactly(List.of(new BigDecimal("9" + "0".repeat(37))));
    }
  }

  private void assertEqualsReference(String sql) {
    cluster.assertEqualsReference(reference, sql, MANY_PARTITIONS);
    assertReproducible(sql);
  }

  private void assertReproducible(String sql) {
    assertThat(Set.copyOf(cluster.queryRows(sql, MANY_PARTITIONS)))
        .isEqualTo(Set.copyOf(cluster.queryRows(sql, ONE_PARTITION)));
  }
}
