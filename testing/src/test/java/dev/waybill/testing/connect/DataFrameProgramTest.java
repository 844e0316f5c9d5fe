package dev.waybill.testing.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares generated DataFrame programs with the outcomes on Spark's own Connect server. */
class DataFrameProgramTest {
  @Test
  void hasTheRowsAndSchemasOfSpark(@TempDir Path directory) throws IOException {
    try (var cluster =
        new ProcessCluster(
            directory.resolve("cluster"), Files.createDirectory(directory.resolve("data")), 1)) {
      LocalClusterStatus status = cluster.getStatus();
      String url =
          PySpark.formatUrl(
              status.coordinators().getFirst().sparkConnectPort(),
              LocalFiles.readSecret(Path.of(status.clientSecretFile())));

      CompletableFuture<String> nullability =
          CompletableFuture.supplyAsync(() ->
              PySpark.runPython(
                  Map.of(), "compare_nullability.py", "compare", url, "spark-nullability.json.gz"));
      String output =
          PySpark.runPython(
              Map.of(), "compare_programs.py", "compare", url, "spark-outcomes.json.gz");

      assertThat(output).contains("'equal': ").doesNotContain("DIFFERENT");
      assertThat(nullability.join()).contains("'different': 0");
    }
  }
}
