package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Single tables, errors, and the cases in which DuckDB departs from the standard. */
class DialectTest extends DialectFixture {
  static Stream<Arguments> listQueries() {
    return readQueries("select", "expressions", "aggregation", "windows");
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void equalsDuckDb(String topic, String sql) {
    assertEqualsDuckDb(topic, sql);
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
}
