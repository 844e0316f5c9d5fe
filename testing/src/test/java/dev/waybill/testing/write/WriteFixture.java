package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.createRequest;
import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestRuns;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real coordinator and worker, and the source table feed with the columns v and day. */
@Timeout(120)
abstract class WriteFixture {
  @TempDir Path directory;
  EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 1, 2, 512L << 20);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Returns the tables and catalogs that each request adds. */
  Map<String, String> getExtraTables() {
    return Map.of();
  }

  QueryId submitStatement(String sql) {
    var request =
        new QueryRequest(
            UUID.randomUUID().toString(),
            "",
            sql,
            Map.of(),
            QuerySettings.DEFAULTS,
            getExtraTables(),
            "");
    return cluster.getService().submitQuery(request).queryId();
  }

  /** Returns the rows of a query as text, or throws its error. */
  String awaitRows(QueryId queryId) {
    QueryInfo query = cluster.getService().awaitQuery(queryId, Duration.ofMinutes(1));
    if (query.error() != null) {
      throw query.error().toException();
    }
    return ResultFiles.readRows(cluster.getResultFiles(query)).toString();
  }

  /** Runs {@code statements} in order, and returns the rows of the last. */
  String runSql(String... statements) {
    return Stream.of(statements).map(sql -> awaitRows(submitStatement(sql))).toList().getLast();
  }

  void assertError(String sql, ErrorCode code, String message) {
    assertThatThrownBy(() -> runSql(sql))
        .as(sql)
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("code", code);
  }

  /**
   * Runs statements of the form {@code NAME: SQL}. {@code options} are --keep-writes and the names
   * to rerun.
   */
  RunInfo runNight(int day, List<String> options, String... statements) {
    RunRequest request =
        createRequest("night-" + day, Map.of("day", Integer.toString(day)), statements);
    return TestRuns.executeRun(
        cluster.getService(),
        addExtraTables(request)
            .withRepetition(
                new RunRequest.Repetition(
                    options.contains("--keep-writes"),
                    options.stream().filter(option -> !option.startsWith("--")).toList())));
  }

  List<String> runNight(int day, String... statements) {
    return describeOutcomes(runNight(day, List.of(), statements));
  }

  RunRequest addExtraTables(RunRequest request) {
    return new RunRequest(
        request.requestId(),
        request.runId(),
        request.statements(),
        4,
        request.parameters(),
        request.settings(),
        getExtraTables());
  }

  void writeFeed(int day, int value) {
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          "SELECT %d AS v".formatted(value),
          directory.resolve("data/feed/day=%d/%d.parquet".formatted(day, value)));
    }
  }

  /** Returns the data and delete files of all tables below {@link #directory}. */
  List<String> listTableFiles() {
    return ObjectStores.open(directory.toString()).listObjects("").stream()
        .map(ObjectInfo::key)
        .filter(key -> key.matches(".*/data/([01]{4}/)?\\w+/part-.*"))
        .toList();
  }
}
