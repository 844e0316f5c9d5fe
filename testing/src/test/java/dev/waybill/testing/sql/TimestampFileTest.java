package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.testing.EmbeddedCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the files of timestamps/generate_files.py. */
class TimestampFileTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        new EmbeddedCluster(
            directory, Path.of("src/test/resources/timestamps").toAbsolutePath(), 1, 2, 512L << 20);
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
          spark   | t FROM int96                                      | 2023-12-31 19:00:00
          spark   | nested[0].t FROM int96                            | 2023-12-31 19:00:00
          spark   | max(t) FROM hive WHERE t < '2024-01-01'           | 2023-12-31 19:00:00
          spark   | t FROM hive JOIN int96 USING (t)                  | 2023-12-31 19:00:00
          spark   | t FROM int96 WHERE to_date(t) = DATE '2023-12-31' | 2023-12-31 19:00:00
          spark   | t FROM local_times                                | 2024-01-01 03:00:00
          default | t FROM int96                                      | 2024-01-01 03:00:00
          default | t FROM hive                                       | 2024-01-01 12:00:00
          """)
  void readsInt96AsAnInstantInTheSparkDialect(String dialect, String sql, String expected) {
    assertThat(
            cluster.queryRows(
                "SELECT CAST(v AS STRING) FROM (SELECT %s) AS q(v)".formatted(sql),
                dialect.equals("spark")
                    ? Map.of("sql.dialect", dialect, "sql.time_zone", "America/Los_Angeles")
                    : Map.of()))
        .hasToString("[[" + expected + "]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "after_epoch WHERE t > '1970-01-01 00:00:00.000005'",
        "before_epoch WHERE t < '1969-12-31 23:59:59.999995'"
      })
  void neverSkipsMatchingNanosecondsByRoundedBounds(String source) {
    assertThatThrownBy(() -> cluster.queryRows("SELECT count(*) FROM " + source, Map.of()))
        .hasMessageContaining("scan.truncate_nanoseconds");
  }
}
