package dev.waybill.testing.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * One cluster for a class, on which each test runs Spark scripts in its own schema and directory.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SparkScriptFixture {
  EmbeddedCluster cluster;
  Path clusterDirectory;

  /** The value of {@code ${root}}. */
  Path root;

  private int testCount;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    clusterDirectory = directory;
    cluster =
        new EmbeddedCluster(
            directory.resolve("cluster"), Files.createDirectory(directory.resolve("data")));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createRoot() throws IOException {
    root = Files.createDirectory(clusterDirectory.resolve("Test." + ++testCount));
  }

  /** Runs each of {@code scripts} as a file. An empty {@code runId} makes the run unrepeatable. */
  RunInfo executeRun(String runId, Map<String, String> settings, String... scripts) {
    return executeRun(runId, settings, RunRequest.Repetition.DEFAULT, scripts);
  }

  RunInfo executeRun(
      String runId,
      Map<String, String> settings,
      RunRequest.Repetition repetition,
      String... scripts) {
    Map<String, String> allSettings =
        new HashMap<>(Map.of("sql.dialect", "spark", "sql.schema", "s" + testCount));
    allSettings.putAll(settings);
    return TestRuns.executeRun(
        cluster.getService(),
        new RunRequest(
            UUID.randomUUID().toString(),
            runId.isEmpty() ? null : new RunId(runId + testCount),
            IntStream.range(0, scripts.length)
                .mapToObj(index -> new RunRequest.Statement("f" + index, scripts[index], null))
                .toList(),
            4,
            Map.of(),
            new QuerySettings(allSettings),
            Map.of(),
            repetition,
            Map.of("root", root.toString(), "schema", "s" + testCount)));
  }

  List<String> runNight(String script, String... rerunNames) {
    return TestRuns.describeOutcomes(
        executeRun(
            "night", Map.of(), new RunRequest.Repetition(false, List.of(rerunNames)), script));
  }

  /** Returns the sorted rows of the last statement to run, or throws the first error. */
  String readRows(RunInfo run) {
    run.statements().stream()
        .flatMap(statement -> Stream.ofNullable(statement.error()))
        .findFirst()
        .ifPresent(error -> {
          throw error.toException();
        });
    QueryInfo query =
        cluster
            .getService()
            .awaitQuery(run.statements().getLast().queryId(), Duration.ofMinutes(1));
    return ResultFiles.readRows(cluster.getResultFiles(query)).stream()
        .map(Object::toString)
        .sorted()
        .toList()
        .toString();
  }

  String runScripts(String... scripts) {
    return readRows(executeRun("", Map.of(), scripts));
  }

  void assertError(String script, ErrorCode code, String message) {
    assertThatThrownBy(() -> runScripts(script))
        .as(script)
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("code", code);
  }

  void writeFile(String path, String text) {
    ObjectStores.open(root.toString()).putObject(path, text.getBytes(UTF_8));
  }
}
