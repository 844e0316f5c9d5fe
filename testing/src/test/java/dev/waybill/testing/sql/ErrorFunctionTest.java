package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.testing.EmbeddedCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorFunctionTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory, @TempDir Path dataDirectory) {
    cluster = new EmbeddedCluster(directory, dataDirectory);
    cluster.queryRows(
        "CREATE TABLE t AS SELECT i AS id, i % 3 AS k, 's' || i % 3 AS s FROM range(3000) r(i)",
        Map.of());
    cluster.queryRows("CREATE TABLE u AS SELECT i AS k FROM range(2) r(i)", Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          [[1]]    ; SELECT CASE WHEN 1 = 0 THEN error('x') ELSE 1 END
          [[a]]    ; SELECT coalesce('a', error('x'))
          [[null]] ; SELECT error(NULL)
          []       ; SELECT error('x') FROM t WHERE id % 3 > k
          []       ; SELECT error('x') FROM t LIMIT 0
          []       ; SELECT error('x') FROM t HAVING count(*) <> 3000
          []       ; SELECT error('x') FROM t GROUP BY id HAVING count(*) > 1
          []       ; SELECT error('x') WHERE EXISTS (SELECT * FROM t WHERE k > 2)
          []       ; SELECT error('x') FROM t JOIN u ON t.k = u.k + 5
          []       ; SELECT id FROM t JOIN u ON t.k = u.k + 5 WHERE error('x')
          []       ; SELECT id FROM t WHERE id % 3 > k AND error('x')
          []       ; SELECT k FROM t GROUP BY k HAVING count(*) = 0 AND error('x')
          []       ; SELECT id FROM t WHERE k IN (SELECT k + 5 FROM u) AND error('x')
          [[null]] ; SELECT max(error('x')) FROM t WHERE id % 3 > k
          [[s2]]   ; SELECT max(CASE WHEN k < 3 THEN s ELSE error('x') END) FROM t
          [[s1]]   ; SELECT max(CASE WHEN s = 's2' THEN error(s) ELSE s END) FROM t WHERE k < 2
          [[s1]]   ; SELECT max(CASE WHEN s = 's2' THEN error(s) ELSE s END) FROM t JOIN u USING (k)
          [[2000]] ; SELECT count(*) FROM t JOIN u USING (k) WHERE s <> 's2' OR error(s)
          [[3000]] ; SELECT count(*) FROM t WHERE k < 3 OR error('x')
          [[ok]]   ; SELECT CASE WHEN (SELECT count(*) FROM t) = 0 THEN error('x') ELSE 'ok' END
          """)
  void succeedsIfNoRowReachesTheCall(String expectedRows, String sql) {
    for (Map<String, String> settings : DialectFixture.SETTINGS) {
      assertThat(cluster.queryRows(sql, settings)).hasToString(expectedRows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          100% bad  ; SELECT error('100% bad')
          id 7      ; SELECT CASE WHEN id = 7 THEN error('id ' || id) ELSE DATE '2024-01-01' END FROM t
          s2        ; SELECT sum(CASE WHEN s = 's2' THEN error(s) ELSE 1.5 END) FROM t
          s2        ; SELECT count(*) FROM t WHERE s <> 's2' OR error(s)
          3000 rows ; SELECT error(count(*) || ' rows') FROM t HAVING count(*) > 0
          orphan    ; SELECT error('orphan') FROM t LEFT JOIN u USING (k) WHERE u.k IS NULL
          orphan    ; SELECT count(*) FROM t LEFT JOIN u USING (k) WHERE u.k >= 0 OR error('orphan')
          x         ; SELECT TRY_CAST(error('x') AS INTERVAL)
          x         ; SELECT upper(error('x'))
          """)
  void failsWithTheMessage(String expectedMessage, String sql) {
    for (Map<String, String> settings : DialectFixture.SETTINGS) {
      assertThatThrownBy(() -> cluster.queryRows(sql, settings))
          .hasMessage(expectedMessage)
          .isInstanceOfSatisfying(
              WaybillException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.USER_ERROR));
    }
  }

  @Test
  void boundsTheMessageLength() {
    assertThatThrownBy(() ->
            cluster.queryRows("SELECT error(repeat(s, 5000000)) FROM t WHERE id = 0", Map.of()))
        .isInstanceOfSatisfying(
            WaybillException.class,
            error -> {
              assertThat(error.getCode()).isEqualTo(ErrorCode.USER_ERROR);
              assertThat(error.getMessage().length()).isLessThan(20_000);
            });
  }
}
