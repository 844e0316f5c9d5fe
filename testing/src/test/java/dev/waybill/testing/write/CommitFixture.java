package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.storage.iceberg.CatalogTable;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.iceberg.ObjectStoreFileIo;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A cluster, a REST catalog with the namespace lake.db, and another engine that uses it. */
abstract class CommitFixture extends WriteFixture {
  static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "v", Types.IntegerType.get()));

  TestRestCatalog server;

  private IcebergCatalogs otherEngine;

  @BeforeEach
  void startCatalog() throws IOException {
    server = new TestRestCatalog(directory.resolve("warehouse"));
    otherEngine = new IcebergCatalogs(Map.of("lake", server.getUrl()));
  }

  @AfterEach
  void stopCatalog() {
    server.close();
  }

  @Override
  Map<String, String> getExtraTables() {
    return Map.of("lake.*", server.getUrl());
  }

  /** Returns lake.db.{@code name} as another engine sees it. */
  Table loadTable(String name) {
    CatalogTable table = otherEngine.findTable("lake.db." + name).orElseThrow();
    return table.catalog().loadTable(table.identifier());
  }

  TableMetadata loadMetadata(String qualifiedName) {
    return otherEngine
        .findTable(qualifiedName)
        .flatMap(CatalogTable::loadMetadata)
        .or(() -> cluster.getService().loadCreatedTable(qualifiedName))
        .orElseThrow();
  }

  QueryRequest createRequest(String requestId, String sql) {
    return new QueryRequest(
        requestId, "", sql, Map.of(), QuerySettings.DEFAULTS, getExtraTables(), "");
  }

  void waitUntilTaskFails(QueryId queryId) {
    Polling.waitUntil(
        "a task has failed",
        () ->
            cluster.getService().getQuery(queryId).stages().stream()
                .anyMatch(stage -> stage.failedAttemptCount() > 0));
  }

  /** Stops the cluster while the tasks of {@code sql} cannot write to {@code tableName}. */
  QueryId stopDuringTasks(String tableName, String sql) throws IOException {
    Path dataDirectory =
        Files.createDirectories(Path.of(loadMetadata(tableName).location(), "data"));
    Path movedDirectory = Files.move(dataDirectory, directory.resolve("moved-data"));
    Files.createSymbolicLink(dataDirectory, directory.resolve("missing"));
    QueryId queryId = submitStatement(sql);
    waitUntilTaskFails(queryId);
    // The log is durable up to the end of this query.
    runSql("SELECT 1");
    cluster.close();
    Files.delete(dataDirectory);
    Files.move(movedDirectory, dataDirectory);
    return queryId;
  }

  /**
   * Stops the cluster once the catalog has received a request of {@code sql}, which it does not
   * apply.
   */
  QueryId stopDuringCommit(String sql, Consumer<Supplier<Object>> requestListener) {
    var received = new CompletableFuture<Supplier<Object>>();
    var stopped = new CompletableFuture<Void>();
    server.interceptNextCommit(commit -> {
      received.complete(commit);
      stopped.join();
      return loseResponse();
    });
    QueryId queryId = submitStatement(sql);
    requestListener.accept(received.orTimeout(1, TimeUnit.MINUTES).join());
    cluster.close();
    // Such a thread would write its result into the directory that the test deletes next.
    assertThat(Thread.getAllStackTraces().values())
        .as("the threads of a closed cluster")
        .noneMatch(stack -> Arrays.toString(stack).contains("IcebergCommitter"));
    stopped.complete(null);
    return queryId;
  }

  /** Returns a new cluster directory with a copy of the stopped store. */
  Path backUpStore() throws IOException {
    Path backup = Files.createTempDirectory(directory, "backup");
    try (Stream<Path> paths = Files.walk(directory.resolve("store"))) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(directory.relativize(path)));
      }
    }
    return backup;
  }

  void restoreStore(Path backup) throws IOException {
    cluster.close();
    Files.move(directory.resolve("store"), backup.resolve("replaced-store"));
    Files.move(backup.resolve("store"), directory.resolve("store"));
    startCluster();
  }

  /**
   * Opens {@code backup} beside the cluster and cancels {@code queryId}, as a read-only command
   * does.
   */
  void inspectBackup(Path backup, QueryId queryId) {
    try (var copy = new EmbeddedCluster(backup, directory.resolve("data"), 0, 0, 0)) {
      copy.getService().cancelQuery(queryId);
      // The deletion starts after the cleanup of the cancellation.
      copy.getService().deleteQuery(queryId);
    }
  }

  /** Asserts that every snapshot of the table has all its files. */
  void assertFilesExist(String qualifiedName) throws IOException {
    TableMetadata metadata = loadMetadata(qualifiedName);
    var io = new ObjectStoreFileIo();
    Set<ManifestFile> manifests = new HashSet<>();
    for (Snapshot snapshot : metadata.snapshots()) {
      assertThat(Path.of(snapshot.manifestListLocation())).exists();
      manifests.addAll(snapshot.allManifests(io));
    }
    for (ManifestFile manifest : manifests) {
      try (var paths = ManifestFiles.readPaths(manifest, io, metadata.specsById())) {
        paths.forEach(path -> assertThat(Path.of(path)).exists());
      }
    }
  }

  @SuppressWarnings("DoNotCallSuggester") // Interceptors call it for its exception.
  static Object loseResponse() {
    throw new IllegalStateException("The server closes the connection without a response");
  }
}
