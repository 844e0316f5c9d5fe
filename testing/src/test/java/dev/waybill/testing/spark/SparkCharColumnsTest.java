package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ExpectedFailure;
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
import org.junit.jupiter.params.provider.ValueSource;

class SparkCharColumnsTest {
  private static final Map<String, String> SPARK_SETTINGS = Map.of("sql.dialect", "spark");
  private static final String SCHEMA =
      """
      {"type":"struct","fields":[\
      {"name":"c","type":"string","nullable":true,"metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(4)"}},\
      {"name":"d","type":"string","nullable":true,"metadata":{"__CHAR_VARCHAR_TYPE_STRING":"char(2)"}},\
      {"name":"s","type":"string","nullable":true,"metadata":{"__CHAR_VARCHAR_TYPE_STRING":"varchar(4)"}}]}\
      """;
  private static final String COMMIT =
      """
      {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
      {"metaData":{"id":"1","format":{"provider":"parquet","options":{}},"schemaString":"%s","partitionColumns":[],"configuration":{}}}
      {"add":{"path":"1.parquet","partitionValues":{},"size":%d,"modificationTime":0,"dataChange":true}}
      """;

  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("data/codes/1.parquet");
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          "FROM (VALUES ('a', 'a', 'a'), ('a   ', 'a ', 'b'), (NULL, NULL, NULL)) t(c, d, s)",
          file);
    }
    Files.writeString(
        Files.createDirectory(file.resolveSibling("_delta_log")).resolve("%020d.json".formatted(0)),
        COMMIT.formatted(SCHEMA.replace("\"", "\\\""), Files.size(file)));
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 1, 2, 512L << 20);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** {@code expected} has the rows of Spark 4.1.2 for a Parquet table with these types. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT min(length(c)), min(length(d)), min(length(s)), count(DISTINCT c) FROM codes | [[4, 2, 1, 1]] | [[1, 1, 1, 2]]
          SELECT count(*) FROM codes WHERE c = 'a' | [[2]] | [[1]]
          SELECT count(*) FROM codes x JOIN (SELECT d AS e FROM codes) y ON x.c = y.e | [[4]] | [[1]]
          """)
  void padsValuesAndComparisons(String sql, String expected, String knownOutcome) {
    ExpectedFailure.verifyOutcome(
        cluster.queryRows(sql, SPARK_SETTINGS).toString(), expected, knownOutcome);
  }

  @Test
  void rtrimMatchesPaddedAndUnpaddedValues() {
    assertThat(cluster.queryRows("SELECT c FROM codes WHERE rtrim(c) = 'a'", SPARK_SETTINGS))
        .hasSize(2);
  }

  @Test
  void scalarSubqueryPreservesTheOuterRowCount() {
    String sql =
        """
        SELECT c, (SELECT count(*) FROM codes y WHERE y.s > u.c)
        FROM (SELECT c FROM codes UNION ALL SELECT s FROM codes) u
        """;
    assertThat(cluster.queryRows(sql, SPARK_SETTINGS)).hasSize(6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(s), (c)", "(c), (s)"})
  void havingIgnoresTheOrderOfGroupingSets(String groupingSets) {
    String sql =
        "SELECT c FROM codes GROUP BY GROUPING SETS (%s) HAVING c = 'a'".formatted(groupingSets);
    assertThat(cluster.queryRows(sql, SPARK_SETTINGS)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"spark", "default"})
  void viewReturnsTheSameRowsInBothDialects(String viewDialect) {
    cluster.runQuery(
        "CREATE VIEW %s_view AS SELECT c FROM codes WHERE c = 'a'".formatted(viewDialect),
        Map.of("sql.dialect", viewDialect));
    String sql = "SELECT c FROM %s_view ORDER BY c".formatted(viewDialect);
    assertThat(cluster.queryRows(sql, SPARK_SETTINGS))
        .isNotEmpty()
        .isEqualTo(cluster.queryRows(sql, Map.of()));
  }
}
