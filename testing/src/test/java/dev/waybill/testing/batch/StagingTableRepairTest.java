package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.state.RecoveredTables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs a log that has lost the creation of a table that later statements of its run use. */
class StagingTableRepairTest extends RepairFixture {

  @Test
  void recoversTheTableOfALostCreationWhoseSourceIsDeleted() {
    QueryId sourceId = executeSql("CREATE TABLE t AS SELECT 7 AS v");
    RunInfo run = runForDay("monday", 1, "load: CREATE TABLE fresh AS FROM t");
    executeSql("DROP TABLE t");
    stopAndRecordLog();
    assertThat(directory.resolve("store/results/" + sourceId + "/metadata")).doesNotExist();

    verifyRepairs(
        selectCommits(run.statements()),
        _ -> assertThat(readTables("fresh_recovered_")).containsExactly("[[7]]"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE IF EXISTS events; CREATE TABLE events AS SELECT 1 AS v",
        "CREATE TABLE IF NOT EXISTS events (v INTEGER); INSERT INTO events SELECT 1; CREATE OR REPLACE TABLE events AS SELECT DISTINCT v FROM events"
      })
  void repeatsNoWriteThatPrecedesARecoveredTable(String script) {
    RunInfo run = runForDay("monday", 1, "load: FROM feed; " + script);
    stopAndRecordLog();
    String recoveredName =
        RecoveredTables.deriveRecoveredName("events", run.statements().getLast().queryId().value());

    verifyRepairs(
        selectRunTails(run),
        _ -> {
          executeSql("ALTER TABLE %s RENAME TO events".formatted(recoveredName));

          assertThat(runKeepingWrites("monday", "load: FROM feed; " + script).state())
              .isEqualTo(QueryState.SUCCEEDED);
          assertThat(readRows("FROM events")).isEqualTo("[[1]]");
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE staging AS FROM feed                                      | 2
          CREATE TABLE staging (v INTEGER); INSERT INTO staging SELECT v FROM feed | 3
          """)
  void recreatesALostStagingTableForItsLostReader(String staging, int lostCount) {
    String script =
        "load: %s; MERGE INTO history USING staging ON history.v = staging.v WHEN NOT MATCHED THEN INSERT VALUES (staging.v); DROP TABLE staging"
            .formatted(staging);
    RunInfo run = runForDay("monday", 1, script);
    stopAndRecordLog();

    verifyRepairs(
        selectCommits(run.statements().subList(0, lostCount)),
        _ -> {
          assertThat(repeatKeepingWrites(script)).allMatch(outcome -> outcome.endsWith("executed"));
          assertThat(readRows("FROM history ORDER BY v")).isEqualTo("[[0], [1]]");
          assertThat(service.listTables()).noneMatch(table -> table.name().equals("staging"));
        });
  }

  /** Without the archived run, only its directory shows that the CREATE has started. */
  @Test
  void recreatesARecoveredTemporaryTable() {
    String script =
        "load: FROM feed; CREATE TEMP TABLE staging AS SELECT v FROM feed; INSERT INTO history FROM staging";
    RunInfo run = runForDay("monday", 1, script);
    stopAndRecordLog();
    openStore().deleteObject("runs/" + run.submissionId());

    verifyRepairs(
        selectRunTails(run),
        _ -> {
          assertThat(repeatKeepingWrites(script)).allMatch(outcome -> outcome.endsWith("executed"));
          assertThat(readRows("FROM history ORDER BY v")).isEqualTo("[[0], [1]]");
        });
  }

  @Test
  void readsNoStagingTableOfAnotherRunForALostOne() {
    String staging = "stage: CREATE OR REPLACE TABLE staging AS SELECT CAST(:day AS INTEGER) AS v";
    String load = "load: INSERT INTO history FROM staging";
    RunInfo run = runForDay("monday", 1, staging, load);
    runForDay("tuesday", 2, staging);
    stopAndRecordLog();

    verifyRepairs(
        selectCommits(run.statements()),
        _ -> {
          assertThat(repeatKeepingWrites(staging, load))
              .containsExactly("stage reused", "load TABLE_NOT_FOUND");
          assertThat(readRows("FROM history")).isEqualTo("[[0]]");
        });
  }
}
