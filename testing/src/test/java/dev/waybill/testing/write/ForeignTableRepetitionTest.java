package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.Polling;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repeated runs beside a second cluster that writes to the same REST catalog. */
class ForeignTableRepetitionTest extends WriteFixture {
  private TestRestCatalog server;

  @BeforeEach
  void startCatalog() throws IOException {
    server = new TestRestCatalog(directory.resolve("warehouse"));
  }

  @AfterEach
  void stopCatalog() {
    server.close();
  }

  @Override
  Map<String, String> getExtraTables() {
    return Map.of("lake.*", server.getUrl());
  }

  @Test
  void keepsAForeignTableWithTheNameOfItsStagingTable() {
    String script =
        "a: CREATE OR REPLACE TABLE lake.db.s AS SELECT 1 AS v; FROM lake.db.s; DROP TABLE lake.db.s";
    runNight(1, script);
    runOnOtherCluster("a: CREATE TABLE lake.db.s AS SELECT 100 AS v");

    assertThat(runNight(1, script)).startsWith("a#1 TABLE_ALREADY_EXISTS");
    assertThat(runSql("FROM lake.db.s")).isEqualTo("[[100]]");
  }

  @Test
  void appendsOnceAfterAnotherEngineCompactsItsInput() {
    runOnOtherCluster(
        "a: CREATE TABLE lake.db.s AS SELECT 1 AS v; INSERT INTO lake.db.s VALUES (2)");
    runSql("CREATE TABLE t (v INTEGER)");
    String append = "a: INSERT INTO t FROM lake.db.s";
    runNight(1, List.of("a"), append);

    runOnOtherCluster("b: OPTIMIZE lake.db.s");
    assertThat(describeOutcomes(runNight(1, List.of("a"), append))).containsExactly("a reused");
    runOnOtherCluster("c: INSERT INTO lake.db.s VALUES (3); OPTIMIZE lake.db.s");
    assertThat(describeOutcomes(runNight(1, List.of("a"), append))).containsExactly("a executed");
    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1], [1], [2], [2], [3]]");
  }

  @Test
  void keepsTheRowsOfAnotherClusterWithTheSameRunId() {
    String creation = "a: CREATE OR REPLACE TABLE lake.db.t AS SELECT v FROM feed";
    writeFeed(1, 1);
    runNight(1, creation);
    runOnOtherCluster("b: INSERT INTO lake.db.t VALUES (100)");
    writeFeed(1, 2);

    assertThat(runNight(1, creation)).containsExactly("a WRITE_ALREADY_COMMITTED");
    assertThat(runSql("SELECT sum(v) FROM lake.db.t")).isEqualTo("[[101]]");
  }

  @Test
  void noticesThatAnotherEngineDroppedOrCreatedItsTable() {
    String script = "a: CREATE TABLE lake.db.t (v INTEGER); INSERT INTO lake.db.t VALUES (1)";
    runNight(1, script);
    runOnOtherCluster("drop: DROP TABLE lake.db.t");
    assertThat(runNight(1, script)).containsExactly("a#1 executed", "a executed");
    runOnOtherCluster("replace: DROP TABLE lake.db.t; CREATE TABLE lake.db.t (v INTEGER)");

    assertThat(runNight(1, script)).startsWith("a#1 TABLE_ALREADY_EXISTS");
  }

  @Test
  void appendsOnceAfterTheStoreIsRestored() throws IOException {
    String append = "a: INSERT INTO lake.db.t VALUES (1)";
    runSql("CREATE TABLE lake.db.t (v INTEGER)");
    runNight(1, append);
    cluster.close();
    // This is a backup of the new store.
    Path clusterId = directory.resolve("store/cluster-id");
    directory = directory.resolve("restored");
    Files.copy(
        clusterId, Files.createDirectories(directory.resolve("store")).resolve("cluster-id"));
    startCluster();

    assertThat(runNight(1, append)).containsExactly("a COMMIT_STATE_UNKNOWN");
    assertThat(TestRuns.describeOutcomes(runNight(1, List.of("--keep-writes"), append)))
        .containsExactly("a reused");
  }

  @Test
  void continuesAfterAnEarlierSubmissionIsCanceledDuringItsCommit() {
    runSql("CREATE TABLE lake.db.t (v INTEGER)");
    var received = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    server.interceptNextCommit(commit -> {
      received.complete(null);
      release.join();
      runOnOtherCluster("b: INSERT INTO lake.db.t VALUES (2)");
      return commit.get();
    });
    QueryService service = cluster.getService();
    Supplier<RunInfo> submitter =
        () ->
            service.submitRun(
                addExtraTables(
                    TestRuns.createRequest("night", "a: INSERT INTO lake.db.t VALUES (1)")));
    RunInfo earlier = submitter.get();
    received.join();
    var cancellation = new Thread(() -> service.cancelRun(earlier.submissionId()));
    cancellation.start();
    Polling.waitUntil(
        "the cancellation waits", () -> cancellation.getState() == Thread.State.TIMED_WAITING);
    RunInfo later = submitter.get();
    Polling.waitUntil(
        "the query is shared",
        () ->
            service
                    .awaitRun(later.submissionId(), OptionalInt.empty(), Duration.ZERO)
                    .statements()
                    .getFirst()
                    .queryId()
                != null);
    release.complete(null);

    assertThat(TestRuns.describeOutcomes(TestRuns.awaitRun(service, later)))
        .containsExactly("a executed");
  }

  private void runOnOtherCluster(String statement) {
    EmbeddedCluster original = cluster;
    try (var other =
        new EmbeddedCluster(
            directory.resolve("other"), directory.resolve("data"), 1, 2, 512L << 20)) {
      cluster = other;
      assertThat(runNight(1, statement)).allMatch(outcome -> outcome.endsWith("executed"));
    } finally {
      cluster = original;
    }
  }
}
