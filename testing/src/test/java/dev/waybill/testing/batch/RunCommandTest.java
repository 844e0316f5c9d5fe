package dev.waybill.testing.batch;

import static dev.waybill.testing.TestData.ENDLESS_QUERY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.benchmark.reference.DuckDbReference;
import dev.waybill.cli.batch.BatchReport;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.support.DirectoryLock;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.storage.iceberg.ObjectStoreFileIo;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunCommandTest extends RunCommandFixture {
  @Test
  void continuesAfterAFailureAndMovesItsEarlierOutput() {
    writeQuery("first", "SELECT 1");
    writeQuery("second", "SELECT name FROM carriers WHERE carrier_id < 0");
    runBatch().assertSuccess();
    writeQuery("first", "SELECT\n  nmae FROM carriers");

    CommandProcess.Result result = runBatch();

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains("first.sql", "line 2, column 3")
        .doesNotContain("\tat ");
    assertThat(output.resolve("_SUCCESS")).doesNotExist();
    assertThat(output.resolve("first.parquet")).doesNotExist();
    assertThat(readRows("_previous/first")).containsExactly(List.of(1L));
    assertThat(readRows("second")).isEmpty();
    assertThat(LocalFiles.readText(output.resolve("_report.json")))
        .contains("\"is_retryable\": false", "\"makespan_seconds\"", "\"task_count\"");
  }

  @Test
  void readsFilesAsEditorsSaveThem() {
    writeQuery(
        "saved", "\uFEFF-- comment\r\nSeLeCt COUNT(*) /* all */\r\nFROM Carriers ;\r\n-- end\r\n");

    runBatch().assertSuccess();

    assertThat(readRows("saved")).containsExactly(List.of(120L));
  }

  @Test
  void bindsParametersAsValues() {
    writeQuery("bound", "SELECT :text, count(*) FROM carriers WHERE carrier_id < :bound");

    runBatch("--param", "text=x'; DROP TABLE carriers; --", "--param", "bound=7").assertSuccess();

    assertThat(readRows("bound")).containsExactly(List.of("x'; DROP TABLE carriers; --", 7L));
  }

  @Test
  void readsExtraTablesAndNamesCorruptFiles(@TempDir Path corruptTable) throws IOException {
    Path corruptFile =
        Files.writeString(corruptTable.resolve("part-0.parquet"), "This is not a Parquet file");
    writeQuery("extra", "SELECT count(*) FROM archive.companies");
    writeQuery("corrupt", "SELECT * FROM corrupt");

    CommandProcess.Result result =
        runBatch(
            "--table",
            "archive.companies=" + TestData.NIGHTLY.getDataDirectory().resolve("carriers"),
            "--table",
            "corrupt=" + corruptTable);

    assertThat(result.errorOutput())
        .contains("CORRUPT_FILE", corruptFile.toString())
        .doesNotContain("\tat ");
    assertThat(readRows("extra")).containsExactly(List.of(120L));
  }

  @Test
  void reportsUsageErrors(@TempDir Path otherQueries) throws IOException {
    assertUsageError(runBatch(), "No SQL files");
    writeQuery("same", "SELECT 1");
    assertUsageError(
        runBatch(Files.writeString(otherQueries.resolve("same.sql"), "SELECT 2")), "same name");
    assertUsageError(runBatch("--set", "shuffle.partition=3"), "Unknown setting");
    assertUsageError(
        runBatch("--output", TestData.NIGHTLY.getDataDirectory().resolve("carriers/results")),
        "overlaps");
    try (var _ = DirectoryLock.acquire(output, "the test")) {
      assertUsageError(runBatch(), "locked by another run");
    }
    writeQuery("left", "CREATE TABLE a AS SELECT * FROM b");
    writeQuery("right", "CREATE TABLE b AS SELECT * FROM a");
    assertUsageError(runBatch(), "left -> right -> left");
  }

  @Test
  void ordersStatementsAndCancelsTheDependentsOfAFailure() {
    writeQuery("a_report", "SELECT count(*) FROM first_carriers");
    writeQuery(
        "b_view",
        "CREATE VIEW first_carriers AS SELECT * FROM copied_carriers WHERE carrier_id < 5");
    writeQuery("c_table", "CREATE TABLE copied_carriers AS SELECT * FROM carriers");
    writeQuery("d_drop", "DROP TABLE copied_carriers");
    writeQuery("e_dependent", "SELECT * FROM invalid_table");
    writeQuery("f_invalid", "CREATE TABLE invalid_table AS SELECT 1 +");

    assertThat(runBatch().exitStatus()).isEqualTo(1);

    assertThat(readRows("a_report")).containsExactly(List.of(5L));
    assertThat(readReport().queries())
        .extracting(query -> query.name() + " " + query.state())
        .containsExactly(
            "c_table SUCCEEDED",
            "b_view SUCCEEDED",
            "a_report SUCCEEDED",
            "d_drop SUCCEEDED",
            "f_invalid FAILED",
            "e_dependent CANCELED");
  }

  @Test
  void rerunsOnlyChangedQueriesUnderTheSameRunId() {
    writeQuery("changed", "SELECT 1");
    writeQuery("unchanged", "SELECT count(*) FROM carriers");
    runBatch("--run-id=night").assertSuccess();
    List<BatchReport.Query> firstRun = readReport().queries();
    writeQuery("changed", "SELECT 2");
    LocalFiles.deleteRecursively(output.resolve("unchanged.parquet"));

    runBatch("--run-id=night").assertSuccess();

    assertThat(readReport().queries().get(1).queryId()).isEqualTo(firstRun.get(1).queryId());
    assertThat(readRows("changed")).containsExactly(List.of(2L));
    assertThat(readRows("unchanged")).containsExactly(List.of(120L));
  }

  @Test
  void cancelsItsQueriesOnSigterm() {
    writeQuery("endless", ENDLESS_QUERY);
    WaybillClient client = cluster.createClient();
    try (CommandProcess run =
        CommandProcess.start("run", "--cluster", clusterDirectory, "--output", output, queries)) {
      Polling.waitUntil(
          "the query runs",
          () ->
              client.listQueries().stream().anyMatch(query -> query.state() == QueryState.RUNNING));

      run.getHandle().destroy();

      assertThat(run.waitForExit().exitStatus()).isNotZero();
      assertThat(client.listQueries().getFirst().state()).isEqualTo(QueryState.CANCELED);
    }
  }

  @Test
  void leavesNoProcessWhenTheClientOfATemporaryClusterIsKilled() {
    writeQuery("a_first", "SELECT 1");
    writeQuery("endless", ENDLESS_QUERY);
    try (CommandProcess run = startTemporaryRun()) {
      Polling.waitUntil(
          "the cluster runs queries", () -> Files.exists(output.resolve("a_first.parquet")));
      List<Long> processIds = run.getHandle().descendants().map(ProcessHandle::pid).toList();
      assertThat(processIds).hasSize(3);

      run.getHandle().destroyForcibly();

      Polling.waitUntil(
          "all processes end", () -> processIds.stream().noneMatch(ProcessCluster::isRunning));
    }
  }

  @Test
  void downloadsAndDeletesASavedResult() {
    writeQuery("saved", "SELECT 42");
    runBatch().assertSuccess();
    QueryId queryId = readReport().queries().getFirst().queryId();

    CommandProcess.run(
            "result",
            queryId,
            "--output",
            output.resolve("copy.parquet"),
            "--cluster",
            clusterDirectory)
        .assertSuccess();
    CommandProcess.run("query", "delete", queryId, "--cluster", clusterDirectory).assertSuccess();

    assertThat(readRows("copy")).containsExactly(List.of(42L));
    assertThat(
            CommandProcess.run("query", "show", queryId, "--cluster", clusterDirectory)
                .exitStatus())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "table\n    n | text   | missing\n------+--------+--------\n-0.50 | =a,\"b\" |    NULL\n(1 row)\n",
        "csv\nn,text,missing\n-0.50,\"=a,\"\"b\"\"\",\n",
        "spreadsheet\nn,text,missing\n-0.50,\"'=a,\"\"b\"\"\",\n",
        "json\n{\"n\":-0.50,\"text\":\"=a,\\\"b\\\"\",\"missing\":null}\n"
      })
  void printsRowsInEachFormat(String formatAndOutput) {
    String[] parts = formatAndOutput.split("\n", 2);

    CommandProcess.Result result =
        CommandProcess.run(
            "sql",
            "--cluster",
            clusterDirectory,
            "--format",
            parts[0],
            "-c",
            "SELECT -0.50 AS n, '=a,\"b\"' AS text, NULL AS missing");

    assertThat(result.assertSuccess().output()).isEqualTo(parts[1]);
  }

  @Test
  void printsManyBatchesInOrder() {
    CommandProcess.Result result =
        CommandProcess.run(
            "sql",
            "--cluster",
            clusterDirectory,
            "--format=csv",
            "-c",
            "SELECT a * 1000 + b AS n FROM range(1000) x(a), range(1000) y(b) ORDER BY n");

    assertThat(
            result.assertSuccess().output().lines().skip(1).mapToInt(Integer::parseInt).toArray())
        .isEqualTo(IntStream.range(0, 1_000_000).toArray());
  }

  @Test
  void namesTheMissingFileOfASavedResult() {
    writeQuery("saved", "SELECT 42");
    runBatch().assertSuccess();
    QueryId queryId = readReport().queries().getFirst().queryId();
    LocalFiles.deleteRecursively(clusterDirectory.resolve("store", "results", queryId.value()));

    CommandProcess.Result result =
        CommandProcess.run(
            "result",
            queryId,
            "--output",
            output.resolve("copy.parquet"),
            "--cluster",
            clusterDirectory);

    assertThat(result.errorOutput()).contains(".parquet of query " + queryId + " is missing");
  }

  @Test
  void savesAResultOfLargeFiles() {
    writeQuery("events", "SELECT * FROM shipment_events");

    runBatch().assertSuccess();

    try (var reference = new DuckDbReference(TestData.NIGHTLY.getDataDirectory(), 2)) {
      reference.assertResult(
          "SELECT * FROM shipment_events", List.of(output.resolve("events.parquet")));
    }
  }

  @Test
  void namesTheFailedStatementOfAScript() {
    CommandProcess.Result result =
        CommandProcess.run("sql", "--cluster", clusterDirectory, "-c", "SELECT 1; SELECT missing");

    assertThat(result.errorOutput()).contains("INVALID_QUERY in statement 2: line 1, column 8");
  }

  @Test
  void continuesWithoutItsClientUntilItIsCanceled() {
    writeQuery("endless", ENDLESS_QUERY);
    WaybillClient client = cluster.createClient();
    try (var _ =
        CommandProcess.start(
            "run", "--cluster", clusterDirectory, "--output", output, "--run-id=orphan", queries)) {
      Polling.waitUntil(
          "the query runs",
          () -> client.listRuns().stream().anyMatch(run -> run.runningCount() == 1));
    }

    assertThat(CommandProcess.run("runs", "list", "--cluster", clusterDirectory).output())
        .containsPattern("orphan\\W+RUNNING\\W+0/1");
    CommandProcess.run("runs", "cancel", "orphan", "--cluster", clusterDirectory).assertSuccess();
    assertThat(client.listQueries().getFirst().state()).isEqualTo(QueryState.CANCELED);
  }

  @Test
  void checksAPipelineWithoutWorkers() {
    writeQuery(
        "a_create",
        "CREATE TABLE names AS SELECT name FROM carriers JOIN shipments USING (carrier_id)");
    writeQuery("b_invalid", "SELECT nmae FROM names");

    CommandProcess.Result result =
        CommandProcess.run("check", "--data", TestData.NIGHTLY.getDataDirectory(), queries);

    assertThat(result.output())
        .contains("b_invalid.sql: INVALID_QUERY", "1 of 2 queries are valid");
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  @Test
  void servesCreatedTablesToIcebergClients() throws IOException {
    writeQuery("create", "CREATE TABLE served.Numbers AS SELECT 1 AS n");
    writeQuery("insert", "INSERT INTO served.numbers VALUES (2)");
    runBatch().assertSuccess();

    try (var catalog = new RESTCatalog()) {
      catalog.initialize(
          "waybill",
          Map.of(
              "uri",
              cluster.getStatus().coordinators().getFirst().url() + "/iceberg",
              "token",
              LocalFiles.readSecret(clusterDirectory.resolve("client.secret")),
              "io-impl",
              ObjectStoreFileIo.class.getName()));
      TableIdentifier name = TableIdentifier.of("served", "numbers");

      assertThat(catalog.listNamespaces()).contains(name.namespace());
      assertThat(catalog.listTables(name.namespace())).containsExactly(name);
      assertThat(catalog.loadTable(name).newScan().planFiles()).hasSize(2);
      assertThat(catalog.tableExists(TableIdentifier.of("main", "numbers"))).isFalse();
      assertThatThrownBy(() -> catalog.dropTable(name))
          .isInstanceOf(UnsupportedOperationException.class);
    }
  }

  @Test
  void splitsTheRestOfAScriptInItsNewDialect() {
    String script =
        """
        SELECT 'a\\' AS v; -- SET sql.dialect = 'spark'
        SET sql.dialect = 'spark'; SELECT 'O\\'Brien;' AS v; SET sql.dialect = default; SELECT 'b\\' AS v; SELECT 2 AS v
        """;

    CommandProcess.Result result =
        CommandProcess.run("sql", "--cluster", clusterDirectory, "--format=csv", "-c", script);

    assertThat(result.assertSuccess().output()).isEqualTo("v\na\\\nv\nO'Brien;\nv\nb\\\nv\n2\n");
  }
}
