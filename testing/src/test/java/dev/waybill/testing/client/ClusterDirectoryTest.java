package dev.waybill.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import dev.waybill.cli.cluster.ClusterConfig;
import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.server.api.ApiJson;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster directories that are copied or moved. */
class ClusterDirectoryTest {
  @TempDir static Path directory;
  private static Path original;
  private static ClusterConfig originalConfig;

  @BeforeAll
  static void createCluster() throws IOException {
    original = directory.toRealPath().resolve("original");
    new ProcessCluster(original, Files.createDirectory(directory.resolve("data")), 1).close();
    originalConfig = LocalCluster.open(original).getConfig();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void givesACopyItsOwnStoreAndPorts(int formatVersion) throws IOException {
    Path copy = copyOriginal("copy", formatVersion);

    ClusterConfig config = LocalCluster.open(copy).getConfig();

    assertThat(config.storeUri()).isEqualTo(copy + "/store");
    assertThat(config.coordinatorPorts())
        .doesNotContainAnyElementsOf(originalConfig.coordinatorPorts());
    assertThat(config.workerPorts()).doesNotContainAnyElementsOf(originalConfig.workerPorts());
  }

  @Test
  void followsAMoveOrRefusesItIfTheFormatHasNoOrigin() throws IOException {
    Path version2 = copyOriginal("moved", 2);
    Path moved = Files.move(original, original.resolveSibling("moved"));
    try {
      ClusterConfig config = LocalCluster.open(moved).getConfig();

      assertThat(config.storeUri()).isEqualTo(moved + "/store");
      assertThat(config.coordinatorPorts()).isEqualTo(originalConfig.coordinatorPorts());
      assertThatThrownBy(() -> LocalCluster.open(version2)).hasMessageContaining("set store_uri");
    } finally {
      Files.move(moved, original);
    }
  }

  @Test
  void recognizesTheOriginalThroughASymbolicLink() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), original);

    assertThat(LocalCluster.open(link).getConfig()).isEqualTo(originalConfig);
  }

  @Test
  void refusesAStoreThatAnotherClusterLeads() {
    Path second = directory.resolve("second");
    try (var first = new ProcessCluster(directory.resolve("first"), directory.resolve("data"), 1)) {
      assertThatThrownBy(() ->
              new ProcessCluster(
                      second,
                      directory.resolve("data"),
                      1,
                      "--store=" + first.getDirectory() + "/store")
                  .close())
          .hasMessageContaining("is in use by the cluster");
      assertThat(LocalCluster.open(second).getStatus().coordinators().getFirst().pid()).isNull();
    }
  }

  @Test
  void refusesAStoreWithUnfinishedStatementsOnOtherData() throws IOException {
    Path first = copyOriginal("stopped", 3);
    Path second = directory.resolve("other");
    Path otherData = Files.createDirectory(directory.resolve("other-data"));
    String storeOption = "--store=" + first + "/store";
    QueryId queryId;
    try (var cluster = new EmbeddedCluster(first, directory.resolve("data"), 0, 0, 0)) {
      var request =
          new QueryRequest(
              "create",
              "",
              "CREATE TABLE t AS FROM range(3)",
              Map.of(),
              QuerySettings.DEFAULTS,
              Map.of(),
              "");
      queryId = cluster.getService().submitQuery(request).queryId();
    }

    assertThatThrownBy(() -> new ProcessCluster(second, otherData, 1, storeOption).close())
        .hasMessageContaining("has unfinished statements");

    try (var cluster = new EmbeddedCluster(first, directory.resolve("data"), 0, 0, 0)) {
      assertThat(cluster.getService().getQuery(queryId).state().isTerminal()).isFalse();
      cluster.getService().cancelQuery(queryId);
    }
    new ProcessCluster(second, otherData, 1, storeOption).close();
  }

  @Test
  void resumesItsOwnRunAfterItsDataLinkIsRetargeted() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("current"), directory.resolve("data"));
    Path script =
        Files.writeString(directory.resolve("linked.sql"), "SELECT count(*) FROM range(3)");
    try (var linked = new ProcessCluster(directory.resolve("linked"), link, 1)) {
      Files.delete(link);
      Files.createSymbolicLink(link, Files.createDirectory(directory.resolve("next-data")));
      var status = linked.getStatus();
      ProcessCluster.killProcess(status.workers().getFirst().pid());
      CommandProcess.run(
              "run", "--cluster", linked.getDirectory(), "--detach", "--run-id=night", script)
          .assertSuccess();
      ProcessCluster.killProcess(status.coordinators().getFirst().pid());

      linked.startMissingProcesses();

      CommandProcess.run("runs", "wait", "--cluster", linked.getDirectory(), "night")
          .assertSuccess();
    }
  }

  @Test
  void resumesNoStatementOfTheClusterThatDisplacedIt() throws IOException {
    Path laterData = Files.createDirectory(directory.resolve("later-data"));
    Path script =
        Files.writeString(directory.resolve("load.sql"), "CREATE TABLE t AS FROM range(3)");
    try (var first =
        new ProcessCluster(directory.resolve("displaced"), directory.resolve("data"), 1)) {
      long coordinatorId = first.getStatus().coordinators().getFirst().pid();
      ProcessCluster.sendSignal("STOP", coordinatorId);
      try (var second =
          new ProcessCluster(
              directory.resolve("later"),
              laterData,
              1,
              "--store=" + first.getDirectory() + "/store")) {
        ProcessCluster.killProcess(second.getStatus().workers().getFirst().pid());
        CommandProcess.run(
                "run", "--cluster", second.getDirectory(), "--detach", "--run-id=night", script)
            .assertSuccess();
      }

      ProcessCluster.sendSignal("CONT", coordinatorId);

      Polling.waitUntil(
          "the displaced coordinator exits", () -> !ProcessCluster.isRunning(coordinatorId));
      assertThat(first.getDirectory().resolve("coordinator-0/server.log"))
          .content()
          .contains("has unfinished statements of the cluster in", "later-data");
    }
  }

  private static Path copyOriginal(String name, int formatVersion) throws IOException {
    Path copy = original.resolveSibling(name + formatVersion);
    try (var command =
        new CommandProcess(new ProcessBuilder("cp", "-a", original.toString(), copy.toString()))) {
      command.waitForExit().assertSuccess();
    }
    if (formatVersion == 2) {
      Path file = copy.resolve("cluster.json");
      JsonObject config = ApiJson.GSON.fromJson(Files.readString(file), JsonObject.class);
      config.addProperty("format_version", 2);
      config.remove("origin");
      Files.writeString(file, config.toString());
    }
    return copy;
  }
}
