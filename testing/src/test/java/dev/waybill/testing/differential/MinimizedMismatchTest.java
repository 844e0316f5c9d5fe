package dev.waybill.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Minimized mismatches: our fixed defects, and forms that DuckDB answers wrongly. */
class MinimizedMismatchTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          "FROM (VALUES (1), (2), (NULL)) t(k)", directory.resolve("data/t.parquet"));
    }
    cluster = new EmbeddedCluster(directory, directory.resolve("data"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/minimized-mismatches.csv", delimiter = ';')
  void returnsStandardResult(String sql, String expectedRows) {
    assertThat(cluster.queryRows(sql, Map.of())).hasToString(expectedRows);
  }
}
