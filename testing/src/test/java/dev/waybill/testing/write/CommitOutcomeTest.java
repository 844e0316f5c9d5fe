package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.storage.iceberg.ObjectStoreFileIo;
import dev.waybill.testing.ExpectedFailure;
import dev.waybill.testing.Polling;
import dev.waybill.testing.write.TestRestCatalog.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a statement ends after delayed, repeated and refused requests to a REST catalog. */
class CommitOutcomeTest extends CommitFixture {
  private static final String CREATE = "CREATE TABLE lake.db.t AS SELECT 1 AS v";
  private static final String INSERT = "INSERT INTO lake.db.t VALUES (2)";
  private static final String SELECT = "FROM lake.db.t ORDER BY v";
  private static final TestRestCatalog.CommitInterceptor REFUSAL =
      _ -> {
        throw new StatusException(403);
      };

  private final CompletableFuture<Supplier<Object>> delayedRequest = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(ints = {409, 403})
  void commitsOnceIfOnlyTheSecondCopyOfARequestIsRefused(int status) throws IOException {
    runSql(CREATE);
    delayNextRequest(503);
    server.interceptNextCommit(_ -> {
      throw new StatusException(status);
    });
    applyDelayedRequestFirst();

    assertThat(runSql(INSERT, SELECT)).isEqualTo("[[1], [2]]");
    assertFilesExist("lake.db.t");
  }

  @Test
  void commitsTheFirstSnapshotOnceBesideAStagedOne() throws IOException {
    server.catalog.createTable(TableIdentifier.of("db", "t"), SCHEMA);
    server.interceptNextCommit(commit -> {
      delayedRequest.complete(commit);
      loadTable("t").newAppend().stageOnly().commit();
      applyDelayedRequestFirst();
      return loseResponse();
    });

    assertThat(runSql(INSERT, SELECT)).isEqualTo("[[2]]");
    assertFilesExist("lake.db.t");
  }

  @Test
  void keepsTheFilesOfALostRequestToFormatVersion1() throws IOException {
    runSql("CREATE TABLE lake.db.t WITH ('format-version' = 1) AS SELECT 1 AS v");
    long baseId = loadTable("t").currentSnapshot().snapshotId();
    server.interceptNextCommit(commit -> {
      delayedRequest.complete(commit);
      loadTable("t").newAppend().commit();
      return loseResponse();
    });
    assertThat(runSql(INSERT, SELECT)).isEqualTo("[[1], [2]]");

    loadTable("t").manageSnapshots().rollbackTo(baseId).commit();
    var _ = delayedRequest.join().get();

    assertFilesExist("lake.db.t");
    assertThat(runSql(SELECT)).isEqualTo("[[1], [2]]");
  }

  @Test
  void decidesALostResponseAfterRefusedLoads() {
    runSql(CREATE);
    server.interceptNextCommit(commit -> {
      var _ = commit.get();
      server.loadFailures.addAll(List.of(new StatusException(401), new StatusException(403)));
      return loseResponse();
    });

    assertThat(runSql(INSERT, SELECT)).isEqualTo("[[1], [2]]");
  }

  @Test
  void failsAfterAnyClientError() {
    runSql(CREATE);
    server.interceptNextCommit(_ -> {
      throw new IllegalArgumentException("invalid codec");
    });
    assertError(INSERT, ErrorCode.INVALID_ARGUMENT, "invalid codec");
    for (int status : List.of(413, 422)) {
      server.interceptNextCommit(_ -> {
        throw new StatusException(status);
      });
      assertError(INSERT, ErrorCode.INVALID_ARGUMENT, "status " + status);
    }

    delayNextRequest(429);
    assertThat(runSql(INSERT, SELECT)).isEqualTo("[[1], [2]]");
  }

  @Test
  void endsCanceledStatementsThatTheCatalogDoesNotAnswer() throws IOException {
    runSql(CREATE, "CREATE TABLE lake.db.u AS SELECT 3 AS v");
    var release = new CompletableFuture<Void>();
    List<Supplier<Object>> requests = new CopyOnWriteArrayList<>();
    List<QueryId> queryIds = new ArrayList<>();
    try {
      for (String sql : List.of(INSERT, "DROP TABLE lake.db.u")) {
        server.interceptNextCommit(commit -> {
          requests.add(commit);
          release.join();
          return loseResponse();
        });
        QueryId queryId = submitStatement(sql);
        queryIds.add(queryId);
        Polling.waitUntil("the request arrives", () -> requests.size() == queryIds.size());
        Thread.startVirtualThread(() -> cluster.getService().cancelQuery(queryId));
      }
      for (QueryId queryId : queryIds) {
        assertThatThrownBy(() -> awaitRows(queryId))
            .hasFieldOrPropertyWithValue("code", ErrorCode.COMMIT_STATE_UNKNOWN);
      }
    } finally {
      release.complete(null);
    }
    runSql("CREATE OR REPLACE TABLE lake.db.u AS SELECT 4 AS v");

    var _ = requests.getFirst().get();
    assertThatThrownBy(requests.getLast()::get).isInstanceOf(NoSuchNamespaceException.class);

    assertFilesExist("lake.db.t");
    assertThat(runSql("FROM lake.db.t UNION FROM lake.db.u ORDER BY v"))
        .isEqualTo("[[1], [2], [4]]");
  }

  @Test
  void refusesToDropATombstone() {
    server.namespaceCreationInterceptor = REFUSAL;
    runSql(CREATE);
    delayNextRequest(504);
    runSql("DROP TABLE lake.db.t");
    TableIdentifier tombstone = server.catalog.listTables(Namespace.of("db")).getFirst();

    assertError("DROP TABLE lake." + tombstone, ErrorCode.INVALID_QUERY, "delayed request");
  }

  @Test
  void keepsATableThatAnotherEngineCreatesDuringADrop() {
    runSql(CREATE);
    server.interceptNextCommit(rename -> {
      server.catalog.dropTable(TableIdentifier.of("db", "t"), false);
      server.catalog.createTable(TableIdentifier.of("db", "t"), SCHEMA);
      return rename.get();
    });

    assertThat(runSql("DROP TABLE lake.db.t", SELECT)).isEqualTo("[]");
  }

  @Test
  void sharesNoFileWithAnAbandonedStagingTable() {
    delayNextRequest(504);
    runSql(CREATE);
    dropOtherTables();
    var response = (LoadTableResponse) delayedRequest.join().get();
    assertThat(
            Path.of(response.tableMetadata().currentSnapshot().manifestListLocation()).getParent())
        .isNotEqualTo(Path.of(loadTable("t").currentSnapshot().manifestListLocation()).getParent());

    CatalogUtil.dropTableData(new ObjectStoreFileIo(), response.tableMetadata());

    assertThat(runSql(SELECT)).isEqualTo("[[1]]");
  }

  @Test
  void sharesNoLocationWithAnAbandonedStagingTable() {
    delayNextRequest(504);
    runSql(CREATE);

    assertThatThrownBy(delayedRequest.join()::get).hasMessageContaining("already exists");
    assertThat(server.catalog.listTables(Namespace.of("db")))
        .map(table -> server.catalog.loadTable(table).location())
        .doesNotHaveDuplicates();
    assertThat(runSql(SELECT)).isEqualTo("[[1]]");
  }

  @Test
  void keepsANewTableAfterAnotherEngineDropsATombstone() {
    runSql(CREATE);
    delayNextRequest(504);
    runSql("DROP TABLE lake.db.t", CREATE);
    dropOtherTables();

    assertDelayedRenameFails();
    assertThat(server.catalog.listNamespaces()).containsExactly(Namespace.of("db"));
  }

  @Test
  void refusesAGatewaysCopyOfAnAnsweredDrop() {
    runSql(CREATE);
    server.interceptNextCommit(rename -> {
      delayedRequest.complete(rename);
      return rename.get();
    });
    runSql("DROP TABLE lake.db.t", CREATE);

    assertDelayedRenameFails();
  }

  @ParameterizedTest
  @CsvSource({"403, 1", "406, 1", "500, 2"})
  void dropsATableIfARenameBetweenNamespacesFails(int status, int requestCount) {
    runSql(CREATE);
    for (int index = 0; index < requestCount; index++) {
      delayNextRequest(status);
    }
    runSql("DROP TABLE lake.db.t", CREATE);

    assertDelayedRenameFails();
    assertThat(server.catalog.listNamespaces()).containsExactly(Namespace.of("db"));
    assertThat(server.catalog.listTables(Namespace.of("db"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesADelayedRenameIfTheDropOfItsNamespaceFails(boolean isApplied) {
    runSql(CREATE);
    server.namespaceDropInterceptor =
        isApplied
            ? drop -> {
              var _ = drop.get();
              throw new StatusException(500);
            }
            : REFUSAL;
    delayNextRequest(504);
    runSql("DROP TABLE lake.db.t", CREATE);

    assertDelayedRenameFails();
  }

  @Test
  void restoresATableThatADelayedRenameMovesBeforeTheDropOfItsNamespace() {
    runSql(CREATE);
    server.namespaceDropInterceptor =
        drop -> {
          server.catalog.createTable(TableIdentifier.of("db", "t"), SCHEMA);
          var _ = delayedRequest.join().get();
          return drop.get();
        };
    delayNextRequest(504);

    assertThat(runSql("DROP TABLE lake.db.t", SELECT)).isEqualTo("[]");
  }

  @Test
  void usesNoNamespaceWhoseTablesItMayNotLoad() {
    runSql(CREATE);
    server.namespaceCreationInterceptor =
        creation -> {
          server.loadFailures.add(new StatusException(403));
          return creation.get();
        };
    var namespacesAtRename = new CompletableFuture<List<Namespace>>();
    server.interceptNextCommit(rename -> {
      namespacesAtRename.complete(server.catalog.listNamespaces());
      return rename.get();
    });

    runSql("DROP TABLE lake.db.t", CREATE);

    assertThat(namespacesAtRename.join()).containsExactly(Namespace.of("db"));
  }

  @Test
  void dropsATableWhoseTombstoneItMayNotLoad() {
    runSql(CREATE);
    server.interceptNextCommit(rename -> {
      server.loadFailures.addAll(Collections.nCopies(100, new StatusException(403)));
      return rename.get();
    });

    runSql("DROP TABLE lake.db.t");

    assertThat(server.catalog.listNamespaces()).containsExactly(Namespace.of("db"));
    assertThat(server.catalog.listTables(Namespace.of("db"))).isEmpty();
  }

  @Test
  void keepsANewTableWithoutATombstoneIfTheCatalogRefusesNewNamespaces() {
    server.namespaceCreationInterceptor = REFUSAL;
    runSql(CREATE);
    delayNextRequest(504);
    runSql("DROP TABLE lake.db.t", CREATE);
    dropOtherTables();

    var _ = catchThrowable(delayedRequest.join()::get);

    ExpectedFailure.verifyOutcome(
        server.catalog.tableExists(TableIdentifier.of("db", "t")) ? "kept" : "renamed",
        "kept",
        "renamed");
  }

  @Test
  void createsATableWhoseAppliedRequestIsAnsweredWithStatus503() {
    server.interceptNextCommit(commit -> {
      var _ = commit.get();
      throw new StatusException(503);
    });

    assertThat(runSql(CREATE, SELECT)).isEqualTo("[[1]]");
  }

  private void assertDelayedRenameFails() {
    assertThatThrownBy(delayedRequest.join()::get).hasMessageContaining("Cannot rename");
    assertThat(runSql(SELECT)).isEqualTo("[[1]]");
  }

  private void dropOtherTables() {
    server.catalog.listTables(Namespace.of("db")).stream()
        .filter(table -> !table.name().equals("t"))
        .forEach(table -> server.catalog.dropTable(table, /* purge= */ false));
  }

  private void delayNextRequest(int status) {
    server.interceptNextCommit(commit -> {
      delayedRequest.complete(commit);
      throw new StatusException(status);
    });
  }

  private void applyDelayedRequestFirst() {
    server.interceptNextCommit(commit -> {
      var _ = delayedRequest.join().get();
      return commit.get();
    });
  }
}
