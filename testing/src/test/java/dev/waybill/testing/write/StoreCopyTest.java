package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.type.PartitionField;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ExpectedFailure;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unfinished writes in stores that are copied, moved or restored. */
class StoreCopyTest extends CommitFixture {
  private static final String MOVE_SCRIPT = "INSERT INTO moved FROM $t; DELETE FROM $t";

  @ParameterizedTest
  @ValueSource(strings = {"t", "lake.db.t"})
  void keepsTheFilesThatTheOriginalCommittedWhenACopyCancelsTheWrite(String name)
      throws IOException {
    runSql("CREATE TABLE %s AS SELECT 1 AS v".formatted(name));
    QueryId queryId = stopDuringTasks(name, "INSERT INTO %s VALUES (2)".formatted(name));
    Path backup = backUpStore();
    startCluster();
    awaitRows(queryId);

    inspectBackup(backup, queryId);

    assertFilesExist(name);
    assertThat(runSql("FROM %s ORDER BY v".formatted(name))).isEqualTo("[[1], [2]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOnceAfterARestore(boolean hasAttempt) throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    String sql = "INSERT INTO lake.db.t VALUES (2), (3)";
    QueryId queryId =
        hasAttempt ? stopDuringCommit(sql, _ -> {}) : stopDuringTasks("lake.db.t", sql);
    loadTable("t").newAppend().commit();
    Path backup = backUpStore();
    startCluster();
    String report = awaitRows(queryId);

    restoreStore(backup);

    assertThat(awaitRows(queryId)).isEqualTo(report);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2], [3]]");
    assertFilesExist("lake.db.t");
  }

  @Test
  void refusesARestoredWriteWhoseSnapshotHasExpired() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    QueryId queryId = stopDuringTasks("lake.db.t", "INSERT INTO lake.db.t VALUES (2)");
    Path backup = backUpStore();
    startCluster();
    awaitRows(queryId);
    runSql("INSERT INTO lake.db.t VALUES (3)", "VACUUM lake.db.t RETAIN 0 DAYS");

    restoreStore(backup);

    assertThatThrownBy(() -> awaitRows(queryId))
        .hasFieldOrPropertyWithValue("code", ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2], [3]]");
  }

  @Test
  void refusesARestoredWriteAfterACommitWithAFutureTimestamp() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    RunInfo run = stopBeforeRun("INSERT INTO $t VALUES (2)");
    Path backup = backUpStore();
    startCluster();
    awaitErrorCodes(run);
    runSql("INSERT INTO lake.db.t VALUES (3)", "VACUUM lake.db.t RETAIN 0 DAYS");
    var table = (BaseTable) loadTable("t");
    Snapshot snapshot = table.newFastAppend().apply();
    String futureJson =
        SnapshotParser.toJson(snapshot)
            .replace(
                Long.toString(snapshot.timestampMillis()),
                Long.toString(snapshot.timestampMillis() + 50_000));
    TableMetadata base = table.operations().current();
    table
        .operations()
        .commit(
            base,
            TableMetadata.buildFrom(base)
                .setBranchSnapshot(SnapshotParser.fromJson(futureJson), SnapshotRef.MAIN_BRANCH)
                .build());

    restoreStore(backup);

    assertThat(awaitErrorCodes(run)).containsExactly(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2], [3]]");
  }

  @Test
  void refusesARestoredDropOfANewerTable() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    cluster.close();
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 0, 0, 0);
    QueryId queryId = submitStatement("DROP TABLE lake.db.t");
    cluster.close();
    Path backup = backUpStore();
    startCluster();
    awaitRows(queryId);
    runSql("CREATE TABLE lake.db.t AS SELECT 2 AS v");

    restoreStore(backup);

    assertThatThrownBy(() -> awaitRows(queryId))
        .hasFieldOrPropertyWithValue("code", ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t")).isEqualTo("[[2]]");
  }

  /** Statements after the first are queued at the backup. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | FROM range(3); DROP TABLE IF EXISTS $t; CREATE TABLE $t AS SELECT 2 AS v | INSERT INTO $t VALUES (3)
          2 | FROM range(3); INSERT INTO $t VALUES (2) | INSERT INTO $t VALUES (3); VACUUM $t RETAIN 0 DAYS
          2 | OPTIMIZE $t; INSERT INTO $t VALUES (2) | INSERT INTO $t VALUES (3); VACUUM $t RETAIN 0 DAYS
          2 | CREATE OR REPLACE TABLE $t AS SELECT 2 AS v | CREATE OR REPLACE TABLE $t AS SELECT 3 AS v; VACUUM $t RETAIN 0 DAYS
          1 | INSERT INTO $t VALUES (2) | CREATE OR REPLACE TABLE $t AS FROM $t; VACUUM $t RETAIN 0 DAYS
          2 | CREATE OR REPLACE TABLE $t AS SELECT 2 AS v | DROP TABLE $t; CREATE TABLE $t AS SELECT 3 AS v
          """)
  void refusesARestoredRunWhoseCommitsLeftTheHistory(
      int formatVersion, String script, String laterScript) throws IOException {
    runSql(
        "CREATE TABLE lake.db.t WITH ('format-version' = %d) AS SELECT 1 AS v"
            .formatted(formatVersion));
    RunInfo run = stopBeforeRun(script);
    Path backup = backUpStore();
    startCluster();
    assertThat(awaitErrorCodes(run)).isEmpty();
    runSql(laterScript.replace("$t", "lake.db.t").split(";", -1));
    String expectedRows = runSql("FROM lake.db.t ORDER BY v");

    restoreStore(backup);

    assertThat(awaitErrorCodes(run)).contains(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo(expectedRows);
  }

  /** The VACUUM expires nothing, so it logs the table's snapshot without a request. */
  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO lake.db.t VALUES (4)", "VACUUM lake.db.t"})
  void refusesARestoredWriteAfterAnotherWriteAndASecondFailover(String otherSql)
      throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    RunInfo run = stopBeforeRun("FROM range(3); INSERT INTO $t VALUES (2)");
    Path backup = backUpStore();
    startCluster();
    awaitErrorCodes(run);
    runSql("INSERT INTO lake.db.t VALUES (3)", "VACUUM lake.db.t RETAIN 0 DAYS");
    // The run's first statement waits while it cannot write its result.
    Path resultLink =
        directory.resolve(
            "store/results/"
                + TestRuns.awaitRun(cluster.getService(), run).statements().getFirst().queryId());
    Files.createSymbolicLink(
        backup.resolve(directory.relativize(resultLink)), directory.resolve("missing"));

    restoreStore(backup);
    String expectedRows = runSql(otherSql, "FROM lake.db.t ORDER BY v");
    cluster.close();
    Files.delete(resultLink);
    startCluster();

    assertThat(awaitErrorCodes(run)).containsExactly(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo(expectedRows);
  }

  @Test
  void refusesARestoredWriteAfterASecondFailoverDuringItsRunsCompaction() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    RunInfo run = stopBeforeRun("OPTIMIZE $t; INSERT INTO $t VALUES (2)");
    Path backup = backUpStore();
    startCluster();
    awaitErrorCodes(run);
    runSql("INSERT INTO lake.db.t VALUES (3)", "VACUUM lake.db.t RETAIN 0 DAYS");
    var received = new CompletableFuture<Void>();
    var stopped = new CompletableFuture<Void>();
    server.interceptNextCommit(_ -> {
      received.complete(null);
      stopped.join();
      return loseResponse();
    });

    restoreStore(backup);
    received.orTimeout(1, TimeUnit.MINUTES).join();
    cluster.close();
    stopped.complete(null);
    startCluster();

    assertThat(awaitErrorCodes(run)).containsExactly(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2], [3]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE $t", "INSERT INTO $t VALUES (2)"})
  void refusesARestoredWriteToANewerTableWithoutASnapshot(String sql) throws IOException {
    var identifier = TableIdentifier.of("db", "t");
    server.catalog.createTable(identifier, SCHEMA);
    RunInfo run = stopBeforeRun(sql);
    Path backup = backUpStore();
    startCluster();
    assertThat(awaitErrorCodes(run)).isEmpty();
    server.catalog.dropTable(identifier, /* purge= */ false);
    server.catalog.createTable(identifier, SCHEMA);

    restoreStore(backup);

    assertThat(awaitErrorCodes(run)).containsExactly(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t")).isEqualTo("[]");
  }

  @Test
  void refusesTheDropOfARunThatTheBackupLacks() throws IOException {
    String script = "DROP TABLE IF EXISTS $t; CREATE TABLE $t AS SELECT 1 AS v";
    cluster.close();
    Path backup = backUpStore();
    startCluster();
    assertThat(awaitErrorCodes(submitScript(script, false))).isEmpty();
    runSql("INSERT INTO lake.db.t VALUES (2)");

    restoreStore(backup);

    assertThat(awaitErrorCodes(submitScript(script, false)))
        .startsWith(ErrorCode.COMMIT_STATE_UNKNOWN);
    awaitErrorCodes(submitScript(script, true));
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | INSERT INTO $t VALUES (2) | INSERT INTO $t VALUES (3); VACUUM $t RETAIN 0 DAYS
          true  | INSERT OVERWRITE $t VALUES (2) | DROP TABLE $t; CREATE TABLE $t AS SELECT 3 AS v
          false | CREATE OR REPLACE TABLE $t AS SELECT 2 AS v | INSERT INTO $t VALUES (3); VACUUM $t RETAIN 0 DAYS
          false | DROP TABLE IF EXISTS $t; CREATE TABLE $t AS SELECT 2 AS v | DROP TABLE $t; CREATE TABLE $t AS SELECT 3 AS v
          """)
  void refusesARunThatBothTheBackupAndTheHistoryLack(
      boolean hasTable, String script, String laterScript) throws IOException {
    if (hasTable) {
      runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    }
    String expectedRows = restoreBackupBeforeRun(script, laterScript);

    List<ErrorCode> errorCodes = awaitErrorCodes(submitScript(script, false));

    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo(expectedRows);
    assertThat(errorCodes).startsWith(ErrorCode.COMMIT_STATE_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnEarlierRunAfterTheLatestOneIsRepeated(boolean deletesQuery) throws IOException {
    String script = "INSERT INTO $t VALUES (2)";
    String latestScript =
        (deletesQuery ? "" : "VACUUM $t RETAIN 0 DAYS; ") + "INSERT INTO $t VALUES (4)";
    Supplier<RunInfo> latestRun =
        () ->
            TestRuns.awaitRun(
                cluster.getService(),
                submitScript("night-4", latestScript, new RunRequest.Repetition(false, List.of())));
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    cluster.close();
    Path backup = backUpStore();
    startCluster();
    awaitErrorCodes(submitScript(script, false));
    runSql("INSERT INTO lake.db.t VALUES (3)", "VACUUM lake.db.t RETAIN 0 DAYS");
    assertThat(awaitErrorCodes(latestRun.get())).isEmpty();

    restoreStore(backup);
    RunInfo repetition = latestRun.get();
    if (deletesQuery) {
      cluster.getService().deleteQuery(repetition.statements().getFirst().queryId());
    }

    assertThat(awaitErrorCodes(submitScript(script, false)))
        .containsExactly(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2], [3], [4]]");
  }

  @Test
  void repeatsNoRunAfterAnotherEngineExpiredAllItsClustersSnapshots() throws IOException {
    String script = "INSERT INTO $t VALUES (2)";
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    restoreBackupBeforeRun(script, "SELECT 1");
    loadTable("t").newAppend().commit();
    loadTable("t").expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();

    awaitErrorCodes(submitScript(script, false));

    ExpectedFailure.verifyOutcome(
        runSql("FROM lake.db.t ORDER BY v"), "[[1], [2]]", "[[1], [2], [2]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM lake.db.t WHERE false", "VACUUM lake.db.t RETAIN 0 DAYS"})
  void repeatsNoRunAfterTheRestoredClusterWroteItsTable(String sqlAfterRestore) throws IOException {
    String script = "INSERT INTO $t VALUES (2)";
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    restoreBackupBeforeRun(script, "INSERT INTO $t VALUES (3); VACUUM $t RETAIN 0 DAYS");
    runSql(sqlAfterRestore);

    awaitErrorCodes(submitScript(script, false));

    ExpectedFailure.verifyOutcome(
        runSql("FROM lake.db.t ORDER BY v"), "[[1], [2], [3]]", "[[1], [2], [2], [3]]");
  }

  /** With {@code VACUUM}, the table's history cannot show that a run id is new. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          OPTIMIZE $t                          | SELECT 1                          | false
          OPTIMIZE $t; VACUUM $t RETAIN 0 DAYS | SELECT 1                          | true
          OPTIMIZE $t; VACUUM $t RETAIN 0 DAYS | DELETE FROM lake.db.t WHERE false | false
          """)
  void acceptsNewRunsAfterARestore(String laterScript, String sqlAfterRestore, boolean usesRerun)
      throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    restoreBackupBeforeRun("INSERT INTO $t VALUES (2)", laterScript);
    runSql(sqlAfterRestore);

    assertThat(appendValue(3, usesRerun ? List.of("load") : List.of())).isEmpty();
    assertThat(appendValue(4, List.of())).isEmpty();
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2], [3], [4]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsANewRunAfterARollbackToALoggedSnapshot(boolean deletesQuery) {
    QueryId creationId = submitStatement("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    awaitRows(creationId);
    long snapshotId = loadTable("t").currentSnapshot().snapshotId();
    runSql("INSERT INTO lake.db.t VALUES (2)");
    loadTable("t").manageSnapshots().rollbackTo(snapshotId).commit();
    if (deletesQuery) {
      cluster.getService().deleteQuery(creationId);
    }

    assertThat(appendValue(3, List.of())).isEmpty();
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [3]]");
  }

  @Test
  void readsTheVersionBeforeARestoredRunsLaterWriteAfterItsVacuum() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v", "CREATE TABLE moved (v INTEGER)");
    RunInfo run = stopBeforeRun("VACUUM $t; " + MOVE_SCRIPT);
    Path backup = backUpStore();
    startCluster();
    awaitErrorCodes(run);

    restoreStore(backup);

    assertThat(awaitErrorCodes(run)).isEmpty();
    assertThat(runSql("FROM moved")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAReaderOfItsRunsLaterWriteAfterARestore(boolean isInBackup) throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v", "CREATE TABLE moved (v INTEGER)");
    Supplier<RunInfo> run = () -> submitScript(MOVE_SCRIPT, false);
    if (isInBackup) {
      RunInfo inherited = stopBeforeRun(MOVE_SCRIPT);
      run = () -> inherited;
    } else {
      cluster.close();
    }
    Path backup = backUpStore();
    startCluster();
    assertThat(awaitErrorCodes(run.get())).isEmpty();
    runSql("VACUUM lake.db.t RETAIN 0 DAYS");

    restoreStore(backup);

    assertThat(awaitErrorCodes(run.get())).startsWith(ErrorCode.TABLE_NOT_FOUND);
  }

  @Test
  void refusesEachRestoredWriteThatMayHaveCommitted() throws IOException {
    String script = "INSERT INTO $t VALUES (2); INSERT INTO $t VALUES (3)";
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    RunInfo run = stopBeforeRun(script);
    Path backup = backUpStore();
    startCluster();
    awaitErrorCodes(run);
    runSql("INSERT INTO lake.db.t VALUES (4)", "VACUUM lake.db.t RETAIN 0 DAYS");

    restoreStore(backup);

    assertThat(awaitErrorCodes(run)).startsWith(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(awaitErrorCodes(submitScript(script, true)))
        .containsExactly(ErrorCode.COMMIT_STATE_UNKNOWN);
    assertThat(awaitErrorCodes(submitScript(script, true))).isEmpty();
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2], [3], [4]]");
  }

  @Test
  void keepsATableDroppedWhoseCreationIsInTheBackup() throws IOException {
    RunInfo run = stopBeforeRun("CREATE TABLE $t AS SELECT 1 AS v");
    Path backup = backUpStore();
    startCluster();
    awaitErrorCodes(run);
    runSql("DROP TABLE lake.db.t");

    restoreStore(backup);

    awaitErrorCodes(run);
    ExpectedFailure.verifyOutcome(
        server.catalog.tableExists(TableIdentifier.of("db", "t")) ? "created" : "absent",
        "absent",
        "created");
  }

  /** The table is absent, or another engine created it without a snapshot. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | CREATE TABLE $t AS SELECT 0 AS v; DROP TABLE $t; CREATE TABLE $t AS SELECT 1 AS v; INSERT INTO $t VALUES (2)
          true | INSERT INTO $t VALUES (1); OPTIMIZE $t; VACUUM $t RETAIN 0 DAYS; INSERT INTO $t VALUES (2)
          """)
  void finishesAnInheritedRunThatRemovesHistoryItself(boolean hasTable, String script) {
    if (hasTable) {
      server.catalog.createTable(TableIdentifier.of("db", "t"), SCHEMA);
    }
    RunInfo run = stopBeforeRun(script);
    if (hasTable) {
      loadTable("t").newAppend().commit();
    }

    startCluster();

    assertThat(awaitErrorCodes(run)).isEmpty();
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2]]");
  }

  @Test
  void sendsNoRestoredRequestWhoseFilesWereDeleted() throws IOException {
    runSql("CREATE TABLE lake.db.t (v INTEGER)");
    QueryId queryId = stopDuringCommit("INSERT INTO lake.db.t VALUES (2)", _ -> {});
    ObjectStore table = ObjectStores.open(loadTable("t").location());
    String writeDirectory = table.listChildren("data").getFirst();
    List.of("data/", "metadata/").forEach(parent -> table.deleteDirectory(parent + writeDirectory));

    startCluster();

    awaitRows(queryId);
    assertFilesExist("lake.db.t");
    assertThat(runSql("FROM lake.db.t")).isEqualTo("[[2]]");
  }

  /** Caches take files with equal paths, sizes and sequence numbers for equal. */
  @Test
  void usesOtherPathsWhenARequestIsRepeatedAfterARestore() throws IOException {
    runSql("CREATE TABLE t (v INTEGER)");
    cluster.close();
    Path backup = backUpStore();
    startCluster();
    awaitRows(
        cluster
            .getService()
            .submitQuery(createRequest("load", "INSERT INTO t VALUES (1)"))
            .queryId());
    List<String> discardedFiles = listTableFiles();

    restoreStore(backup);
    awaitRows(
        cluster
            .getService()
            .submitQuery(createRequest("load", "INSERT INTO t VALUES (2)"))
            .queryId());

    assertThat(listTableFiles()).doesNotContainAnyElementsOf(discardedFiles);
  }

  @Test
  void writesToTheNewLocationOfAMovedStore() throws IOException {
    runSql("CREATE TABLE t AS SELECT 1 AS v");
    QueryId queryId = stopDuringTasks("t", "INSERT INTO t VALUES (2)");
    Path newDirectory = Files.createDirectory(directory.resolve("moved"));
    Files.move(directory.resolve("store"), newDirectory.resolve("store"));

    cluster = new EmbeddedCluster(newDirectory, directory.resolve("data"), 1, 2, 512L << 20);

    awaitRows(queryId);
    assertThat(directory.resolve("store/results")).doesNotExist();
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1], [2]]");
  }

  @Test
  void describesThePartitioningOfATableInAMovedStore() throws IOException {
    runSql("CREATE TABLE t (v INTEGER) PARTITIONED BY (bucket(4, v))");
    cluster.close();
    Path newDirectory = Files.createDirectory(directory.resolve("moved"));
    Files.move(directory.resolve("store"), newDirectory.resolve("store"));

    cluster = new EmbeddedCluster(newDirectory, directory.resolve("data"), 1, 2, 512L << 20);

    assertThat(cluster.getService().findPartitioning("t").orElseThrow().fields())
        .containsExactly(new PartitionField("v", PartitionField.Transform.BUCKET, 4));
  }

  @Test
  void separatesTheWritesOfClustersWithEqualRequestIds() throws IOException {
    runSql("CREATE TABLE lake.db.t (v INTEGER)");
    awaitRows(
        cluster
            .getService()
            .submitQuery(createRequest("load", "INSERT INTO lake.db.t VALUES (1)"))
            .queryId());
    cluster.close();
    cluster =
        new EmbeddedCluster(
            directory.resolve("second"), directory.resolve("data"), 1, 2, 512L << 20);

    awaitRows(
        cluster
            .getService()
            .submitQuery(createRequest("load", "INSERT INTO lake.db.t VALUES (2)"))
            .queryId());

    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2]]");
    assertFilesExist("lake.db.t");
  }

  /** Stops a cluster without workers after it has accepted {@code script}. */
  private RunInfo stopBeforeRun(String script) {
    cluster.close();
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 0, 0, 0);
    RunInfo run = submitScript(script, false);
    cluster.close();
    return run;
  }

  /** Restores an idle store after both scripts, and returns the rows that they left. */
  private String restoreBackupBeforeRun(String script, String laterScript) throws IOException {
    cluster.close();
    Path backup = backUpStore();
    startCluster();
    assertThat(awaitErrorCodes(submitScript(script, false))).isEmpty();
    runSql(laterScript.replace("$t", "lake.db.t").split(";", -1));
    restoreStore(backup);
    return runSql("FROM lake.db.t ORDER BY v");
  }

  /** Appends {@code value} under a run id of its own. */
  private List<ErrorCode> appendValue(int value, List<String> rerunNames) {
    return awaitErrorCodes(
        submitScript(
            "night-" + value,
            "INSERT INTO $t VALUES (%d)".formatted(value),
            new RunRequest.Repetition(false, rerunNames)));
  }

  private RunInfo submitScript(String script, boolean keepsWrites) {
    return submitScript("night-1", script, new RunRequest.Repetition(keepsWrites, List.of()));
  }

  private RunInfo submitScript(String runId, String script, RunRequest.Repetition repetition) {
    RunRequest request =
        addExtraTables(
            TestRuns.createRequest(runId, Map.of(), "load: " + script.replace("$t", "lake.db.t")));
    return cluster.getService().submitRun(request.withRepetition(repetition));
  }

  private List<ErrorCode> awaitErrorCodes(RunInfo run) {
    return TestRuns.awaitRun(cluster.getService(), run).statements().stream()
        .map(statement -> statement.error())
        .filter(Objects::nonNull)
        .map(error -> error.code())
        .toList();
  }
}
