package dev.waybill.testing.connect;

import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparkConnectFaultTest {
  private static final long SEED = 43;

  @Test
  void repeatsNoRowOrWriteAfterBrokenConnectionsAndAFailover(@TempDir Path directory)
      throws IOException {
    try (var cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            Files.createDirectory(directory.resolve("data")),
            2,
            "--coordinators=2")) {
      LocalClusterStatus status = cluster.getStatus();
      Map<Boolean, LocalClusterStatus.Coordinator> coordinatorsByLeadership =
          status.coordinators().stream()
              .collect(
                  Collectors.toMap(LocalClusterStatus.Coordinator::isLeader, Function.identity()));

      var _ =
          PySpark.runPython(
              Map.of(),
              "check_faults.py",
              LocalFiles.readSecret(Path.of(status.clientSecretFile())),
              coordinatorsByLeadership.get(true).sparkConnectPort(),
              coordinatorsByLeadership.get(false).sparkConnectPort(),
              coordinatorsByLeadership.get(true).pid(),
              status.workers().getFirst().pid(),
              SEED);
    }
  }
}
