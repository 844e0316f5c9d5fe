package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.storage.store.ObjectInfo;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repairs a log that has lost a VACUUM, which has deleted the files of the readable version. */
class VacuumRepairTest extends RepairFixture {

  @Test
  void restoresTheVersionOfALostVacuum() {
    String script =
        "load: INSERT INTO history VALUES (1); OPTIMIZE history; VACUUM history RETAIN 0 HOURS; INSERT INTO history VALUES (2)";
    QueryId tableId = service.listQueries().getFirst().queryId();
    executeSql("INSERT INTO history VALUES (-1)");
    cluster.awaitIdle();
    List<String> manifestLists = listManifestLists(tableId);
    RunInfo run = runForDay("monday", 1, script);
    stopAndRecordLog();
    assertThat(listManifestLists(tableId)).doesNotContainAnyElementsOf(manifestLists);
    List<BitSet> losses =
        Stream.concat(
                selectCommits(run.statements()).stream(),
                Stream.of(log.selectRun(run.submissionId())))
            .toList();

    verifyRepairs(
        losses,
        findings -> {
          assertThat(readRows("FROM history ORDER BY v")).isEqualTo("[[-1], [0], [1]]");
          assertThat(findings).anyMatch(finding -> finding.contains("VACUUM of table history"));
          assertThat(repeatKeepingWrites(script))
              .map(outcome -> outcome.substring(outcome.indexOf(' ') + 1))
              .startsWith("reused", "reused")
              .endsWith("executed");
          assertThat(readRows("FROM history ORDER BY v")).isEqualTo("[[-1], [0], [1], [2]]");
        });
  }

  /** Format version 1 has no sequence numbers that order the metadata files. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | [[1], [2]]      | DROP TABLE inbox
          3 | [[1], [2]]      | OPTIMIZE t; VACUUM t RETAIN 0 HOURS
          3 | [[1], [2], [3]] | VACUUM t RETAIN 0 HOURS; INSERT INTO t VALUES (3)
          """)
  void restoresALostVersionOfIcebergFormat1(
      int lostCount, String expectedRows, String laterScript) {
    String script = "load: INSERT INTO t FROM inbox; " + laterScript;
    QueryId[] tableIds = {
      executeSql("CREATE TABLE inbox AS SELECT 2 AS v"),
      executeSql("CREATE TABLE t WITH ('format-version' = 1) AS SELECT 1 AS v")
    };
    cluster.awaitIdle();
    List<String> manifestLists = listManifestLists(tableIds);
    RunInfo run = runForDay("monday", 1, script);
    stopAndRecordLog();
    assertThat(manifestLists).anyMatch(key -> !listManifestLists(tableIds).contains(key));

    verifyRepairs(
        selectCommits(run.statements().subList(0, lostCount)),
        _ -> {
          assertThat(runKeepingWrites("monday", script).state()).isEqualTo(QueryState.SUCCEEDED);
          assertThat(readRows("FROM t ORDER BY v")).isEqualTo(expectedRows);
        });
  }

  private List<String> listManifestLists(QueryId... tableIds) {
    return Stream.of(tableIds)
        .flatMap(tableId -> openStore().listObjects("results/" + tableId).stream())
        .map(ObjectInfo::key)
        .filter(key -> key.contains(".snap-"))
        .toList();
  }
}
