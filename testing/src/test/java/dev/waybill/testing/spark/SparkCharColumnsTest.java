package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparkCharColumnsTest {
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

  /**
   * The rows of the Spark dialect are those of Spark 4.1.2 for a Parquet table with these types.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          spark | SELECT min(length(c)), min(length(d)), min(length(s)), count(DISTINCT c) FROM codes | [[4, 2, 1, 1]]
          spark | SELECT count(*) FROM codes WHERE c = 'a' | [[2]]
          spark | SELECT count_if(c > 'a'), count_if(c <=> 'a      '), count_if(c IN ('a', 'longer')), count_if(lower('A') = c) FROM codes | [[0, 2, 2, 2]]
          spark | SELECT count_if(c = d), count_if(c = s), count_if(lower(c) = 'a'), count_if(c LIKE 'a') FROM codes | [[2, 0, 0, 0]]
          spark | SELECT count(*) FROM codes x JOIN (SELECT d AS e FROM codes) y ON x.c = y.e | [[4]]
          spark | SELECT count(*) FROM codes GROUP BY c HAVING c = 'a' | [[2]]
          spark | SELECT count(*) FROM (SELECT c FROM codes UNION ALL SELECT c FROM codes) WHERE c = 'a' | [[4]]
          spark | SELECT count(*) FROM codes x WHERE EXISTS (SELECT 1 FROM codes y WHERE y.d = x.c) | [[2]]
          spark | SELECT sum((SELECT count(*) FROM codes y WHERE y.d >= x.c)) FROM codes x | [[4]]
          spark | SELECT count(*) FROM codes GROUP BY ROLLUP (c) HAVING c = 'a' | [[2]]
          spark | SELECT count_if(exists(array(1), x -> c = 'a')), count(CASE c WHEN 'a' THEN 1 END) FROM codes | [[2, 2]]
          default | SELECT count(DISTINCT c) FROM codes | [[2]]
          """)
  void padsValuesAndComparisons(String dialect, String sql, String expected) {
    assertThat(cluster.queryRows(sql, Map.of("sql.dialect", dialect))).hasToString(expected);
  }
}
