package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.BenchmarkMain;
import dev.waybill.benchmark.data.Workload;
import dev.waybill.cli.cluster.JvmOptions;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code benchmark fault local} on an S3 store, with one fault of each kind. */
class FaultCommandTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsEveryPromiseWhileProcessesAreKilledAndPaused()
      throws IOException, InterruptedException {
    Workload.FAULT.createGenerator(0.02, 1, 20_000).writeTables(directory.resolve("data"));
    try (MinioServer server = MinioServer.start(directory.resolve("minio"))) {
      var builder =
          new ProcessBuilder(
              JvmOptions.getJavaExecutable(),
              "-cp",
              System.getProperty("java.class.path"),
              BenchmarkMain.class.getName(),
              "fault",
              "local",
              directory.toString(),
              "--store=" + server.getUri("store"),
              "--duration=1s",
              "--wide-partitions=2000");
      builder.environment().putAll(server.getEnvironment());

      try (var command = new CommandProcess(builder)) {
        assertThat(command.waitForExit().assertSuccess().output())
            .contains("Fault=6", "violations 0");
      }
    }
  }
}
