package dev.waybill.benchmark.fault;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.cli.session.RunningClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark fault}. */
@Command(
    name = "fault",
    description =
        "Checks the guarantees under faults. DIRECTORY is the output of 'generate fault'.")
public final class FaultCommand {
  @Command(
      name = "reference",
      description =
          "Runs the queries with one worker, thread and partition, and compares them with DuckDB.")
  void writeReference(@Parameters(paramLabel = "DIRECTORY") Path root) throws IOException {
    SerialReference.writeResults(new FaultDirectory(root));
  }

  @Command(
      name = "load",
      description = "Keeps queries in flight on a running cluster and records a new history.")
  void runLoad(
      @Parameters(paramLabel = "DIRECTORY") Path root,
      @Mixin RunningClusterOptions clusterOptions,
      @Mixin LoadOptions options)
      throws IOException, InterruptedException {
    var directory = new FaultDirectory(root);
    var load =
        new LoadGenerator(
            clusterOptions.createClient(), directory, directory.openHistory(), options);
    directory.resetRun();
    load.createTables();
    long startNanos = System.nanoTime();
    load.runLoad(() -> System.nanoTime() - startNanos < options.duration.toNanos());
  }

  @Command(
      name = "check",
      description =
          "Downloads every acknowledged result again, then checks the history and the servers' logs.")
  int checkRun(
      @Parameters(paramLabel = "DIRECTORY") Path root,
      @Mixin RunningClusterOptions clusterOptions,
      @Option(
              names = "--logs",
              required = true,
              paramLabel = "LOGS",
              description = "Directory with the fetches.log and peak-rss.log files of all hosts")
          Path logDirectory)
      throws IOException, InterruptedException {
    return checkPromises(new FaultDirectory(root), clusterOptions.createClient(), logDirectory);
  }

  @Command(
      name = "local",
      description = "Runs all steps on a new local cluster, whose processes it kills and pauses.")
  int runLocalTest(
      @Parameters(paramLabel = "DIRECTORY") Path root,
      @Mixin LoadOptions options,
      @Option(
              names = "--workers",
              paramLabel = "N",
              defaultValue = "3",
              description = "Worker processes (default: ${DEFAULT-VALUE})")
          int workerCount,
      @Option(
              names = "--store",
              paramLabel = "URI",
              description = "An empty store (default: a new directory)")
          Optional<String> storeUri)
      throws IOException, InterruptedException, ExecutionException {
    var directory = new FaultDirectory(root);
    SerialReference.writeResults(directory);
    directory.resetRun();
    Path clusterDirectory = directory.getRunDirectory().resolve("cluster");
    LocalCluster cluster =
        LocalFaultInjector.startCluster(
            clusterDirectory,
            directory.getDataDirectory(),
            storeUri.orElse(directory.getRunDirectory().resolve("store").toString()),
            workerCount);
    var shutdownHook = new Thread(cluster::stopProcesses);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      History history = directory.openHistory();
      WaybillClient client = cluster.createClient(options.queryTimeout);
      var injector = new LocalFaultInjector(clusterDirectory, history, options.seed);
      runLoadWithFaults(
          new LoadGenerator(client, directory, history, options), injector, options.duration);
      return checkPromises(directory, client, clusterDirectory);
    } finally {
      cluster.stopProcesses();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private static void runLoadWithFaults(
      LoadGenerator load, LocalFaultInjector injector, Duration duration)
      throws IOException, InterruptedException, ExecutionException {
    load.createTables();
    var injection =
        new FutureTask<>(() -> {
          injector.injectFaults(duration);
          return true;
        });
    Thread.ofPlatform().name("fault-injector").daemon().start(injection);
    load.runLoad(() -> !injection.isDone());
    injection.get();
    injector.recordMemory();
  }

  private static int checkPromises(
      FaultDirectory directory, WaybillClient client, Path logDirectory)
      throws IOException, InterruptedException {
    History history = directory.openHistory();
    new LoadGenerator(client, directory, history, new LoadOptions()).readAcknowledgedQueries();
    var report = new CheckReport();
    HistoryChecker.checkEvents(
        history.readEvents(), SerialReference.computeDigests(directory), report);
    ServerLogChecker.checkLogs(logDirectory, report);
    report.printTo(System.out);
    return report.getViolations().isEmpty() ? 0 : 1;
  }
}
