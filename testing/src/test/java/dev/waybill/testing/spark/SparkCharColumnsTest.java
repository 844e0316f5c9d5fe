package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.benchmark.reference.DuckDb;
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
    cluster.runQuery("CREATE VIEW char_view (k) AS SELECT c FROM codes", SPARK_SETTINGS);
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
          SELECT min(length(c)), min(length(d)), min(length(s)), count(DISTINCT c) FROM codes | [[4, 2, 1, 1]]
          SELECT count(*) FROM codes WHERE c = 'a' | [[2]]
          SELECT count_if(c > 'a'), count_if(c <=> 'a      '), count_if(c IN ('a', 'longer')), count_if(lower('A') = c) FROM codes | [[0, 2, 2, 2]]
          SELECT count_if(c = d), count_if(c = s), count_if(lower(c) = 'a'), count_if(c LIKE 'a') FROM codes | [[2, 0, 0, 0]]
          SELECT count(*) FROM codes x JOIN (SELECT d AS e FROM codes) y ON x.c = y.e | [[4]]
          SELECT count(*) FROM codes GROUP BY c HAVING c = 'a' | [[2]]
          SELECT count(*) FROM (SELECT c FROM codes UNION ALL SELECT c FROM codes) WHERE c = 'a' | [[4]]
          SELECT count(*) FROM codes x WHERE EXISTS (SELECT 1 FROM codes y WHERE y.d = x.c) | [[2]]
          SELECT sum((SELECT count(*) FROM codes y WHERE y.d >= x.c)) FROM codes x | [[4]]
          SELECT count(*) FROM codes GROUP BY ROLLUP (c) HAVING c = 'a' | [[2]]
          SELECT count_if(exists(array(1), x -> c = 'a')), count(CASE c WHEN 'a' THEN 1 END) FROM codes | [[2, 2]]
          SELECT count_if(c <> 'a'), count_if(c IS DISTINCT FROM 'a'), count_if(c NOT IN ('a', 'b')), count_if((c) = 'a') FROM codes | [[0, 1, 0, 2]]
          SELECT count_if(c IN ('a')), count_if(c IN ('a', NULL)), count_if(c IN (d)), count_if(c IN ('a', s)), count_if('a' IN (c)) FROM codes | [[2, 0, 2, 0, 0]]
          SELECT count_if(c IN (NULL, 'a')) FROM codes | [[0]]
          SELECT count_if(c <=> NULL), count(c = NULL), count_if(c = ''), count_if(c < 'é') FROM codes | [[1, 0, 0, 2]]
          SELECT count_if(c BETWEEN 'a' AND 'a'), count(nullif(c, 'a')) FROM codes | [[0, 2]]
          SELECT count_if(equal_null(c, 'a')), count(decode(c, 'b', NULL, 'a', 1)) FROM codes | [[2, 2]]
          SELECT count_if(CAST(c AS STRING) = 'a'), count_if(coalesce(c) = 'a'), count_if(string(c) = 'a') FROM codes | [[0, 0, 0]]
          SELECT count(*) FROM (SELECT CAST(c AS STRING) AS c FROM codes) WHERE c = 'a' | [[0]]
          SELECT count(*) FROM codes WHERE c IN (SELECT d FROM codes) | [[0]]
          SELECT count(*) FROM codes WHERE c = (SELECT 'a') | [[0]]
          SELECT count(*) FROM codes WHERE (SELECT c FROM codes WHERE s = 'a') = 'a' | [[0]]
          SELECT count(*) FROM codes, (SELECT 'a' AS k) WHERE c = k | [[0]]
          SELECT count_if(m) FROM (SELECT c AS k, k = 'a' AS m FROM codes) | [[2]]
          WITH t(k) AS (SELECT DISTINCT c FROM codes ORDER BY c LIMIT 5) SELECT count(*) FROM t WHERE k = 'a' | [[1]]
          SELECT count(*) FROM char_view WHERE k = 'a' | [[2]]
          SELECT count(*) FROM codes JOIN (SELECT d AS c FROM codes) USING (c) WHERE c = 'a' | [[4]]
          SELECT count(*), count_if(c = 'a') FROM codes FULL JOIN (SELECT d AS c FROM codes) USING (c) | [[6, 0]]
          SELECT count(*) FROM codes NATURAL JOIN (SELECT d AS c FROM codes) | [[4]]
          SELECT count(*) FROM (SELECT c FROM codes UNION ALL SELECT s FROM codes) WHERE c = 'a' | [[2]]
          SELECT count(*) FROM (SELECT s FROM codes UNION ALL SELECT c FROM codes) WHERE s = 'a' | [[1]]
          SELECT count(*) FROM (SELECT d FROM codes UNION SELECT c FROM codes) WHERE d = 'a' | [[1]]
          SELECT count(*) FROM (SELECT c FROM codes INTERSECT SELECT d FROM codes) | [[1]]
          SELECT count(*) FROM (SELECT c FROM codes EXCEPT SELECT d FROM codes) WHERE c = 'a' | [[1]]
          SELECT count(*) FROM (SELECT c FROM codes GROUP BY GROUPING SETS ((s), (c))) WHERE c = 'a' | [[1]]
          SELECT count(*) FROM (SELECT max(c) AS m FROM codes) WHERE m = 'a' | [[0]]
          SELECT count_if(c = 'a'), count_if(m = 'a') FROM (SELECT c, max(c) OVER () AS m FROM codes) | [[2, 0]]
          SELECT count(*) FROM codes LATERAL VIEW explode(array(1, 2)) e AS n WHERE c = 'a' | [[4]]
          SELECT count_if((c, d) = ('a', 'a')), count_if(struct(c).c = 'a'), count_if(exists(array(c), x -> x = 'a')) FROM codes | [[0, 0, 0]]
          SELECT count(*) FROM codes UNPIVOT (v FOR k IN (c, d)) WHERE v = 'a' | [[0]]
          SELECT * FROM (SELECT c, s FROM codes) PIVOT (count(s) FOR c IN ('a')) | [[null]]
          SELECT * FROM (SELECT c, s FROM codes) PIVOT (max(s) FOR c IN ('a')) | [[b]]
          SELECT count(*) FROM (SELECT * FROM (SELECT c, s FROM codes) PIVOT (count(*) FOR s IN ('a'))) WHERE c = 'a' | [[1]]
          SELECT count(*) FROM codes UNPIVOT (v FOR k IN (s, d)) WHERE c = 'a' | [[4]]
          WITH RECURSIVE r(k, n) AS (SELECT c, 1 FROM codes UNION ALL SELECT k, n + 1 FROM r WHERE k = 'a' AND n < 3) SELECT count(*), count_if(k = 'a') FROM r | [[7, 6]]
          SELECT c = 'a', count(*) FROM codes WHERE s = 'a' GROUP BY c = 'a' | [[true, 1]]
          SELECT count(*) FROM codes x LEFT JOIN codes y ON x.s = y.s AND y.s = 'b' WHERE y.c = 'a' | [[1]]
          """)
  void padsValuesAndComparisons(String sql, String expected) {
    assertThat(cluster.queryRows(sql, SPARK_SETTINGS)).hasToString(expected);
  }

  @Test
  void defaultDialectReadsTheStoredText() {
    assertThat(cluster.queryRows("SELECT count(DISTINCT c) FROM codes", Map.of()))
        .hasToString("[[2]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "USING parquet"})
  void refusesACopyThatLosesTheLength(String format) {
    String sql = "CREATE TABLE copied %s AS SELECT * FROM codes".formatted(format);
    assertThatThrownBy(() -> cluster.runQuery(sql, SPARK_SETTINGS))
        .hasMessageContaining("rtrim(c)");
  }

  @Test
  void copiesAConvertedColumn() {
    cluster.runQuery(
        "CREATE TABLE converted AS SELECT rtrim(c) AS c, CAST(d AS STRING) AS d, s FROM codes",
        SPARK_SETTINGS);
    assertThat(
            cluster.queryRows("SELECT s FROM converted WHERE c = 'a' AND d = 'a '", SPARK_SETTINGS))
        .hasSize(2);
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
