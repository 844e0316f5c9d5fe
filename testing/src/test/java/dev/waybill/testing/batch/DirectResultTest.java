package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.CountingProxy;
import dev.waybill.testing.MinioServer;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The paths of a large result from a store on MinIO to each kind of output. */
class DirectResultTest {
  private static final int ROW_COUNT = 2_000_000;
  private static final long RESULT_BYTES = 24L * ROW_COUNT;
  private static final String SPLIT_OPTION = "--split-results=1m";

  @TempDir static Path directory;
  private static MinioServer minio;
  private static ProcessCluster cluster;
  private static CountingProxy coordinatorProxy;
  private static CountingProxy storeProxy;
  private static Path query;

  @BeforeAll
  static void startCluster() throws Exception {
    minio = MinioServer.start(directory.resolve("minio"));
    try (var database = new DuckDb(2)) {
      database.writeParquet(
          "SELECT (hash(i) >> 1)::BIGINT AS a, (hash(-i - 1) >> 1)::BIGINT AS b, (hash(i, 7) >> 1)::BIGINT AS c FROM range(%d) t(i)"
              .formatted(ROW_COUNT),
          directory.resolve("data/t.parquet"));
    }
    query = Files.writeString(directory.resolve("sorted.sql"), "FROM t ORDER BY a");
    cluster =
        new ProcessCluster(
            minio.getEnvironment(),
            directory.resolve("cluster"),
            directory.resolve("data"),
            1,
            "--store=" + minio.getUri("store"));
    coordinatorProxy =
        new CountingProxy(URI.create(cluster.getStatus().coordinators().getFirst().url()));
    storeProxy = new CountingProxy(URI.create(minio.getEndpoint()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (var _ = minio;
        var _ = cluster;
        var _ = coordinatorProxy;
        var _ = storeProxy) {
      // A skipped class has started none of them.
    }
  }

  @Test
  void downloadsFromTheStoreWithoutCredentials(@TempDir Path output) {
    runQuery(Map.of(), output.toString());

    assertThat(coordinatorProxy.takeByteCount()).isLessThan(RESULT_BYTES / 100);
    assertSortedRows(output.resolve("sorted.parquet"));
  }

  @Test
  void downloadsASmallResultFromTheStore(@TempDir Path output) throws IOException {
    Path smallQuery = Files.writeString(directory.resolve("small.sql"), "FROM t LIMIT 30000");

    tryRunFile(smallQuery, Map.of(), output.toString()).assertSuccess();

    long fileBytes = Files.size(output.resolve("small.parquet"));
    assertThat(fileBytes).isLessThan(1 << 20);
    assertThat(coordinatorProxy.takeByteCount()).isLessThan(fileBytes / 10);
  }

  @Test
  void replacesALocalFileWithADirectoryAndBack(@TempDir Path output) {
    runQuery(Map.of(), output.toString());
    runQuery(Map.of(), output.toString(), SPLIT_OPTION);
    runQuery(Map.of(), output.toString(), SPLIT_OPTION);
    assertSortedRows(output.resolve("sorted.parquet/*.parquet"));

    runQuery(Map.of(), output.toString());

    assertSortedRows(output.resolve("sorted.parquet"));
    assertSortedRows(output.resolve("_previous/sorted.parquet/*.parquet"));
  }

  @Test
  void keepsADirectoryOfTheUser(@TempDir Path output) throws IOException {
    Path file = Files.createDirectories(output.resolve("sorted.parquet")).resolve("notes.txt");
    Files.writeString(file, "mine");

    CommandProcess.Result result = tryRunQuery(Map.of(), output.toString(), SPLIT_OPTION);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output() + result.errorOutput()).contains("was not written there by Waybill");
    assertThat(file).hasContent("mine");
  }

  @Test
  void keepsAFileThatAUserAddedToAResult(@TempDir Path output) throws IOException {
    runQuery(Map.of(), output.toString(), SPLIT_OPTION);
    Path file = Files.writeString(output.resolve("sorted.parquet/notes.txt"), "mine");

    assertThat(tryRunQuery(Map.of(), output.toString(), SPLIT_OPTION).exitStatus()).isEqualTo(1);

    assertThat(file).hasContent("mine");
    assertSortedRows(output.resolve("sorted.parquet/*.parquet"));
  }

  @Test
  void copiesWithinS3(@TempDir Path copies) throws IOException {
    Map<String, String> environment = new HashMap<>(minio.getEnvironment());
    environment.put("AWS_ENDPOINT_URL_S3", storeProxy.getUrl());
    String output = minio.getUri("output");

    var _ = storeProxy.takeByteCount();
    runQuery(environment, output, SPLIT_OPTION);
    runQuery(environment, output, SPLIT_OPTION);

    assertThat(storeProxy.takeByteCount()).isLessThan(RESULT_BYTES / 20);
    assertSortedRows(
        downloadObjects(output, copies.resolve("split")).resolve("sorted.parquet/*.parquet"));

    runQuery(environment, output);

    assertThat(storeProxy.takeByteCount()).isLessThan(RESULT_BYTES / 2);
    assertThat(coordinatorProxy.takeByteCount()).isLessThan(RESULT_BYTES / 100);
    assertSortedRows(downloadObjects(output, copies.resolve("whole")).resolve("sorted.parquet"));
    assertSortedRows(copies.resolve("whole/_previous/sorted.parquet/*.parquet"));

    runQuery(environment, output, SPLIT_OPTION);

    assertSortedRows(
        downloadObjects(output, copies.resolve("again")).resolve("_previous/sorted.parquet"));
  }

  /** MinIO leaves such a part without metadata if its disk fills while it completes an upload. */
  @Test
  void ignoresAPrefixWithoutObjects(@TempDir Path copies) throws IOException {
    String output = minio.getUri("failed-upload");
    Path partDirectory =
        directory.resolve(
            "minio/data/%s/sorted.parquet/%s"
                .formatted(output.substring("s3://".length()), UUID.randomUUID()));
    Files.writeString(Files.createDirectories(partDirectory).resolve("part.1"), "PAR1");
    assertThat(ObjectStores.open(output).listChildren("")).containsExactly("sorted.parquet/");

    runQuery(minio.getEnvironment(), output);

    assertSortedRows(downloadObjects(output, copies).resolve("sorted.parquet"));
  }

  private static void runQuery(Map<String, String> environment, String output, String... options) {
    tryRunQuery(environment, output, options).assertSuccess();
  }

  private static CommandProcess.Result tryRunQuery(
      Map<String, String> environment, String output, String... options) {
    return tryRunFile(query, environment, output, options);
  }

  private static CommandProcess.Result tryRunFile(
      Path sqlFile, Map<String, String> environment, String output, String... options) {
    var _ = coordinatorProxy.takeByteCount();
    try (var command =
        CommandProcess.startWithEnvironment(
            environment,
            "run",
            "--coordinator=" + coordinatorProxy.getUrl(),
            "--secret-file=" + cluster.getDirectory().resolve("client.secret"),
            "--run-id=" + sqlFile.getFileName(),
            "--set=shuffle.partitions=2",
            "--output=" + output,
            List.of(options),
            sqlFile)) {
      return command.waitForExit();
    }
  }

  private static Path downloadObjects(String uri, Path target) throws IOException {
    ObjectStore store = ObjectStores.open(uri);
    for (ObjectInfo object : store.listObjects("")) {
      Path file = target.resolve(object.key());
      Files.createDirectories(file.getParent());
      Files.write(file, store.readObject(object.key()).orElseThrow());
    }
    return target;
  }

  private static void assertSortedRows(Path files) {
    try (var database = new DuckDb(2)) {
      assertThat(
              database.queryRows(
                  "SELECT count(*) FILTER (x.a = y.a AND x.b = y.b AND x.c = y.c), count(*) FROM %s x POSITIONAL JOIN (FROM %s ORDER BY a) y"
                      .formatted(
                          DuckDb.quoteLiteral(files),
                          DuckDb.quoteLiteral(directory.resolve("data/t.parquet")))))
          .containsExactly(List.of((long) ROW_COUNT, (long) ROW_COUNT));
    }
  }
}
