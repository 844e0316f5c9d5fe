package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No statement keeps a cluster down. The coordinator is a process with a heap of 320 MiB. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CoordinatorSurvivalTest {
  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static WaybillClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    try (var database = new DuckDb(1)) {
      database.writeParquet(
          "SELECT i AS id, md5(i::VARCHAR) AS s FROM range(3000) t(i)",
          directory.resolve("data/t/p=a/0.parquet"));
    }
    Path clusterDirectory = Files.createDirectories(directory.resolve("cluster"));
    Files.writeString(clusterDirectory.resolve("coordinator.properties"), "memory=640m");
    cluster = new ProcessCluster(clusterDirectory, directory.resolve("data"), 1);
    client = cluster.createClient();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<String> listExpensiveStatements() {
    return Stream.of(
        "SELECT " + repeatTerm("length(repeat('x', 30000000 + %d) || s)", ", ") + " FROM t",
        "SELECT " + repeatTerm("hex(".repeat(30) + "'%d'" + ")".repeat(30), ", "),
        "VALUES " + repeatTerm("(repeat('x', 30000000 + %d))", ", "),
        "SELECT levenshtein(repeat('a', 3000000), repeat('b', 3000000))",
        "SELECT a || a AS a FROM (".repeat(40) + "SELECT 'x' AS a" + ")".repeat(40),
        "FROM t WHERE " + repeatTerm("rpad(s, 10000 + %d, 'x') LIKE '%%z%%'", " OR "),
        "FROM t WHERE " + repeatTerm("rpad(p, 30000000 + %d, 'x') LIKE '%%z%%'", " OR "));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listExpensiveStatements")
  void plansWithoutEvaluatingExpensiveExpressions(String sql) {
    assertThat(runQuery("EXPLAIN " + sql).error()).isNull();
  }

  @Test
  void computesALargeConstantOnceOnTheWorker() {
    QueryInfo query =
        runQuery(
            "SELECT id FROM t WHERE s < repeat('x', 1000000) AND rpad(p, 100000, 'x') LIKE 'ax%'");

    assertThat(query.requireResult().rowCount()).isEqualTo(3000);
  }

  @Test
  void refusesAnExpensiveConstantThatPlanningRequires() {
    QueryInfo query =
        runQuery("FROM t LIMIT " + repeatTerm("length(repeat('x', 30000000 + %d))", " + "));

    assertThat(query.error().code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s || (:p || %d)", "s || (a || %d)"})
  void refusesManyCopiesOfALargeConstant(String template) {
    String sql =
        IntStream.range(0, 1000)
            .mapToObj(template::formatted)
            .collect(Collectors.joining(", ", "SELECT ", " FROM (SELECT s, :p AS a FROM t)"));
    var request =
        new QueryRequest(
            template,
            "",
            sql,
            ParameterValue.ofUntyped(Map.of("p", "x".repeat(500_000))),
            QuerySettings.DEFAULTS,
            Map.of(),
            "");

    assertThat(client.runQuery(request, _ -> {}).error().code())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void boundsTheSamplesOfReplacedTables() {
    String columns = repeatTerm("repeat(md5((id + %1$d)::VARCHAR), 12) AS c%1$d", ", ");
    runQuery("CREATE TABLE notes AS SELECT id, " + columns + " FROM t WHERE id < 2000")
        .requireResult();

    for (int index = 0; index < 14; index++) {
      assertThat(runQuery("CREATE OR REPLACE TABLE notes AS FROM notes WHERE id >= 0").error())
          .isNull();
    }
  }

  @Test
  void refusesViewsBeyondASixteenthOfTheHeap() {
    String template =
        "CREATE OR REPLACE VIEW v%d AS SELECT 1 /* " + "x".repeat(3_900_000) + " */ AS i";
    IntStream.range(0, 5).forEach(index -> runQuery(template.formatted(index)).requireResult());

    assertThat(runQuery(template.formatted(5)).error())
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    assertThat(runQuery(template.formatted(0)).error()).as("a replacement").isNull();
    IntStream.range(0, 5).forEach(index -> runQuery("DROP VIEW v" + index).requireResult());
    assertThat(runQuery(template.formatted(5)).error()).isNull();
  }

  @Test
  void refusesAPatternWithALongRepeatedGroup() {
    String sql = "FROM t WHERE regexp_matches(s, '(%s){1000}')";
    assertThat(runQuery(sql.formatted("ab".repeat(15_000))).error().message())
        .contains("repetitions expanded");
    assertThat(runQuery(sql.formatted("ab".repeat(100))).error()).isNull();
  }

  @Test
  void refusesExpandedConstantsBeforeCopyingThem() {
    String levels =
        IntStream.range(0, 11)
            .mapToObj(level -> "c%d AS (FROM c%d UNION ALL FROM c%<d)".formatted(level + 1, level))
            .collect(Collectors.joining(", "));
    String sql =
        "WITH c0 AS (FROM t WHERE s <> '%s'), %s FROM c11".formatted("x".repeat(1_000_000), levels);
    assertThat(runQuery(sql).error().code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void stopsPlanningAfterTheTimeout() {
    String sum = " + id".repeat(300);
    String levels =
        IntStream.range(0, 90)
            .mapToObj(
                level -> "c%d AS (SELECT id, x%s AS x FROM c%d)".formatted(level + 1, sum, level))
            .collect(Collectors.joining(", "));
    String sql = "WITH c0 AS (SELECT id, id AS x FROM t), " + levels + " SELECT sum(x) FROM c90";
    var settings = new QuerySettings(Map.of("query.timeout", "300ms"));
    for (int index = 0; index < 9; index++) {
      assertThat(client.runQuery(QueryRequest.of(sql, settings), _ -> {}).error().code())
          .isEqualTo(ErrorCode.QUERY_TIMEOUT);
    }
    assertThat(runQuery("SELECT 1").error()).isNull();
  }

  @Test
  @Order(0) // Interpreted methods have larger stack frames than compiled ones.
  void computesALongSumOnANewWorker() {
    assertThat(runQuery("SELECT sum(id" + " + id".repeat(699) + ") FROM t").error()).isNull();
  }

  @Test
  void createsAWideTableWithManyPartitions() {
    String columns =
        IntStream.range(0, 450)
            .mapToObj("id + %1$d AS c%1$d"::formatted)
            .collect(Collectors.joining(", "));
    assertThat(
            runQuery(
                    "CREATE TABLE wide PARTITIONED BY (id) AS SELECT id, "
                        + columns
                        + " FROM t WHERE id < 1700")
                .error())
        .isNull();
    runQuery("DROP TABLE wide").requireResult();
  }

  @Test
  void refusesALongChainOfTemporaryViews() {
    String script =
        IntStream.range(0, 6000)
            .mapToObj(index -> "CREATE TEMPORARY VIEW u%d AS FROM u%d;".formatted(index + 1, index))
            .collect(Collectors.joining());
    assertThatThrownBy(() -> runScript(script))
        .hasMessageContaining("references to tables and views");
  }

  @Test
  void boundsTheViewTextsThatARunRecords() {
    runQuery("CREATE VIEW kept AS SELECT 1 /* " + "x".repeat(3_900_000) + " */ AS i")
        .requireResult();
    RunInfo run = runScript("CREATE VIEW IF NOT EXISTS kept AS SELECT 2;".repeat(12));
    runQuery("DROP VIEW kept").requireResult();
    assertThat(run.statements().get(10).error())
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void scansEachRowOnceWhenABatchIsShortened() {
    String message = "if(id % 400 = 0, repeat(md5(id::VARCHAR), 2000), 'ok')";
    runQuery(
            "CREATE TABLE sorted AS SELECT id, "
                + message
                + " AS s FROM range(160000) r(id) ORDER BY (id + 20) % 400")
        .requireResult();
    QueryInfo query =
        runQuery("SELECT id FROM sorted WHERE s = " + message + " GROUP BY id HAVING count(*) = 1");
    assertThat(query.error()).isNull();
    assertThat(query.requireResult().rowCount()).isEqualTo(160_000);
  }

  private static RunInfo runScript(String sql) {
    RunInfo run = client.submitRun(TestRuns.createRequest(null, "script: " + sql));
    while (!run.state().isTerminal()) {
      run = client.pollRun(run.submissionId(), RunRequest.MAX_STATEMENT_COUNT);
    }
    return client.getRun(run.submissionId());
  }

  private static String repeatTerm(String template, String delimiter) {
    return IntStream.range(0, 30)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(delimiter));
  }

  private static QueryInfo runQuery(String sql) {
    return client.runQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS), _ -> {});
  }
}
