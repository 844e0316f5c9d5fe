package dev.waybill.testing.connect;

import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PythonFunctionTest {
  @Test
  void runsIsolatedFunctionsWithTheResultsOfSpark(@TempDir Path root) throws IOException {
    Path directory = root.resolve("cluster");
    try (var cluster =
        new ProcessCluster(
            PySpark.createWorkerEnvironment("full"),
            directory,
            Files.createDirectory(root.resolve("data")),
            2)) {
      LocalClusterStatus status = cluster.getStatus();
      int port = status.coordinators().getFirst().sparkConnectPort();
      Map<String, String> environment =
          Map.of(
              "SECRET_FILE", status.clientSecretFile(),
              "ADMINISTRATOR_URL",
                  PySpark.formatUrl(
                      port, LocalFiles.readSecret(Path.of(status.clientSecretFile()))),
              "ANALYST_URL",
                  PySpark.formatUrl(port, PySpark.addUser(directory, "analyst", "write", "*")),
              "DEVELOPER_URL",
                  PySpark.formatUrl(
                      port, PySpark.addUser(directory, "developer", "read", "language:python")));

      PySpark.runSuites(
          environment,
          "test_python_functions.py",
          "ScalarTest",
          "RelationTest",
          "IsolationTest",
          "EvaluationTest");
    }
  }
}
