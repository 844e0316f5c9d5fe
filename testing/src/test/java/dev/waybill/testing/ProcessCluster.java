package dev.waybill.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.batch.BatchReport;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.cluster.ProcessExit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A cluster of separate processes, driven through the command-line interface. */
public final class ProcessCluster implements AutoCloseable {
  private final Path directory;

  /** Runs {@code cluster start} with small workers, which {@code options} may override. */
  public ProcessCluster(Path directory, Object dataLocation, int workerCount, String... options) {
    this(Map.of(), directory, dataLocation, workerCount, options);
  }

  /** Passes the additional variables {@code environment} to the processes. */
  public ProcessCluster(
      Map<String, String> environment,
      Path directory,
      Object dataLocation,
      int workerCount,
      String... options) {
    this.directory = directory;
    try (var command =
        CommandProcess.startWithEnvironment(
            environment,
            "cluster",
            "start",
            directory,
            "--data",
            dataLocation,
            "--workers",
            workerCount,
            "--worker-threads=2",
            "--worker-memory=512m",
            List.of(options))) {
      command.waitForExit().assertSuccess();
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalClusterStatus getStatus() {
    return LocalCluster.open(directory).getStatus();
  }

  public WaybillClient createClient() {
    return LocalCluster.open(directory).createClient(Duration.ofMinutes(2));
  }

  public void startMissingProcesses() {
    CommandProcess.run("cluster", "start", directory).assertSuccess();
  }

  /** Runs {@code waybill run}, asserts that it succeeds and returns its report. */
  public BatchReport runBatch(Path queryPath, Path outputDirectory, String... options) {
    Path reportFile = outputDirectory.resolve("_report.json");
    CommandProcess.run(
            "run",
            "--cluster",
            directory,
            "--output",
            outputDirectory,
            "--report",
            reportFile,
            List.of(options),
            queryPath)
        .assertSuccess();
    return BatchReport.readFrom(reportFile);
  }

  /** Sends a signal, such as KILL, STOP or CONT, to a process that this test started. */
  public static void sendSignal(String signal, long processId) {
    try (var command =
        new CommandProcess(new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + processId))) {
      command.waitForExit().assertSuccess();
    }
  }

  /** Sends SIGKILL and waits until the process has ended. */
  public static void killProcess(long processId) {
    // Starting a shell would delay the signal by an unbounded time.
    assertThat(ProcessHandle.of(processId).orElseThrow().destroyForcibly()).isTrue();
    Polling.waitUntil("process " + processId + " ends", () -> !isRunning(processId));
  }

  /** Returns false also for a process that has ended but that its parent has not collected. */
  public static boolean isRunning(long processId) {
    return ProcessHandle.of(processId)
        .filter(process -> ProcessExit.of(process) != ProcessExit.COMPLETE)
        .isPresent();
  }

  @Override
  public void close() {
    LocalCluster.open(directory).stopProcesses();
  }
}
