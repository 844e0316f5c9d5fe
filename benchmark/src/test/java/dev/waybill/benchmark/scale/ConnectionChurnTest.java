package dev.waybill.benchmark.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.environment.EnvironmentFingerprint;
import dev.waybill.coordinator.CoordinatorConfig;
import dev.waybill.coordinator.CoordinatorServer;
import dev.waybill.coordinator.scheduler.context.SchedulerOptions;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.protocol.transport.TransportSecurity;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Failure case 16, for the resources that only real sockets use. */
class ConnectionChurnTest {
  private static final int WORKER_COUNT = 100;
  private static final int ROUND_COUNT = 10;

  /** Thread pools and class loading may add a constant number of threads and files. */
  private static final int MAX_INCREASE = 20;

  @TempDir Path directory;

  @Test
  @Timeout(120)
  void releasesThreadsAndFileDescriptorsOfRestartedWorkers() throws InterruptedException {
    TransportSecurity security = TransportSecurity.createPlaintext("secret");
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var config =
        new CoordinatorConfig(
            directory.toString(),
            List.of(),
            Map.of(),
            /* allowsExternalFiles= */ false,
            List.of(),
            address,
            "http://coordinator.invalid",
            security,
            EnvironmentFingerprint.getCurrent().getDigest(),
            SchedulerOptions.DEFAULTS);
    Path clusterIdFile = directory.resolve(StoreKeys.CLUSTER_ID);
    try (var coordinator = CoordinatorServer.start(config);
        var workers =
            new SimulatedWorkerPool(
                coordinator.getControlAddress(),
                security,
                () ->
                    new SimulatedBackend(
                        LocalFiles.readText(clusterIdFile), 0, new JoinBarrier()))) {
      ScaleCluster.waitUntil("the store has a cluster id", () -> Files.exists(clusterIdFile));
      workers.startWorkers(0, WORKER_COUNT);
      var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      long baselineDescriptorCount = system.getOpenFileDescriptorCount();
      int baselineThreadCount = ManagementFactory.getThreadMXBean().getThreadCount();

      for (int round = 0; round < ROUND_COUNT; round++) {
        workers.startWorkers(0, WORKER_COUNT);
      }

      ScaleCluster.waitUntil(
          "the file descriptor count returns to its baseline",
          () -> system.getOpenFileDescriptorCount() <= baselineDescriptorCount + MAX_INCREASE);
      assertThat(ManagementFactory.getThreadMXBean().getThreadCount())
          .isLessThanOrEqualTo(baselineThreadCount + MAX_INCREASE);
    }
  }
}
