package dev.waybill.testing.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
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
  static void startCluster(@TempDir Path directory) throws IOException {
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          "FROM (VALUES (1, DATE '2026-01-01'), (2, DATE 'infinity')) t(id, day)",
          directory.resolve("data/days.parquet"));
      Path texts = directory.resolve("data/texts.parquet");
      database.execute(
          "COPY (SELECT i AS id, if(i = 0, 'm-invalid', if(i = 1, 'a', 'z')) AS text FROM range(1000) t(i)) TO '%s' (COMPRESSION uncompressed)"
              .formatted(texts));
      Files.writeString(
          texts, Files.readString(texts, ISO_8859_1).replace("m-invalid", "mÿinvalid"), ISO_8859_1);
    }
    Files.writeString(
        directory.resolve("data/due.csv"), "item,amount\na,1\nb,2\nTotal Charges,9\n");
    Files.writeString(directory.resolve("data/years.csv"), "region,2023,null\nnorth,1,2\n");
    Files.writeString(
        directory.resolve("data/noted.csv"),
        "item,amount\na,1\nb,2\nTotal,3\nTotals are rounded,\nEnd,\n");
    Files.writeString(
        directory.resolve("data/dated.csv"), "item,amount\na,1\nb,2\nTotal,3\nPeriod,May 2024\n");
    Files.writeString(directory.resolve("data/headerless.csv"), "a,1,-\nb,2,3\n");
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 1, 2, 512L << 20);
    cluster.runQuery("CREATE TABLE base AS SELECT 1 AS id", Map.of());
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
          SELECT max(day) FROM days JOIN base USING (id) | [[2026-01-01]] | UNSUPPORTED_FEATURE
          SELECT max(text) FROM texts JOIN base USING (id) | [[a]] | CORRUPT_FILE
          SELECT sum(amount) FROM due | CORRUPT_FILE | [[12]]
          SELECT sum(amount) FROM noted | CORRUPT_FILE | [[6]]
          SELECT count(*) FROM dated | CORRUPT_FILE | [[4]]
          SELECT count(*) FROM headerless | CORRUPT_FILE | [[1]]
          SELECT region FROM years | [[north]] | CORRUPT_FILE
          """)
  void returnsTheReferenceRows(String sql, String expected, String knownOutcome) {
    String actual =
        QueryOutcomes.computeOutcome(
            cluster, sql, Map.of("optimizer.runtime_filters", "false", "scan.pruning", "false"));
    ExpectedFailure.verifyOutcome(actual, expected, knownOutcome);
  }
}
