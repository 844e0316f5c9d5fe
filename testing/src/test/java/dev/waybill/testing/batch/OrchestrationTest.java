package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.common.id.SubmissionId;
import dev.waybill.coordinator.query.QueryState;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.CommandProcess;
import dev.waybill.testing.Polling;
import dev.waybill.testing.ProcessCluster;
import dev.waybill.testing.TestData;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands with which an orchestrator submits, awaits and repairs a run. */
class OrchestrationTest extends RunCommandFixture {
  @Test
  void downloadsADetachedRunByEitherId() {
    writeQuery("answer", "SELECT 42");
    String submissionId = submitDetached("detached");

    CommandProcess.run("runs", "wait", "--cluster", clusterDirectory, "detached").assertSuccess();
    CommandProcess.run(
            "runs",
            "wait",
            "--cluster",
            clusterDirectory,
            submissionId,
            "--output",
            output,
            "--report",
            output.resolve("_report.json"))
        .assertSuccess();

    assertThat(readRows("answer")).containsExactly(List.of(42L));
    assertThat(readReport().submissionId()).hasToString(submissionId);
    assertThat(output.resolve("_SUCCESS")).exists();
  }

  @Test
  void keepsARunWhoseWaitingClientIsTerminated() {
    writeQuery(
        "endless",
        "SELECT count(*) FROM range(100000) a(x), range(100000) b(y) WHERE sin(x + y) > 2");
    writeQuery("invalid", "SELECT missing");
    var submissionId = new SubmissionId(submitDetached("evicted"));

    try (var waiter =
        CommandProcess.start("runs", "wait", "--cluster", clusterDirectory, submissionId)) {
      Polling.waitUntil(
          "the client follows the run", () -> waiter.getErrorOutput().contains("FAILED invalid"));
      waiter.getHandle().destroy();
      assertThat(waiter.waitForExit().exitStatus()).isEqualTo(143);
    }

    assertThat(cluster.createClient().getRun(submissionId).state()).isEqualTo(QueryState.RUNNING);
    cluster.createClient().cancelRun(submissionId);
    assertThat(
            CommandProcess.run("runs", "wait", "--cluster", clusterDirectory, submissionId)
                .exitStatus())
        .isEqualTo(1);
  }

  @Test
  void keepsTablesAndRunIdsInTheStoreOfATemporaryCluster(@TempDir Path store) {
    writeQuery("write", "CREATE TABLE counter AS SELECT 1 AS n");
    writeQuery("read", "FROM counter");
    runTemporarily("--store=" + store, "--run-id=monday");
    writeQuery("write", "CREATE OR REPLACE TABLE counter AS SELECT n + 1 AS n FROM counter");

    runTemporarily("--store=" + store, "--run-id=tuesday", "--rerun=write");
    runTemporarily("--store=" + store, "--run-id=tuesday", "--rerun=write");

    assertThat(readRows("read")).containsExactly(List.of(2L));
  }

  @Test
  void cancelsAbandonedWorkBeforeItStartsAWorker(@TempDir Path store) {
    writeQuery("a_first", "SELECT 1");
    writeQuery("endless", TestData.ENDLESS_QUERY);
    try (CommandProcess run = startTemporaryRun("--store=" + store)) {
      Polling.waitUntil("the run is logged", () -> Files.exists(output.resolve("a_first.parquet")));
      killClientAndAwaitCluster(run);
    }

    try (CommandProcess next =
        CommandProcess.start(
            "sql",
            "--data",
            TestData.NIGHTLY.getDataDirectory(),
            "--store",
            store,
            "--workers=1",
            "--worker-threads=1",
            "--worker-memory=512m",
            "-c",
            TestData.ENDLESS_QUERY)) {
      Supplier<Optional<Path>> directoryFinder =
          () ->
              next.getHandle()
                  .descendants()
                  .flatMap(process ->
                      Pattern.compile("-Dwaybill.process=(\\S+)/worker-0 ")
                          .matcher(process.info().commandLine().orElse(""))
                          .results())
                  .map(match -> Path.of(match.group(1)))
                  .findAny();
      // A second lookup could miss the worker, whose command line is empty during an exec.
      List<Path> directories = new ArrayList<>();
      Polling.waitUntil(
          "a worker starts", () -> directoryFinder.get().map(directories::add).isPresent());

      assertThat(LocalCluster.open(directories.getFirst()).createClient(Duration.ZERO).listRuns())
          .map(RunInfo::state)
          .containsExactly(QueryState.CANCELED);
      killClientAndAwaitCluster(next);
    }
  }

  /** A temporary cluster writes to its store until it notices the end of {@code client}. */
  private static void killClientAndAwaitCluster(CommandProcess client) {
    List<Long> processIds = client.getHandle().descendants().map(ProcessHandle::pid).toList();
    client.close();
    Polling.waitUntil(
        "the cluster ends", () -> processIds.stream().noneMatch(ProcessCluster::isRunning));
  }

  private void runTemporarily(String... options) {
    try (CommandProcess command = startTemporaryRun(options)) {
      command.waitForExit().assertSuccess();
    }
  }

  private String submitDetached(String runId) {
    return CommandProcess.run(
            "run", "--cluster", clusterDirectory, "--detach", "--run-id", runId, queries)
        .assertSuccess()
        .output()
        .strip();
  }
}
