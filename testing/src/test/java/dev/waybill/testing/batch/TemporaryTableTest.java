package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestRuns;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tables and views that are private to a run. */
class TemporaryTableTest extends RunFixture {
  private static final String STAGE =
      "stage: CREATE OR REPLACE TEMPORARY TABLE staging AS SELECT v FROM feed WHERE day = :day";
  private static final String PUBLISH = "publish: INSERT INTO history FROM temp.staging";

  @Test
  void resumesANightAfterTheNextOneUsedTheSameName() {
    writeValue("feed/day=2/a", 20);
    runForDay("monday", 1, STAGE, PUBLISH + " WHERE typo");
    runForDay("tuesday", 2, STAGE, PUBLISH);
    cluster.close();
    startCoordinator();
    addWorker();

    RunInfo resumed =
        runForDay("monday", 1, STAGE, PUBLISH, "total: SELECT sum(v)::BIGINT FROM history");

    assertThat(TestRuns.describeOutcomes(resumed))
        .containsExactly("stage reused", "publish executed", "total executed");
    assertThat(readValue(resumed, "total")).isEqualTo(21L);
    assertThat(resumed.parameters()).isEqualTo(Map.of("day", "1"));
    assertThat(readValue(runForDay("tuesday", 2, "later: FROM staging"), "later")).isEqualTo(20L);
    assertThat(TestRuns.describeOutcomes(runForDay("wednesday", 3, "other: FROM staging")))
        .containsExactly("other TABLE_NOT_FOUND");
    assertThat(service.listTables()).map(TableInfo::name).containsExactly("feed", "history");
  }

  @Test
  void hidesAPermanentTableAndEndsWithASubmissionWithoutARunId() {
    RunInfo run =
        runForDay(
            null,
            1,
            "report: SELECT sum(doubled)::BIGINT FROM totals",
            "view: CREATE TEMP VIEW totals AS SELECT 2 * history.v AS doubled FROM history",
            "copy: CREATE TEMP TABLE history AS SELECT v + 1 AS v FROM history",
            "insert: INSERT INTO history VALUES (5)",
            "update: UPDATE history SET v = history.v + 1 WHERE v = 5",
            "permanent: SELECT count(*) FROM main.history");

    assertThat(readValue(run, "report")).isEqualTo(14L);
    assertThat(readValue(run, "permanent")).isEqualTo(1L);
    assertThat(countHistoryRows()).isEqualTo(1L);
    StatementInfo copy = run.statements().getFirst();
    assertThat(copy.createdName()).isEqualTo("temp.history");
    Polling.waitUntil(
        "the table's files are deleted",
        () -> !Files.exists(directory.resolve("store/results/" + copy.queryId() + "/data")));
  }

  @Test
  void neverReadsAHiddenTableByAccident() {
    cluster.runQuery("CREATE VIEW stored AS FROM history", Map.of());

    assertThat(
            TestRuns.describeOutcomes(
                runForDay(
                    "night",
                    1,
                    "typo: CREATE TEMP TABLE history AS SELEC 1",
                    "report: FROM history")))
        .containsExactly("typo SYNTAX_ERROR", "report DEPENDENCY_FAILED");
    assertThat(
            TestRuns.describeOutcomes(
                runForDay(
                    "night",
                    1,
                    "copy: CREATE TEMP TABLE history AS SELECT 1 AS v",
                    "report: FROM stored",
                    "view: CREATE VIEW lasting AS FROM history",
                    "drop: DROP TABLE temp.absent")))
        .containsExactly(
            "copy executed", "report INVALID_QUERY", "view INVALID_QUERY", "drop TABLE_NOT_FOUND");
    assertThatThrownBy(() -> cluster.runQuery("CREATE TEMP TABLE single AS SELECT 1", Map.of()))
        .hasMessageContaining("belongs to a run");
  }
}
