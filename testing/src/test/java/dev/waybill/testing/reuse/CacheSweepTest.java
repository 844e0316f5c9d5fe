package dev.waybill.testing.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a worker's start-up sweep leaves in its cache. */
class CacheSweepTest {
  private static final Map<String, String> BUCKET_SETTINGS =
      Map.of("reuse.buckets", "true", "join.broadcast", "false", "shuffle.partitions", "2");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesOnlyTheValuesOfDeletedAndRewrittenFiles(boolean usesBuckets) throws IOException {
    Path data = directory.resolve("data");
    try (var database = new DuckDb(1)) {
      for (String table : List.of("kept", "deleted", "rewritten")) {
        for (int index = 0; index < 4; index++) {
          database.writeParquet(
              selectRows(index == 1 ? table : "other") + (index == 2 ? " LIMIT 0" : ""),
              data.resolve(table + "/" + index + ".parquet"));
        }
      }
    }
    try (var cluster = new ProcessCluster(directory.resolve("cluster"), data, 1)) {
      WaybillClient client = cluster.createClient();
      var settings = new QuerySettings(usesBuckets ? BUCKET_SETTINGS : Map.of());
      Consumer<String> runner =
          sql ->
              assertThat(client.runQuery(QueryRequest.of(sql, settings), _ -> {}).error()).isNull();
      for (String table : List.of("stored", "erased")) {
        runner.accept("CREATE TABLE %s AS %s".formatted(table, selectRows(table)));
      }
      for (String table : List.of("kept", "deleted", "rewritten", "stored", "erased")) {
        Polling.waitUntil(
            table + " is cached",
            () -> {
              runner.accept(
                  "SELECT max(a.note || b.note) FROM %1$s a JOIN %1$s b USING (k)"
                      .formatted(table));
              return isCached(table);
            });
      }
      List<Path> keptEntries = findFiles("worker-0/data/cache", "kept|stored");

      ProcessCluster.killProcess(cluster.getStatus().workers().getFirst().pid());
      Files.delete(data.resolve("deleted/1.parquet"));
      Files.copy(
          data.resolve("kept/0.parquet"),
          data.resolve("rewritten/1.parquet"),
          StandardCopyOption.REPLACE_EXISTING);
      for (Path file : findFiles("store/results", "erased")) {
        Files.delete(file);
      }
      cluster.startMissingProcesses();

      Polling.waitUntil(
          "the sweep deletes the values", () -> !isCached("deleted|rewritten|erased"));
      assertThat(keptEntries).allMatch(Files::exists);
    }
  }

  private static String selectRows(String note) {
    return "SELECT k, CASE WHEN k %% 2 = 0 THEN '<%s>' ELSE 'odd' END AS note FROM range(5000) t(k)"
        .formatted(note);
  }

  private boolean isCached(String notePattern) {
    return !findFiles("worker-0/data/cache", notePattern).isEmpty();
  }

  private List<Path> findFiles(String path, String notePattern) {
    ObjectStore store = ObjectStores.open(directory.resolve("cluster", path).toString());
    return store.listObjects("").stream()
        .filter(object ->
            store
                .readObject(object.key())
                .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
                .filter(Pattern.compile("<(" + notePattern + ")>").asPredicate())
                .isPresent())
        .map(object -> Path.of(store.resolveUri(object.key())))
        .toList();
  }
}
