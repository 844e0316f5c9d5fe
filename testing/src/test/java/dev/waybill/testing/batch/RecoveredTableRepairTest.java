package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.query.RunInfo;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs a log that has lost the creation of a table, which it keeps under another name. */
class RecoveredTableRepairTest extends RepairFixture {

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | events  | [[1], [2]] | CREATE TABLE IF NOT EXISTS events AS SELECT 1 AS v; INSERT INTO events SELECT 2
          false | events  | [[1], [2]] | CREATE TABLE IF NOT EXISTS events AS SELECT 1 AS v; INSERT INTO events SELECT 2
          true  | events  | [[10]]     | CREATE TABLE IF NOT EXISTS events AS SELECT 1 AS v; UPDATE events SET v = v * 10
          true  | history | [[0], [1]] | CREATE TABLE fresh AS FROM history UNION ALL SELECT 1; DROP TABLE history; ALTER TABLE fresh RENAME TO history
          """)
  void appliesEachWriteOfARecoveredTableOnce(
      boolean renamesTable, String tableName, String expectedRows, String script) {
    verifyRecoveredTables(
        script,
        recoveredName -> {
          if (renamesTable) {
            executeSql("DROP TABLE IF EXISTS " + tableName);
            executeSql("ALTER TABLE %s RENAME TO %s".formatted(recoveredName, tableName));
          }

          List<String> outcomes = repeatKeepingWrites("load: " + script);

          assertThat(readRows("FROM %s ORDER BY v".formatted(tableName)))
              .as("rows after %s", outcomes)
              .isEqualTo(expectedRows);
          assertThat(outcomes)
              .allMatch(outcome -> outcome.endsWith(renamesTable ? "reused" : "executed"));
        });
  }

  @Test
  void repeatsTheWritesOfADroppedRecoveredTable() {
    String script =
        "CREATE TABLE IF NOT EXISTS events AS SELECT 1 AS v; INSERT INTO events SELECT 2";
    verifyRecoveredTables(
        script,
        recoveredName -> {
          executeSql("DROP TABLE " + recoveredName);

          assertThat(repeatKeepingWrites("load: " + script))
              .allMatch(outcome -> outcome.endsWith("executed"));
          assertThat(readRows("FROM events ORDER BY v")).isEqualTo("[[1], [2]]");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToKeepARecoveredTableThatWasNotRenamed(boolean dropsTable) {
    String script =
        "CREATE TABLE fresh AS SELECT 1 AS v; ALTER TABLE history RENAME TO rotated; ALTER TABLE fresh RENAME TO history";
    verifyRecoveredTables(
        script,
        recoveredName -> {
          if (dropsTable) {
            executeSql("DROP TABLE " + recoveredName);
          }

          assertThat(repeatKeepingWrites("load: " + script))
              .map(outcome -> outcome.substring(outcome.indexOf(' ') + 1))
              .startsWith("COMMIT_STATE_UNKNOWN")
              .endsWith("DEPENDENCY_FAILED");
          assertThat(readRows("FROM history")).isEqualTo("[[0]]");
        });
  }

  @Test
  void recoversTheLatestVersionOfIcebergFormat1() {
    verifyRecoveredTables(
        "CREATE TABLE t WITH ('format-version' = 1) AS SELECT 1 AS v"
            + "; INSERT INTO t SELECT 1".repeat(7),
        recoveredName ->
            assertThat(readRows("SELECT count(*) FROM " + recoveredName)).isEqualTo("[[8]]"));
  }

  /** Runs {@code script}, loses its outcomes, and passes the name of the recovered table. */
  private void verifyRecoveredTables(String script, Consumer<String> check) {
    RunInfo run = runForDay("monday", 1, "load: " + script);
    stopAndRecordLog();
    verifyRepairs(
        selectCommits(run.statements()),
        _ ->
            check.accept(
                service.listTables().stream()
                    .map(table -> table.name())
                    .filter(name -> name.contains("_recovered_"))
                    .findAny()
                    .orElseThrow()));
  }
}
