package dev.waybill.testing.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestData;
import dev.waybill.testing.TestTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparkConnectTest {
  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static Map<String, String> urls;

  @BeforeAll
  static void startCluster() {
    var _ = TestTools.requireProgram("pyspark");
    cluster = new ProcessCluster(directory, TestData.NIGHTLY.getDataDirectory(), 1);
    String token =
        CommandProcess.run("users", "add", "--cluster", directory, "analyst")
            .assertSuccess()
            .output()
            .strip();
    CommandProcess.run("users", "grant", "--cluster", directory, "analyst", "read", "granted")
        .assertSuccess();
    LocalClusterStatus status = cluster.getStatus();
    int port = status.coordinators().getFirst().sparkConnectPort();
    urls =
        Map.of(
            "ADMINISTRATOR_URL",
                PySpark.formatUrl(port, LocalFiles.readSecret(Path.of(status.clientSecretFile()))),
            "ANALYST_URL", PySpark.formatUrl(port, token),
            "WRONG_TOKEN_URL", PySpark.formatUrl(port, token + "0"));
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void servesTheStockClient() {
    List<CompletableFuture<String>> suites =
        Stream.of("ValuesTest", "SessionTest", "CacheTest", "WriterTest")
            .map(name ->
                CompletableFuture.supplyAsync(
                    () -> PySpark.runPython(urls, "test_client.py", name),
                    Thread::startVirtualThread))
            .toList();

    suites.forEach(CompletableFuture::join);
  }

  @Test
  void runsTheJobOfTheReadme() throws IOException {
    String readme = Files.readString(TestTools.getCheckoutDirectory().resolve("README.md"));
    String job =
        Pattern.compile("(?s)```python\n(.*?)```")
            .matcher(readme)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);

    String output =
        PySpark.runPython(Map.of("SPARK_REMOTE", urls.get("ADMINISTRATOR_URL")), "-c", job);

    assertThat(output).containsPattern("(?s)event_type\\| *count\\|.*DELIVERED\\| *\\d+\\|");
  }
}
