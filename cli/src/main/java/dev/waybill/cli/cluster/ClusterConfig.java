package dev.waybill.cli.cluster;

import dev.waybill.cli.support.UsageException;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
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

  // Below ephemeral ranges, so that no outgoing connection takes the port of a stopped process.
  private static final int MIN_PORT = 10_240;
  private static final int MAX_PORT = 16_384;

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
    Set<Integer> usedPorts = collectPorts();
    return new ClusterConfig(
        FORMAT_VERSION,
        dataRoots,
        catalogUrls,
        newStoreUri,
        workerShape,
        isCopy
            ? coordinatorPorts.stream().map(_ -> allocateCoordinatorPorts(usedPorts)).toList()
            : coordinatorPorts,
        isCopy ? workerPorts.stream().map(_ -> allocatePort(usedPorts)).toList() : workerPorts,
        null);
  }

  static ClusterConfig create(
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
        .addProcesses(coordinatorCount, workerShape);
  }

  /** Refuses a local data root that is not a directory. */
  public static void checkDataRoots(List<String> dataRoots) {
    for (String root : dataRoots) {
      if (root.startsWith("/") && !Files.isDirectory(Path.of(root))) {
        throw new UsageException("The data location %s is not a directory".formatted(root));
      }
    }
  }

  /** Returns this configuration with free ports for the processes that it does not have yet. */
  ClusterConfig addProcesses(int coordinatorCount, WorkerShape newShape) {
    Set<Integer> usedPorts = collectPorts();
    List<CoordinatorPorts> coordinators = new ArrayList<>(coordinatorPorts);
    while (coordinators.size() < coordinatorCount) {
      coordinators.add(allocateCoordinatorPorts(usedPorts));
    }
    List<Integer> workers = new ArrayList<>(workerPorts);
    while (workers.size() < newShape.workerCount()) {
      workers.add(allocatePort(usedPorts));
    }
    return new ClusterConfig(
        FORMAT_VERSION, dataRoots, catalogUrls, storeUri, newShape, coordinators, workers, origin);
  }

  private Set<Integer> collectPorts() {
    Set<Integer> usedPorts = new HashSet<>(workerPorts);
    coordinatorPorts.forEach(ports ->
        usedPorts.addAll(List.of(ports.httpPort(), ports.controlPort(), ports.flightPort())));
    return usedPorts;
  }

  private static CoordinatorPorts allocateCoordinatorPorts(Set<Integer> usedPorts) {
    return new CoordinatorPorts(
        allocatePort(usedPorts), allocatePort(usedPorts), allocatePort(usedPorts));
  }

  /** Returns a free loopback port that is not in {@code usedPorts}, and adds it there. */
  public static int allocatePort(Set<Integer> usedPorts) {
    return ThreadLocalRandom.current()
        .ints(MAX_PORT, MIN_PORT, MAX_PORT)
        .filter(port -> usedPorts.add(port) && tryReservePort(port))
        .findFirst()
        .orElseThrow(() ->
            new WaybillException(
                ErrorCode.IO_ERROR,
                "No loopback port from %d to %d is free".formatted(MIN_PORT, MAX_PORT)));
  }

  /**
   * Leaves a free {@code port} in the TCP state TIME_WAIT. For about a minute, this method then
   * skips it in every process, whereas a server binds it with SO_REUSEADDR.
   */
  private static boolean tryReservePort(int port) {
    InetAddress host = InetAddress.getLoopbackAddress();
    try {
      try (var probe = new ServerSocket()) {
        probe.setReuseAddress(false);
        probe.bind(new InetSocketAddress(host, port));
      }
      try (var listener = new ServerSocket(port, 0, host);
          var _ = new Socket(host, port)) {
        listener.accept().close();
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
