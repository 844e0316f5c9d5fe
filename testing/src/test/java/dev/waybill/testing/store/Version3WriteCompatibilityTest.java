package dev.waybill.testing.store;

import static dev.waybill.testing.TestFiles.copyDirectory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.id.QueryId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Continues the writes in stores of log format 3. */
class Version3WriteCompatibilityTest {
  /**
   * The store has the plans of an UPDATE in Iceberg format 3, a CREATE TABLE AS, and an INSERT into
   * a table with the rules of Spark's Parquet tables.
   */
  @Test
  void finishesTheWritesOfVersion3Once(@TempDir Path directory, @TempDir Path dataDirectory)
      throws IOException {
    copyDirectory(
        Path.of("src/test/resources/stores/version-3-unfinished"), directory.resolve("store"));
    try (var cluster = new EmbeddedCluster(directory, dataDirectory, 1, 1, 512L << 20)) {
      for (String queryId :
          List.of(
              "23dda0f9d4604ec955a2d74b", "2a3b327032e16fd6a45afd52", "b27c2515173d8061b7f046b7")) {
        assertThat(
                cluster
                    .getService()
                    .awaitQuery(new QueryId(queryId), Duration.ofMinutes(2))
                    .state())
            .isEqualTo(QueryState.SUCCEEDED);
      }

      assertThat(cluster.queryRows("FROM counters UNION ALL FROM rates ORDER BY v", Map.of()))
          .hasToString("[[0], [5], [11]]");
      assertThat(cluster.queryRows("FROM parcels ORDER BY id", Map.of()))
          .hasToString("[[1, Oslo], [2, ]]");
    }
  }

  /** In version 3, the result of a CREATE TABLE AS consists of the table's first files. */
  @ParameterizedTest
  @CsvSource({
    "FROM parcels, true",
    "OPTIMIZE parcels; VACUUM parcels RETAIN 0 DAYS, false",
    "CREATE OR REPLACE TABLE parcels AS FROM parcels, false"
  })
  void keepsTheResultOfACreateOfVersion3UntilItsDeletion(
      String statements,
      boolean isUsedByTable,
      @TempDir Path directory,
      @TempDir Path dataDirectory)
      throws IOException {
    copyDirectory(Path.of("src/test/resources/stores/version-3"), directory.resolve("store"));
    // StoreCompatibilityTest waits for the expiry of this lease.
    LocalFiles.deleteRecursively(directory.resolve("store/lease"));
    var creationId = new QueryId("f624e7382fb4bf0a318824b2");
    Path firstManifests =
        directory.resolve("store/results/" + creationId + "/metadata/2d299181f74cef2dff59facd");
    try (var cluster = new EmbeddedCluster(directory, dataDirectory, 1, 1, 512L << 20)) {
      List<Path> files = cluster.getResultFiles(cluster.getService().getQuery(creationId));
      Stream.of(statements.split(";", -1)).forEach(sql -> cluster.runQuery(sql, Map.of()));
      cluster.awaitIdle();
      if (!isUsedByTable) {
        assertThat(ObjectStores.open(firstManifests.toString()).listChildren(""))
            .hasSizeLessThanOrEqualTo(1);
      }
      assertThat(ResultFiles.readRows(files)).hasSize(4);

      cluster.getService().deleteQuery(creationId);

      cluster.awaitIdle();
      assertThat(files).allMatch(file -> Files.exists(file) == isUsedByTable);
      assertThat(cluster.queryRows("SELECT id FROM parcels ORDER BY id", Map.of()))
          .hasToString("[[0], [2], [3], [10]]");
    }
  }
}
