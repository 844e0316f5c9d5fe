package dev.waybill.testing.sql;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.error.WaybillException;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownSqlBugsTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          "FROM (VALUES (1, DATE '2026-01-01'), (2, DATE 'infinity')) t(id, day)",
          directory.resolve("data/days.parquet"));
    }
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 1, 2, 512L << 20);
    cluster.runQuery("CREATE TABLE base AS SELECT 1 AS id", Map.of());
    cluster.runQuery("CREATE VIEW pairs(a, b) AS SELECT * FROM base x, base y", Map.of());
    cluster.runQuery("ALTER TABLE base ADD COLUMN added INTEGER", Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          default | SELECT b FROM pairs | [[1]] | [[null]]
          default | SELECT s = {'a': 1} FROM (VALUES ({'a': '1.00000000000000000000001'::VARCHAR})) q(s) | [[false]] | [[true]]
          default | SELECT max(day) FROM days WHERE id = 1 | [[2026-01-01]] | UNSUPPORTED_FEATURE
          default | SELECT count(*) FROM range(2) a(i) FULL JOIN range(2) b(j) ON i = j AND CASE WHEN i + j > 9 THEN (SELECT k FROM range(2) c(k)) = 1 ELSE true END | [[2]] | CARDINALITY_VIOLATION
          spark   | SELECT variance(v) FROM VALUES (1e308D), (-1e308D) AS q(v) | [[NaN]] | NUMERIC_OVERFLOW
          spark   | SELECT NULL + CAST(v AS INT) FROM VALUES ('x') AS q(v) | [[null]] | INVALID_ARGUMENT
          """)
  void returnsTheReferenceRows(String dialect, String sql, String expected, String knownOutcome) {
    String actual;
    try {
      actual = cluster.queryRows(sql, Map.of("sql.dialect", dialect)).toString();
    } catch (WaybillException e) {
      actual = e.getCode().name();
    }
    ExpectedFailure.verifyOutcome(actual, expected, knownOutcome);
  }
}
