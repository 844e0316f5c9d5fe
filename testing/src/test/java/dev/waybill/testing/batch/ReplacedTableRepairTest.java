package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.TestFiles;
import dev.waybill.testing.batch.RecordedLog.Extent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs a log that has lost the rename or the replacement of a table. */
class ReplacedTableRepairTest extends RepairFixture {

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheRowsOfARenamedTable(int lostIndex) {
    RunInfo run =
        runForDay(
            "monday",
            1,
            "load: CREATE TABLE fresh AS SELECT 1 AS v; ALTER TABLE fresh RENAME TO parcels; INSERT INTO parcels VALUES (2)");
    runForDay("tuesday", 1, APPEND);
    stopAndRecordLog();

    verifyRepairs(
        selectCommits(List.of(run.statements().get(lostIndex))),
        _ -> assertThat(readRows("FROM parcels ORDER BY v")).isEqualTo("[[1], [2]]"));
  }

  @ParameterizedTest
  @CsvSource({"false, rotated", "true, history_recovered_"})
  void keepsARotatedTableAfterALostRename(boolean losesRun, String expectedPrefix) {
    QueryId renameId = executeSql("ALTER TABLE history RENAME TO rotated");
    executeSql("CREATE TABLE history AS SELECT 1 AS v");
    stopAndRecordLog();

    verifyRepairs(
        selectQueries(List.of(renameId), losesRun ? List.of(Extent.RUN) : STATEMENT_EXTENTS),
        _ -> assertThat(readTables(expectedPrefix)).containsExactly("[[0]]"));
  }

  @Test
  void keepsALostInsertionThatARenameFollows() {
    QueryId insertionId = executeSql("INSERT INTO history VALUES (1)");
    executeSql("ALTER TABLE history RENAME TO rotated");
    stopAndRecordLog();

    verifyRepairs(
        selectQueries(List.of(insertionId), List.of(Extent.values())),
        _ -> assertThat(readRows("FROM rotated ORDER BY v")).isEqualTo("[[0], [1]]"));
  }

  @Test
  void keepsATableWhoseRewriteLostItsOutcome() {
    QueryId replacedId = runForDay("monday", 1, APPEND).statements().getFirst().queryId();
    RunInfo run = runForDay("wednesday", 1, APPEND);
    stopAndRecordLog();
    assertThat(directory.resolve("store/results/" + replacedId + "/metadata")).doesNotExist();

    verifyRepairs(
        selectCommits(run.statements()), _ -> assertThat(countHistoryRows()).isEqualTo(3L));
  }

  @Test
  void repeatsALostRewriteWhoseEarlierVersionIsNotYetDeleted() {
    QueryId replacedId = runForDay("sunday", 1, APPEND).statements().getFirst().queryId();
    cluster.awaitIdle();
    Path table = getStoreDirectory().resolve("results/" + replacedId);
    TestFiles.copyDirectory(table, directory.resolve("replaced"));
    RunInfo run = runForDay("monday", 1, APPEND);
    stopAndRecordLog();
    LocalFiles.deleteRecursively(table);
    TestFiles.copyDirectory(directory.resolve("replaced"), table);
    log.removeRelease(replacedId);

    verifyRepairs(
        selectCommits(run.statements()),
        _ -> {
          assertThat(repeatKeepingWrites(APPEND)).containsExactly("append executed");
          assertThat(countHistoryRows()).isEqualTo(3L);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAReplacementThatLostItsOutcome(boolean hasUncommittedInsertion) {
    QueryId replacedId = executeSql("CREATE TABLE t AS SELECT 0 AS v");
    QueryId lostId = executeSql("CREATE OR REPLACE TABLE t AS SELECT 1 AS v");
    QueryId failedId =
        runForDay("monday", 1, "a: INSERT INTO t FROM missing").statements().getFirst().queryId();
    stopAndRecordLog();
    assertThat(directory.resolve("store/results/" + replacedId + "/metadata")).doesNotExist();
    if (hasUncommittedInsertion) {
      writeUncommittedMetadata(lostId, failedId);
    }

    verifyRepairs(
        selectQueries(List.of(lostId), STATEMENT_EXTENTS),
        _ -> assertThat(readRows("FROM t")).isEqualTo("[[1]]"));
  }

  /** Adds what a write leaves if it fails after staging: a later snapshot without its files. */
  private void writeUncommittedMetadata(QueryId tableId, QueryId writeId) {
    ObjectStore table = ObjectStores.open(directory.resolve("store/results/" + tableId).toString());
    String key =
        table.listObjects("metadata").stream()
            .map(ObjectInfo::key)
            .filter(name -> name.endsWith("metadata.json"))
            .findAny()
            .orElseThrow();
    String json =
        new String(table.readObject(key).orElseThrow(), StandardCharsets.UTF_8)
            .replace("sequence-number\":1", "sequence-number\":2")
            .replace("query-id\":\"" + tableId, "query-id\":\"" + writeId)
            .replace(".avro", ".deleted.avro");
    table.putObject("metadata/failed/metadata.json", json.getBytes(StandardCharsets.UTF_8));
  }
}
