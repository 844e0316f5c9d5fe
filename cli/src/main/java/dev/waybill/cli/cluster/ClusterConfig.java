package dev.waybill.cli.cluster;

import dev.waybill.cli.support.UsageException;
import dev.waybill.common.io.LoopbackPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The content of a local cluster's {@code cluster.json}.
 *
 * @param origin null before the file is written, and in format versions 1 and 2
 */
public record ClusterConfig(
    int formatVersion,
    List<String> dataRoots,
    Map<String, String> catalogUrls,
    String storeUri,
    WorkerShape workerShape,
    List<CoordinatorPorts> coordinatorPorts,
    List<Integer> workerPorts,
    @Nullable ClusterOrigin origin) {
  /** Version 2 has the fields of 1, and version 3 adds {@code origin}. */
  static final int FORMAT_VERSION = 3;

  /** The ports of one coordinator. */
  public record CoordinatorPorts(int httpPort, int controlPort, int flightPort) {}

  /** The files of earlier builds have no {@code catalogUrls}. */
  public ClusterConfig {
    catalogUrls = Objects.requireNonNullElse(catalogUrls, Map.of());
  }

  ClusterConfig withCatalogs(Map<String, String> newUrls) {
    return new ClusterConfig(
        FORMAT_VERSION,
        dataRoots,
        newUrls,
        storeUri,
        workerShape,
        coordinatorPorts,
        workerPorts,
        origin);
  }

  /** Returns the configuration to write in {@code directory}. */
  ClusterConfig withOrigin(Path directory) {
    return new ClusterConfig(
        FORMAT_VERSION,
        dataRoots,
        catalogUrls,
        storeUri,
        workerShape,
        coordinatorPorts,
        workerPorts,
        ClusterOrigin.of(directory, storeUri));
  }

  /**
   * Returns the configuration that applies in {@code directory}, where this one was read. A moved
   * or copied directory uses its own store. A copy also has its own ports, because its clients
   * would otherwise reach the original, which accepts the copied secret.
   */
  ClusterConfig relocateTo(Path directory) {
    ClusterOrigin source = origin != null ? origin : ClusterOrigin.inferOrigin(directory, storeUri);
    if (source.isDirectory(directory)) {
      return this;
    }
    String storePath = source.storePath();
    String newStoreUri = storePath == null ? storeUri : directory.resolve(storePath).toString();
    boolean isCopy = LocalCluster.exists(Path.of(source.directory()));
    return new ClusterConfig(
            FORMAT_VERSION,
            dataRoots,
            catalogUrls,
            newStoreUri,
            workerShape,
            isCopy ? List.of() : coordinatorPorts,
            isCopy ? List.of() : workerPorts,
            null)
        .addProcesses(directory, coordinatorPorts.size(), workerShape);
  }

  static ClusterConfig create(
      Path directory,
      List<String> dataRoots,
      Map<String, String> catalogUrls,
      String storeUri,
      int coordinatorCount,
      WorkerShape workerShape) {
    return new ClusterConfig(
            FORMAT_VERSION,
            dataRoots,
            catalogUrls,
            storeUri,
            workerShape,
            List.of(),
            List.of(),
            null)
        .addProcesses(directory, coordinatorCount, workerShape);
  }

  /** Refuses a local data root that is not a directory. */
  public static void checkDataRoots(List<String> dataRoots) {
    for (String root : dataRoots) {
      if (root.startsWith("/") && !Files.isDirectory(Path.of(root))) {
        throw new UsageException("The data location %s is not a directory".formatted(root));
      }
    }
  }

  /**
   * Returns this configuration with free ports for the processes that it does not have yet. They
   * belong to {@code directory}.
   */
  ClusterConfig addProcesses(Path directory, int coordinatorCount, WorkerShape newShape) {
    List<CoordinatorPorts> coordinators = new ArrayList<>(coordinatorPorts);
    List<Integer> workers = new ArrayList<>(workerPorts);
    LoopbackPorts.retainPorts(directory, collectPorts());
    while (coordinators.size() < coordinatorCount) {
      List<Integer> ports = LoopbackPorts.allocatePorts(directory, 3);
      coordinators.add(new CoordinatorPorts(ports.get(0), ports.get(1), ports.get(2)));
    }
    workers.addAll(
        LoopbackPorts.allocatePorts(
            directory, Math.max(0, newShape.workerCount() - workers.size())));
    return new ClusterConfig(
        FORMAT_VERSION, dataRoots, catalogUrls, storeUri, newShape, coordinators, workers, origin);
  }

  private Set<Integer> collectPorts() {
    Set<Integer> ports = new HashSet<>(workerPorts);
    coordinatorPorts.forEach(coordinator ->
        ports.addAll(
            List.of(coordinator.httpPort(), coordinator.controlPort(), coordinator.flightPort())));
    return ports;
  }
}
