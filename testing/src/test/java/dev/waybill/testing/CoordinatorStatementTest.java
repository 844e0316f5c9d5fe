package dev.waybill.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.common.type.Type;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Catalog statements, run keys and saved results on a real coordinator and workers. */
@Timeout(120)
class CoordinatorStatementTest {
  @TempDir static Path directory;

  private static DuckDb duckDb;
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    duckDb = new DuckDb(1);
    Files.createDirectory(directory.resolve("data"));
    writeNumbers("numbers.parquet", 100);
    cluster = new EmbeddedCluster(directory, directory.resolve("data"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    duckDb.close();
  }

  @Test
  void limitsCreatedTableIndependentlyOfItsPartitioning() {
    for (String partitionCount : List.of("1", "7")) {
      Map<String, String> settings = Map.of("shuffle.partitions", partitionCount);
      cluster.runQuery(
          "CREATE OR REPLACE TABLE grouped AS SELECT DISTINCT -n n FROM numbers WHERE n < 50",
          settings);
      cluster.runQuery(
          "CREATE OR REPLACE TABLE ordered AS SELECT n FROM grouped ORDER BY n DESC", settings);

      assertThat(queryColumn("SELECT n FROM grouped LIMIT 2")).containsExactly(-49L, -48L);
      assertThat(queryColumn("SELECT n FROM ordered LIMIT 2")).containsExactly(0L, -1L);
    }
    runStatement("DROP TABLE grouped");
    runStatement("DROP TABLE ordered");
  }

  @Test
  void createsReplacesAndDropsTable() {
    QueryInfo creation = runStatement("CREATE TABLE totals AS SELECT n FROM numbers WHERE n < 10");
    assertThat(creation.result().createdTable()).isEqualTo("totals");
    assertError(
        () -> runStatement("CREATE TABLE Totals AS SELECT 1"), ErrorCode.TABLE_ALREADY_EXISTS);
    assertThat(
            runStatement("CREATE TABLE IF NOT EXISTS totals AS SELECT 1").result().createdTable())
        .isNull();
    assertThat(queryColumn("SELECT count(*) FROM TOTALS")).containsExactly(10L);

    QueryInfo replacement =
        runStatement("CREATE OR REPLACE TABLE totals AS SELECT max(n) AS n FROM totals");
    assertThat(queryColumn("SELECT n FROM totals")).containsExactly(9L);
    awaitDeletion(creation);
    assertThat(cluster.getService().getQuery(creation.queryId())).isEqualTo(creation);

    assertError(() -> runStatement("DROP VIEW totals"), ErrorCode.INVALID_QUERY);
    runStatement("DROP TABLE totals");
    runStatement("DROP TABLE IF EXISTS totals");
    assertError(() -> runStatement("DROP TABLE totals"), ErrorCode.TABLE_NOT_FOUND);
    assertError(() -> runStatement("SELECT * FROM totals"), ErrorCode.TABLE_NOT_FOUND);
    awaitDeletion(replacement);
  }

  @Test
  void neverReplacesOrDropsSourceTable() {
    assertError(
        () -> runStatement("CREATE OR REPLACE TABLE numbers AS SELECT 1"),
        ErrorCode.TABLE_ALREADY_EXISTS);
    assertError(() -> runStatement("DROP TABLE numbers"), ErrorCode.INVALID_QUERY);

    assertThat(queryColumn("SELECT count(*) FROM numbers")).containsExactly(100L);
  }

  @Test
  void commitsOneOfConcurrentCreations() {
    List<QueryId> queryIds =
        IntStream.range(0, 6)
            .parallel()
            .mapToObj(index ->
                QueryRequest.of(
                    "CREATE TABLE contested AS SELECT n + " + index + " AS n FROM numbers",
                    QuerySettings.DEFAULTS))
            .map(request -> cluster.getService().submitQuery(request).queryId())
            .toList();

    assertThat(queryIds)
        .map(CoordinatorStatementTest::awaitQuery)
        .filteredOn(query -> query.error() != null)
        .hasSize(5)
        .allMatch(query -> query.error().code() == ErrorCode.TABLE_ALREADY_EXISTS);
  }

  @Test
  void readersSeeOneWholeVersionDuringReplacement() {
    IntConsumer replaceTable =
        version ->
            cluster.runQuery(
                "CREATE OR REPLACE TABLE versions AS SELECT DISTINCT n, "
                    + version
                    + " AS version FROM numbers",
                Map.of("shuffle.partitions", "4", "shuffle.coalesce", "false"));
    replaceTable.accept(0);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> IntStream.range(1, 25).forEach(replaceTable));

    while (!writer.isDone()) {
      assertThat(queryColumn("SELECT count(*) FROM versions GROUP BY version"))
          .containsExactly(100L);
    }
    writer.join();
  }

  @Test
  void keepsTablesViewsAndResultsAcrossRestart() {
    QueryInfo creation = runStatement("CREATE TABLE durable AS SELECT n FROM numbers WHERE n > 97");
    runStatement("CREATE VIEW doubled AS SELECT 2 * n AS n FROM durable");

    cluster.close();
    cluster = new EmbeddedCluster(directory, directory.resolve("data"));

    assertThat(cluster.getService().getQuery(creation.queryId())).isEqualTo(creation);
    assertThat(queryColumn("SELECT n FROM doubled ORDER BY n")).containsExactly(196L, 198L);
    assertThat(queryColumn("SHOW TABLES")).contains("doubled", "durable", "numbers");
    assertThat(cluster.queryRows("DESCRIBE durable", Map.of()))
        .containsExactly(List.of("n", "BIGINT"));
  }

  @Test
  void explainsWithAndWithoutCounters() {
    String sql = "SELECT n % 7, count(*) FROM numbers GROUP BY 1";

    assertThat(queryColumn("EXPLAIN " + sql).toString())
        .contains("numbers")
        .doesNotContain("attempts=");
    assertThat(queryColumn("EXPLAIN ANALYZE " + sql).toString())
        .contains("numbers", "attempts=1 rows=7");
  }

  @Test
  void endsChecksAtTheQueryTimeout() {
    String sql = "SELECT * FROM (VALUES (1 + 1)" + ", (1 + 1)".repeat(3000) + ") t(n)";
    var request = QueryRequest.of(sql, new QuerySettings(Map.of("query.timeout", "1ms")));

    assertError(() -> cluster.getService().checkQuery(request), ErrorCode.QUERY_TIMEOUT);
    assertThat(cluster.getService().checkQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS)))
        .hasSize(1);
  }

  @Test
  void checksStatementAgainstPrecedingCreations() {
    RunRequest run =
        TestRuns.createRequest(
            null,
            "reader: SELECT total FROM planned_view",
            "misspelled: SELECT totl FROM planned_view",
            "invalid: invalid",
            "table: CREATE TABLE planned AS SELECT count(*) AS total FROM numbers",
            "view: CREATE VIEW planned_view AS SELECT * FROM planned");

    assertThat(cluster.getService().checkRun(run))
        .map(check -> check.name() + (check.error() == null ? "" : " " + check.error().code()))
        .containsExactly(
            "table", "view", "reader", "misspelled INVALID_QUERY", "invalid SYNTAX_ERROR");
    assertError(
        () ->
            cluster
                .getService()
                .checkQuery(
                    QueryRequest.of("SELECT total FROM planned_view", QuerySettings.DEFAULTS)),
        ErrorCode.TABLE_NOT_FOUND);
  }

  @Test
  void describesStatementWithUnboundParameter() {
    var description =
        cluster
            .getService()
            .describeStatement(
                QueryRequest.of(
                    "SELECT n FROM numbers WHERE n > :minimum", QuerySettings.DEFAULTS));

    assertThat(description.resultFields()).containsExactly(new Field("n", Type.BIGINT));
    assertThat(description.parameters()).containsExactly(new Field("minimum", Type.BIGINT));
  }

  @Test
  void returnsExistingQueryForRepeatedRequestId() {
    var request = QueryRequest.of("SELECT 1", QuerySettings.DEFAULTS);

    Set<QueryId> queryIds =
        IntStream.range(0, 8)
            .parallel()
            .mapToObj(_ -> cluster.getService().submitQuery(request).queryId())
            .collect(Collectors.toSet());

    assertThat(queryIds).hasSize(1);
    assertError(
        () -> cluster.getService().getQuery(new QueryId("../cluster-id")),
        ErrorCode.QUERY_NOT_FOUND);
  }

  @Test
  void reattachesOnlyWithSameRunKeyTextParametersAndInput() {
    writeNumbers("growing.parquet", 5);
    String sql = "SELECT count(*) FROM growing WHERE n >= :minimum";
    QueryInfo first = runWithKey("night/a", sql, "1");

    assertThat(runWithKey("night/a", sql, "1")).isEqualTo(first);
    List<QueryInfo> queries =
        new ArrayList<>(
            List.of(
                first,
                runWithKey("night/b", sql, "1"),
                runWithKey("night/a", sql, "2"),
                runWithKey("night/a", sql + " AND n < 9", "1")));
    cluster.getService().deleteQuery(first.queryId());
    assertThat(cluster.getResultFiles(first)).noneMatch(Files::exists);
    queries.add(runWithKey("night/a", sql, "1"));
    writeNumbers("growing.parquet", 50);
    queries.add(runWithKey("night/a", sql, "1"));

    assertThat(queries)
        .allMatch(query -> query.state() == QueryState.SUCCEEDED)
        .extracting(QueryInfo::queryId)
        .doesNotHaveDuplicates();
  }

  @Test
  void returnsExistingQueryForRepeatedRequestAfterInputChanged() {
    writeNumbers("arriving.parquet", 5);
    var request =
        new QueryRequest(
            "repeated",
            "",
            "SELECT * FROM arriving",
            Map.of(),
            QuerySettings.DEFAULTS,
            Map.of(),
            "night/arriving");
    QueryInfo first = awaitQuery(cluster.getService().submitQuery(request).queryId());

    writeNumbers("arriving.parquet", 50);

    assertThat(cluster.getService().submitQuery(request)).isEqualTo(first);
  }

  @Test
  void rerunsFailedQueryAndUndoneCreation() {
    String failingSql = "SELECT CAST(n * 1000 AS TINYINT) FROM numbers";
    QueryInfo failure = runWithKey("night/failing", failingSql, "");
    assertThat(failure.state()).isEqualTo(QueryState.FAILED);
    assertThat(runWithKey("night/failing", failingSql, "").queryId())
        .isNotEqualTo(failure.queryId());

    String creationSql = "CREATE TABLE staging AS SELECT n FROM numbers";
    QueryInfo creation = runWithKey("night/staging", creationSql, "");
    assertThat(runWithKey("night/staging", creationSql, "")).isEqualTo(creation);
    runStatement("DROP TABLE staging");
    runWithKey("night/staging", creationSql, "");
    assertThat(queryColumn("SELECT count(*) FROM staging")).containsExactly(100L);
  }

  @Test
  void appendsOncePerRunWhenPipelinesAreRepeated() {
    runStatement("CREATE TABLE history AS SELECT 0::BIGINT AS n");
    String append =
        "CREATE OR REPLACE TABLE history AS SELECT * FROM history UNION ALL SELECT * FROM increment";
    String[] pipeline = {
      "CREATE TABLE increment AS SELECT count(*) AS n FROM numbers",
      append,
      append,
      "DROP TABLE increment"
    };

    List.of("monday", "monday", "tuesday", "monday").forEach(runId -> runPipeline(runId, pipeline));

    assertThat(queryColumn("SELECT count(*) FROM history")).containsExactly(5L);
    assertThat(queryColumn("SHOW TABLES")).doesNotContain("increment");
  }

  @Test
  void dropsStagingTableAgainAfterItsDefinitionChanged() {
    runPipeline("edited", "CREATE TABLE temporary_rows AS SELECT 1", "DROP TABLE temporary_rows");
    runPipeline("edited", "CREATE TABLE temporary_rows AS SELECT 2", "DROP TABLE temporary_rows");

    assertThat(queryColumn("SHOW TABLES")).doesNotContain("temporary_rows");
  }

  @Test
  void repeatsDropAndRebuildOnlyIfInputChanged() {
    writeNumbers("changing.parquet", 2);
    runStatement("CREATE TABLE rebuilt AS SELECT 1");
    String[] pipeline = {
      "DROP TABLE IF EXISTS rebuilt",
      "CREATE TABLE rebuilt AS SELECT count(*) AS n FROM changing",
      "CREATE OR REPLACE TABLE rebuilt AS SELECT 10 * n AS n FROM rebuilt",
      "CREATE TABLE derived AS SELECT * FROM rebuilt"
    };

    assertThat(runPipeline("rebuild", pipeline)).isEqualTo(runPipeline("rebuild", pipeline));
    writeNumbers("changing.parquet", 30);
    runPipeline("rebuild", pipeline);

    assertThat(queryColumn("SELECT n FROM derived")).containsExactly(300L);
  }

  @Test
  void losesNoUpdateOfConcurrentSelfReplacements() {
    runStatement("CREATE TABLE counter AS SELECT 0::BIGINT AS n");
    List<QueryId> queryIds =
        IntStream.range(0, 6)
            .parallel()
            .mapToObj(_ ->
                QueryRequest.of(
                    "CREATE OR REPLACE TABLE counter AS SELECT n + 1 AS n FROM counter",
                    QuerySettings.DEFAULTS))
            .map(request -> cluster.getService().submitQuery(request).queryId())
            .toList();

    long successCount =
        queryIds.stream().filter(queryId -> awaitQuery(queryId).error() == null).count();

    assertThat(queryColumn("SELECT n FROM counter WHERE n > 0")).containsExactly(successCount);
  }

  @Test
  void launchesNoTaskForPrunedPartitions() {
    duckDb.execute(
        "COPY (SELECT range AS n, range % 8 AS bucket FROM range(80)) TO "
            + DuckDb.quoteLiteral(directory.resolve("data/buckets"))
            + " (FORMAT parquet, PARTITION_BY bucket)");

    QueryInfo query =
        cluster.runQuery(
            "SELECT n FROM buckets WHERE bucket IN (2, 5) AND n < 40",
            Map.of("scan.coalesce", "false"));

    assertThat(query.result().rowCount()).isEqualTo(10);
    assertThat(query.stages().getFirst().taskCount()).isEqualTo(2);
  }

  private static void writeNumbers(String fileName, int rowCount) {
    duckDb.writeParquet(
        "SELECT range AS n FROM range(" + rowCount + ")",
        directory.resolve("data").resolve(fileName));
  }

  private static QueryInfo runStatement(String sql) {
    return cluster.runQuery(sql, Map.of());
  }

  private static QueryInfo runWithKey(String runKey, String sql, String minimum) {
    var request =
        new QueryRequest(
            UUID.randomUUID().toString(),
            "",
            sql,
            Map.of("minimum", ParameterValue.ofUntyped(minimum)),
            QuerySettings.DEFAULTS,
            Map.of(),
            runKey);
    return awaitQuery(cluster.getService().submitQuery(request).queryId());
  }

  private static QueryInfo awaitQuery(QueryId queryId) {
    return cluster.getService().awaitQuery(queryId, Duration.ofMinutes(1));
  }

  private static List<Object> queryColumn(String sql) {
    return cluster.queryRows(sql, Map.of()).stream().map(List::getFirst).toList();
  }

  private static void awaitDeletion(QueryInfo query) {
    Polling.waitUntil(
        "the files are deleted",
        () -> Files.notExists(cluster.getResultFiles(query).getFirst().resolveSibling("data")));
  }

  private static void assertError(Runnable action, ErrorCode expectedCode) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            WaybillException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }

  private static List<QueryId> runPipeline(String runId, String... statements) {
    List<QueryId> queryIds = new ArrayList<>();
    for (String sql : statements) {
      QueryInfo query = runWithKey(runId + "/" + queryIds.size(), sql, "");
      assertThat(query.error()).isNull();
      queryIds.add(query.queryId());
    }
    return queryIds;
  }
}
