package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repetitions whose statements cannot be decided one by one. */
class RepetitionDecisionTest extends WriteFixture {
  private static final String PARTITIONED =
      "CREATE TABLE t (v BIGINT, p INTEGER) PARTITIONED BY (p)";
  private static final String MERGE =
      "a: MERGE INTO t USING feed ON t.v = feed.v WHEN MATCHED THEN UPDATE SET p = day WHEN NOT MATCHED THEN INSERT VALUES (feed.v, day)";

  @Test
  void reusesAnAppendAfterAnotherFileRebuiltItsTable() {
    runSql("CREATE TABLE t AS SELECT 1 AS v");
    String append = "append: INSERT INTO t VALUES (2)";
    runNight(1, append, "sort: CREATE TABLE s AS FROM t; DROP TABLE t; ALTER TABLE s RENAME TO t");

    assertThat(runNight(1, append)).containsExactly("append reused");
    assertThat(runSql("SELECT sum(v) FROM t")).isEqualTo("[[3]]");
  }

  @Test
  void repeatsAnAppendAloneAfterItsCreationRanAlone() {
    String creation = "create: CREATE TABLE t AS SELECT v FROM feed";
    String append = "append: INSERT INTO t VALUES (100)";
    writeFeed(1, 1);
    runNight(1, creation, append);
    writeFeed(1, 2);
    runNight(1, creation);

    assertThat(runNight(1, append)).containsExactly("append executed");
    assertThat(runNight(1, append)).containsExactly("append reused");
    assertThat(runSql("SELECT sum(v) FROM t")).isEqualTo("[[103]]");
  }

  @Test
  void comparesAgainAfterATransientError() throws IOException {
    writeFeed(1, 1);
    Path link = directory.resolve("data/feed/day=1");
    Path mount = Files.move(link, directory.resolve("mount"));
    Files.createSymbolicLink(link, mount);
    runSql("CREATE TABLE t (v INTEGER)");
    String append = "append: INSERT INTO t SELECT v FROM feed";
    runNight(1, List.of("append"), append);
    Path unmounted = Files.move(mount, directory.resolve("unmounted"));

    RunInfo retry =
        cluster
            .getService()
            .submitRun(
                addExtraTables(
                        TestRuns.createRequest("night-1", append, "probe: SELECT 1; FROM feed"))
                    .withRepetition(new RunRequest.Repetition(false, List.of("append"))));
    cluster.getService().awaitRun(retry.submissionId(), OptionalInt.of(1), Duration.ofSeconds(5));
    Files.move(unmounted, mount);

    assertThat(describeOutcomes(TestRuns.awaitRun(cluster.getService(), retry)))
        .startsWith("append reused");
  }

  @Test
  void refusesAnOverwriteWhoseReaderWouldSeeALaterWrite() {
    runSql(PARTITIONED);
    String script =
        """
        a: INSERT OVERWRITE t PARTITION (p = 1) SELECT v FROM feed;
        CREATE TEMPORARY TABLE total AS SELECT sum(v) AS v FROM t;
        INSERT OVERWRITE t PARTITION (p = 2) FROM total
        """;
    writeFeed(1, 10);
    runNight(1, script);
    writeFeed(1, 1);

    assertThat(runNight(1, script)).contains("a#2 WRITE_ALREADY_COMMITTED");
    assertThat(runSql("FROM t ORDER BY p")).isEqualTo("[[10, 1], [10, 2]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT v + %d FROM staging", "VALUES (%d)"})
  void refusesAnEditedOverwriteBeforeAConnectedWriteRepeats(String query) {
    runSql("CREATE TABLE t (v BIGINT)");
    String creation = "a: CREATE TABLE staging AS SELECT v FROM feed; INSERT OVERWRITE t ";
    writeFeed(1, 1);
    runNight(1, creation + query.formatted(10));
    runSql("INSERT INTO t VALUES (100)");
    writeFeed(1, 2);

    assertThat(describeOutcomes(runNight(1, List.of("a"), creation + query.formatted(20))))
        .containsExactly("a#1 DEPENDENCY_FAILED", "a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("FROM staging")).isEqualTo("[[1]]");
  }

  @Test
  void refusesAnOverwriteOfANewColumnBeforeAConnectedWriteRepeats() {
    runSql("CREATE TABLE t (v BIGINT)");
    runNight(
        1, "a: CREATE TABLE staging AS SELECT 1 AS v; INSERT OVERWRITE t SELECT v FROM staging");
    runSql("INSERT INTO t VALUES (100)");
    String edited =
        "a: CREATE TABLE staging AS SELECT 2 AS w; INSERT OVERWRITE t SELECT w FROM staging";

    assertThat(describeOutcomes(runNight(1, List.of("a"), edited)))
        .endsWith("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("FROM staging")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MERGE + "|b: DELETE FROM t WHERE v = 1",
        "a: INSERT OVERWRITE t FROM feed|b: CREATE OR REPLACE TABLE t AS FROM t WHERE v <> 1",
        "a: DELETE FROM t WHERE p = 1|b: INSERT INTO t VALUES (1, 1)"
      })
  void reportsTheTableOfAnUnnamedWriteAfterARepeatedModification(String files) {
    runSql(PARTITIONED);
    writeFeed(1, 1);
    String[] script = files.replace("b: ", "b: -- depends_on: a\n").split("\\|", -1);
    runNight(1, script);
    writeFeed(1, 2);

    assertThat(runNight(1, List.of("a"), script).statements().getLast().changedInputs())
        .containsExactly("t");
  }

  @Test
  void rerunsADeletionByADroppedStagingTableAfterAnotherDeletion() {
    runSql("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2), (3)) r(v)");
    String script =
        "a: DELETE FROM t WHERE v % 10 = 0; CREATE TABLE s AS FROM feed; DELETE FROM t WHERE v IN (SELECT v FROM s); DROP TABLE s";
    writeFeed(1, 1);
    runNight(1, script);
    writeFeed(1, 2);

    runNight(1, List.of("a#3"), script);

    assertThat(runSql("FROM t")).isEqualTo("[[3]]");
  }

  @Test
  void repeatsACreationWhoseCompactedInputHasANewColumn() {
    runSql("CREATE TABLE s AS SELECT 1 AS v", "INSERT INTO s VALUES (2)");
    String creation = "a: CREATE TABLE t AS FROM s";
    runNight(1, creation);
    runSql("ALTER TABLE s ADD COLUMN w INTEGER", "OPTIMIZE s");

    runNight(1, creation);

    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1, null], [2, null]]");
  }

  @Test
  void refusesAnOverwriteBeforeADeletionUnlessAnOptionDecides() {
    runSql(PARTITIONED);
    String[] night = {
      "load: INSERT OVERWRITE t PARTITION (p = 1) SELECT v FROM feed",
      "clean: DELETE FROM t WHERE v < 0",
      "total: SELECT sum(v) FROM t"
    };
    writeFeed(1, 5);
    runNight(1, night);
    writeFeed(1, 7);
    writeFeed(1, -999);

    assertThat(runNight(1, night)).startsWith("load WRITE_ALREADY_COMMITTED");
    assertThat(readLastResult(List.of("load", "clean"), night)).isEqualTo("[[12]]");
    assertThat(describeOutcomes(runNight(1, List.of("load", "clean"), night)))
        .startsWith("load reused", "clean reused");
  }

  @Test
  void publishesLateDataBeforeMaintenance() {
    runSql(PARTITIONED);
    String script =
        """
        a: INSERT OVERWRITE t PARTITION (p = 1) SELECT v FROM feed;
        CREATE TABLE total AS SELECT sum(v) AS v FROM t; OPTIMIZE t; VACUUM t; FROM total
        """;
    writeFeed(1, 10);
    runNight(1, script);
    writeFeed(1, 1);

    assertThat(readLastResult(List.of(), script)).isEqualTo("[[11]]");
  }

  @Test
  void repeatsARewriteAndItsReadersAfterTheRerunOfItsCreation() {
    String[] night = {
      "a: CREATE OR REPLACE TABLE t AS SELECT v FROM feed; INSERT INTO t VALUES (100); CREATE OR REPLACE TABLE t AS FROM t WHERE v > 1",
      "total: SELECT sum(v) FROM t"
    };
    writeFeed(1, 1);
    runNight(1, night);
    writeFeed(1, 2);

    assertThat(readLastResult(List.of("a#1"), night)).isEqualTo("[[102]]");
    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("reused"));
  }

  @Test
  void comparesTheOtherInputsBesideADroppedTable() {
    runSql("CREATE TABLE s AS SELECT 1 AS day", "CREATE TABLE t (v INTEGER)");
    String[] night = {
      "query: SELECT sum(v) FROM feed JOIN s USING (day)",
      "insert: INSERT INTO t SELECT v FROM feed JOIN s USING (day)",
      "drop: DROP TABLE s"
    };
    writeFeed(1, 1);
    runNight(1, night);
    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("reused"));
    writeFeed(1, 2);

    assertThat(runNight(1, night))
        .startsWith("query TABLE_NOT_FOUND", "insert WRITE_ALREADY_COMMITTED");
    assertThat(runNight(1, List.of("--keep-writes"), night).statements())
        .map(StatementInfo::changedInputs)
        .containsExactly(List.of("feed"), List.of("feed"), List.of());
  }

  @Test
  void retriesUnchangedScripts() {
    runSql(
        "CREATE TABLE t AS SELECT 1 AS v",
        "CREATE TABLE inbox.a AS SELECT 1 AS v",
        "CREATE TABLE u (v INTEGER)");
    String[] night = {
      "stage: CREATE TABLE s (v INTEGER); INSERT INTO s SELECT max(v) + 1 FROM t; INSERT INTO t FROM s; DROP TABLE s",
      "consume: FROM inbox.a; DROP SCHEMA inbox CASCADE",
      "widen: INSERT INTO u FROM t; ALTER TABLE u ADD w INTEGER",
      "publish: CREATE TABLE n (v INTEGER); INSERT INTO n SELECT v FROM feed WHERE day = 1; ALTER TABLE n RENAME TO p"
    };
    writeFeed(1, 1);
    RunInfo first = runNight(1, List.of(), night);
    first.statements().stream()
        .filter(statement -> statement.name().equals("widen#1"))
        .forEach(statement -> cluster.getService().deleteQuery(statement.queryId()));
    writeFeed(2, 2);

    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("reused"));
    assertError("FROM s", ErrorCode.TABLE_NOT_FOUND, "s");
  }

  @Test
  void reportsLateDataOfACreationThatAnotherRunHasModified() {
    String creation = "a: CREATE TABLE t AS SELECT v FROM feed WHERE day = 1";
    writeFeed(1, 1);
    runNight(1, creation);
    runSql("INSERT INTO t VALUES (100)");
    writeFeed(2, 2);
    assertThat(runNight(1, creation)).containsExactly("a reused");
    writeFeed(1, 3);

    assertThat(runNight(1, creation)).containsExactly("a WRITE_ALREADY_COMMITTED");
  }

  @Test
  void readsNoTableAfterItsSchemaIsDropped() {
    runSql("CREATE TABLE s.a AS SELECT 1 AS v");

    assertThat(runNight(1, "a: DROP SCHEMA s CASCADE; FROM s.a")).endsWith("a TABLE_NOT_FOUND");
  }

  @Test
  void ordersAReaderByTheViewDefinitionThatItReads() {
    runSql(
        "CREATE TABLE t AS SELECT 1 AS v",
        "CREATE VIEW a AS FROM t",
        "CREATE VIEW b AS FROM t",
        "CREATE VIEW c AS FROM t");
    String[] night = {
      "renamed: ALTER VIEW a RENAME TO a2; FROM a2",
      "replaced: FROM b; CREATE OR REPLACE VIEW b AS SELECT 0 AS v",
      "earlier: FROM c",
      "later: -- depends_on: earlier\nCREATE OR REPLACE VIEW c AS SELECT 0 AS v",
      "build: CREATE OR REPLACE TABLE t AS SELECT v FROM feed"
    };
    writeFeed(1, 2);

    assertThat(runNight(1, List.of(), night).statements())
        .filteredOn(statement -> statement.dependencies().contains("build"))
        .map(statement -> statement.name() + awaitRows(statement.queryId()))
        .containsExactly("renamed[[2]]", "replaced#1[[2]]", "earlier[[2]]");
    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("reused"));
    writeFeed(1, 3);
    assertThat(runNight(1, night))
        .doesNotContain("renamed reused", "replaced#1 reused", "earlier reused");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void ignoresFilesThatOnlyTheBoundsOfTheTargetHadSkipped(int initialRowCount) {
    runSql(
        "CREATE TABLE t AS SELECT i::INTEGER AS v FROM range(%d) r(i)".formatted(initialRowCount));
    String script =
        "a: DELETE FROM t WHERE v IN (SELECT v FROM feed WHERE day = 1); INSERT INTO t SELECT v FROM feed WHERE day = 1";
    writeFeed(1, 1);
    writeFeed(1, 50);
    runNight(1, List.of("a#1"), script);
    writeFeed(2, 7);

    assertThat(describeOutcomes(runNight(1, List.of("a#1"), script)))
        .containsExactly("a#1 reused", "a reused");
  }

  @Test
  void refusesAnOverwriteBeforeATruncationThatHadRemovedNothing() {
    runSql(PARTITIONED);
    String script =
        "a: INSERT OVERWRITE t PARTITION (p = :day) SELECT v FROM feed WHERE v > 1; TRUNCATE t PARTITION (p = 1)";
    writeFeed(1, 1);
    runNight(1, script);
    runNight(2, script);
    writeFeed(1, 2);

    assertThat(runNight(1, script)).startsWith("a#1 WRITE_ALREADY_COMMITTED");
    assertThat(runNight(2, script)).containsExactly("a#1 executed", "a reused");
  }

  @Test
  void keepsTheSnapshotThatAWaitingStatementNames() {
    runSql("CREATE TABLE t (v INTEGER)");
    String snapshotId = runSql("INSERT INTO t VALUES (1)").replaceAll(".* |]", "");
    runSql("INSERT OVERWRITE t VALUES (2)");

    assertThat(
            readLastResult(
                List.of(), "a: VACUUM t RETAIN 0 HOURS; FROM t AT (VERSION => " + snapshotId + ")"))
        .isEqualTo("[[1]]");
  }

  @Test
  void noticesALateFileThatTheBoundsOfTheTargetSkip() {
    runSql("CREATE TABLE t AS SELECT 1 AS v");
    String script =
        "a: DELETE FROM t WHERE v IN (SELECT v FROM feed); INSERT INTO t SELECT v FROM feed; FROM t ORDER BY v";
    writeFeed(1, 1);
    runNight(1, script);
    writeFeed(1, 50);

    assertThat(readLastResult(List.of("a#1", "a#2"), script)).isEqualTo("[[1], [50]]");
  }

  @Test
  void refusesAnUndoneDeletionAfterALaterWriteHasRepeated() {
    String[] night = {
      "create: CREATE OR REPLACE TABLE t AS SELECT v FROM feed",
      "delete: DELETE FROM t WHERE v = 100",
      "insert: INSERT INTO t VALUES (100)"
    };
    writeFeed(1, 1);
    runNight(1, night);
    writeFeed(1, 2);
    runNight(1, night[0], night[2]);

    assertThat(runNight(1, night)).contains("delete WRITE_ALREADY_COMMITTED");
    assertThat(describeOutcomes(runNight(1, List.of("create"), night)))
        .allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(runSql("SELECT sum(v) FROM t")).isEqualTo("[[103]]");
  }

  @Test
  void keepsTheOrderOfAFileThatModifiesATableBeforeItsCreation() {
    runSql("CREATE TABLE t (v INTEGER)");

    assertThat(
            readLastResult(
                List.of(),
                "a: INSERT INTO t VALUES (1); CREATE TABLE IF NOT EXISTS t (v INTEGER)",
                "b: UPDATE t SET v = v + 1; FROM t"))
        .isEqualTo("[[2]]");
  }

  /** Behind a query that executes again, the reader is resolved while the writer is running. */
  @ParameterizedTest
  @ValueSource(strings = {"", "SELECT count(v) FROM feed; "})
  void reusesNoReaderOfASwappedViewWhoseTableChanges(String precedingQuery) {
    runSql(
        "CREATE TABLE t AS SELECT 0 AS v",
        "CREATE VIEW a AS SELECT 0 AS v",
        "CREATE VIEW b AS FROM t");
    String[] night = {
      "build: CREATE OR REPLACE TABLE t AS SELECT v FROM feed WHERE (SELECT max(md5(i::VARCHAR)) FROM range(1000000) r(i)) <> ''",
      "swap: ALTER VIEW a RENAME TO x; ALTER VIEW b RENAME TO a; ALTER VIEW x RENAME TO b; %sSELECT sum(v) FROM a"
          .formatted(precedingQuery)
    };
    writeFeed(1, 1);
    assertThat(readLastResult(List.of(), night)).isEqualTo("[[1]]");
    writeFeed(1, 2);

    assertThat(runNight(1, night)).doesNotContain("swap reused");
    assertThat(readLastResult(List.of(), night)).isEqualTo("[[3]]");
  }

  private String readLastResult(List<String> options, String... statements) {
    RunInfo run = runNight(1, options, statements);
    assertThat(run.statements()).map(StatementInfo::error).containsOnlyNulls();
    return awaitRows(run.statements().getLast().queryId());
  }
}
