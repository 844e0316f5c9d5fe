package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills a worker and then the leader during each kind of write, and compares the outcome with that
 * of the same run on a cluster without faults. Each failover takes seconds, so by default only the
 * last kind runs. {@code -Dwaybill.faults.rounds=N} runs all kinds N times.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SparkWriteFaultTest {
  private static final Map<String, String> SETTINGS =
      Map.of("sql.dialect", "spark", "reuse.enabled", "false");
  private static final Map<String, String> ENVIRONMENT =
      Map.of(
          "WAYBILL_CATALOG_GLUE_CREDENTIAL",
          SignatureFilter.ACCESS_KEY + ":" + SignatureFilter.SECRET_KEY);
  private static final int ROW_COUNT = 400_000;
  private static final String ROWS =
      "SELECT id, 'l' || id AS label, int(id % 40) AS p FROM main.source";
  private static final String READ_DIRECTORY =
      "SELECT * FROM read_files('${root}/out', format => '%s', schema => '%s')";
  private static final String COLUMNS = "id BIGINT, label STRING, p INT";

  /**
   * {@code setup} runs without faults. The rows of {@code check} must equal those of the reference.
   */
  private record Scenario(String name, String setup, String write, String check) {
    @Override
    public String toString() {
      return name;
    }
  }

  private static final List<Scenario> SCENARIOS =
      List.of(
          overwriteDirectory("parquet"),
          overwriteDirectory("csv"),
          new Scenario(
              "text",
              "INSERT OVERWRITE DIRECTORY '${root}/out' USING text SELECT 'old'",
              "INSERT OVERWRITE DIRECTORY '${root}/out' USING text SELECT 'l' || id FROM main.source",
              READ_DIRECTORY.formatted("text", "value STRING")),
          new Scenario(
              "external table",
              "CREATE EXTERNAL TABLE t (id BIGINT, label STRING) PARTITIONED BY (p INT) LOCATION '${root}/t'; INSERT INTO t VALUES (-1, 'a', 1), (-2, 'b', 99)",
              "INSERT INTO t "
                  + ROWS
                  + "; INSERT OVERWRITE t PARTITION (p = 3) SELECT id, 'x' FROM main.source WHERE id < 9",
              "SELECT * FROM t"),
          new Scenario(
              "alterations",
              "CREATE TABLE t USING iceberg AS " + ROWS,
              """
              ALTER TABLE t CREATE TAG first; ALTER TABLE t RENAME COLUMN label TO name; ALTER TABLE t ALTER COLUMN p TYPE BIGINT;
              ALTER TABLE t ADD PARTITION FIELD p; ALTER TABLE t ADD COLUMN label STRING; DELETE FROM t WHERE id % 3 = 0;
              RESTORE TABLE t TO VERSION AS OF 'first'; ALTER TABLE t DROP COLUMN name; CREATE FUNCTION f(x BIGINT) RETURN x + 1;
              INSERT INTO t SELECT f(id), 1, 'new' FROM main.source WHERE id < 100\
              """,
              "SELECT *, (SELECT count(*) FROM ${schema}.t.snapshots) AS n FROM t"),
          new Scenario(
              "glue",
              "DELETE FROM glue.db.t",
              "INSERT INTO glue.db.t SELECT id FROM main.source; UPDATE glue.db.t SET v = v + 1 WHERE v % 5 = 0",
              "SELECT * FROM glue.db.t"),
          overwriteDirectory("json"),
          new Scenario(
              "random values",
              "SELECT 1",
              """
              CREATE TABLE t AS SELECT k, uuid() AS u, rand() AS r, s
              FROM (SELECT id div 2 AS k, sum(rand()) AS s FROM main.source TABLESAMPLE (80 PERCENT) GROUP BY 1)\
              """,
              "SELECT * FROM t"));

  private Path directory;
  private Properties originalProperties;
  private final List<TestGlueServer> catalogs = new ArrayList<>();
  private ProcessCluster cluster;
  private WaybillClient client;
  private EmbeddedCluster reference;
  private int runCount;

  private static Scenario overwriteDirectory(String format) {
    String write =
        "INSERT OVERWRITE DIRECTORY '${root}/out' USING %s PARTITIONED BY (p) ".formatted(format);
    return new Scenario(
        format,
        write + "SELECT -id AS id, 'old' AS label, int(id) AS p FROM range(60)",
        write + ROWS,
        READ_DIRECTORY.formatted(format, COLUMNS));
  }

  static Stream<Scenario> listScenarios() {
    int roundCount = Integer.getInteger("waybill.faults.rounds", 0);
    return roundCount == 0
        ? SCENARIOS.stream().skip(SCENARIOS.size() - 1)
        : Collections.nCopies(roundCount, SCENARIOS).stream().flatMap(List::stream);
  }

  @BeforeAll
  void startClusters(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    Path data = directory.resolve("data");
    try (var database = new DuckDb(1)) {
      for (int part = 0; part < 8; part++) {
        database.writeParquet(
            "SELECT range AS id FROM range(%d, %d, 8)".formatted(part, ROW_COUNT),
            data.resolve("source/" + part + ".parquet"));
      }
    }
    originalProperties = (Properties) System.getProperties().clone();
    System.setProperty("aws.accessKeyId", SignatureFilter.ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SignatureFilter.SECRET_KEY);
    cluster =
        new ProcessCluster(
            ENVIRONMENT,
            directory.resolve("cluster"),
            data,
            2,
            "--coordinators=2",
            "--catalog=glue=" + startCatalog());
    client = cluster.createClient();
    reference =
        new EmbeddedCluster(
            directory.resolve("reference"), data, Map.of("glue", startCatalog()), 1, 1, 512L << 20);
  }

  @AfterAll
  void stopClusters() {
    cluster.close();
    reference.close();
    catalogs.forEach(TestGlueServer::close);
    System.setProperties(originalProperties);
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  @Timeout(240)
  void appliesTheWriteOnce(Scenario scenario) throws Exception {
    var random = new Random(++runCount);
    if (runCount > 1) {
      try (var command =
          CommandProcess.startWithEnvironment(
              ENVIRONMENT, "cluster", "start", cluster.getDirectory())) {
        command.waitForExit().assertSuccess();
      }
    }
    Path root = directory.resolve("faulty" + runCount);
    Path referenceRoot = directory.resolve("expected" + runCount);
    String check = "SELECT count(*), sum(hash(*)) FROM (%s)".formatted(scenario.check());
    var _ = runOnReference("setup", scenario.setup(), referenceRoot);
    long startTime = System.nanoTime();
    var _ = runOnReference("write", scenario.write(), referenceRoot);
    Duration writeTime = Duration.ofNanos(System.nanoTime() - startTime);
    var _ = awaitRun(client.submitRun(createRequest("setup", scenario.setup(), root)));
    LocalClusterStatus status = cluster.getStatus();
    Path output = root.resolve("out");
    Set<Set<Path>> completeListings = new HashSet<>();
    Set<Path> oldFiles = listDataFiles(output);

    RunInfo run = client.submitRun(createRequest("write", scenario.write(), root));
    int precedingCount = random.nextInt(run.statementCount());
    for (int count = 0; count < precedingCount; ) {
      count = client.pollRun(run.submissionId(), count).finishedCount();
    }
    Thread.sleep(writeTime.multipliedBy(random.nextInt(40)).dividedBy(100L * run.statementCount()));
    ProcessCluster.killProcess(status.workers().get(random.nextInt(2)).pid());
    if (!oldFiles.isEmpty() && random.nextBoolean()) {
      // The leader deletes this marker before it changes any file.
      Object marker = identifyMarker(output);
      while (marker != null
          && marker.equals(identifyMarker(output))
          && listDataFiles(output).equals(oldFiles)) {
        Thread.sleep(1);
      }
    }
    status.coordinators().stream()
        .filter(LocalClusterStatus.Coordinator::isLeader)
        .forEach(leader -> ProcessCluster.killProcess(leader.pid()));
    CompletableFuture<RunInfo> outcome =
        CompletableFuture.supplyAsync(() -> awaitRun(run), Thread::startVirtualThread);
    while (!outcome.isDone()) {
      Object marker = identifyMarker(output);
      Set<Path> files = listDataFiles(output);
      if (marker != null && marker.equals(identifyMarker(output))) {
        completeListings.add(files);
      }
      Thread.sleep(1);
    }
    var _ = outcome.join();

    assertThat(completeListings).isSubsetOf(List.of(oldFiles, listDataFiles(output)));
    Path result = directory.resolve("result" + runCount);
    client.downloadResult(
        awaitRun(client.submitRun(createRequest("check", check, root)))
            .statements()
            .getLast()
            .queryId(),
        result);
    QueryId expected =
        runOnReference("check", check, referenceRoot).statements().getLast().queryId();
    assertThat(ResultFiles.readRows(List.of(result)))
        .isEqualTo(
            ResultFiles.readRows(
                reference.getResultFiles(reference.getService().getQuery(expected))));
  }

  private String startCatalog() throws IOException {
    var catalog = new TestGlueServer();
    catalogs.add(catalog);
    catalog.addIcebergTable(directory.resolve("glue" + catalogs.size() + "/db/t"));
    return catalog.getUrl();
  }

  private RunRequest createRequest(String step, String sql, Path root) {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.put("sql.schema", "s" + runCount);
    return new RunRequest(
        UUID.randomUUID().toString(),
        new RunId(step + runCount),
        List.of(new RunRequest.Statement(step, sql, null)),
        1,
        Map.of(),
        new QuerySettings(settings),
        Map.of(),
        RunRequest.Repetition.DEFAULT,
        Map.of("root", root.toString(), "schema", "s" + runCount));
  }

  private RunInfo runOnReference(String step, String sql, Path root) {
    return assertSuccess(
        TestRuns.executeRun(reference.getService(), createRequest(step, sql, root)));
  }

  private RunInfo awaitRun(RunInfo submitted) {
    RunInfo run = submitted;
    while (!run.state().isTerminal()) {
      run = client.pollRun(run.submissionId(), run.finishedCount());
    }
    return assertSuccess(client.getRun(run.submissionId()));
  }

  private static RunInfo assertSuccess(RunInfo run) {
    assertThat(run.statements()).allSatisfy(statement -> assertThat(statement.error()).isNull());
    return run;
  }

  /** Returns null if {@code output} has no {@code _SUCCESS}. */
  private static Object identifyMarker(Path output) {
    try {
      BasicFileAttributes marker =
          Files.readAttributes(output.resolve("_SUCCESS"), BasicFileAttributes.class);
      return List.of(marker.fileKey(), marker.lastModifiedTime());
    } catch (IOException _) {
      return null;
    }
  }

  /** Returns the files that Spark would read. They may vanish during the listing. */
  private static Set<Path> listDataFiles(Path parent) {
    return Stream.ofNullable(parent.toFile().list())
        .flatMap(Stream::of)
        .filter(name -> !name.matches("[_.].*"))
        .flatMap(name ->
            name.contains("=")
                ? listDataFiles(parent.resolve(name)).stream()
                : Stream.of(parent.resolve(name)))
        .collect(Collectors.toSet());
  }
}
