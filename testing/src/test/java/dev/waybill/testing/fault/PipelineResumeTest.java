package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats a pipeline that appends to a table, so that a repeated statement duplicates rows. */
class PipelineResumeTest {
  private static final long SHIPMENT_COUNT = 62_500;
  private static final long CARRIER_COUNT = 120;
  private static final String APPEND_SQL =
      "CREATE OR REPLACE TABLE history AS SELECT * FROM history UNION ALL SELECT * FROM staging";

  @TempDir Path directory;
  private ProcessCluster cluster;
  private WaybillClient client;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            TestData.NIGHTLY.getDataDirectory(),
            2,
            "--coordinators=2");
    client = cluster.createClient();
    countRows("CREATE TABLE history AS SELECT shipment_id FROM shipments");
    assertThat(countRows("SELECT * FROM history")).isEqualTo(SHIPMENT_COUNT);
    writeQuery("b_staging", "CREATE TABLE staging AS SELECT shipment_id FROM shipments");
    writeQuery("c_append", APPEND_SQL);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void completesWithoutRepeatingAQueryAfterClientAndLeaderAreKilled() throws IOException {
    writeQuery(
        "d_slow", "SELECT count(*) FROM history, carriers WHERE sin(shipment_id + carrier_id) < 2");
    writeQuery("e_copy", "CREATE TABLE history_copy AS SELECT * FROM history");
    writeQuery("f_report", "SELECT count(*) FROM history_copy");
    long leaderPid =
        cluster.getStatus().coordinators().stream()
            .filter(LocalClusterStatus.Coordinator::isLeader)
            .findAny()
            .orElseThrow()
            .pid();
    Object[] arguments = createRunArguments("--concurrency=1", "--set=scan.coalesce=false");
    var isFinished = new AtomicBoolean();
    CompletableFuture<List<Long>> observedCounts =
        CompletableFuture.supplyAsync(() ->
            Stream.generate(() -> countRows("SELECT * FROM history"))
                .takeWhile(_ -> !isFinished.get())
                .toList());
    try (CommandProcess run = CommandProcess.start(arguments)) {
      Polling.waitUntil("d_slow is submitted", () -> listPipelineQueries().contains("d_slow"));

      ProcessCluster.killProcess(leaderPid);
      ProcessCluster.killProcess(run.getHandle().pid());
      assertThat(directory.resolve("output/f_report.parquet")).doesNotExist();
      Polling.waitUntil(
          "the run succeeds without its client",
          () -> client.listRuns().getFirst().state() == QueryState.SUCCEEDED);
      CommandProcess.run(arguments).assertSuccess();
      assertThat(client.getRun(client.listRuns().getFirst().submissionId()).statements())
          .hasSize(5)
          .allMatch(StatementInfo::isReused);
    } finally {
      isFinished.set(true);
    }

    assertThat(listPipelineQueries())
        .containsExactly("b_staging", "c_append", "d_slow", "e_copy", "f_report");
    assertThat(readOutput("d_slow")).containsExactly(List.of(2 * SHIPMENT_COUNT * CARRIER_COUNT));
    assertThat(readOutput("f_report")).containsExactly(List.of(2 * SHIPMENT_COUNT));
    assertThat(observedCounts.join())
        .isNotEmpty()
        .isSorted()
        .isSubsetOf(SHIPMENT_COUNT, 2 * SHIPMENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a_drop_before_creation", "z_drop_after_use"})
  void appendsOnceAlthoughThePipelineDropsItsStagingTable(String dropName) throws IOException {
    writeQuery(dropName, "DROP TABLE IF EXISTS staging");
    if (dropName.startsWith("a")) {
      assertThat(countRows("CREATE TABLE staging AS SELECT 1 AS from_previous_run")).isEqualTo(1);
    }

    CommandProcess.run(createRunArguments()).assertSuccess();
    CommandProcess.run(createRunArguments()).assertSuccess();

    assertThat(countRows("SELECT * FROM history")).isEqualTo(2 * SHIPMENT_COUNT);
  }

  @Test
  void keepsATableThatWasCreatedAfterTheRun() throws IOException {
    writeQuery("a_drop", "DROP TABLE IF EXISTS staging");
    writeQuery("d_replace", "CREATE OR REPLACE TABLE latest AS SELECT 1 AS night");
    assertThat(countRows("CREATE TABLE staging AS SELECT 1 AS from_previous_run")).isEqualTo(1);
    CommandProcess.run(createRunArguments()).assertSuccess();
    List<String> names = List.of("staging", "latest");
    names.forEach(
        name -> countRows("CREATE OR REPLACE TABLE " + name + " AS SELECT * FROM carriers"));

    CommandProcess.Result rerun = CommandProcess.run(createRunArguments());

    assertThat(rerun.exitStatus()).isEqualTo(1);
    for (String name : names) {
      assertThat(rerun.errorOutput()).contains(name + " was since created outside the run");
      assertThat(countRows("SELECT * FROM " + name)).isEqualTo(CARRIER_COUNT);
    }
  }

  private void writeQuery(String name, String sql) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("queries")).resolve(name + ".sql"), sql);
  }

  private Object[] createRunArguments(String... options) {
    return new Object[] {
      "run",
      "--cluster",
      cluster.getDirectory(),
      "--output",
      directory.resolve("output"),
      "--run-id=night",
      List.of(options),
      directory.resolve("queries")
    };
  }

  private List<String> listPipelineQueries() {
    return client.listQueries().stream()
        .map(QueryInfo::name)
        .filter(name -> !name.isEmpty())
        .sorted()
        .toList();
  }

  private long countRows(String sql) {
    QueryInfo query = client.runQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS), _ -> {});
    assertThat(query.error()).isNull();
    return query.result().rowCount();
  }

  private List<List<Object>> readOutput(String name) {
    return ResultFiles.readRows(List.of(directory.resolve("output", name + ".parquet")));
  }
}
