package dev.waybill.testing.batch;

import static dev.waybill.testing.batch.ProfileAssertions.assertMainCause;
import static dev.waybill.testing.batch.ProfileAssertions.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.waybill.benchmark.s3.S3Model;
import dev.waybill.cli.batch.BatchReport;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.profile.ProfileNumbers;
import dev.waybill.coordinator.query.RunProfile;
import dev.waybill.coordinator.query.RunProfile.CauseKind;
import dev.waybill.server.api.ApiJson;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Plants faults in separate processes, and checks that the profile names them. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClusterCauseTest {
  private static final String COMPUTING_QUERY =
      "SELECT max(md5(md5(event_id::VARCHAR))) FROM shipment_events";
  private static final Map<String, String> MANY_TASKS = Map.of("scan.coalesce", "false");
  private static final int QUERY_COUNT = 16;

  @TempDir static Path directory;
  private static S3Model store;
  private static ProcessCluster cluster;
  private static WaybillClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    Path dataDirectory = TestData.NIGHTLY.getDataDirectory();
    Path remoteTable = Files.createDirectories(directory.resolve("s3/lake/remote"));
    try (var files = Files.walk(dataDirectory.resolve("carriers"))) {
      Files.copy(
          files.filter(Files::isRegularFile).findFirst().orElseThrow(),
          remoteTable.resolve("part.parquet"));
    }
    store = new S3Model(directory.resolve("s3"));
    cluster =
        new ProcessCluster(
            store.getClientEnvironment(),
            directory.resolve("cluster"),
            dataDirectory,
            3,
            "--data=s3://lake/",
            "--worker-threads=1");
    client = cluster.createClient();
    // These runs load the classes and the footers.
    awaitProfile(submitRun(COMPUTING_QUERY, 3));
    awaitProfile(submitRun("SELECT sum(carrier_id) FROM remote", 3));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    store.close();
  }

  @Test
  void namesAWorkerThatIsPausedMostOfTheTime() throws IOException {
    LocalClusterStatus.Worker worker = cluster.getStatus().workers().getFirst();
    SubmissionId submissionId = submitRun(COMPUTING_QUERY, QUERY_COUNT);
    Path stopFile = directory.resolve("stop");
    String script =
        "until [ -e \"$2\" ]; do kill -s STOP $1; sleep 0.4; kill -s CONT $1; sleep 0.1; done";
    RunProfile profile;
    try (var pauses =
        new CommandProcess(
            new ProcessBuilder("sh", "-c", script, "sh", "" + worker.pid(), stopFile.toString()))) {
      try {
        profile = awaitProfile(submissionId);
      } finally {
        Files.createFile(stopFile);
        pauses.waitForExit().assertSuccess();
      }
    }

    assertMainCause(profile, CauseKind.SLOW_WORKER, "Worker %d (".formatted(worker.workerId()));
    assertThat(runCommand("runs", "profile", submissionId))
        .contains("Main cause: slow worker. Worker " + worker.workerId())
        .contains("until 90%", "Phases", "Costliest queries", "Longest tasks", "Last tasks");
  }

  @Test
  void namesASlowStore() {
    store.setFirstByteDelay(Duration.ofMillis(500));

    RunProfile profile = awaitProfile(submitRun("SELECT sum(carrier_id) FROM remote", 96));

    assertMainCause(profile, CauseKind.STORE, "the store");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void namesAKilledWorker() {
    LocalClusterStatus.Worker worker = cluster.getStatus().workers().getLast();
    SubmissionId submissionId = submitRun(COMPUTING_QUERY, QUERY_COUNT);
    Polling.waitUntil(
        "the worker has finished a task",
        () ->
            client.getProfile(submissionId).workers().stream()
                .anyMatch(row -> row.workerId() == worker.workerId() && row.finishSeconds() > 0));

    ProcessCluster.killProcess(worker.pid());

    Path reportFile = directory.resolve("report.json");
    runCommand("runs", "wait", submissionId, "--report", reportFile);
    RunProfile profile =
        ApiJson.GSON.fromJson(
            runCommand("runs", "profile", submissionId, "--json"), RunProfile.class);
    assertMainCause(profile, CauseKind.LOST_WORKER, "Worker %d (".formatted(worker.workerId()));
    BatchReport report = BatchReport.readFrom(reportFile);
    assertThat(report.slotSeconds()).containsKeys("cpu", "network", "disk", "store");
    assertThat(ProfileNumbers.sumSeconds(report.slotSeconds()))
        .isCloseTo(3 * report.makespanSeconds().toMillis() / 1e3, withinPercentage(5));
    assertThat(report.discardedSeconds().get("recomputation")).isPositive();
    assertThat(report.workerCpuSeconds().get("task")).isPositive();
    assertThat(report.workerCpuSeconds().get("compiler")).isPositive();
  }

  private static SubmissionId submitRun(String sql, int count) {
    return client.submitRun(createRequest(sql, count, MANY_TASKS)).submissionId();
  }

  private static RunProfile awaitProfile(SubmissionId submissionId) {
    Polling.waitUntil(
        "the run ends", () -> client.pollRun(submissionId, Integer.MAX_VALUE).state().isTerminal());
    return client.getProfile(submissionId);
  }

  private static String runCommand(Object... arguments) {
    return CommandProcess.run(List.of(arguments), "--cluster", cluster.getDirectory())
        .assertSuccess()
        .output();
  }
}
