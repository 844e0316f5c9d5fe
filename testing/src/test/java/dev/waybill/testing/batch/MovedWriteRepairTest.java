package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs a log that has lost the commit of a write whose source table has changed. */
class MovedWriteRepairTest extends RepairFixture {

  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE TABLE inbox (v INTEGER)", "DROP TABLE inbox"})
  void keepsALostInsertionWhoseSourceIsGone(String removal) {
    String script = "load: INSERT INTO history FROM inbox; " + removal;
    executeSql("CREATE TABLE inbox AS SELECT 42 AS v");
    RunInfo run = runForDay("monday", 1, script);
    stopAndRecordLog();

    verifyRepairs(
        selectCommits(run.statements().subList(0, 1)),
        _ -> {
          assertThat(readRows("FROM history ORDER BY v")).isEqualTo("[[0], [42]]");
          assertThat(runKeepingWrites("monday", script).state()).isEqualTo(QueryState.SUCCEEDED);
          assertThat(countHistoryRows()).isEqualTo(2L);
        });
  }

  @ParameterizedTest
  @CsvSource({"TABLE, DROP TABLE staging", "TEMP TABLE, SELECT 1"})
  void restoresNoModificationThatHidesTheInputOfALostWrite(String stagingKind, String lastSql) {
    String script =
        "load: FROM feed; CREATE %s staging AS FROM inbox; UPDATE inbox SET v = -1 WHERE v IN (FROM closed); INSERT INTO history FROM staging; %s"
            .formatted(stagingKind, lastSql);
    executeSql("CREATE TABLE inbox AS SELECT 42 AS v");
    executeSql("CREATE TABLE closed AS SELECT 42 AS v");
    RunInfo run = runForDay("monday", 1, script);
    executeSql("INSERT INTO closed VALUES (77)");
    stopAndRecordLog();

    verifyRepairs(
        selectRunTails(run),
        _ -> {
          assertThat(runKeepingWrites("monday", script).state()).isEqualTo(QueryState.SUCCEEDED);
          assertThat(readRows("FROM history UNION ALL FROM inbox ORDER BY v"))
              .isEqualTo("[[-1], [0], [42]]");
        });
  }

  @Test
  void keepsMovedRowsIfAnotherLostWriteReadsTheEarlierVersion() {
    String script =
        "load: INSERT INTO copied FROM history; INSERT INTO history FROM inbox; DROP TABLE inbox";
    executeSql("CREATE TABLE inbox AS SELECT 42 AS v");
    executeSql("CREATE TABLE copied (v INTEGER)");
    RunInfo run = runForDay("monday", 1, script);
    stopAndRecordLog();

    verifyRepairs(
        selectCommits(run.statements().subList(0, 2)),
        _ -> {
          assertThat(runKeepingWrites("monday", script).state()).isEqualTo(QueryState.SUCCEEDED);
          assertThat(readRows("FROM history ORDER BY v")).isEqualTo("[[0], [42]]");
          assertThat(readRows("FROM copied")).isEqualTo("[[0]]");
        });
  }

  @Test
  void keepsMovedRowsIfAnEarlierAttemptLeftMetadata() {
    String script = "load: INSERT INTO history FROM inbox; DROP TABLE inbox";
    QueryId tableId = service.listQueries().getFirst().queryId();
    executeSql("CREATE TABLE inbox AS SELECT 42 AS v");
    RunInfo run = runForDay("monday", 1, script);
    stopAndRecordLog();
    ObjectStore store = openStore();
    for (ObjectInfo object : store.listObjects("results/" + tableId + "/metadata")) {
      String json =
          new String(store.readObject(object.key()).orElseThrow(), StandardCharsets.UTF_8);
      if (object.key().endsWith("metadata.json") && json.contains("monday/load")) {
        String snapshotId = json.replaceFirst(".*\"current-snapshot-id\":(\\d+).*", "$1");
        store.putObject(
            object.key().replace(".metadata", "-attempt.metadata"),
            json.replace(snapshotId, "7").getBytes(StandardCharsets.UTF_8));
      }
    }

    verifyRepairs(
        selectCommits(run.statements().subList(0, 1)),
        _ -> assertThat(readRows("FROM history ORDER BY v")).isEqualTo("[[0], [42]]"));
  }
}
