package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.JvmOptions;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.QueryService;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShutdownTest {
  private static final QueryRequest INSERT =
      new QueryRequest(
          "insert", "", "INSERT INTO t VALUES (2)", Map.of(), QuerySettings.DEFAULTS, Map.of(), "");

  @TempDir Path directory;

  /** Runs a write after the shutdown hook of Iceberg, while the coordinator still leads. */
  public static final class LateWrite {
    private LateWrite() {}

    public static void main(String[] arguments) {
      EmbeddedCluster cluster = startCluster(Path.of(arguments[0]));
      cluster.runQuery("CREATE TABLE t AS SELECT 1::BIGINT AS n", Map.of());
      ExecutorService icebergPool = org.apache.iceberg.util.ThreadPools.getWorkerPool();
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(() -> {
                Polling.waitUntil("Iceberg stops its threads", icebergPool::isShutdown);
                QueryService service = cluster.getService();
                CompletableFuture.runAsync(() -> runInsert(service))
                    .completeOnTimeout(null, 3, TimeUnit.SECONDS)
                    .join();
              }));
      System.exit(0);
    }
  }

  @Test
  void recordsNoFailureThatTheShutdownOfTheJvmCauses() throws IOException {
    Files.createDirectory(directory.resolve("data"));
    var builder =
        new ProcessBuilder(
            JvmOptions.getJavaExecutable(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            LateWrite.class.getName(),
            directory.toString());
    try (var process = new CommandProcess(builder)) {
      process.waitForExit().assertSuccess();
    }

    try (EmbeddedCluster cluster = startCluster(directory)) {
      assertThat(runInsert(cluster.getService()).error()).isNull();
      assertThat(cluster.queryRows("FROM t ORDER BY n", Map.of()))
          .containsExactly(List.of(1L), List.of(2L));
    }
  }

  private static EmbeddedCluster startCluster(Path directory) {
    return new EmbeddedCluster(directory, directory.resolve("data"), 1, 1, 512L << 20);
  }

  private static QueryInfo runInsert(QueryService service) {
    return service.awaitQuery(service.submitQuery(INSERT).queryId(), Duration.ofMinutes(2));
  }
}
