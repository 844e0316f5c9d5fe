package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.log.SalvagedLog;
import dev.waybill.coordinator.query.InputIdentity;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.record.LogRecord;
import dev.waybill.coordinator.record.QuerySummary;
import dev.waybill.coordinator.record.StateSnapshot;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.ExpectedFailure;
import dev.waybill.testing.TestRuns;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Repeats run ids whose records lack what later log formats store. */
class EarlierRunIdTest extends WriteFixture {
  private static final String DELETION =
      "a: DELETE FROM t WHERE v IN (SELECT v FROM feed WHERE day = 1)";

  @Test
  void repeatsNoJoinWhoseTargetNowSkipsFewerFiles() {
    runSql("CREATE TABLE t AS SELECT 1 AS v");
    writeFeed(1, 1);
    writeFeed(1, 50);
    String script = DELETION + "; INSERT INTO t SELECT v FROM feed WHERE day = 1";
    runNight(1, script);
    convertSummariesToVersion3();
    writeFeed(2, 7);

    assertThat(describeOutcomes(runNight(1, List.of("a#1", "--keep-writes"), script)))
        .containsExactly("a#1 reused", "a reused");
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1], [50]]");
  }

  @Test
  void repeatsNoJoinWhoseInputHasNoChangeTimes() {
    runSql(
        "CREATE TABLE t AS SELECT 1 AS v",
        "CREATE TABLE events AS SELECT 1 AS v, 1 AS day",
        "INSERT INTO events VALUES (50, 1)");
    String script =
        (DELETION + "; INSERT INTO t SELECT v FROM feed WHERE day = 1").replace("feed", "events");
    runNight(1, script);
    convertSummariesToVersion3();
    runSql("INSERT INTO events VALUES (7, 2)");

    assertThat(describeOutcomes(runNight(1, List.of("a#1", "--keep-writes"), script)))
        .containsExactly("a#1 reused", "a reused");
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1], [50]]");
  }

  @Test
  void reportsALateFileThatTheBoundsOfTheTargetSkip() {
    runSql("CREATE TABLE t AS SELECT * FROM (VALUES (0), (1), (2)) r(v)");
    writeFeed(1, 1);
    runNight(1, DELETION);
    convertSummariesToVersion3();
    assertThat(runNight(1, DELETION)).containsExactly("a reused");
    writeFeed(1, 50);

    assertThat(runNight(1, DELETION)).containsExactly("a WRITE_ALREADY_COMMITTED");
    writeFeed(1, 2);
    assertThat(describeOutcomes(runNight(1, List.of("a"), DELETION))).containsExactly("a executed");
    assertThat(runSql("FROM t")).isEqualTo("[[0]]");
  }

  @Test
  void refusesTheRerunOfAnUneditedAppendOfVersion1() {
    copyVersion1Store();
    startCluster();
    appendNight("3");
    String expectedRows = runSql("FROM history ORDER BY ALL");

    assertThat(appendNight("1", "append")).isEqualTo("append WRITE_ALREADY_COMMITTED");
    assertThat(appendNight("1")).isEqualTo("append reused");
    assertThat(runSql("FROM history ORDER BY ALL")).isEqualTo(expectedRows);
  }

  @Test
  void repeatsNoSkippedDropOfVersion1AfterItsQueryIsDeleted() {
    String drop = "a: DROP TABLE IF EXISTS t";
    QueryId queryId = runNight(1, List.of(), drop).statements().getFirst().queryId();
    stopCluster();
    editSummariesAndStart(summary ->
        summary
            .getSubmissionBuilder()
            .clearPrincipal()
            .clearIsWrite()
            .clearWrite()
            .clearStatementDigest()
            .clearRunOwnerId());
    cluster.getService().deleteQuery(queryId);
    runSql("CREATE TABLE t AS SELECT 1 AS v");

    assertThat(runNight(1, drop)).containsExactly("a reused");
    assertThat(runSql("FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void repeatsNoAppendThatExpiredInVersion1() {
    copyVersion1Store();
    editSummariesAndStart(summary -> {
      Submission submission = summary.getSubmission();
      if (submission.getRunKey().equals("night-1/append")) {
        summary
            .clear()
            .setIsDeleted(true)
            .getSubmissionBuilder()
            .setQueryId(submission.getQueryId());
      }
    });
    appendNight("3");

    ExpectedFailure.verifyOutcome(appendNight("1"), "append reused", "append executed");
  }

  @Test
  void repeatsNoAppendOfVersion3AfterTheCompactionOfItsInput() {
    runSql(
        "CREATE TABLE s AS SELECT 1 AS v",
        "INSERT INTO s VALUES (2)",
        "CREATE TABLE t (v INTEGER)");
    String append = "a: INSERT INTO t FROM s";
    runNight(1, append);
    convertSummariesToVersion3();
    runSql("OPTIMIZE s");

    assertThat(describeOutcomes(runNight(1, List.of("a"), append)))
        .containsExactly("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT count(*) FROM t")).isEqualTo("[[2]]");
  }

  private void copyVersion1Store() {
    stopCluster();
    directory = directory.resolve("version-1");
    ObjectStore fixture =
        ObjectStores.open(
            Path.of("src/test/resources/stores/version-1-runs").toAbsolutePath().toString());
    for (ObjectInfo object : fixture.listObjects("")) {
      openStore().putObject(object.key(), fixture.readObject(object.key()).orElseThrow());
    }
  }

  private String appendNight(String night, String... rerunNames) {
    RunRequest request =
        TestRuns.createRequest(
                "night-" + night,
                Map.of("night", night),
                "append: CREATE OR REPLACE TABLE history AS SELECT * FROM history UNION ALL SELECT CAST(:night AS INTEGER)")
            .withRepetition(new RunRequest.Repetition(false, List.of(rerunNames)));
    return describeOutcomes(TestRuns.executeRun(cluster.getService(), request)).getFirst();
  }

  private void convertSummariesToVersion3() {
    stopCluster();
    editSummariesAndStart(summary -> {
      summary.getSubmissionBuilder().clearRunOwnerId().clearOrderKey().clearRerunKey();
      Map.copyOf(summary.getContentIdsByInputMap())
          .forEach((name, id) ->
              summary.putContentIdsByInput(name, InputIdentity.parseText(id).selectionId()));
    });
  }

  private ObjectStore openStore() {
    return ObjectStores.open(directory.resolve("store").toString());
  }

  private void editSummariesAndStart(Consumer<QuerySummary.Builder> editor) {
    ObjectStore store = openStore();
    StateSnapshot.Builder state =
        DurableState.replayLog(FencedLog.recoverLog(store)).createSnapshot().toBuilder();
    for (LogRecord.Builder record : state.getRecordsBuilderList()) {
      if (record.hasQueryFinished()) {
        editor.accept(record.getQueryFinishedBuilder());
      }
    }
    new SalvagedLog(store).replaceState(state.build().toByteArray());
    startCluster();
  }
}
