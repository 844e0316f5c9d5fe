package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.catalog.TableIdentifier;

/** The cluster, REST catalog and data directory that consecutive {@link ModelScenario}s share. */
final class ModelCluster implements AutoCloseable {
  static final String REST_PREFIX = "lake.db.";

  private final Path directory;
  private final TestRestCatalog restCatalog;
  private final DuckDb database = new DuckDb(1);
  private EmbeddedCluster cluster;

  ModelCluster(Path directory) throws IOException {
    this.directory = directory;
    restCatalog = new TestRestCatalog(directory.resolve("warehouse"));
    cluster = startCluster();
  }

  QueryService getService() {
    return cluster.getService();
  }

  Map<String, String> getExtraTables() {
    return Map.of("lake.*", restCatalog.getUrl());
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  void writeParquet(String sql, Path file) {
    database.writeParquet(sql, file);
  }

  /** Replaces the coordinator and the worker. The new leader recovers from the log. */
  void restartNodes() {
    cluster.close();
    cluster = startCluster();
  }

  boolean hasTable(String name) {
    return name.startsWith(REST_PREFIX)
        ? restCatalog.catalog.tableExists(
            TableIdentifier.of("db", name.substring(REST_PREFIX.length())))
        : getService().listCreatedTables().contains(name);
  }

  /** Runs {@code sql} outside any run, and returns the succeeded or failed query. */
  QueryInfo executeStatement(String sql) {
    var request =
        new QueryRequest(
            UUID.randomUUID().toString(),
            "",
            sql,
            Map.of(),
            QuerySettings.DEFAULTS,
            getExtraTables(),
            "");
    QueryId queryId = getService().submitQuery(request).queryId();
    QueryInfo query = getService().awaitQuery(queryId, Duration.ofMinutes(1));
    assertThat(query.state().isTerminal()).as("%s has ended", sql).isTrue();
    return query;
  }

  QueryId executeSuccessfully(String sql) {
    QueryInfo query = executeStatement(sql);
    assertThat(query.error()).as(sql).isNull();
    return query.queryId();
  }

  List<List<Object>> readResult(QueryId queryId) {
    return ResultFiles.readRows(cluster.getResultFiles(getService().getQuery(queryId)));
  }

  @Override
  public void close() {
    cluster.close();
    restCatalog.close();
    database.close();
  }

  private EmbeddedCluster startCluster() {
    return new EmbeddedCluster(directory, getDataDirectory(), 1, 2, 512L << 20);
  }
}
