package dev.waybill.testing.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Neither the file layout nor a setting decides whether a value that cannot be read fails a query.
 */
class InvalidValueTest {
  private static final String ROWS =
      """
      SELECT i AS id, i % 7 AS remainder,
        CASE i WHEN 5000 THEN DATE 'infinity' WHEN 5001 THEN DATE '-infinity' ELSE DATE '2026-01-01' + (i // 2048)::INT END AS day,
        day::TIMESTAMP_MS AS moment, if(i = 5000, 'infinity', '2026-01-01')::TIMESTAMP_NS AS precise,
        CASE WHEN i = 4096 THEN 'm-invalid' WHEN i < 10 THEN 'a' WHEN i % 2 = 0 THEN 'z' END AS text,
        [{day: day, texts: ['é', text]}] AS nested,
        if(i = 5002, DATE '5881580-07-01', DATE '2026-01-01') AS distant,
        if(i = 5003, 9007199254740993, 1) AS number
      FROM range(6000) t(i)\
      """;

  private static final Map<String, String> OPTIONS_BY_TABLE =
      Map.of(
          "encoded", "DICTIONARY_SIZE_LIMIT 1000",
          "plain", "DICTIONARY_SIZE_LIMIT 0",
          "divided", "ROW_GROUP_SIZE 2048");

  private static final List<Map<String, String>> SETTINGS =
      List.of(
          Map.of("reuse.enabled", "false"),
          Map.of(
              "reuse.enabled",
              "false",
              "scan.pruning",
              "false",
              "optimizer.runtime_filters",
              "false"));

  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    Path dataDirectory = directory.resolve("data");
    try (var database = new DuckDb(1)) {
      database.writeParquet("FROM range(10) t(id)", dataDirectory.resolve("selection.parquet"));
      for (Map.Entry<String, String> table : OPTIONS_BY_TABLE.entrySet()) {
        // This file makes the column a DOUBLE, which cannot hold the other file's largest integer.
        database.writeParquet(
            "SELECT NULL::BIGINT AS id, 0.5::DOUBLE AS number",
            dataDirectory.resolve(table.getKey() + "/0.parquet"));
        Path file = dataDirectory.resolve(table.getKey() + "/1.parquet");
        database.execute(
            "COPY (%s) TO %s (COMPRESSION uncompressed, %s)"
                .formatted(ROWS, DuckDb.quoteLiteral(file), table.getValue()));
        Files.writeString(
            file, Files.readString(file, ISO_8859_1).replace("m-invalid", "mÿinvalid"), ISO_8859_1);
      }
    }
    cluster = new EmbeddedCluster(directory, dataDirectory, 1, 2, 512L << 20);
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
          SELECT max(day), max(upper(text)) FROM $TABLE WHERE id < 10 | [[2026-01-01, A]]
          SELECT max(moment), count(DISTINCT upper(text)), max(number) FROM $TABLE WHERE remainder = 0 | [[2026-01-03T00:00, 2, 1.0]]
          SELECT count(DISTINCT nested::VARCHAR) FROM $TABLE WHERE remainder = 0 | [[7]]
          SELECT count(*) FROM $TABLE WHERE day = DATE '2026-01-01' | [[2048]]
          SELECT count(*) FROM $TABLE WHERE moment BETWEEN '2026-01-01' AND '2026-01-02' | [[4096]]
          SELECT count(*) FROM $TABLE WHERE text IN ('a', 'b') | [[10]]
          SELECT count(*) FROM $TABLE WHERE text IS NULL | [[2996]]
          SELECT count(*) FROM $TABLE WHERE length(text) > 0 AND dayofweek(day) >= 0 AND ln(id + 1) < 1 | [[2]]
          SELECT max(day) FROM $TABLE WHERE id = 5000 | UNSUPPORTED_FEATURE
          SELECT count(*) FROM $TABLE WHERE moment < '2026-01-01' | UNSUPPORTED_FEATURE
          SELECT count(*) FROM $TABLE WHERE day::VARCHAR = 'infinity' | UNSUPPORTED_FEATURE
          SELECT count(*) FROM $TABLE WHERE length(text) = 1 | CORRUPT_FILE
          SELECT nested FROM $TABLE WHERE id = 4096 | CORRUPT_FILE
          SELECT nested FROM $TABLE WHERE id = 5001 | UNSUPPORTED_FEATURE
          SELECT count(*) FROM $TABLE WHERE number > 2 | SCHEMA_CONFLICT
          SELECT count(*) FROM $TABLE JOIN selection USING (id) WHERE dayofmonth(distant + 1000000) > 0 | [[10]]
          SELECT count(*) FROM $TABLE WHERE precise > DATE '9999-12-31' | UNSUPPORTED_FEATURE
          SELECT count(*) FROM (SELECT date_trunc('month', distant) AS m FROM $TABLE) WHERE m = DATE '2026-01-01' | [[5999]]
          SELECT max(distant::TIMESTAMP) FROM $TABLE JOIN selection USING (id) | [[2026-01-01T00:00]]
          """)
  void hasOneOutcome(String sql, String expected) {
    for (String table : OPTIONS_BY_TABLE.keySet()) {
      for (Map<String, String> settings : SETTINGS) {
        assertThat(QueryOutcomes.computeOutcome(cluster, sql.replace("$TABLE", table), settings))
            .as("%s with %s", table, settings)
            .isEqualTo(expected);
      }
    }
  }
}
