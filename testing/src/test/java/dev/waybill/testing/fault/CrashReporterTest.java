package dev.waybill.testing.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.CrashReporter;
import dev.waybill.cli.cluster.JvmOptions;
import dev.waybill.coordinator.state.CrashReports;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.CommandProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashReporterTest {
  @TempDir Path directory;

  /** A program that exhausts a small heap. */
  public static final class LargeAllocation {
    private LargeAllocation() {}

    public static void main(String[] arguments) {
      System.out.println(new long[1 << 27].length);
    }
  }

  @Test
  void leavesAReportWhenACoordinatorEndsForMemory() {
    ObjectStore store = ObjectStores.open(directory.resolve("a; 'b' %p").toString());
    store.putObject(StoreKeys.CLUSTER_ID, new byte[1]);
    List<String> command = new ArrayList<>(List.of(JvmOptions.getJavaExecutable()));
    command.addAll(
        CrashReporter.addCoordinatorOptions(JvmOptions.forCoordinator(0), store.getUri()));
    command.add(LargeAllocation.class.getName());
    var builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));

    try (var process = new CommandProcess(builder)) {
      assertThat(process.waitForExit().exitStatus()).isEqualTo(3);
    }

    assertThat(CrashReports.takeReport(store, StoreKeys.COORDINATOR_CRASH_REPORT_ID)).isTrue();
    assertThat(CrashReports.takeReport(store, StoreKeys.COORDINATOR_CRASH_REPORT_ID)).isFalse();
  }
}
