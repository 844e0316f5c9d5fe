package dev.waybill.testing.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares each query of the {@code dialect} resources with DuckDB. */
class DialectTest {
  static final List<Map<String, String>> SETTINGS =
      List.of(
          Map.of(),
          Map.of("join.broadcast", "false", "shuffle.partitions", "5"),
          Map.of("optimizer.simplification", "false"));

  private static DuckDbReference reference;
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    reference = new DuckDbReference(1);
    readStatements("tables").forEach(reference.getDatabase()::execute);
    ReferenceTables.writeTables(reference.getDatabase(), directory.resolve("data"));
    cluster = new EmbeddedCluster(directory.resolve("cluster"), directory.resolve("data"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    reference.close();
  }

  static Stream<Arguments> readQueries() {
    return Stream.of(
            "select",
            "expressions",
            "joins",
            "aggregation",
            "windows",
            "set_operations",
            "subqueries")
        .flatMap(topic -> readStatements(topic).stream().map(sql -> arguments(topic, sql)));
  }

  @ParameterizedTest
  @MethodSource("readQueries")
  void equalsDuckDb(String topic, String sql) {
    for (Map<String, String> settings : SETTINGS) {
      assertThatCode(() -> cluster.assertEqualsReference(reference, sql, settings))
          .as("%s with %s: %s", topic, settings, sql)
          .doesNotThrowAnyException();
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          COUNT of no rows   | [[3]]      | SELECT k FROM o WHERE (SELECT count(*) FROM i WHERE i.k = o.k) = 0
          NULL under one key | [[2], [3]] | SELECT k FROM o WHERE v NOT IN (SELECT i.v FROM i WHERE i.k = o.k) ORDER BY k
          ROLLUP of no rows  | [[null]]   | SELECT sum(v) FROM empty_table GROUP BY ROLLUP (k)
          UNKNOWN operand    | [[1]]      | SELECT k FROM i WHERE k BETWEEN -1 AND 1 AND (v = v) IS DISTINCT FROM FALSE
          IS FALSE           | [[false]]  | SELECT flag FROM t WHERE id < 3 AND flag IS FALSE
          NULL field in IN   | [[false]]  | SELECT (3, 8) IN (SELECT k, v FROM i)
          SYMMETRIC          | [[true]]   | SELECT 2 BETWEEN SYMMETRIC 3 AND 1
          subquery in ON     | [[3, 1]]   | SELECT count(*), count(i.k) FROM o LEFT JOIN i ON i.v IN (SELECT o.v + o.k)
          mirrored subquery  | [[3, 1]]   | SELECT count(*), count(i.k) FROM i RIGHT JOIN o ON i.v IN (SELECT o.v + o.k)
          SUM below a UNION  | [[6]]      | SELECT count(*) FROM o, (SELECT sum(v) FROM i WHERE i.k = o.k UNION ALL SELECT o.v)
          alias of a series  | [[1], [2]] | SELECT g FROM generate_series(1, 2) g
          """)
  void returnsRowsOfSqlStandard(String name, String expectedRows, String sql) {
    for (Map<String, String> settings : SETTINGS) {
      assertThat(cluster.queryRows(sql, settings)).as(name).hasToString(expectedRows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CARDINALITY_VIOLATION | SELECT (SELECT v FROM o)
          CARDINALITY_VIOLATION | SELECT (SELECT NULL FROM o)
          CARDINALITY_VIOLATION | SELECT id FROM t WHERE v = (SELECT w FROM u WHERE u.k = t.k)
          NUMERIC_OVERFLOW      | SELECT id + 2147483647 FROM t
          INVALID_CAST          | SELECT s::INTEGER FROM t
          INVALID_CAST          | SELECT DATE '2024-02-30'
          """)
  void failsQuery(ErrorCode expectedCode, String sql) {
    assertThatThrownBy(() -> cluster.queryRows(sql, Map.of()))
        .isInstanceOfSatisfying(
            WaybillException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void selectsSameTiedRowsInEveryCopyOfSubquery() {
    String with = "WITH c AS (SELECT * FROM t ORDER BY flag LIMIT 5) ";

    assertThat(
            cluster.queryRows(
                with + "SELECT id, s FROM c WHERE d NOT IN (SELECT d FROM c WHERE d IS NOT NULL)",
                Map.of()))
        .isEmpty();
    assertThat(
            cluster.queryRows(
                with
                    + "SELECT id, s FROM c WHERE d IS NOT NULL AND (SELECT count(*) FROM t WHERE t.d <= c.d) = 0",
                Map.of()))
        .isEmpty();
  }

  private static List<String> readStatements(String name) {
    try (InputStream input = DialectTest.class.getResourceAsStream("/dialect/" + name + ".sql")) {
      return SqlFrontend.splitStatements(new String(input.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
