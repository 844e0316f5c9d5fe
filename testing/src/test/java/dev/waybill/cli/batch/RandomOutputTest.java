package dev.waybill.cli.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.coordinator.query.StatementInfo;
import dev.waybill.coordinator.query.TableInfo;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.MinioServer;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeded sequences of runs, partial repetitions, interrupted clients and edited scripts into one
 * output directory. The runs share a cluster, as those of {@code run --data --store} share a store.
 */
class RandomOutputTest {
  private static final int STEP_COUNT = 20;
  private static final List<String> FILE_NAMES = List.of("a", "b", "c");

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static WaybillClient client;
  private static MinioServer minio;

  @TempDir Path queries;
  private Random random;
  private String tablePrefix;

  @BeforeAll
  static void startServers() throws Exception {
    minio = MinioServer.start(directory.resolve("minio"));
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"), Files.createDirectory(directory.resolve("data")), 1);
    client = cluster.createClient();
  }

  @AfterAll
  static void stopServers() {
    try (MinioServer _ = minio;
        ProcessCluster _ = cluster) {
      // Either is null if it did not start.
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "4, true"})
  void matchesTheFinalStateOfEachSuccessfulRun(int seed, boolean isRemote) throws IOException {
    random = new Random(seed);
    tablePrefix = "seed" + seed + "_";
    String uri = isRemote ? minio.getUri("out" + seed) : directory.resolve("out" + seed).toString();
    ObjectStore output = ObjectStores.open(uri);
    output.putObject("notes.parquet", "written by a user".getBytes(UTF_8));
    output.putObject("notes/part-00000.parquet", "written by a user".getBytes(UTF_8));
    Files.writeString(
        queries.resolve("weekly.sql"),
        "CREATE TABLE weekly%d AS SELECT 1; SELECT 2".formatted(seed));
    executeRun(
        uri, "weekly" + seed, List.of("weekly"), /* isDetached= */ false, /* copiesTables= */ true);
    List<ObjectInfo> foreignObjects = listForeignObjects(output);

    // The latest statements of each file under the current run id, and the files that were saved.
    Map<String, List<StatementInfo>> statementsByFile = new HashMap<>();
    Set<String> savedFiles = new HashSet<>();
    int night = 0;
    int successCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      boolean isNewNight = step == 0 || random.nextInt(3) == 0;
      if (isNewNight) {
        night++;
        statementsByFile.clear();
        savedFiles.clear();
      }
      List<String> names = editFiles(isNewNight);
      statementsByFile.keySet().retainAll(names);
      savedFiles.retainAll(names);
      if (!isNewNight) {
        Collections.shuffle(names, random);
        names = names.subList(0, 1 + random.nextInt(names.size()));
      }
      boolean isDetached = random.nextInt(5) == 0;
      boolean copiesTables = random.nextInt(6) > 0;
      RunInfo run = executeRun(uri, tablePrefix + night, names, isDetached, copiesTables);
      for (String name : names) {
        statementsByFile.put(
            name,
            run.statements().stream()
                .filter(statement -> statement.name().startsWith(name))
                .toList());
        var _ = isDetached ? savedFiles.remove(name) : savedFiles.add(name);
      }

      boolean isSuccessful = !isDetached && run.state() == QueryState.SUCCEEDED;
      assertThat(output.findObject("_SUCCESS").isPresent())
          .as("step %d", step)
          .isEqualTo(isSuccessful);
      assertThat(listForeignObjects(output)).as("step %d", step).isEqualTo(foreignObjects);
      if (isSuccessful) {
        successCount++;
        verifyOutputs(output, statementsByFile, savedFiles, copiesTables, "step " + step);
      }
    }
    assertThat(successCount).isGreaterThan(STEP_COUNT / 4);
  }

  /** Changes and deletes some files, and returns the names of the remaining ones. */
  private List<String> editFiles(boolean isNewNight) throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : FILE_NAMES) {
      Path file = queries.resolve(name + ".sql");
      if (isNewNight) {
        Files.writeString(file, generateScript(tablePrefix + name));
      } else if (Files.exists(file) && random.nextInt(5) == 0) {
        Files.writeString(file, Files.readString(file) + "; SELECT " + random.nextInt(1000));
      } else if (!name.equals(FILE_NAMES.getFirst()) && random.nextInt(8) == 0) {
        Files.deleteIfExists(file);
      }
      if (Files.exists(file)) {
        names.add(name);
      }
    }
    return names;
  }

  private String generateScript(String tableName) {
    String creation = "CREATE TABLE IF NOT EXISTS @ (v INTEGER)";
    List<String> scripts =
        List.of(
            "SELECT ?; SELECT ? + 1",
            "CREATE OR REPLACE TABLE @ AS SELECT ? AS v",
            "SELECT ?; CREATE OR REPLACE TABLE @ AS SELECT ? AS v; FROM @",
            creation + "; INSERT INTO @ VALUES (?); " + creation + "; FROM @",
            creation + "; DELETE FROM @ WHERE v % 2 = 0; INSERT INTO @ VALUES (?)",
            "DROP TABLE IF EXISTS @; SELECT ?",
            "DROP TABLE IF EXISTS @; CREATE VIEW @ AS SELECT ? AS v; FROM @; DROP VIEW @",
            "DROP TABLE IF EXISTS @_old; " + creation + "; ALTER TABLE @ RENAME TO @_old",
            "SELECT CASE WHEN ? % 2 = 0 THEN error('even') END");
    return scripts
        .get(random.nextInt(scripts.size()))
        .replace("@", tableName)
        .replace("?", Integer.toString(random.nextInt(1000)));
  }

  private RunInfo executeRun(
      String uri, String runId, List<String> names, boolean isDetached, boolean copiesTables) {
    List<SqlFile> files =
        SqlFile.loadFiles(names.stream().map(name -> queries.resolve(name + ".sql")).toList());
    Map<String, Path> pathsByName = SqlFile.getPathsByName(files);
    try (var output = new OutputDirectory(uri)) {
      RunInfo run =
          client.submitRun(
              new RunRequest(
                  UUID.randomUUID().toString(),
                  new RunId(runId),
                  files.stream().map(SqlFile::statement).toList(),
                  RunRequest.DEFAULT_CONCURRENCY,
                  Map.of(),
                  QuerySettings.DEFAULTS,
                  Map.of()));
      boolean splitsResults = Math.floorMod(Objects.hash(runId, names, copiesTables), 3) == 0;
      var runner =
          new BatchRunner(
              client,
              run,
              output,
              new ProgressDisplay(pathsByName, Duration.ZERO),
              copiesTables,
              splitsResults ? 0 : Long.MAX_VALUE);
      if (isDetached) {
        runner.prepareOutput(pathsByName);
      } else {
        runner.followRun(pathsByName, null, () -> false);
      }
      while (!run.state().isTerminal()) {
        run = client.pollRun(run.submissionId(), run.finishedCount());
      }
      return client.getRun(run.submissionId());
    }
  }

  /** Every output must be current. It may be absent only if no client was asked to save it. */
  private void verifyOutputs(
      ObjectStore output,
      Map<String, List<StatementInfo>> statementsByFile,
      Set<String> savedFiles,
      boolean copiesTables,
      String description) {
    Map<String, List<String>> currentRows = new TreeMap<>();
    Set<String> requiredNames = new TreeSet<>();
    List<TableInfo> tables = client.listTables();
    statementsByFile.forEach((file, statements) -> {
      for (StatementInfo statement : statements) {
        String name = statement.findWrittenName().orElse(statement.name() + ".parquet");
        if (!statement.isWrite()) {
          currentRows.put(name, downloadRows(statement.queryId()));
        } else if (tables.contains(new TableInfo(name, false))) {
          currentRows.computeIfAbsent(
              name,
              _ ->
                  downloadRows(
                      client
                          .runQuery(
                              QueryRequest.of("FROM " + name, QuerySettings.DEFAULTS), _ -> {})
                          .queryId()));
        }
        if (currentRows.containsKey(name)
            && savedFiles.contains(file)
            && (copiesTables || !statement.isWrite())) {
          requiredNames.add(name);
        }
      }
    });

    Map<String, List<String>> urisByName = new TreeMap<>();
    for (ObjectInfo object : output.listObjects("")) {
      if (object.key().matches("[^_].*\\.parquet") && !isForeign(object)) {
        urisByName
            .computeIfAbsent(object.key().split("/", 2)[0], _ -> new ArrayList<>())
            .add(output.resolveUri(object.key()));
      }
    }
    assertThat(requiredNames).as(description).isSubsetOf(urisByName.keySet());
    urisByName.forEach((name, uris) ->
        assertThat(readSortedRows(uris))
            .as("%s in %s", name, description)
            .isEqualTo(currentRows.get(name)));
  }

  private List<String> downloadRows(QueryId queryId) {
    Path file = queries.resolve(UUID.randomUUID() + ".parquet");
    client.downloadResult(queryId, file);
    return readSortedRows(List.of(file.toString()));
  }

  private static List<String> readSortedRows(List<String> uris) {
    List<Type> types = ParquetFiles.readFields(uris.getFirst()).stream().map(Field::type).toList();
    List<Object> rows = new ArrayList<>();
    ParquetFiles.readBatches(uris, batch -> rows.addAll(Values.getRows(types, batch)));
    return rows.stream().map(Object::toString).sorted().toList();
  }

  private static List<ObjectInfo> listForeignObjects(ObjectStore output) {
    return output.listObjects("").stream().filter(RandomOutputTest::isForeign).toList();
  }

  private static boolean isForeign(ObjectInfo object) {
    return object.key().startsWith("weekly") || object.key().startsWith("notes");
  }
}
