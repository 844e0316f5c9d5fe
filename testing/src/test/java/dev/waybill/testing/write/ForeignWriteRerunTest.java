package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reruns after another writer's change. */
class ForeignWriteRerunTest extends WriteFixture {
  private static final String PARTITIONED =
      "CREATE TABLE t (v BIGINT, p INTEGER) PARTITIONED BY (p)";
  private static final String DAY_REPLACEMENT =
      "a: CREATE OR REPLACE TABLE t AS FROM t WHERE day <> :day UNION ALL FROM feed WHERE day = :day";
  private static final String MERGE =
      "a: MERGE INTO t USING feed ON t.v = feed.v WHEN MATCHED THEN UPDATE SET p = day WHEN NOT MATCHED THEN INSERT VALUES (feed.v, day)";

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "OPTIMIZE t", "OPTIMIZE t; VACUUM t RETAIN 0 DAYS"})
  void refusesARowChangeOfALaterRunsRows(String maintenance) {
    runSql("CREATE TABLE t AS SELECT 1 AS id, 0 AS night");
    List<String> files =
        List.of(
            "d: DELETE FROM t WHERE id + 1 IN (SELECT v FROM feed)",
            "m: MERGE INTO t USING feed ON id = v WHEN MATCHED THEN UPDATE SET night = 1",
            "u: UPDATE t SET night = 1 WHERE id IN (SELECT v FROM feed)");
    writeFeed(1, 1);
    files.forEach(file -> runNight(1, file));
    runNight(2, "a: UPDATE t SET night = 2; INSERT INTO t VALUES (7, 2); " + maintenance);
    writeFeed(1, 2);

    for (String file : files) {
      String name = file.substring(0, 1);
      assertThat(describeOutcomes(runNight(1, List.of(name), file)))
          .containsExactly(name + " WRITE_ALREADY_COMMITTED");
    }
    assertThat(runSql("FROM t ORDER BY id")).isEqualTo("[[1, 2], [7, 2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM t WHERE v = 1        | WRITE_ALREADY_COMMITTED | []
          INSERT OVERWRITE t VALUES (7, 1) | WRITE_ALREADY_COMMITTED | [[7]]
          INSERT INTO t VALUES (7, 1)      | executed                | [[1], [2], [7]]
          """)
  void insertsNoRowThatAnotherRunHasDeleted(
      String foreignSql, String expectedOutcome, String expectedRows) {
    runSql(PARTITIONED);
    writeFeed(1, 1);
    runNight(1, MERGE);
    runNight(2, "b: " + foreignSql);
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), MERGE)))
        .containsExactly("a " + expectedOutcome);
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM inbox                                                     | INSERT INTO inbox VALUES (3)
          DELETE FROM inbox WHERE v IN (FROM s)                                 | INSERT INTO inbox VALUES (3)
          UPDATE inbox SET v = -v WHERE v > 0                                   | INSERT INTO inbox VALUES (3)
          MERGE INTO inbox USING s ON inbox.v = s.v WHEN MATCHED THEN DELETE    | INSERT INTO inbox VALUES (3)
          MERGE INTO inbox USING h USING (v) WHEN NOT MATCHED THEN INSERT *     | DELETE FROM inbox WHERE v = 1
          """)
  void refusesARowChangeBeforeAPrecedingAppendRepeats(String rowChange, String foreignSql) {
    runSql("CREATE TABLE h (v INTEGER)", "CREATE TABLE inbox AS FROM (VALUES (1), (2)) AS r(v)");
    String script = "a: CREATE TEMP TABLE s AS FROM inbox; INSERT INTO h FROM s; " + rowChange;
    runNight(1, script);

    for (String sql : List.of(foreignSql, "INSERT INTO inbox VALUES (4)")) {
      runSql(sql);
      assertThat(describeOutcomes(runNight(1, List.of("a"), script)))
          .endsWith("a WRITE_ALREADY_COMMITTED");
      assertThat(runSql("FROM h ORDER BY v")).isEqualTo("[[1], [2]]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a: INSERT INTO h SELECT v FROM feed; INSERT OVERWRITE t FROM feed",
        "a: INSERT INTO h SELECT v FROM feed; ALTER TABLE t ADD added INTEGER; UPDATE t SET added = 1",
        "a: DELETE FROM t WHERE v > 5|b: INSERT INTO h SELECT v FROM feed|c: FROM t, h"
      })
  void repeatsNoAppendBesideAWriteThatWillBeRefused(String files) {
    runSql(PARTITIONED, "CREATE TABLE h (v BIGINT)");
    String[] night = files.split("\\|", -1);
    writeFeed(1, 1);
    runNight(1, files.replace("added", "first_added").split("\\|", -1));
    runSql("INSERT INTO t (v, p) VALUES (7, 1)");
    writeFeed(1, 2);

    assertThat(
            describeOutcomes(
                runNight(1, Stream.of(night).map(file -> file.substring(0, 1)).toList(), night)))
        .anyMatch(outcome -> outcome.endsWith("WRITE_ALREADY_COMMITTED"));
    assertThat(runSql("FROM h")).isEqualTo("[[1]]");
  }

  /** Only its rows show that the overwrite reaches the other writer's partition. */
  @Test
  void beginsNoRerunAfterOneWhoseCommitWasRefused() {
    runSql(PARTITIONED, "CREATE TABLE h (v BIGINT)");
    String script = "a: INSERT INTO h SELECT v FROM feed; INSERT OVERWRITE t FROM feed";
    writeFeed(1, 1);
    runNight(1, script);
    runSql("INSERT INTO t VALUES (7, 2)");
    writeFeed(2, 2);
    assertThat(describeOutcomes(runNight(1, List.of("a"), script)))
        .containsExactly("a#1 executed", "a WRITE_ALREADY_COMMITTED");

    writeFeed(2, 3);
    assertThat(describeOutcomes(runNight(1, List.of("a"), script)))
        .containsExactly("a#1 WRITE_ALREADY_COMMITTED", "a DEPENDENCY_FAILED");
    assertThat(describeOutcomes(runNight(1, List.of("a", "--keep-writes"), script)))
        .containsExactly("a#1 reused", "a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("FROM h ORDER BY v")).isEqualTo("[[1], [1], [2]]");
  }

  @Test
  void loadsTheRowsOfARefusedRerunOnceUnderAnotherRunId() {
    runSql("CREATE TABLE h (v INTEGER)", "CREATE TABLE inbox AS SELECT 1 AS v");
    String script = "a: INSERT INTO h SELECT * FROM inbox; DELETE FROM inbox";
    runNight(1, script);

    for (int value = 3; value <= 4; value++) {
      runSql("INSERT INTO inbox VALUES (%d)".formatted(value));
      assertThat(describeOutcomes(runNight(1, List.of("a"), script)))
          .containsExactly("a#1 DEPENDENCY_FAILED", "a WRITE_ALREADY_COMMITTED");
    }
    runNight(2, script);

    assertThat(runSql("FROM h ORDER BY v")).isEqualTo("[[1], [3], [4]]");
  }

  @Test
  void repeatsARowChangeAfterAnAppendIfItsConditionExcludesTheForeignFiles() {
    runSql(PARTITIONED, "CREATE TABLE h (v BIGINT)", "INSERT INTO t VALUES (1, 1), (2, 1)");
    String script =
        "a: CREATE TEMP TABLE s AS SELECT v FROM feed; INSERT INTO h FROM s; DELETE FROM t WHERE p = :day AND v IN (FROM s)";
    writeFeed(1, 1);
    runNight(1, script);
    runSql("INSERT INTO t VALUES (2, 2)");
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), script))).endsWith("a executed");
    assertThat(runSql("FROM t")).isEqualTo("[[2, 2]]");
  }

  @Test
  void keepsAForeignRowThatALaterStatementOfTheRunHasUpdated() {
    runSql("CREATE TABLE t AS SELECT 1 AS v, 0 AS n");
    String reset = "a: UPDATE t SET n = 10 WHERE v IN (SELECT v FROM feed)";
    writeFeed(1, 1);
    runNight(1, reset);
    runNight(2, "a: UPDATE t SET n = 1000");
    runNight(1, reset, "b: UPDATE t SET n = n + 1");
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), reset)))
        .containsExactly("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("FROM t")).isEqualTo("[[1, 1001]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE v = 1",
        "DELETE FROM t WHERE v = 1; OPTIMIZE t; VACUUM t RETAIN 0 HOURS",
        "CREATE TABLE s AS FROM t WHERE v <> 1; CREATE OR REPLACE TABLE t AS FROM s"
      })
  void restoresNoDeletedRowWhenACopyingRewriteRepeats(String deletion) {
    runSql("CREATE TABLE t (v INTEGER, day BIGINT)");
    String rewrite = "a: CREATE OR REPLACE TABLE t AS FROM t UNION ALL FROM feed";
    writeFeed(1, 1);
    runNight(1, rewrite);
    runNight(2, "b: " + deletion);
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), rewrite)))
        .anyMatch(outcome -> outcome.endsWith("WRITE_ALREADY_COMMITTED"));
    assertThat(runSql("FROM t")).isEqualTo("[]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FROM t UNION ALL SELECT 7, 1                 | [[1], [7]]
          FROM t WHERE day <> 1 UNION ALL SELECT 7, 1  | [[7]]
          FROM t WHERE day <> 2 UNION ALL SELECT 7, 1  | [[1], [7]]
          FROM t WHERE v <> 7 UNION ALL SELECT 7, 1    | [[1], [7]]
          FROM t WHERE day <> 2 UNION ALL SELECT 7, 2  | [[1], [7]]
          """)
  void keepsTheRowsOfAForeignRewriteWhenAFilteringRewriteRepeats(
      String foreignQuery, String expectedRows) {
    runSql("CREATE TABLE t (v INTEGER, day BIGINT)");
    writeFeed(1, 1);
    runNight(1, DAY_REPLACEMENT);
    runSql("CREATE OR REPLACE TABLE t AS " + foreignQuery);
    runNight(3, DAY_REPLACEMENT);
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), DAY_REPLACEMENT)))
        .containsExactly("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT DISTINCT * FROM t UNION ALL VALUES (9), (9)            | [[1], [9], [9]]
          FROM t UNION VALUES (9) UNION ALL VALUES (9)                  | [[1], [9], [9]]
          SELECT v FROM (SELECT v, 0 FROM t UNION VALUES (9, 1), (9, 2)) | [[1], [9], [9]]
          """)
  void keepsTheDuplicatesOfAnotherWriterWhenAUnionRepeats(
      String foreignQuery, String expectedRows) {
    runSql("CREATE TABLE t (v INTEGER)");
    String rewrite = "a: CREATE OR REPLACE TABLE t AS FROM t UNION SELECT v FROM feed";
    writeFeed(1, 1);
    runNight(1, rewrite);
    runSql("CREATE OR REPLACE TABLE t AS " + foreignQuery);
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), rewrite)))
        .containsExactly("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo(expectedRows);
  }

  @Test
  void rerunsAFilteringRewriteTwiceAfterACompaction() {
    runSql("CREATE TABLE t AS SELECT 100 AS v");
    String upsert =
        "a: CREATE OR REPLACE TABLE t AS FROM t WHERE v NOT IN (SELECT v FROM feed) UNION ALL SELECT v FROM feed";
    writeFeed(1, 1);
    runNight(1, upsert);
    runSql("OPTIMIZE t");

    for (int value = 2; value <= 3; value++) {
      writeFeed(1, value);
      assertThat(describeOutcomes(runNight(1, List.of("a"), upsert))).containsExactly("a executed");
    }
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1], [2], [3], [100]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x::INTEGER AS x, y", "y AS x, x AS y"})
  void changesNoForeignRowWhenAConvertingRewriteRepeats(String columns) {
    runSql("CREATE TABLE t (x DOUBLE, y DOUBLE)");
    String rewrite =
        "a: CREATE OR REPLACE TABLE t AS SELECT %s FROM t UNION ALL SELECT v::DOUBLE, 0 FROM feed"
            .formatted(columns);
    writeFeed(1, 1);
    runNight(1, rewrite);
    runSql("INSERT INTO t VALUES (7.25, 8)");
    writeFeed(1, 2);

    runNight(1, List.of("a"), rewrite);

    assertThat(runSql("FROM t WHERE x > 2")).isEqualTo("[[7.25, 8.0]]");
  }

  @Test
  void repeatsARowChangeBesideALaterRunsRows() {
    runSql(PARTITIONED);
    runSql("INSERT INTO t VALUES (1, 1), (2, 1), (3, 1)");
    String deletion = "a: DELETE FROM t WHERE v IN (SELECT v FROM feed)";
    writeFeed(1, 1);
    runNight(1, deletion);
    runNight(2, "a: INSERT INTO t VALUES (7, 2); INSERT INTO t VALUES (8, 2); OPTIMIZE t");
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), deletion))).containsExactly("a executed");
    writeFeed(1, 7);
    assertThat(describeOutcomes(runNight(1, List.of("a"), deletion)))
        .containsExactly("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo("[[3], [7], [8]]");
  }
}
