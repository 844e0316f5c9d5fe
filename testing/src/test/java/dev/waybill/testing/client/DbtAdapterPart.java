package dev.waybill.testing.client;

import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestTools;
import dev.waybill.testing.write.TestRestCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a part of the adapter's Python tests. Each part is a class, so that the parts run in
 * parallel.
 */
abstract class DbtAdapterPart {
  private static final int PART_COUNT = 5;

  @TempDir Path directory;
  private final int partIndex;

  DbtAdapterPart(int partIndex) {
    this.partIndex = partIndex;
  }

  @Test
  void passesTheAdapterTests() throws IOException {
    Path python = TestTools.requireProgram("dbt").resolveSibling("python");
    Path checkout = TestTools.getCheckoutDirectory();
    try (var catalog = new TestRestCatalog(directory.resolve("warehouse"));
        var cluster =
            new ProcessCluster(
                directory.resolve("cluster"),
                Files.createDirectory(directory.resolve("data")),
                1,
                "--catalog=lake=" + catalog.getUrl())) {
      LocalClusterStatus status = cluster.getStatus();
      DbtAdapterTest.runProgram(
          directory,
          Map.of(
              "PYTHONPATH",
              checkout.resolve("dbt-waybill").toString(),
              "PYTHONDONTWRITEBYTECODE",
              "1",
              "DO_NOT_TRACK",
              "1",
              "NO_PROXY",
              "127.0.0.1",
              "WAYBILL_COORDINATORS",
              status.coordinators().getFirst().url(),
              "DBT_ENV_SECRET_WAYBILL_TOKEN",
              Files.readString(Path.of(status.clientSecretFile()))),
          python,
          checkout.resolve("testing/src/test/python/test_dbt_adapter.py"),
          partIndex,
          PART_COUNT);
    }
  }
}
