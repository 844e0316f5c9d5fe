package dev.waybill.testing.connect;

import dev.waybill.server.api.ApiJson;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
            3,
            "--coordinators=3")) {
      var _ =
          PySpark.runPython(
              Map.of(), "check_faults.py", ApiJson.GSON.toJson(cluster.getStatus()), SEED);
    }
  }
}
