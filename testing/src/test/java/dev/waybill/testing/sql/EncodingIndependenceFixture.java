package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/**
 * Equal rows give equal values and errors in one batch and in many, with and without dictionaries.
 */
abstract class EncodingIndependenceFixture {

  static final String ROWS =
      """
      SELECT i AS id,
        '{"dock": ' || (7 + i % 3 * 50) || ', "late": ' || (i % 2 = 0) || ', "stops": [1, ' || i % 4 * 30 || ']}' AS payload,
        ['a,b', 'Straße', '', NULL, '12'][1 + i % 5] AS s, ['a', ',', '2'][1 + i % 3] AS part,
        ['2024-02-29', '1999-12-31', NULL][1 + i % 3] AS day, ['1.5', '-20', '0', NULL][1 + i % 4] AS number,
        [1, 2, i % 5] AS weights
      FROM range(60) t(i)\
      """;

  static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    try (var database = new DuckDb(1)) {
      writeLayouts(database, directory, "default", ROWS);
      // DuckDB's dictionaries merge -0.0 with 0.0, so the rows have no negative zero.
      writeLayouts(
          database,
          directory,
          "spark",
          "SELECT * REPLACE (if(x = 0, 0, x) AS x) FROM 'src/test/resources/spark/function-inputs.parquet' LIMIT 60");
    }
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 1, 2, 512L << 20);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static void writeLayouts(DuckDb database, Path directory, String table, String rowsSql) {
    Path dataDirectory = directory.resolve("data");
    database.writeParquet(rowsSql, dataDirectory.resolve(table + "_small.parquet"));
    Map.of("_plain.parquet", 0, "_dictionary.parquet", 1000)
        .forEach((suffix, entryLimit) ->
            database.execute(
                "COPY (SELECT t.* FROM range(150) r(repetition), (%s) t ORDER BY repetition, id) TO %s (DICTIONARY_SIZE_LIMIT %d)"
                    .formatted(
                        rowsSql,
                        DuckDb.quoteLiteral(dataDirectory.resolve(table + suffix)),
                        entryLimit)));
  }

  static void assertEqualOutcomes(String dialect, String table, List<String> statements) {
    List<String> differences = new ArrayList<>();
    int successCount = 0;
    for (String sql : statements) {
      String expected = computeOutcome(sql, dialect, table + "_small");
      assertThat(expected).as(sql).isNotIn("SYNTAX_ERROR", "INVALID_QUERY", "INTERNAL_ERROR");
      successCount += expected.startsWith("[") ? 1 : 0;
      for (String layout : List.of("plain", "dictionary")) {
        if (!computeOutcome(sql, dialect, table + "_" + layout).equals(expected)) {
          differences.add(layout + ": " + sql);
        }
      }
    }

    assertThat(differences).isEmpty();
    assertThat(successCount).isGreaterThan(statements.size() / 2);
  }

  static List<String> createStatements(List<String> expressions, List<String> contexts) {
    return expressions.stream()
        .flatMap(value -> contexts.stream().map(sql -> sql.replace("$VALUE", value)))
        .toList();
  }

  static String computeOutcome(String sql, String dialect, String table) {
    return QueryOutcomes.computeOutcome(
        cluster, sql.replace("$TABLE", table) + " ORDER BY 1", Map.of("sql.dialect", dialect));
  }
}
