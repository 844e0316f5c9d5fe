package dev.waybill.benchmark;

import dev.waybill.benchmark.data.Workload;
import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.cli.batch.BatchReport;
import dev.waybill.cli.cluster.HostResources;
import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.cli.cluster.LocalClusterStatus;
import dev.waybill.cli.support.LocalFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times a workload on a new local cluster and checks every answer. */
@Command(
    name = "run",
    description =
        "Generates a workload if necessary, runs it on a new local cluster, checks every answer and prints the makespan.")
final class RunBenchmarkCommand implements Callable<Integer> {
  @Mixin GenerateCommand workload = new GenerateCommand();

  @Option(
      names = "--rounds",
      description = "Batches on the same cluster (default: ${DEFAULT-VALUE})")
  int roundCount = 2;

  @Option(names = "--duckdb", description = "Times DuckDB after each batch")
  boolean timesDuckDb;

  @Option(names = "--metrics", description = "Prints the coordinator's metrics")
  boolean printsMetrics;

  @Option(names = "--workers", description = "As for 'waybill cluster start'")
  Optional<String> workerCount = Optional.empty();

  @Option(names = "--worker-threads", description = "As for 'waybill cluster start'")
  Optional<String> threadCount = Optional.empty();

  @Option(names = "--worker-memory", description = "As for 'waybill cluster start'")
  Optional<String> workerMemory = Optional.empty();

  @Option(names = "--concurrency", description = "As for 'waybill run'")
  Optional<String> concurrency = Optional.empty();

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "As for 'waybill run'")
  List<String> settings = new ArrayList<>();

  private final List<String> summaryLines = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    workload.generateWorkload();
    Path runDirectory = workload.directory.resolve("last-run");
    Path clusterDirectory = runDirectory.resolve("cluster");
    LocalFiles.deleteRecursively(runDirectory);
    LocalCluster cluster = startCluster(clusterDirectory);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopProcesses));
    LocalClusterStatus status = cluster.getStatus();
    long coordinatorId = Objects.requireNonNull(status.coordinators().getFirst().pid());
    List<Long> workerIds =
        status.workers().stream().map(worker -> Objects.requireNonNull(worker.pid())).toList();
    List<Path> outputDirectories = new ArrayList<>();
    for (int round = 1; round <= roundCount; round++) {
      Path outputDirectory = runDirectory.resolve("round-" + round);
      outputDirectories.add(outputDirectory);
      double startCpuSeconds = sumCpuSeconds(workerIds);
      Duration makespan = runBatch(clusterDirectory, outputDirectory).makespanSeconds();
      summaryLines.add(
          "waybill round %d makespan_seconds %.2f worker_cpu_seconds %.1f"
              .formatted(
                  round, makespan.toMillis() / 1e3, sumCpuSeconds(workerIds) - startCpuSeconds));
      if (timesDuckDb) {
        summaryLines.add(
            "duckdb round %d makespan_seconds %.2f"
                .formatted(round, timeDuckDb(runDirectory.resolve("duckdb"))));
      }
    }
    summaryLines.add(
        "peak_rss_mib coordinator %d largest_worker %d"
            .formatted(
                ProcessUsage.readPeakRssBytes(coordinatorId) >> 20,
                workerIds.stream().mapToLong(ProcessUsage::readPeakRssBytes).max().orElseThrow()
                    >> 20));
    if (printsMetrics) {
      summaryLines.add("metrics " + cluster.createClient(Duration.ofMinutes(1)).getMetrics());
    }
    cluster.stopProcesses();
    summaryLines.forEach(System.out::println);
    return VerifyCommand.verifyResults(
            workload.getDataDirectory(), workload.getQueryDirectory(), outputDirectories)
        ? 0
        : 1;
  }

  private static double sumCpuSeconds(List<Long> processIds) {
    return processIds.stream().map(ProcessUsage::readCpuTime).mapToLong(Duration::toMillis).sum()
        / 1e3;
  }

  private LocalCluster startCluster(Path clusterDirectory)
      throws IOException, InterruptedException {
    List<Object> arguments =
        new ArrayList<>(
            List.of("cluster", "start", clusterDirectory, "--data", workload.getDataDirectory()));
    workerCount.ifPresent(value -> arguments.add("--workers=" + value));
    threadCount.ifPresent(value -> arguments.add("--worker-threads=" + value));
    workerMemory.ifPresent(value -> arguments.add("--worker-memory=" + value));
    WaybillLauncher.runCommand(arguments);
    return LocalCluster.open(clusterDirectory);
  }

  private BatchReport runBatch(Path clusterDirectory, Path outputDirectory)
      throws IOException, InterruptedException {
    Path reportFile = outputDirectory.resolve("_report.json");
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "run",
                "--cluster",
                clusterDirectory,
                "--output",
                outputDirectory,
                "--report",
                reportFile,
                workload.getQueryDirectory()));
    concurrency.ifPresent(value -> arguments.add("--concurrency=" + value));
    settings.forEach(setting -> arguments.add("--set=" + setting));
    WaybillLauncher.runCommand(arguments);
    return BatchReport.readFrom(reportFile);
  }

  /** Runs the queries one at a time on all processors, and saves each result as Parquet. */
  private double timeDuckDb(Path outputDirectory) throws IOException {
    double totalSeconds = 0;
    try (var database = new DuckDb(Runtime.getRuntime().availableProcessors())) {
      // The idle cluster keeps up to half of the host's memory.
      database.execute(
          "SET memory_limit = '%dMiB'".formatted((HostResources.detect().memoryBytes() / 3) >> 20));
      database.registerTables(workload.getDataDirectory());
      for (Map.Entry<String, String> query :
          Workload.readQueries(workload.getQueryDirectory()).entrySet()) {
        long startNanos = System.nanoTime();
        database.writeParquet(
            query.getValue(), outputDirectory.resolve(query.getKey() + ".parquet"));
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.err.printf("duckdb %s %.2f s%n", query.getKey(), seconds);
        totalSeconds += seconds;
      }
    }
    return totalSeconds;
  }
}
