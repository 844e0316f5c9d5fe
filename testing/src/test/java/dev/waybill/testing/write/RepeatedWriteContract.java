package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.createRequest;
import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementCheck;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order and repetition of modifications in runs, which every catalog must give. */
abstract class RepeatedWriteContract extends WriteFixture {
  private static final String CREATE =
      "create: CREATE TABLE IF NOT EXISTS @t (v INTEGER, day INTEGER) PARTITIONED BY (day)";
  private static final String INSERT =
      "insert: INSERT INTO @t SELECT v, day FROM feed WHERE day = :day";
  private static final String OVERWRITE =
      "overwrite: INSERT OVERWRITE @t PARTITION (day = :day) SELECT v FROM feed WHERE day = :day";
  private static final String TOTAL = "total: SELECT sum(v) FROM @t";

  /** Replaces each {@code @} with the catalog and namespace. */
  abstract String qualifyNames(String sql);

  @Override
  QueryId submitStatement(String sql) {
    return super.submitStatement(qualifyNames(sql));
  }

  @Override
  RunInfo runNight(int day, List<String> options, String... statements) {
    return super.runNight(
        day, options, Stream.of(statements).map(this::qualifyNames).toArray(String[]::new));
  }

  @Test
  void repeatsNoAppendAfterTheMaintenanceOfItsInput() {
    runSql("CREATE TABLE @s AS SELECT 1 AS v", "INSERT INTO @s VALUES (2)");
    runSql("CREATE TABLE @t (v INTEGER)");
    String append = "a: INSERT INTO @t SELECT v FROM @s";
    runNight(1, List.of("a"), append);

    for (String maintenance : List.of("OPTIMIZE @s", "ALTER TABLE @s ADD COLUMN w INTEGER")) {
      runSql(maintenance);
      assertThat(describeOutcomes(runNight(1, List.of("a"), append))).containsExactly("a reused");
    }
    runSql("INSERT INTO @s VALUES (3, 0)", "OPTIMIZE @s");
    assertThat(runNight(1, append)).containsExactly("a WRITE_ALREADY_COMMITTED");
  }

  @Test
  void spreadsAndCleansTheFilesOfATableWithTheObjectStorageLayout() {
    runSql(
        "CREATE TABLE @t AS SELECT 0 AS v",
        "CREATE OR REPLACE TABLE @t PARTITIONED BY (p) WITH ('write.object-storage.enabled' = 'true') AS SELECT i AS v, i AS p FROM range(50) r(i)",
        "INSERT INTO @t SELECT i + 100, i FROM range(50) r(i)",
        "UPDATE @t SET v = v + 1000 WHERE v < 10");
    assertError(
        "INSERT INTO @t SELECT if(i < 99999, i, CAST('x' || i AS BIGINT)), i % 50 FROM range(100000) r(i)",
        ErrorCode.INVALID_CAST, "x99999");
    runSql("OPTIMIZE @t", "VACUUM @t RETAIN 0 HOURS");

    assertThat(runSql("SELECT count(*), sum(v) FROM @t")).isEqualTo("[[100, 17450]]");
    Polling.waitUntil("only the live files remain", () -> listTableFiles().size() == 50);
    assertThat(
            listTableFiles().stream()
                .map(key -> key.replaceFirst(".*/data/(\\w+)/.*", "$1"))
                .distinct())
        .hasSizeGreaterThan(8)
        .allMatch(prefix -> prefix.matches("[01]{4}"));
  }

  @Test
  void appliesEachModificationOnce() {
    String[] night = {TOTAL, INSERT, "update: UPDATE @t SET v = v * 10 WHERE day = :day", CREATE};
    writeFeed(1, 1);
    assertThat(runNight(1, night))
        .containsExactly("create executed", "insert executed", "update executed", "total executed");
    writeFeed(2, 2);
    assertThat(readTotal(runNight(2, List.of(), night))).isEqualTo("[[30]]");

    assertThat(runNight(1, night))
        .containsExactly("create reused", "insert reused", "update reused", "total reused");
    assertThat(readTotal(runNight(1, List.of("total"), night))).isEqualTo("[[10]]");
    writeFeed(2, 3);
    assertThat(runNight(2, night)).contains("insert WRITE_ALREADY_COMMITTED");
    assertThat(readTotal(runNight(2, List.of("--keep-writes"), night))).isEqualTo("[[30]]");
    assertThat(readTotal(runNight(2, List.of("insert"), night))).isEqualTo("[[35]]");
    assertThat(readTotal(runNight(2, List.of("insert"), night))).isEqualTo("[[35]]");
  }

  @Test
  void replacesADayInARerunAfterALaterNight() {
    String[] night = {
      CREATE,
      "load: DELETE FROM @t WHERE day = :day; CREATE TEMP TABLE s AS SELECT v, day FROM (FROM feed WHERE day = :day) ANTI JOIN @t USING (v); INSERT INTO @t FROM s",
      TOTAL
    };
    for (int day = 1; day <= 2; day++) {
      writeFeed(day, day);
      runNight(day, night);
    }
    writeFeed(1, 10);

    assertThat(readTotal(runNight(1, List.of("load"), night))).isEqualTo("[[13]]");
    assertThat(describeOutcomes(runNight(1, List.of("load"), night)))
        .allMatch(outcome -> outcome.endsWith("reused"));
  }

  @Test
  void repeatsAnOverwriteUnlessItsPartitionChanged() {
    String[] night = {CREATE, OVERWRITE, TOTAL};
    writeFeed(1, 1);
    runNight(1, night);
    runSql("INSERT INTO @t VALUES (100, 2)");
    writeFeed(1, 2);
    assertThat(readTotal(runNight(1, List.of(), night))).isEqualTo("[[103]]");

    runSql("INSERT INTO @t VALUES (1000, 1)");
    writeFeed(1, 3);
    assertThat(runNight(1, night)).contains("overwrite WRITE_ALREADY_COMMITTED");
    assertThat(describeOutcomes(runNight(1, List.of("overwrite"), night)))
        .contains("overwrite WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT sum(v) FROM @t")).isEqualTo("[[1103]]");
  }

  @Test
  void repeatsTheWritesOfARecreatedTable() {
    String[] night = {
      "create: CREATE TABLE @t AS FROM feed", "update: UPDATE @t SET v = v * 10", TOTAL
    };
    writeFeed(1, 1);
    runNight(1, night);
    writeFeed(1, 2);
    assertThat(readTotal(runNight(1, List.of(), night))).isEqualTo("[[30]]");

    runSql("INSERT INTO @t VALUES (100, 2)");
    writeFeed(1, 3);
    runNight(1, night);
    assertThat(runSql("SELECT sum(v) FROM @t")).isEqualTo("[[130]]");
  }

  @Test
  void loadsOnceThroughAStagingTable() {
    String[] night = {
      CREATE,
      "stage: CREATE TABLE @s (v INTEGER, day INTEGER)",
      "drop: DROP TABLE @s",
      "publish: INSERT INTO @t FROM @s",
      "fill: INSERT INTO @s FROM feed"
    };
    writeFeed(1, 1);
    runNight(1, night);

    assertThat(runNight(1, night))
        .containsExactlyInAnyOrder(
            "create reused", "stage executed", "fill executed", "publish reused", "drop executed");
    assertThat(runSql("FROM @t")).isEqualTo("[[1, 1]]");
  }

  @Test
  void checksModificationsOfTablesThatDoNotExistYet() {
    writeFeed(1, 1);
    RunRequest request =
        createRequest(
            null,
            Map.of("day", "1"),
            Stream.of(
                    CREATE,
                    OVERWRITE,
                    "alter: ALTER TABLE @t ADD w DATE",
                    "update: UPDATE @t SET w = current_date",
                    "wrong: UPDATE @t SET x = 1",
                    TOTAL)
                .map(this::qualifyNames)
                .toArray(String[]::new));

    assertThat(cluster.getService().checkRun(addExtraTables(request)))
        .filteredOn(check -> check.error() != null)
        .map(StatementCheck::name)
        .containsExactly("wrong");
    assertError("FROM @t", ErrorCode.TABLE_NOT_FOUND, "t");
  }

  @Test
  void keepsForeignRowsOfARewrittenTableWhenAnOverwriteRepeats() {
    String[] night = {CREATE, OVERWRITE};
    writeFeed(1, 1);
    runNight(1, night);
    runSql(
        "INSERT INTO @t VALUES (100, 1)",
        "CREATE OR REPLACE TABLE @t PARTITIONED BY (day) AS FROM @t");
    writeFeed(1, 2);

    assertThat(runNight(1, night)).contains("overwrite WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT sum(v) FROM @t")).isEqualTo("[[101]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM @t WHERE v IN (SELECT v FROM feed)",
        "INSERT OVERWRITE @t SELECT v FROM feed"
      })
  void keepsForeignRowsBeforeTheRerunOfARewrite(String write) {
    runSql("CREATE TABLE @t AS SELECT 100 AS v");
    String[] night = {
      "a: CREATE OR REPLACE TABLE @t AS FROM @t UNION ALL SELECT v FROM feed; " + write
    };
    List<String> names = List.of("a#1", "a");
    writeFeed(1, 1);
    runNight(1, night);
    writeFeed(1, 2);
    assertThat(describeOutcomes(runNight(1, names, night)))
        .containsExactly("a#1 executed", "a executed");
    runNight(2, "b: INSERT INTO @t VALUES (3), (77)");
    writeFeed(1, 3);

    assertThat(describeOutcomes(runNight(1, names, night)))
        .containsExactly("a#1 WRITE_ALREADY_COMMITTED", "a DEPENDENCY_FAILED");
    assertThat(runSql("SELECT DISTINCT v FROM @t WHERE v IN (3, 77) ORDER BY v"))
        .isEqualTo("[[3], [77]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FROM @t WHERE v NOT IN (SELECT v FROM feed) UNION ALL | UPDATE @t SET n = 7 | WRITE_ALREADY_COMMITTED
          FROM @t WHERE v NOT IN (SELECT v FROM feed) UNION ALL | CREATE OR REPLACE TABLE @t AS SELECT v, n + 7 AS n FROM @t | WRITE_ALREADY_COMMITTED
          FROM @t WHERE v NOT IN (SELECT v FROM feed) UNION ALL | SELECT 1 | executed
          FROM @t WHERE v > 9 UNION ALL | UPDATE @t SET n = 7 | WRITE_ALREADY_COMMITTED
          FROM @t WHERE v > 9 UNION ALL | CREATE OR REPLACE TABLE @t AS FROM @t UNION ALL SELECT 9, 7 | WRITE_ALREADY_COMMITTED
          FROM @t WHERE n <> 0 UNION ALL | CREATE OR REPLACE TABLE @t AS FROM @t WHERE n <> 7 UNION ALL SELECT 10, 7 | WRITE_ALREADY_COMMITTED
          FROM @t UNION | UPDATE @t SET n = 7 | WRITE_ALREADY_COMMITTED
          FROM @t UNION | INSERT INTO @t VALUES (1, 7), (1, 7) | WRITE_ALREADY_COMMITTED
          FROM @t UNION | CREATE OR REPLACE TABLE @t AS FROM @t UNION SELECT 1, 7 | WRITE_ALREADY_COMMITTED
          FROM @t UNION ALL | INSERT INTO @t VALUES (1, 7) | WRITE_ALREADY_COMMITTED
          """)
  void repeatsARewriteOnlyWithoutAForeignWrite(
      String copy, String foreignSql, String expectedOutcome) {
    runSql("CREATE TABLE @t (v INTEGER, n INTEGER)");
    String rewrite = "a: CREATE OR REPLACE TABLE @t AS " + copy + " SELECT v, 0 FROM feed";
    writeFeed(1, 1);
    runNight(1, rewrite);
    runNight(2, "b: " + foreignSql);
    String expectedRows = runSql("FROM @t WHERE n = 7");
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), rewrite)))
        .containsExactly("a " + expectedOutcome);
    assertThat(runSql("FROM @t WHERE n = 7")).isEqualTo(expectedRows);
  }

  @Test
  void repeatsAnOverwriteAfterTheRerunOfAPrecedingAppend() {
    runSql("CREATE TABLE @t (v INTEGER)");
    String[] script = {
      "a: INSERT INTO @t SELECT -v FROM feed", "b: INSERT OVERWRITE @t SELECT v FROM feed"
    };
    writeFeed(1, 1);
    runNight(1, script);
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), script)))
        .containsExactly("a executed", "b executed");
    assertThat(runSql("FROM @t ORDER BY v")).isEqualTo("[[1], [2]]");
  }

  @Test
  void keepsForeignRowsWhenACreationOrASkippedDropRepeats() {
    String rebuild =
        "a: CREATE OR REPLACE TABLE @t AS FROM feed; CREATE OR REPLACE TABLE @t AS FROM @t WHERE v > 0";
    String recreate = "DROP TABLE IF EXISTS @u; CREATE TABLE @u AS SELECT 1 AS v";
    writeFeed(1, 1);
    runNight(1, rebuild, "b: " + recreate);
    runSql("INSERT INTO @t VALUES (100, 1)", "INSERT INTO @u VALUES (100)");
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a#1"), rebuild, "b: -- edited\n" + recreate)))
        .containsExactly(
            "a#1 WRITE_ALREADY_COMMITTED", "a DEPENDENCY_FAILED", "b#1 reused", "b reused");
    assertThat(runSql("SELECT (SELECT sum(v) FROM @t), sum(v) FROM @u")).isEqualTo("[[101, 101]]");
  }

  @Test
  void checksTheThirdExecutionOfADynamicOverwriteAgainstTheFirst() {
    String[] night = {CREATE, "overwrite: INSERT OVERWRITE @t FROM feed"};
    writeFeed(1, 1);
    runNight(1, night);
    runSql("INSERT INTO @t VALUES (100, 2)");
    writeFeed(1, 2);
    assertThat(runNight(1, night)).contains("overwrite executed");
    writeFeed(2, 4);

    assertThat(runNight(1, night)).contains("overwrite WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT sum(v) FROM @t")).isEqualTo("[[103]]");
  }

  @Test
  void refusesADynamicOverwriteThatWouldKeepAPartitionOfItsEarlierExecution() throws IOException {
    String[] night = {CREATE, "overwrite: INSERT OVERWRITE @t FROM feed"};
    writeFeed(1, 1);
    writeFeed(2, 2);
    runNight(1, night);
    Files.delete(directory.resolve("data/feed/day=2/2.parquet"));

    assertThat(runNight(1, night)).contains("overwrite WRITE_ALREADY_COMMITTED");
    assertThat(describeOutcomes(runNight(1, List.of("overwrite"), night)))
        .contains("overwrite executed");
  }

  @Test
  void passesVersionsOnThroughASkippedCreation() {
    String creation = CREATE.replace("create: ", "") + "; ";
    String[] night = {
      "first: " + creation + "INSERT OVERWRITE @t PARTITION (day = 1) SELECT v FROM feed",
      "second: " + creation + "INSERT OVERWRITE @t PARTITION (day = 2) SELECT 10",
      "total: " + creation + "SELECT sum(v) FROM @t"
    };
    runSql(creation);
    writeFeed(1, 1);
    assertThat(readTotal(runNight(1, List.of(), night))).isEqualTo("[[11]]");
    writeFeed(1, 100);
    assertThat(readTotal(runNight(1, List.of(), night))).isEqualTo("[[111]]");
    runSql("INSERT INTO @t VALUES (1000, 3)");

    assertThat(readTotal(runNight(1, List.of("total"), night))).isEqualTo("[[111]]");
    assertThat(runNight(2, "a: FROM @t; DROP TABLE @t; FROM @t")).endsWith("a TABLE_NOT_FOUND");
  }

  @Test
  void comparesAnInputWhoseWriterIsNotSubmitted() {
    String stage = "stage: CREATE TABLE @s AS SELECT 1 AS v, 1 AS day";
    String append = "append: INSERT INTO @t FROM @s";
    runNight(1, List.of("append"), CREATE, stage, append);
    runNight(1, List.of("stage"), stage);

    assertThat(describeOutcomes(runNight(1, List.of("append"), append)))
        .containsExactly("append reused");
    runSql("INSERT INTO @s VALUES (2, 1)");
    assertThat(runNight(1, append)).containsExactly("append WRITE_ALREADY_COMMITTED");
  }

  private String readTotal(RunInfo run) {
    assertThat(run.statements()).map(StatementInfo::error).containsOnlyNulls();
    return awaitRows(run.statements().getLast().queryId());
  }
}
