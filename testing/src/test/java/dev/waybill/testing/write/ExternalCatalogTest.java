package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.awaitRun;
import static dev.waybill.testing.TestRuns.createRequest;
import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.storage.iceberg.CatalogTable;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a REST catalog, with a fault at each step of the commit. */
class ExternalCatalogTest extends RepeatedWriteContract {
  private static final String CREATE = "CREATE TABLE @c AS SELECT 0 AS v";
  private static final String INCREMENT = "UPDATE @c SET v = v + 1";

  private final CompletableFuture<Supplier<Object>> receivedCommit = new CompletableFuture<>();
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private TestRestCatalog server;

  @BeforeEach
  void startCatalog() throws IOException {
    server = new TestRestCatalog(directory.resolve("warehouse"));
  }

  @AfterEach
  void stopCatalog() {
    release.cancel(false);
    server.close();
  }

  @Override
  Map<String, String> getExtraTables() {
    return Map.of("lake.*", server.getUrl());
  }

  @Override
  String qualifyNames(String sql) {
    return sql.replace("@", "lake.db.");
  }

  @Test
  void commitsOnceIfARequestOrAResponseIsLost() {
    for (String sql :
        List.of(
            CREATE,
            INCREMENT,
            "ALTER TABLE @c ADD w INTEGER",
            "INSERT INTO @c VALUES (5, 6)",
            "VACUUM @c RETAIN 0 DAYS",
            "CREATE OR REPLACE TABLE @c PARTITIONED BY (w) AS SELECT w, v * 2 AS x FROM @c")) {
      server.interceptNextCommit(_ -> loseResponse());
      server.interceptNextCommit(commit -> {
        var _ = commit.get();
        return loseResponse();
      });
      runSql(sql);
    }

    assertThat(runSql("FROM @c ORDER BY x")).isEqualTo("[[null, 2], [6, 10]]");
  }

  @Test
  void rebasesAfterAnotherWriterAndRejectsTheDelayedRequest() {
    runSql(CREATE);
    server.interceptNextCommit(commit -> {
      receivedCommit.complete(commit);
      loadTable().newAppend().commit();
      return loseResponse();
    });

    assertThat(runSql(INCREMENT, "FROM @c")).isEqualTo("[[1]]");
    assertThatThrownBy(receivedCommit.join()::get).isInstanceOf(CommitFailedException.class);
    assertThat(loadTable().snapshots()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void resolvesTheAttemptOfAFormerLeader(boolean isApplied, boolean hasOtherWriter) {
    runSql(CREATE);
    QueryId queryId = submitBlockedIncrement();
    cluster.close();
    if (isApplied) {
      var _ = receivedCommit.join().get();
    }
    if (hasOtherWriter) {
      loadTable().newAppend().commit();
    }
    startCluster();

    assertThat(awaitRows(queryId)).startsWith("[[1, ");
    assertThatThrownBy(receivedCommit.join()::get).isInstanceOf(CommitFailedException.class);
    assertThat(runSql("FROM @c")).isEqualTo("[[1]]");
  }

  @Test
  void defersACancellationUntilTheOutcomeIsKnown() {
    runSql(CREATE);
    QueryId queryId = submitBlockedIncrement();
    CompletableFuture<QueryInfo> cancellation =
        CompletableFuture.supplyAsync(() -> cluster.getService().cancelQuery(queryId));

    assertThat(cluster.getService().awaitQuery(queryId, Duration.ofMillis(200)).state())
        .isEqualTo(QueryState.RUNNING);
    release.complete(null);
    assertThat(cancellation.join().state()).isEqualTo(QueryState.SUCCEEDED);
    assertThat(runSql("FROM @c")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {INCREMENT, "CREATE OR REPLACE TABLE @c AS SELECT 1 AS v"})
  void readsTheVersionOfAWriteThatAConcurrentSubmissionCommits(String writeSql) {
    runSql(CREATE);
    blockNextCommit();
    String[] statements = {"write: " + writeSql, "read: FROM @c"};
    RunInfo first = submitRun(statements);
    receivedCommit.join();
    RunInfo second = submitRun(statements);
    Polling.waitUntil(
        "the second submission is attached to the write",
        () ->
            cluster
                    .getService()
                    .awaitRun(second.submissionId(), OptionalInt.empty(), Duration.ZERO)
                    .statements()
                    .getFirst()
                    .queryId()
                != null);
    release.complete(null);
    for (RunInfo run : List.of(first, second)) {
      assertThat(awaitRows(awaitRun(cluster.getService(), run).statements().getLast().queryId()))
          .isEqualTo("[[1]]");
    }
  }

  @Test
  void waitsForAnEarlierSubmissionToDropAStagingTable() {
    String[] statements = {"create: " + CREATE, "read: FROM @c", "drop: DROP TABLE @c"};
    skipCommits(2);
    server.interceptNextCommit(commit -> {
      Object response = commit.get();
      receivedCommit.complete(commit);
      release.join();
      return response;
    });
    submitRun(statements);
    receivedCommit.join();
    RunInfo second = submitRun(statements);
    cluster
        .getService()
        .awaitRun(second.submissionId(), OptionalInt.empty(), Duration.ofMillis(500));
    release.complete(null);
    assertThat(describeOutcomes(awaitRun(cluster.getService(), second)))
        .containsExactly("create executed", "read reused", "drop executed");
  }

  @Test
  void keepsTheSnapshotsThatAnUnfinishedRunReads() {
    runSql(CREATE, "CREATE TABLE @e AS SELECT 1 AS v", "CREATE TABLE b AS SELECT 2 AS v");
    blockNextCommit();
    CompletableFuture<RunInfo> run =
        CompletableFuture.supplyAsync(
            () -> runNight(1, List.of(), "increment: " + INCREMENT, "read: FROM @c, @e, b"));
    receivedCommit.join();
    runSql("TRUNCATE @e", "TRUNCATE b", "VACUUM @e RETAIN 0 DAYS", "VACUUM b RETAIN 0 DAYS");

    assertThat(server.catalog.loadTable(TableIdentifier.of("db", "e")).snapshots()).hasSize(2);
    assertThat(cluster.getService().loadCreatedTable("b").orElseThrow().snapshots()).hasSize(2);
    release.complete(null);
    assertThat(awaitRows(run.join().statements().getLast().queryId())).isEqualTo("[[1, 1, 2]]");
  }

  @Test
  void neverRepeatsAWriteWhoseOutcomeExpiryHasHidden() {
    runSql(CREATE);
    server.interceptNextCommit(commit -> {
      var _ = commit.get();
      Table table = loadTable();
      table.newAppend().commit();
      table.newAppend().commit();
      table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
      return loseResponse();
    });

    assertThat(runNight(1, "increment: " + INCREMENT))
        .containsExactly("increment COMMIT_STATE_UNKNOWN");
    assertThat(runNight(1, "increment: " + INCREMENT))
        .containsExactly("increment COMMIT_STATE_UNKNOWN");
    assertThat(describeOutcomes(runNight(1, List.of("--keep-writes"), "increment: " + INCREMENT)))
        .containsExactly("increment reused");
    assertThat(runSql("FROM @c")).isEqualTo("[[1]]");
  }

  @Test
  void deletesTheFilesOfARefusedCommit() {
    runSql(CREATE);
    server.interceptNextCommit(_ -> {
      throw new ForbiddenException("no write access");
    });

    assertError(INCREMENT, ErrorCode.PERMISSION_DENIED, "no write access");
    Polling.waitUntil("only the committed file remains", () -> listTableFiles().size() == 1);
    assertThat(runSql("FROM @c")).isEqualTo("[[0]]");
  }

  @Test
  void leavesNoTombstoneAfterAnUndisturbedDrop() {
    runSql(CREATE, "DROP TABLE @c");

    assertThat(server.catalog.listTables(Namespace.of("db"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALaterTableWhenTheDropOfAFormerLeaderArrives(boolean isDroppedByOtherWriter) {
    runSql(CREATE);
    blockNextCommit();
    QueryId queryId = submitStatement("DROP TABLE @c");
    Supplier<Object> delayedRequest = receivedCommit.join();
    cluster.close();
    if (isDroppedByOtherWriter) {
      server.catalog.dropTable(TableIdentifier.of("db", "c"), false);
    }
    startCluster();
    awaitRows(queryId);
    runSql("CREATE TABLE @c AS SELECT 7 AS v");

    assertThatThrownBy(delayedRequest::get).isInstanceOf(NoSuchNamespaceException.class);
    assertThat(runSql("FROM @c")).isEqualTo("[[7]]");
  }

  /** Request 0 creates the staging table, and request 1 renames it. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void keepsATableDroppedWhenItsDelayedCreationArrives(int requestIndex, boolean hasFailover) {
    skipCommits(requestIndex);
    server.interceptNextCommit(commit -> {
      receivedCommit.complete(commit);
      if (hasFailover) {
        release.join();
      }
      return loseResponse();
    });
    QueryId queryId = submitStatement(CREATE);
    Supplier<Object> delayedRequest = receivedCommit.join();
    if (hasFailover) {
      cluster.close();
      startCluster();
    }
    awaitRows(queryId);
    assertThat(runSql("FROM @c")).isEqualTo("[[0]]");
    runSql("DROP TABLE @c");

    if (requestIndex == 0) {
      assertThatThrownBy(delayedRequest::get).hasMessageContaining("already exists");
      // The request is applied once another engine has dropped its fence.
      server.catalog.listTables(Namespace.of("db")).stream()
          .filter(table -> table.name().startsWith("waybill_staged_"))
          .forEach(fence -> server.catalog.dropTable(fence, /* purge= */ false));
      var _ = delayedRequest.get();
    } else {
      assertThatThrownBy(delayedRequest::get).isInstanceOf(NoSuchTableException.class);
    }
    assertThat(server.catalog.tableExists(TableIdentifier.of("db", "c"))).isFalse();
    assertThat(runSql("CREATE TABLE @c AS SELECT 7 AS v", "FROM @c")).isEqualTo("[[7]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void createsOnceIfAResponseIsLost(int requestIndex) {
    skipCommits(requestIndex);
    server.interceptNextCommit(commit -> {
      var _ = commit.get();
      return loseResponse();
    });

    assertThat(runSql(CREATE, "FROM @c")).isEqualTo("[[0]]");
    assertThat(server.catalog.listTables(Namespace.of("db"))).hasSize(1);
  }

  @Test
  void keepsATableThatAnotherWriterCreatesFirst() {
    server.interceptNextCommit(commit -> {
      server.catalog.createTable(
          TableIdentifier.of("db", "c"),
          new Schema(Types.NestedField.optional(1, "x", Types.LongType.get())));
      return commit.get();
    });

    assertError(CREATE, ErrorCode.TABLE_ALREADY_EXISTS, "already exists");
    assertThat(runSql("SELECT count(x) FROM @c")).isEqualTo("[[0]]");
    assertThat(server.catalog.listTables(Namespace.of("db"))).hasSize(1);
  }

  @Test
  void refusesACreationIfTheCatalogCannotRename() {
    skipCommits(1);
    server.interceptNextCommit(_ -> {
      throw new UnsupportedOperationException("no renames");
    });

    assertError(CREATE, ErrorCode.UNSUPPORTED_FEATURE, "by renaming");
    assertThat(server.catalog.listTables(Namespace.of("db"))).isEmpty();
  }

  @Test
  void refusesADropIfTheCatalogCannotRename() {
    runSql(CREATE);
    // The first rename is into a temporary namespace.
    for (int index = 0; index < 2; index++) {
      server.interceptNextCommit(_ -> {
        throw new UnsupportedOperationException("no renames");
      });
    }

    assertError("DROP TABLE @c", ErrorCode.UNSUPPORTED_FEATURE, "by renaming it");
    assertThat(runSql("FROM @c")).isEqualTo("[[0]]");
  }

  @Test
  void acceptsEveryValueThatOtherEnginesCanWriteToASmallInteger() {
    runSql(
        "CREATE TABLE @c PARTITIONED BY (a) AS SELECT (-1)::TINYINT AS a, [2::SMALLINT] AS b",
        "ALTER TABLE @c ADD d SMALLINT",
        "INSERT INTO @c VALUES (70000, [80000], 90000)");

    assertThat(runSql("FROM @c ORDER BY a"))
        .isEqualTo("[[-1, [2], null], [70000, [80000], 90000]]");
  }

  @Test
  void dropsOnceIfTheResponseIsLost() {
    runSql(CREATE);
    Schema schema = loadTable().schema();
    server.interceptNextCommit(drop -> {
      var _ = drop.get();
      server.catalog.createTable(TableIdentifier.of("db", "c"), schema);
      return loseResponse();
    });

    assertThat(runSql("DROP TABLE @c", "SELECT count(*) FROM @c")).isEqualTo("[[0]]");
  }

  @Test
  void keepsAColumnThatAnotherWriterAddsDuringTheCommit() {
    runSql(CREATE);
    server.interceptNextCommit(_ -> {
      loadTable().updateSchema().addColumn("x", Types.StringType.get()).commit();
      return loseResponse();
    });

    assertThat(runSql("ALTER TABLE @c ADD w INTEGER", "SELECT v, x, w FROM @c"))
        .isEqualTo("[[0, null, null]]");
  }

  @Test
  void refusesToVacuumATableThatSharesItsFiles() {
    runSql(CREATE, "TRUNCATE @c");
    loadTable().updateProperties().set("gc.enabled", "false").commit();

    assertError("VACUUM @c RETAIN 0 DAYS", ErrorCode.INVALID_QUERY, "GC is disabled");
    assertThat(loadTable().snapshots()).hasSize(2);
  }

  /** Each statement is planned before any of them commits. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE @c PARTITION (day = %1$d) SELECT %1$d",
        "UPDATE @c SET v = v + day WHERE day = %d",
        "MERGE INTO @c t USING (SELECT %d AS day) s ON t.day = s.day WHEN MATCHED THEN UPDATE SET v = v + s.day"
      })
  void commitsThreeConcurrentBackfills(String backfill) {
    runSql("CREATE TABLE @c PARTITIONED BY (day) AS SELECT i AS day, 0 AS v FROM range(4) r(i)");
    blockNextCommit();
    List<QueryId> queryIds =
        Stream.of(1, 2, 3).map(backfill::formatted).map(this::submitStatement).toList();
    queryIds.forEach(this::waitUntilPlanned);
    release.complete(null);
    queryIds.forEach(this::awaitRows);

    assertThat(runSql("FROM @c ORDER BY day")).isEqualTo("[[0, 0], [1, 1], [2, 2], [3, 3]]");
    assertThat(loadTable().snapshots()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "4, false", "4, true"})
  void insertsAKeyOnceInConcurrentMerges(int rowCount, boolean changesSource) {
    String merge = "MERGE INTO @c t USING s ON t.k = s.k WHEN NOT MATCHED THEN INSERT *";
    runSql(
        "CREATE TABLE @c PARTITIONED BY (k) AS FROM range(%d) r(k)".formatted(rowCount),
        "CREATE TABLE s AS FROM range(3, 6, 2) r(k)");
    blockNextCommit();
    QueryId firstId = submitStatement(merge);
    receivedCommit.join();
    QueryId secondId = submitStatement(merge);
    waitUntilPlanned(secondId);
    if (changesSource) {
      runSql("INSERT OVERWRITE s SELECT 3");
    }
    release.complete(null);
    List.of(firstId, secondId).forEach(this::awaitRows);

    assertThat(runSql("FROM @c WHERE k > 2 ORDER BY k")).isEqualTo("[[3], [5]]");
  }

  /** Each statement scans its table twice, and is planned before the INSERT commits. */
  @ParameterizedTest
  @CsvSource({"day = 1, 1, 1", "true, 5, 2"})
  void repeatsAWriteOnlyIfOneOfItsScansReadsTheChangedPartition(
      String condition, int expectedValue, int executionCount) {
    runSql("CREATE TABLE @c PARTITIONED BY (day) AS SELECT 1 AS day, 1 AS v");
    blockNextCommit();
    submitStatement("INSERT INTO @c VALUES (2, 5)");
    receivedCommit.join();
    QueryId queryId =
        submitStatement(
            "UPDATE @c SET v = (SELECT max(v) FROM @c WHERE %s) WHERE day = 1"
                .formatted(condition));
    waitUntilPlanned(queryId);

    release.complete(null);
    awaitRows(queryId);

    assertThat(runSql("SELECT v FROM @c WHERE day = 1")).isEqualTo("[[%d]]", expectedValue);
    // Each execution has its own directory.
    assertThat(ObjectStores.open(loadTable().location()).listChildren("data"))
        .hasSize(2 + executionCount);
  }

  private void waitUntilPlanned(QueryId queryId) {
    Polling.waitUntil(
        "the query runs",
        () -> cluster.getService().getQuery(queryId).state() == QueryState.RUNNING);
  }

  private RunInfo submitRun(String... statements) {
    String[] qualified = Stream.of(statements).map(this::qualifyNames).toArray(String[]::new);
    return cluster.getService().submitRun(addExtraTables(createRequest("night", qualified)));
  }

  private QueryId submitBlockedIncrement() {
    blockNextCommit();
    QueryId queryId = submitStatement(INCREMENT);
    receivedCommit.join();
    return queryId;
  }

  private void skipCommits(int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      server.interceptNextCommit(Supplier::get);
    }
  }

  private void blockNextCommit() {
    server.interceptNextCommit(commit -> {
      receivedCommit.complete(commit);
      release.join();
      return commit.get();
    });
  }

  /** Returns the table c as another writer sees it. */
  private Table loadTable() {
    CatalogTable table =
        new IcebergCatalogs(Map.of("lake", server.getUrl())).findTable("lake.db.c").orElseThrow();
    return table.catalog().loadTable(table.identifier());
  }

  private static Object loseResponse() {
    throw new IllegalStateException("The server closes the connection without a response");
  }
}
