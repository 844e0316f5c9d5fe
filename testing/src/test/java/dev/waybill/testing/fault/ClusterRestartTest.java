package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeats {@code cluster start} on an existing cluster. */
class ClusterRestartTest {
  @TempDir Path directory;
  private ProcessCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"), Files.createDirectory(directory.resolve("data")), 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void passesTheWorkersAndClientsToAnAddedStandby() {
    WaybillClient earlierClient = cluster.createClient();
    LocalClusterStatus before = cluster.getStatus();
    CommandProcess.run("cluster", "start", cluster.getDirectory(), "--coordinators=2")
        .assertSuccess();

    ProcessCluster.killProcess(before.coordinators().getFirst().pid());

    assertThat(runQuery(earlierClient, "SELECT 1").error()).isNull();
    assertThat(cluster.getStatus().workers()).isEqualTo(before.workers());
  }

  @Test
  void createsNoStoreWhileItsOwnIsRenamed() throws IOException {
    runQuery(cluster.createClient(), "CREATE VIEW saved AS SELECT 1");
    cluster.close();
    Path store = cluster.getDirectory().resolve("store");
    Path renamed = Files.move(store, directory.resolve("renamed"));

    CommandProcess.Result refused = CommandProcess.run("cluster", "start", cluster.getDirectory());

    assertThat(refused.exitStatus()).isEqualTo(1);
    assertThat(refused.errorOutput()).contains("was renamed or moved");
    assertThat(store).doesNotExist();
    LocalFiles.deleteRecursively(renamed);
    cluster.startMissingProcesses();
    assertThat(cluster.createClient().listTables()).isEmpty();
  }

  private static QueryInfo runQuery(WaybillClient client, String sql) {
    return client.runQuery(QueryRequest.of(sql, QuerySettings.DEFAULTS), _ -> {});
  }
}
