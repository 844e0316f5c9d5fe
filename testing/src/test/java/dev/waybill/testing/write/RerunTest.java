package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.testing.TestRuns;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rerun executes a named file as written, and its retry repeats nothing. */
class RerunTest extends WriteFixture {
  private static final String TABLE = "CREATE TABLE t (v BIGINT, p INTEGER) PARTITIONED BY (p)";
  private static final String REPLACEMENT =
      "a: DELETE FROM t WHERE p = :day; INSERT INTO t FROM feed WHERE day = :day";

  /** Fails unless the only row of checks has the value 1. */
  private static final String CHECK =
      "SELECT CAST(d::VARCHAR || repeat('x', d - 1) AS INTEGER) FROM checks";

  @Test
  void readsTheCurrentRowsOfATableThatAnEarlierStatementCreated() {
    String[] night = {
      "a: CREATE TABLE IF NOT EXISTS t (v BIGINT, p INTEGER) PARTITIONED BY (p)",
      "b: CREATE TEMP TABLE s AS FROM (FROM feed WHERE day = :day) ANTI JOIN t USING (v); INSERT INTO t FROM s"
    };
    for (int day = 1; day <= 2; day++) {
      writeFeed(day, day);
      runNight(day, night);
    }
    writeFeed(1, 3);

    assertThat(rerunFiles("b", night)).containsExactly("a reused", "b#1 executed", "b executed");
    assertThat(rerunFiles("b", night)).allMatch(outcome -> outcome.endsWith("reused"));
    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("reused"));
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo("[[1], [2], [3]]");
  }

  @Test
  void replacesADayBesideLaterNightsButKeepsTheRowsOfAnotherWriter() {
    String script =
        REPLACEMENT.replace("a: ", "a: " + TABLE.replace("TABLE", "TABLE IF NOT EXISTS") + "; ");
    for (int day = 1; day <= 2; day++) {
      writeFeed(day, day);
      runNight(day, script);
    }
    writeFeed(1, 3);

    assertThat(rerunFiles("a", script)).containsExactly("a#1 reused", "a#2 executed", "a executed");
    runSql("INSERT INTO t VALUES (100, 1)");
    writeFeed(1, 4);
    assertThat(rerunFiles("a", script))
        .endsWith("a#2 WRITE_ALREADY_COMMITTED", "a DEPENDENCY_FAILED");
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo("[[1], [2], [3], [100]]");
  }

  @Test
  void executesAllNamedFilesOfATableIfOneHasChanged() {
    runSql(TABLE);
    String[] night = {"a: DELETE FROM t WHERE p = 1", "b: INSERT INTO t FROM feed"};
    writeFeed(1, 1);
    runNight(1, night);
    rerunFiles("b", night);

    for (int value = 2; value <= 3; value++) {
      assertThat(rerunFiles("a b", night)).containsExactly("a executed", "b executed");
      assertThat(rerunFiles("a b", night)).containsExactly("a reused", "b reused");
      assertThat(runSql("SELECT count(*) FROM t")).isEqualTo("[[" + (value - 1) + "]]");
      writeFeed(1, value);
    }
  }

  @Test
  void appendsOnceAfterAnUnnamedOverwriteRepeats() {
    runSql(TABLE);
    String[] night = {
      "a: INSERT OVERWRITE t PARTITION (p = 1) SELECT v FROM feed", "b: INSERT INTO t VALUES (9, 2)"
    };
    writeFeed(1, 1);
    rerunFiles("b", night);
    writeFeed(1, 2);

    assertThat(rerunFiles("b", night)).containsExactly("a executed", "b reused");
    assertThat(rerunFiles("b", night)).containsExactly("a reused", "b reused");
  }

  @Test
  void executesADeletionAgainAfterTheRerunOfAPrecedingAppend() {
    runSql(TABLE);
    String[] night = {"a: INSERT INTO t FROM feed", "b: DELETE FROM t WHERE v = 1"};
    writeFeed(1, 1);
    rerunFiles("b", night);
    rerunFiles("a", night);

    assertThat(rerunFiles("b", night)).containsExactly("a reused", "b executed");
    assertThat(runSql("FROM t")).isEqualTo("[]");
  }

  @Test
  void repeatsNoAppendAfterARetryEndsWhileItFillsAStagingTable() {
    runSql(TABLE, "CREATE TABLE checks AS SELECT 1 AS d");
    String script =
        "a: CREATE TABLE s (v BIGINT, p INTEGER); INSERT INTO s FROM feed; %s; UPDATE s SET v = v * 10; INSERT INTO t FROM s; DROP TABLE s"
            .formatted(CHECK);
    writeFeed(1, 1);
    rerunFiles("a", script);
    runSql("UPDATE checks SET d = 2");
    assertThat(rerunFiles("a", script)).contains("a#2 executed", "a#4 DEPENDENCY_FAILED");
    runSql("UPDATE checks SET d = 1");

    assertThat(rerunFiles("a", script)).endsWith("a#5 reused", "a executed");
    assertThat(runSql("FROM t")).isEqualTo("[[10, 1]]");
  }

  @Test
  void completesAnInterruptedRerunWithoutRepeatingItsCommits() {
    runSql(TABLE, "CREATE TABLE checks AS SELECT 1 AS d");
    String script = "a: INSERT INTO t FROM feed; %s; UPDATE t SET v = v * 10".formatted(CHECK);
    writeFeed(1, 1);
    runNight(1, script);
    runSql("UPDATE checks SET d = 2");
    assertThat(rerunFiles("a", script)).startsWith("a#1 executed").endsWith("a DEPENDENCY_FAILED");
    runSql("UPDATE checks SET d = 1");

    assertThat(runNight(1, script)).endsWith("a WRITE_ALREADY_COMMITTED");
    assertThat(rerunFiles("a", script)).startsWith("a#1 reused").endsWith("a executed");
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo("[[10], [100]]");
  }

  @Test
  void executesOnceInConcurrentSubmissions() {
    runSql(TABLE);
    String script = "a: INSERT INTO t FROM feed; UPDATE t SET v = v * 10";
    writeFeed(1, 1);
    runNight(1, script);

    List<RunInfo> runs =
        IntStream.range(0, 4)
            .mapToObj(_ ->
                TestRuns.createRequest("night-1", script)
                    .withRepetition(new RunRequest.Repetition(false, List.of("a"))))
            .map(cluster.getService()::submitRun)
            .toList();

    assertThat(runs)
        .flatMap(run -> describeOutcomes(TestRuns.awaitRun(cluster.getService(), run)))
        .filteredOn(outcome -> !outcome.endsWith("reused"))
        .containsExactly("a#1 executed", "a executed");
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo("[[10], [100]]");
  }

  @Test
  void changesNothingIfAStatementCannotExecuteAgain() {
    runSql(TABLE, "CREATE TABLE inbox AS SELECT 1 AS v, 1 AS p");
    String script = "a: DELETE FROM t WHERE p = 1; INSERT INTO t FROM inbox; DROP TABLE inbox";
    runNight(1, script);

    assertThat(rerunFiles("a", script)).startsWith("a#1 DEPENDENCY_FAILED", "a#2 TABLE_NOT_FOUND");
    assertThat(runSql("FROM t")).isEqualTo("[[1, 1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"feed JOIN s USING (day)", "feed WHERE day IN (FROM s)"})
  void comparesTheInputsBesideADroppedStagingTable(String source) {
    runSql(TABLE);
    String script =
        "a: CREATE TABLE s AS SELECT 1 AS day; TRUNCATE t; INSERT INTO t SELECT v, 1 FROM %s; DROP TABLE s"
            .formatted(source);
    writeFeed(1, 1);
    rerunFiles("a", script);

    assertThat(rerunFiles("a", script)).contains("a#2 reused", "a#3 reused");
    writeFeed(1, 2);
    assertThat(rerunFiles("a", script)).allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(runSql("SELECT v FROM t ORDER BY v")).isEqualTo("[[1], [2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMPORARY TABLE staged AS FROM s",
        "CREATE OR REPLACE TABLE staged AS SELECT v FROM s",
        "CREATE TEMPORARY TABLE copied AS FROM s; CREATE OR REPLACE TABLE staged AS FROM copied",
        "INSERT OVERWRITE staged SELECT v FROM s"
      })
  void appendsOnceAfterTheMaintenanceOfAStagedInput(String staging) {
    runSql(
        "CREATE TABLE s AS SELECT 1 AS v",
        "INSERT INTO s VALUES (2)",
        "CREATE TABLE t (v INTEGER)",
        "CREATE TABLE staged (v INTEGER)");
    String script = "a: " + staging + "; INSERT INTO t SELECT v FROM staged";
    rerunFiles("a", script);

    for (String maintenance :
        List.of(
            "OPTIMIZE s",
            "OPTIMIZE s",
            "ALTER TABLE s ADD COLUMN w INTEGER",
            "OPTIMIZE s",
            "ALTER TABLE s ADD COLUMN x INTEGER")) {
      runSql(maintenance);
      assertThat(rerunFiles("a", script)).as(maintenance).endsWith("a reused");
      assertThat(runNight(1, script)).as(maintenance).endsWith("a reused");
    }
    runSql("INSERT INTO s (v) VALUES (3)", "OPTIMIZE s");
    assertThat(runNight(1, script)).endsWith("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT count(*) FROM t")).isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE s RENAME COLUMN w TO x                                                           | a reused                  | [[1], [1]]
          ALTER TABLE s RENAME COLUMN v TO x; ALTER TABLE s RENAME COLUMN w TO v                              | a executed                | [[1], [1], [2], [2]]
          OPTIMIZE s; ALTER TABLE s ADD x INTEGER; ALTER TABLE s DROP COLUMN w; VACUUM s RETAIN 0 DAYS | a WRITE_ALREADY_COMMITTED | [[1], [1]]
          """)
  void appendsAgainOnlyIfTheHistoryShowsOtherRows(
      String change, String expectedOutcome, String expectedRows) {
    runSql(
        "CREATE TABLE s AS SELECT 1 AS v, 2 AS w",
        "INSERT INTO s FROM s",
        "CREATE TABLE t (v INTEGER)");
    String append = "a: INSERT INTO t SELECT v FROM s";
    rerunFiles("a", append);
    runSql(change.split(";", -1));

    assertThat(rerunFiles("a", append)).containsExactly(expectedOutcome);
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INTERVAL 1 MONTH | INTERVAL 30 DAYS
          ['0'::DOUBLE]    | ['-0'::DOUBLE]
          """)
  void appendsAgainAfterAChangeToAValueThatComparesEqual(String before, String after) {
    runSql("CREATE TABLE s AS SELECT %s AS v".formatted(before), "CREATE TABLE t (v VARCHAR)");
    String append = "a: INSERT INTO t SELECT v::VARCHAR FROM s";
    rerunFiles("a", append);
    runSql("INSERT OVERWRITE s SELECT " + after);

    assertThat(rerunFiles("a", append)).containsExactly("a executed");
  }

  @Test
  void repeatsTheQueriesAndCreationsThatReadAnotherTimeButNoModification() {
    runSql("CREATE TABLE t (v TIMESTAMP)");
    String[] night = {
      "a: CREATE OR REPLACE TABLE s AS SELECT now()::TIMESTAMP AS v",
      "b: CREATE OR REPLACE TABLE copied AS FROM s; INSERT INTO t FROM copied"
    };
    runNight(1, night);

    assertThat(rerunFiles("a", night[0])).containsExactly("a executed");
    RunInfo repetition = runNight(1, List.of(), night);

    assertThat(describeOutcomes(repetition))
        .containsExactly("a reused", "b#1 executed", "b reused");
    assertThat(repetition.statements().getLast().changedInputs()).containsExactly("copied");
    assertThat(runSql("FROM copied")).isEqualTo(runSql("FROM s"));
    assertThat(rerunFiles("a", night)).allMatch(outcome -> outcome.endsWith("reused"));
  }

  /** {@code names} are separated by spaces. */
  private List<String> rerunFiles(String names, String... files) {
    return describeOutcomes(runNight(1, List.of(names.split(" ", -1)), files));
  }
}
