package dev.waybill.testing.connect;

import dev.waybill.server.api.ApiJson;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PythonFunctionFaultTest {
  @Test
  void neverMixesTwoAttemptsOfAFunctionThatReturnsTheTime(@TempDir Path directory)
      throws IOException {
    try (var cluster =
        new ProcessCluster(
            PySpark.createWorkerEnvironment("files"),
            directory.resolve("cluster"),
            Files.createDirectory(directory.resolve("data")),
            4,
            "--worker-threads=1",
            "--coordinators=2")) {
      var _ =
          PySpark.runPython(
              Map.of(), "check_python_faults.py", ApiJson.GSON.toJson(cluster.getStatus()));
    }
  }
}
