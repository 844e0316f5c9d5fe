package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.batch.BatchReport;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.MinioServer;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client whose temporary cluster keeps its store in an output directory on MinIO is paused. */
class PausedClientTest {
  @TempDir Path directory;
  @TempDir Path data;
  @TempDir Path queries;

  @Test
  void resumesTheRunOfAPausedClient() throws Exception {
    Files.writeString(queries.resolve("first.sql"), "SELECT 1");
    Files.writeString(
        queries.resolve("second.sql"),
        "-- depends_on: first\nSELECT count(*) FROM range(100000) a(i), range(10000000) b(j) WHERE sin(i + j) > 2");
    try (MinioServer minio = MinioServer.start(directory.resolve("minio"));
        CommandProcess pausedClient = startRun(minio, "--retry-timeout=10s")) {
      ObjectStore output = ObjectStores.open(minio.getUri("out"));
      Polling.waitUntil("a result is saved", () -> output.findObject("first.parquet").isPresent());
      List<ProcessHandle> clusterProcesses = pausedClient.getHandle().descendants().toList();
      ProcessCluster.sendSignal("STOP", pausedClient.getHandle().pid());
      Files.writeString(queries.resolve("second.sql"), "SELECT 2");
      Path report = directory.resolve("report.json");

      try (CommandProcess successor = startRun(minio, "--report=" + report)) {
        successor.waitForExit().assertSuccess();
      }

      assertThat(BatchReport.readFrom(report).queries())
          .map(BatchReport.Query::isReused)
          .containsExactly(true, false);
      List<ObjectInfo> objects = output.listObjects("");
      ProcessCluster.sendSignal("CONT", pausedClient.getHandle().pid());
      assertThat(pausedClient.waitForExit().exitStatus()).isOne();
      assertThat(output.listObjects("")).containsAll(objects);
      // A handle compares start times, so another process or thread that reuses its id is ignored.
      assertThat(clusterProcesses).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    }
  }

  private CommandProcess startRun(MinioServer minio, String option) {
    return CommandProcess.startWithEnvironment(
        minio.getEnvironment(),
        "run",
        "--data",
        data,
        "--output",
        minio.getUri("out"),
        "--run-id=night",
        "--workers=1",
        "--worker-threads=1",
        "--worker-memory=512m",
        option,
        queries);
  }
}
