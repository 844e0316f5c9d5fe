package dev.waybill.testing.batch;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.access.AuditEvent;
import dev.waybill.coordinator.log.FencedLog;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.coordinator.state.AuditLog;
import dev.waybill.coordinator.state.DurableState;
import dev.waybill.coordinator.state.LogRepair;
import dev.waybill.coordinator.state.QueryArchive;
import dev.waybill.storage.store.BackgroundThreads;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestRuns;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores that lose acknowledged log entries. */
class LogRepairTest extends RunFixture {
  @Test
  void recoversFromTheLossOfAnyEntry() throws IOException {
    runForDay("monday", 1, APPEND, "report: SELECT count(*) FROM history");
    runForDay("tuesday", 1, APPEND);
    cluster.close();
    startCoordinator();
    List<Path> entries = listEntries();

    for (Path lost : entries.subList(0, entries.size() - 1)) {
      ObjectStore store =
          ObjectStores.open(directory.resolve("copy-" + lost.getFileName()).toString());
      for (Path entry : entries) {
        store.putObject(
            "log/entries/" + entry.getFileName(),
            entry.equals(lost) ? new byte[0] : Files.readAllBytes(entry));
      }
      var repair = new LogRepair(store);
      assertThat(repair.getFindings().getFirst())
          .contains(lost.getFileName() + " has a wrong checksum");
      repair.applyRepair();

      assertThat(DurableState.replayLog(FencedLog.recoverLog(store)).getUnfinishedQueries())
          .isEmpty();
      assertThat(new LogRepair(store).isRequired()).isFalse();
    }
  }

  @Test
  void namesLostCommitsAndNeverRepeatsAWriteThatSurvived() throws IOException {
    RunInfo monday = runForDay("monday", 1, APPEND, "copy: CREATE TABLE copied AS FROM feed");
    runForDay("tuesday", 1, APPEND);
    stopAndLoseCommits(monday.statements());

    CommandProcess.Result preview =
        CommandProcess.run("repair", "--store", directory.resolve("store"));
    CommandProcess.run("repair", "--store", directory.resolve("store"), "--apply").assertSuccess();
    startCoordinator();
    addWorker();

    assertThat(preview.exitStatus()).isEqualTo(1);
    assertThat(preview.output())
        .contains(
            "is missing",
            "(monday/append) lost its commit record, but table history contains its write",
            "(monday/copy) has no readable outcome");
    assertThat(
            TestRuns.describeOutcomes(
                runKeepingWrites("monday", APPEND, "copy: CREATE TABLE copied AS FROM feed")))
        .containsExactly("append reused", "copy executed");
    assertThat(countHistoryRows()).isEqualTo(3L);
  }

  @Test
  void repairsALogBesideTruncatedArchiveObjects() throws IOException {
    RunInfo monday = runForDay("monday", 1, APPEND);
    runForDay("tuesday", 1, APPEND);
    stopAndLoseCommits(monday.statements());
    ObjectStore store = ObjectStores.open(directory.resolve("store").toString());
    List.of(
            "runs/" + monday.submissionId(),
            "queries/" + monday.statements().getFirst().queryId(),
            "audit/0")
        .forEach(key -> store.putObject(key, new byte[0]));

    var repair = new LogRepair(store);
    repair.applyRepair();
    startCoordinator();
    addWorker();

    assertThat(repair.getFindings())
        .anyMatch(finding -> finding.contains(monday.submissionId() + " has a wrong checksum"));
    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", APPEND)))
        .containsExactly("append reused");
    assertThat(countHistoryRows()).isEqualTo(3L);
  }

  /** Each later version of an Iceberg table refers to the files of the earlier ones. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 | table parcels contains its write | create reused, insert reused, update reused
          1 | may have committed               | create reused, insert reused, update reused
          2 | has no readable outcome          | create reused, insert reused, update executed
          """)
  void neitherLosesNorRepeatsAWriteOfAnIcebergTable(
      int lostIndex, String expectedFinding, String expectedOutcomes) throws IOException {
    String[] statements = {
      "create: CREATE TABLE parcels AS SELECT 1 AS v",
      "insert: INSERT INTO parcels VALUES (2)",
      "update: UPDATE parcels SET v = v * 10 WHERE v > 1"
    };
    RunInfo run = runForDay("monday", 1, statements);
    runForDay("tuesday", 1, APPEND);
    stopAndLoseCommits(List.of(run.statements().get(lostIndex)));
    ObjectStore store = ObjectStores.open(directory.resolve("store").toString());

    var repair = new LogRepair(store);
    repair.applyRepair();
    // The next leader's first sweep performs these deletions.
    DurableState.replayLog(FencedLog.recoverLog(store))
        .getFinishedQueries()
        .values()
        .forEach(new QueryArchive(store)::deleteExcludedFiles);
    startCoordinator();
    addWorker();

    assertThat(repair.getFindings()).anyMatch(finding -> finding.contains(expectedFinding));
    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", statements)))
        .containsExactly(expectedOutcomes.split(", "));
    assertThat(cluster.queryRows("FROM parcels ORDER BY v", Map.of())).hasToString("[[1], [20]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheRowsOfARenamedTable(int lostIndex) throws IOException {
    RunInfo run =
        runForDay(
            "monday",
            1,
            "load: CREATE TABLE fresh AS SELECT 1 AS v; ALTER TABLE fresh RENAME TO parcels; INSERT INTO parcels VALUES (2)");
    runForDay("tuesday", 1, APPEND);
    stopAndLoseCommits(List.of(run.statements().get(lostIndex)));
    ObjectStore store = ObjectStores.open(directory.resolve("store").toString());
    new LogRepair(store).applyRepair();
    DurableState.replayLog(FencedLog.recoverLog(store))
        .getFinishedQueries()
        .values()
        .forEach(new QueryArchive(store)::deleteExcludedFiles);
    startCoordinator();
    addWorker();

    assertThat(cluster.queryRows("FROM parcels ORDER BY v", Map.of())).hasToString("[[1], [2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE fresh AS SELECT 1 AS v; DROP TABLE history; ALTER TABLE fresh RENAME TO history | 1 | false | [[1], [100]]
          SELECT 1; INSERT INTO history VALUES (1); INSERT INTO history VALUES (2) | 1 | true | [[0], [1], [2], [100]]
          CREATE OR REPLACE TABLE history AS SELECT 1 AS v | 0 | true | [[1], [100]]
          """)
  void repeatsNoWriteThatLaterCommitsFollow(
      String script, int lostIndex, boolean losesAllRecords, String expectedRows)
      throws IOException {
    RunInfo run = runForDay("monday", 1, "load: " + script);
    runForDay("tuesday", 1, "append: SELECT 1; INSERT INTO history VALUES (100)");

    loseEntriesAndRepair(run.statements().get(lostIndex).queryId(), losesAllRecords);

    assertThat(runKeepingWrites("monday", "load: " + script).state())
        .isEqualTo(QueryState.SUCCEEDED);
    assertThat(cluster.queryRows("FROM history ORDER BY v", Map.of())).hasToString(expectedRows);
  }

  @Test
  void findsTheCommitAfterALostFailure() throws IOException {
    String append = "append: INSERT INTO history FROM late";
    QueryId failedId = runForDay("monday", 1, append).statements().getFirst().queryId();
    writeValue("late/a", 1);
    runForDay("monday", 1, append);

    loseEntriesAndRepair(failedId, /* losesAllRecords= */ true);

    assertThat(TestRuns.describeOutcomes(runForDay("monday", 1, append)))
        .containsExactly("append reused");
  }

  @ParameterizedTest
  @CsvSource({"false, rotated", "true, history_recovered_"})
  void keepsARotatedTableAfterALostRename(boolean losesAllRecords, String expectedPrefix)
      throws IOException {
    QueryId renameId =
        cluster.runQuery("ALTER TABLE history RENAME TO rotated", Map.of()).queryId();
    cluster.runQuery("CREATE TABLE history AS SELECT 1 AS v", Map.of());

    loseEntriesAndRepair(renameId, losesAllRecords);

    assertThat(service.listTables())
        .filteredOn(table -> table.name().startsWith(expectedPrefix))
        .map(table -> cluster.queryRows("FROM " + table.name(), Map.of()).toString())
        .containsExactly("[[0]]");
  }

  @Test
  void keepsALostInsertionThatARenameFollows() throws IOException {
    QueryId insertionId = cluster.runQuery("INSERT INTO history VALUES (1)", Map.of()).queryId();
    cluster.runQuery("ALTER TABLE history RENAME TO rotated", Map.of());

    loseEntriesAndRepair(insertionId, /* losesAllRecords= */ false);

    assertThat(cluster.queryRows("FROM rotated ORDER BY v", Map.of())).hasToString("[[0], [1]]");
  }

  @Test
  void keepsEveryReadableAuditEventAfterAnArchivedPage() throws IOException {
    QueryId lostId = cluster.runQuery("SELECT 1", Map.of()).queryId();
    List<String> userNames =
        IntStream.range(0, AuditLog.PAGE_SIZE).mapToObj(index -> "user" + index).toList();
    // Concurrent changes share log entries, so that no snapshot replaces the lost ones.
    BackgroundThreads.mapConcurrently(
        userNames,
        32,
        name -> {
          service.getAccess().getUsers().putUser(name, List.of());
          return name;
        });
    Polling.waitUntil("a page is archived", () -> Files.exists(directory.resolve("store/audit/0")));
    cluster.runQuery("SELECT 2", Map.of());

    loseEntriesAndRepair(lostId, /* losesAllRecords= */ true);

    assertThat(
            Stream.of((long) AuditLog.PAGE_SIZE, Long.MAX_VALUE)
                .flatMap(sequence -> service.getAccess().listAuditEvents(sequence).stream()))
        .map(AuditEvent::target)
        .containsAll(userNames);
  }

  @Test
  void keepsATableWhoseRewriteLostItsOutcome() throws IOException {
    QueryId replacedId = runForDay("monday", 1, APPEND).statements().getFirst().queryId();
    RunInfo run = runForDay("wednesday", 1, APPEND);
    Polling.waitUntil(
        "the replaced version is deleted",
        () -> Files.notExists(directory.resolve("store/results/" + replacedId + "/metadata")));
    cluster.runQuery("SELECT 1", Map.of());

    loseEntriesAndRepair(run.statements().getFirst().queryId(), /* losesAllRecords= */ false);

    assertThat(countHistoryRows()).isEqualTo(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAReplacementThatLostItsOutcome(boolean hasUncommittedInsertion) throws IOException {
    QueryId replacedId = cluster.runQuery("CREATE TABLE t AS SELECT 0 AS v", Map.of()).queryId();
    QueryId lostId =
        cluster.runQuery("CREATE OR REPLACE TABLE t AS SELECT 1 AS v", Map.of()).queryId();
    Polling.waitUntil(
        "the replaced version is deleted",
        () -> Files.notExists(directory.resolve("store/results/" + replacedId + "/metadata")));
    QueryId failedId =
        runForDay("monday", 1, "a: INSERT INTO t FROM missing").statements().getFirst().queryId();
    if (hasUncommittedInsertion) {
      writeUncommittedMetadata(lostId, failedId);
    }

    loseEntriesAndRepair(lostId, /* losesAllRecords= */ false);

    assertThat(cluster.queryRows("FROM t", Map.of())).hasToString("[[1]]");
  }

  @Test
  void repeatsNoLostAppendWhoseSnapshotHasExpired() throws IOException {
    String append = "append: INSERT INTO history VALUES (1)";
    int entryCount = listEntries().size();
    runForDay("monday", 1, append);
    Polling.waitUntil(
        "the run is archived", () -> Files.exists(directory.resolve("store/run-ids")));
    cluster.runQuery("SELECT 1", Map.of());
    List<Path> lostEntries = listEntries().stream().skip(entryCount).toList();
    runForDay("tuesday", 1, "a: INSERT INTO history VALUES (2); VACUUM history RETAIN 0 HOURS");
    cluster.close();
    for (Path entry : lostEntries) {
      Files.delete(entry);
    }
    repairAndRestart();

    assertThat(TestRuns.describeOutcomes(runForDay("monday", 1, append)))
        .containsExactly("append COMMIT_STATE_UNKNOWN");
    assertThat(runKeepingWrites("monday", append).state()).isEqualTo(QueryState.SUCCEEDED);
    assertThat(countHistoryRows()).isEqualTo(3L);
  }

  @Test
  void recoversTheTablesOfACorruptSnapshot() throws IOException {
    cluster.runQuery("INSERT INTO history VALUES (1)", Map.of());
    cluster.close();
    List<Path> entries = listEntries();
    Path snapshots = Files.createDirectories(directory.resolve("store/log/snapshots"));
    Files.write(snapshots.resolve(entries.getLast().getFileName()), new byte[0]);
    for (Path entry : entries) {
      Files.delete(entry);
    }
    repairAndRestart();

    assertThat(service.listTables())
        .filteredOn(table -> table.name().startsWith("table_recovered_"))
        .map(
            table -> cluster.queryRows("FROM " + table.name() + " ORDER BY v", Map.of()).toString())
        .containsExactly("[[0], [1]]");
  }

  @Test
  void recoversTheTableOfALostCreationWhoseSourceIsDeleted() throws IOException {
    QueryId sourceId = cluster.runQuery("CREATE TABLE t AS SELECT 7 AS v", Map.of()).queryId();
    RunInfo run = runForDay("monday", 1, "load: CREATE TABLE fresh AS FROM t");
    cluster.runQuery("DROP TABLE t", Map.of());
    Polling.waitUntil(
        "the source is deleted",
        () -> Files.notExists(directory.resolve("store/results/" + sourceId + "/metadata")));
    stopAndLoseCommits(run.statements());

    repairAndRestart();

    assertThat(service.listTables())
        .filteredOn(table -> table.name().startsWith("fresh_recovered_"))
        .map(table -> cluster.queryRows("FROM " + table.name(), Map.of()).toString())
        .containsExactly("[[7]]");
  }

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
      boolean renamesTable, String tableName, String expectedRows, String script)
      throws IOException {
    String recoveredName = recoverTableOfRun(script);
    if (renamesTable) {
      cluster.runQuery("DROP TABLE IF EXISTS " + tableName, Map.of());
      cluster.runQuery("ALTER TABLE %s RENAME TO %s".formatted(recoveredName, tableName), Map.of());
    }

    RunInfo repetition = runKeepingWrites("monday", "load: " + script);

    assertThat(cluster.queryRows("FROM %s ORDER BY v".formatted(tableName), Map.of()))
        .as("rows after %s", TestRuns.describeOutcomes(repetition))
        .hasToString(expectedRows);
    assertThat(TestRuns.describeOutcomes(repetition))
        .allMatch(outcome -> outcome.endsWith(renamesTable ? "reused" : "executed"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE IF EXISTS events; CREATE TABLE events AS SELECT 1 AS v",
        "CREATE TABLE IF NOT EXISTS events (v INTEGER); INSERT INTO events SELECT 1; CREATE OR REPLACE TABLE events AS SELECT DISTINCT v FROM events"
      })
  void repeatsNoWriteThatPrecedesARecoveredTable(String script) throws IOException {
    RunInfo run = loseWritesAndRepair("load: FROM feed; " + script, "SELECT 1");
    String recoveredName =
        LogRepair.deriveRecoveredName("events", run.statements().getLast().queryId().value());
    cluster.runQuery("ALTER TABLE %s RENAME TO events".formatted(recoveredName), Map.of());

    assertThat(runKeepingWrites("monday", "load: FROM feed; " + script).state())
        .isEqualTo(QueryState.SUCCEEDED);
    assertThat(cluster.queryRows("FROM events", Map.of())).hasToString("[[1]]");
  }

  @Test
  void repeatsTheWritesOfADroppedRecoveredTable() throws IOException {
    String script =
        "CREATE TABLE IF NOT EXISTS events AS SELECT 1 AS v; INSERT INTO events SELECT 2";
    String recoveredName = recoverTableOfRun(script);
    cluster.runQuery("DROP TABLE " + recoveredName, Map.of());

    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", "load: " + script)))
        .allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(cluster.queryRows("FROM events ORDER BY v", Map.of())).hasToString("[[1], [2]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToKeepARecoveredTableThatWasNotRenamed(boolean dropsTable) throws IOException {
    String script =
        "CREATE TABLE fresh AS SELECT 1 AS v; ALTER TABLE history RENAME TO rotated; ALTER TABLE fresh RENAME TO history";
    String recoveredName = recoverTableOfRun(script);
    if (dropsTable) {
      cluster.runQuery("DROP TABLE " + recoveredName, Map.of());
    }

    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", "load: " + script)))
        .map(outcome -> outcome.substring(outcome.indexOf(' ') + 1))
        .startsWith("COMMIT_STATE_UNKNOWN")
        .endsWith("DEPENDENCY_FAILED");
    assertThat(cluster.queryRows("FROM history", Map.of())).hasToString("[[0]]");
  }

  /** Runs {@code script}, loses its outcomes, and returns the name of the recovered table. */
  private String recoverTableOfRun(String script) throws IOException {
    RunInfo run = runForDay("monday", 1, "load: " + script);
    cluster.runQuery("SELECT 1", Map.of());
    stopAndLoseCommits(run.statements());
    repairAndRestart();
    return service.listTables().stream()
        .map(table -> table.name())
        .filter(name -> name.contains("_recovered_"))
        .findAny()
        .orElseThrow();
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

  /** The run loses either all its entries, or those from its first write to its last one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheVersionOfALostVacuum(boolean losesWholeRun) throws IOException {
    String script =
        "load: INSERT INTO history VALUES (1); OPTIMIZE history; VACUUM history RETAIN 0 HOURS; INSERT INTO history VALUES (2)";
    cluster.runQuery("INSERT INTO history VALUES (-1)", Map.of());
    List<Path> manifestLists = listManifestLists();
    int firstIndex = listEntries().size();
    RunInfo run = runForDay("monday", 1, script);
    Polling.waitUntil(
        "the expired snapshots are deleted",
        () -> manifestLists.stream().allMatch(Files::notExists));
    cluster.runQuery("SELECT 1", Map.of());
    int endIndex = listEntries().size();
    cluster.runQuery("SELECT 2", Map.of());

    if (losesWholeRun) {
      cluster.close();
      for (Path entry : listEntries().subList(firstIndex, endIndex)) {
        Files.delete(entry);
      }
    } else {
      stopAndLoseCommits(run.statements());
    }
    List<String> findings = repairAndRestart();

    assertThat(cluster.queryRows("FROM history ORDER BY v", Map.of()))
        .hasToString("[[-1], [0], [1]]");
    assertThat(findings).anyMatch(finding -> finding.contains("VACUUM of table history"));
    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", script)))
        .map(outcome -> outcome.substring(outcome.indexOf(' ') + 1))
        .startsWith("reused", "reused")
        .endsWith("executed");
    assertThat(cluster.queryRows("FROM history ORDER BY v", Map.of()))
        .hasToString("[[-1], [0], [1], [2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE staging AS FROM feed                                      | 2
          CREATE TABLE staging (v INTEGER); INSERT INTO staging SELECT v FROM feed | 3
          """)
  void recreatesALostStagingTableForItsLostReader(String staging, int lostCount)
      throws IOException {
    String script =
        "load: %s; MERGE INTO history USING staging ON history.v = staging.v WHEN NOT MATCHED THEN INSERT VALUES (staging.v); DROP TABLE staging"
            .formatted(staging);
    RunInfo run = runForDay("monday", 1, script);
    cluster.runQuery("SELECT 1", Map.of());
    stopAndLoseCommits(run.statements().subList(0, lostCount));
    repairAndRestart();

    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", script)))
        .allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(cluster.queryRows("FROM history ORDER BY v", Map.of())).hasToString("[[0], [1]]");
    assertThat(service.listTables()).noneMatch(table -> table.name().equals("staging"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE TABLE inbox (v INTEGER)", "DROP TABLE inbox"})
  void keepsALostInsertionWhoseSourceIsGone(String removal) throws IOException {
    String script = "load: INSERT INTO history FROM inbox; " + removal;
    cluster.runQuery("CREATE TABLE inbox AS SELECT 42 AS v", Map.of());
    RunInfo run = runForDay("monday", 1, script);
    stopAndLoseCommits(run.statements().subList(0, 1));
    repairAndRestart();

    assertThat(cluster.queryRows("FROM history ORDER BY v", Map.of())).hasToString("[[0], [42]]");
    assertThat(runKeepingWrites("monday", script).state()).isEqualTo(QueryState.SUCCEEDED);
    assertThat(countHistoryRows()).isEqualTo(2L);
  }

  @ParameterizedTest
  @CsvSource({"TABLE, DROP TABLE staging", "TEMP TABLE, SELECT 1"})
  void restoresNoModificationThatHidesTheInputOfALostWrite(String stagingKind, String lastSql)
      throws IOException {
    String script =
        "load: FROM feed; CREATE %s staging AS FROM inbox; UPDATE inbox SET v = -1 WHERE v IN (FROM closed); INSERT INTO history FROM staging; %s"
            .formatted(stagingKind, lastSql);
    cluster.runQuery("CREATE TABLE inbox AS SELECT 42 AS v", Map.of());
    cluster.runQuery("CREATE TABLE closed AS SELECT 42 AS v", Map.of());
    loseWritesAndRepair(script, "INSERT INTO closed VALUES (77)");

    assertThat(runKeepingWrites("monday", script).state()).isEqualTo(QueryState.SUCCEEDED);
    assertThat(cluster.queryRows("FROM history UNION ALL FROM inbox ORDER BY v", Map.of()))
        .hasToString("[[-1], [0], [42]]");
  }

  /** Without the archived run, only its directory shows that the CREATE has started. */
  @Test
  void recreatesARecoveredTemporaryTable() throws IOException {
    String script =
        "load: FROM feed; CREATE TEMP TABLE staging AS SELECT v FROM feed; INSERT INTO history FROM staging";
    RunInfo run = loseWrites(script, "SELECT 1");
    Files.deleteIfExists(directory.resolve("store/runs/" + run.submissionId()));
    repairAndRestart();

    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", script)))
        .allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(cluster.queryRows("FROM history ORDER BY v", Map.of())).hasToString("[[0], [1]]");
  }

  private RunInfo loseWritesAndRepair(String script, String laterSql) throws IOException {
    RunInfo run = loseWrites(script, laterSql);
    repairAndRestart();
    return run;
  }

  /** Loses the entries of a run from the commit of its first statement on. */
  private RunInfo loseWrites(String script, String laterSql) throws IOException {
    int firstIndex = listEntries().size();
    RunInfo run = runForDay("monday", 1, script);
    List<Path> runEntries = listEntries().stream().skip(firstIndex).toList();
    cluster.runQuery(laterSql, Map.of());
    stopAndLoseCommits(run.statements().subList(0, 1));
    for (Path entry : runEntries.stream().dropWhile(Files::exists).toList()) {
      Files.deleteIfExists(entry);
    }
    return run;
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
  void restoresALostVersionOfIcebergFormat1(int lostCount, String expectedRows, String laterScript)
      throws IOException {
    String script = "load: INSERT INTO t FROM inbox; " + laterScript;
    cluster.runQuery("CREATE TABLE inbox AS SELECT 2 AS v", Map.of());
    cluster.runQuery("CREATE TABLE t WITH ('format-version' = 1) AS SELECT 1 AS v", Map.of());
    List<Path> manifestLists = listManifestLists();
    RunInfo run = runForDay("monday", 1, script);
    Polling.waitUntil(
        "a snapshot is deleted", () -> manifestLists.stream().anyMatch(Files::notExists));
    cluster.runQuery("SELECT 1", Map.of());
    stopAndLoseCommits(run.statements().subList(0, lostCount));
    repairAndRestart();

    assertThat(runKeepingWrites("monday", script).state()).isEqualTo(QueryState.SUCCEEDED);
    assertThat(cluster.queryRows("FROM t ORDER BY v", Map.of())).hasToString(expectedRows);
  }

  @Test
  void recoversTheLatestVersionOfIcebergFormat1() throws IOException {
    String recoveredName =
        recoverTableOfRun(
            "CREATE TABLE t WITH ('format-version' = 1) AS SELECT 1 AS v"
                + "; INSERT INTO t SELECT 1".repeat(7));

    assertThat(cluster.queryRows("SELECT count(*) FROM " + recoveredName, Map.of()))
        .hasToString("[[8]]");
  }

  @Test
  void readsNoStagingTableOfAnotherRunForALostOne() throws IOException {
    String staging = "stage: CREATE OR REPLACE TABLE staging AS SELECT CAST(:day AS INTEGER) AS v";
    String load = "load: INSERT INTO history FROM staging";
    RunInfo run = runForDay("monday", 1, staging, load);
    runForDay("tuesday", 2, staging);
    stopAndLoseCommits(run.statements());
    repairAndRestart();

    assertThat(TestRuns.describeOutcomes(runKeepingWrites("monday", staging, load)))
        .containsExactly("stage reused", "load TABLE_NOT_FOUND");
    assertThat(cluster.queryRows("FROM history", Map.of())).hasToString("[[0]]");
  }

  /** Unlike {@link Files#walk}, the traverser tolerates the concurrent deletion of task results. */
  private List<Path> listManifestLists() {
    return Streams.stream(fileTraverser().breadthFirst(directory.resolve("store/results").toFile()))
        .filter(file -> file.getName().contains(".snap-"))
        .map(File::toPath)
        .toList();
  }

  /** Loses the last entry that names {@code queryId}, or all of them. */
  private void loseEntriesAndRepair(QueryId queryId, boolean losesAllRecords) throws IOException {
    cluster.close();
    List<Path> entries = new ArrayList<>();
    for (Path entry : listEntries()) {
      String content = Files.readString(entry, StandardCharsets.ISO_8859_1);
      if ((content.contains(queryId.value())
              || (losesAllRecords && content.contains("RENAME TO rotated")))
          && !content.contains("tuesday")) {
        entries.add(entry);
      }
    }
    for (Path entry : losesAllRecords ? entries : List.of(entries.getLast())) {
      Files.delete(entry);
    }
    repairAndRestart();
  }

  /** Returns the findings. */
  private List<String> repairAndRestart() {
    var repair = new LogRepair(ObjectStores.open(directory.resolve("store").toString()));
    repair.applyRepair();
    startCoordinator();
    addWorker();
    return repair.getFindings();
  }

  private void stopAndLoseCommits(List<StatementInfo> statements) throws IOException {
    List<String> committedFileNames =
        statements.stream()
            .map(statement ->
                cluster
                    .getResultFiles(service.getQuery(statement.queryId()))
                    .getFirst()
                    .getFileName()
                    .toString())
            .collect(Collectors.toCollection(ArrayList::new));

    cluster.close();
    // The first entry that names a result file is the one that commits it.
    for (Path entry : listEntries()) {
      if (committedFileNames.removeIf(
          Files.readString(entry, StandardCharsets.ISO_8859_1)::contains)) {
        Files.delete(entry);
      }
    }
  }

  private List<Path> listEntries() throws IOException {
    try (Stream<Path> entries = Files.list(directory.resolve("store/log/entries"))) {
      return entries
          .filter(entry -> !entry.getFileName().toString().startsWith("."))
          .sorted()
          .toList();
    }
  }
}
