package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A directory write on separate processes, which lose a worker while it writes and the leader while
 * it publishes.
 */
class DirectoryFailoverTest {
  private static final int PARTITION_COUNT = 500;

  @TempDir Path directory;

  @Test
  @Timeout(180)
  void appendsOnceAcrossAFailover() throws Exception {
    Path target = directory.resolve("target");
    try (var cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            Files.createDirectory(directory.resolve("data")),
            2,
            "--coordinators=2")) {
      LocalClusterStatus status = cluster.getStatus();
      String write =
          "INSERT INTO DIRECTORY '%s' USING csv PARTITIONED BY (p) SELECT v, v %% %d AS p FROM range(100000) r(v);"
              .formatted(target, PARTITION_COUNT);
      String read =
          "SELECT count(*) AS n, count(DISTINCT _c0) AS d FROM read_files('%s', format => 'csv')"
              .formatted(target);

      try (CommandProcess command =
          CommandProcess.startWithEnvironment(
              Map.of(),
              "sql",
              "--cluster",
              cluster.getDirectory(),
              "--format=csv",
              "-c",
              write + read)) {
        waitUntilAnyExists(target);
        ProcessCluster.killProcess(status.workers().getFirst().pid());
        waitUntilAnyExists(target.resolve("_PUBLISHING"), target.resolve("_SUCCESS"));
        status.coordinators().stream()
            .filter(LocalClusterStatus.Coordinator::isLeader)
            .forEach(leader -> ProcessCluster.killProcess(leader.pid()));

        assertThat(command.waitForExit().assertSuccess().output()).contains("100000,100000");
      }
      assertThat(target.resolve("_SUCCESS")).exists();
      assertThat(target.resolve("_PUBLISHING")).doesNotExist();
    }
  }

  private static void waitUntilAnyExists(Path... paths) throws InterruptedException {
    while (Stream.of(paths).noneMatch(Files::exists)) {
      Thread.sleep(1);
    }
  }
}
