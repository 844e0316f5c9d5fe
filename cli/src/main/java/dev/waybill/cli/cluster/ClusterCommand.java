package dev.waybill.cli.cluster;

import dev.waybill.cli.support.CatalogOptions;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.DirectoryLock;
import dev.waybill.cli.support.TextTable;
import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.WaybillException;
import dev.waybill.server.api.ApiJson;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code waybill cluster}. */
@Command(
    name = "cluster",
    description = "Manages a cluster on this host.",
    subcommands = ClusterCommand.Start.class)
public final class ClusterCommand {
  private static final String LOCK_HOLDER = "another 'cluster start' or 'cluster stop'";

  @Command(name = "status", description = "Lists the processes.")
  void printStatus(
      @Parameters(paramLabel = "DIRECTORY") Path directory,
      @Option(names = "--json", description = "Prints JSON") boolean isJson) {
    LocalClusterStatus status = LocalCluster.open(directory).getStatus();
    if (isJson) {
      System.out.println(ApiJson.formatIndented(status));
      return;
    }
    List<List<String>> rows = new ArrayList<>();
    for (LocalClusterStatus.Coordinator coordinator : status.coordinators()) {
      String state =
          coordinator.isLeader() ? "LEADER" : coordinator.isReady() ? "STANDBY" : "UNRESPONSIVE";
      rows.add(describeProcess("coordinator", coordinator.pid(), state, coordinator.url()));
    }
    for (LocalClusterStatus.Worker worker : status.workers()) {
      rows.add(
          describeProcess(
              "worker " + Objects.toString(worker.workerId(), ""),
              worker.pid(),
              Objects.toString(worker.status(), "UNREGISTERED"),
              "127.0.0.1:" + worker.shufflePort()));
    }
    TextTable.printTable(List.of("process", "pid", "state", "address"), rows);
  }

  @Command(
      name = "stop",
      description = "Stops all processes. Saved results and created tables remain.")
  void stopCluster(@Parameters(paramLabel = "DIRECTORY") Path directory) {
    LocalCluster cluster = LocalCluster.open(directory);
    try (var _ = DirectoryLock.acquire(directory, LOCK_HOLDER)) {
      cluster.stopProcesses();
    }
  }

  private static List<String> describeProcess(
      String role, @Nullable Long processId, String state, String address) {
    return List.of(
        role, Objects.toString(processId, ""), processId == null ? "STOPPED" : state, address);
  }

  @Command(
      name = "start",
      description = "Creates a cluster, or starts the missing processes of an existing one.")
  static final class Start implements Runnable {
    @Parameters(
        paramLabel = "DIRECTORY",
        description = "Holds configuration, logs, worker data and the default store")
    Path directory = Path.of("");

    @Option(
        names = "--data",
        paramLabel = "DATA",
        converter = Converters.Location.class,
        description = "Path or s3:// URI of the tables")
    List<String> dataRoots = new ArrayList<>();

    @Mixin CatalogOptions catalogOptions = new CatalogOptions();

    @Option(
        names = "--store",
        paramLabel = "URI",
        converter = Converters.Location.class,
        description = "Location of the log and results (default: DIRECTORY/store)")
    @Nullable String storeUri;

    @Option(
        names = "--coordinators",
        paramLabel = "N",
        converter = Converters.PositiveInteger.class,
        description = "One leader and N - 1 standbys (default: 1)")
    @Nullable Integer coordinatorCount;

    @Mixin WorkerShapeOptions shapeOptions = new WorkerShapeOptions();

    @Override
    public void run() {
      ClusterConfig.checkDataRoots(dataRoots);
      try (var _ = DirectoryLock.acquire(directory, LOCK_HOLDER)) {
        boolean isNew = !LocalCluster.exists(directory);
        ClusterConfig config =
            isNew ? createConfig() : updateConfig(LocalCluster.open(directory).getConfig());
        ClusterProperties.verifyFiles(directory, config.storeUri());
        LocalCluster cluster = LocalCluster.create(directory, config, false);
        StoreSources.verifySources(cluster);
        try {
          cluster.startMissingProcesses();
          cluster.waitUntilReady();
        } catch (WaybillException e) {
          if (isNew) {
            cluster.stopProcesses();
          }
          throw e;
        }
        WorkerShape shape = config.workerShape();
        System.out.printf(
            "Cluster ready at %s: %d workers with %d threads and %d MiB each%n",
            cluster.getStatus().coordinators().stream()
                .map(LocalClusterStatus.Coordinator::url)
                .collect(Collectors.joining(",")),
            shape.workerCount(),
            shape.threadCount(),
            shape.memoryBytes() >> 20);
      }
    }

    private ClusterConfig createConfig() {
      if (dataRoots.isEmpty() && catalogOptions.getUrls().isEmpty()) {
        throw new UsageException("A new cluster requires --data or --catalog");
      }
      int coordinators = Objects.requireNonNullElse(coordinatorCount, 1);
      return ClusterConfig.create(
          directory,
          dataRoots,
          catalogOptions.getUrls(),
          Optional.ofNullable(storeUri)
              .or(ClusterProperties.read(directory, "coordinator")::findStoreUri)
              .orElse(directory.toAbsolutePath().resolve(LocalCluster.DEFAULT_STORE).toString()),
          coordinators,
          shapeOptions.resolveShape(directory, coordinators, Optional.empty()));
    }

    private ClusterConfig updateConfig(ClusterConfig current) {
      int coordinators =
          Objects.requireNonNullElse(coordinatorCount, current.coordinatorPorts().size());
      WorkerShape shape =
          shapeOptions.resolveShape(directory, coordinators, Optional.of(current.workerShape()));
      boolean changesLocations =
          (!dataRoots.isEmpty() && !dataRoots.equals(current.dataRoots()))
              || (storeUri != null && !storeUri.equals(current.storeUri()));
      if (changesLocations
          || coordinators < current.coordinatorPorts().size()
          || shape.workerCount() < current.workerPorts().size()) {
        throw new UsageException(
            "The cluster in %s has data %s, store %s, %d coordinators and %d workers. Its locations cannot change, and its process counts can only grow"
                .formatted(
                    directory,
                    current.dataRoots(),
                    current.storeUri(),
                    current.coordinatorPorts().size(),
                    current.workerPorts().size()));
      }
      if (shape.threadCount() != current.workerShape().threadCount()
          || shape.memoryBytes() != current.workerShape().memoryBytes()) {
        System.err.println(
            "Workers that are already running keep their threads and memory until 'cluster stop'");
      }
      Map<String, String> catalogUrls =
          catalogOptions.getUrls().isEmpty() ? current.catalogUrls() : catalogOptions.getUrls();
      if (!catalogUrls.equals(current.catalogUrls())) {
        System.err.println(
            "Coordinators that are already running keep their catalogs until 'cluster stop'");
      }
      return current.withCatalogs(catalogUrls).addProcesses(directory, coordinators, shape);
    }
  }
}
