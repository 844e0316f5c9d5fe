package dev.waybill.cli.cluster;

import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.storage.store.CanonicalUris;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Function;
import picocli.CommandLine.TypeConversionException;

/**
 * The optional {@code coordinator.properties} or {@code worker.properties} of a local cluster. The
 * processes read the file themselves. This class reads the keys that {@code cluster start} would
 * otherwise override, or that select JVM options.
 */
record ClusterProperties(Path file, Properties values) {
  private static final String WORKER_SECRET_KEY = "worker-secret-file";
  private static final List<String> ASSIGNED_KEYS =
      List.of(
          "http-port", "control-port", "flight-port", "client-secret-file", "port", "directory");

  /** Refuses the keys whose values the cluster assigns. */
  static ClusterProperties read(Path clusterDirectory, String role) {
    Path file = clusterDirectory.resolve(role + ".properties");
    var properties =
        new ClusterProperties(
            file, Files.exists(file) ? LocalFiles.readProperties(file) : new Properties());
    for (String key : ASSIGNED_KEYS) {
      if (properties.hasKey(key) && !(key.equals("flight-port") && properties.disablesFlight())) {
        throw properties.createKeyError(key, "a local cluster assigns it");
      }
    }
    return properties;
  }

  /** Refuses the values with which the processes cannot form one cluster on {@code storeUri}. */
  static void verifyFiles(Path clusterDirectory, String storeUri) {
    ClusterProperties coordinator = read(clusterDirectory, "coordinator");
    ClusterProperties worker = read(clusterDirectory, "worker");
    String coordinatorStore = coordinator.findStoreUri().orElse(storeUri);
    String workerStore = worker.findStoreUri().orElse(storeUri);
    if (!CanonicalUris.toPrefix(coordinatorStore).equals(CanonicalUris.toPrefix(workerStore))) {
      throw (coordinatorStore.equals(storeUri) ? worker : coordinator)
          .createKeyError("store", "the store of this cluster is " + storeUri);
    }
    if (!coordinator.readWorkerSecret().equals(worker.readWorkerSecret())) {
      throw (coordinator.hasKey(WORKER_SECRET_KEY) ? coordinator : worker)
          .createKeyError(WORKER_SECRET_KEY, "coordinators and workers require the same secret");
    }
    if (!coordinator.findValue("bind", ClusterProperties::acceptsLoopback).orElse(true)) {
      throw coordinator.createKeyError(
          "bind", "a local cluster connects to its coordinators at 127.0.0.1");
    }
    for (ClusterProperties properties : List.of(coordinator, worker)) {
      if (properties.hasKey("tls-certificate")) {
        throw properties.createKeyError("tls-certificate", "a local cluster connects without TLS");
      }
    }
  }

  Optional<String> findStoreUri() {
    return findValue("store", new Converters.Location()::convert);
  }

  boolean hasKey(String key) {
    return values.containsKey(key);
  }

  boolean disablesFlight() {
    return values.getProperty("flight-port", "").strip().equals("0");
  }

  Optional<Long> findMemoryBytes() {
    return findValue("memory", new Converters.ByteSize()::convert);
  }

  Optional<Integer> findThreadCount() {
    return findValue("threads", new Converters.PositiveInteger()::convert);
  }

  /** Returns empty for a secret that the cluster has not generated yet. */
  private Optional<String> readWorkerSecret() {
    return findValue(WORKER_SECRET_KEY, Path::of)
        .or(() ->
            Optional.of(file.resolveSibling(LocalCluster.WORKER_SECRET_FILE)).filter(Files::exists))
        .map(LocalFiles::readSecret);
  }

  private UsageException createKeyError(String key, String reason) {
    return new UsageException("Remove the key '%s' from %s: %s".formatted(key, file, reason));
  }

  private static boolean acceptsLoopback(String bindHost) {
    InetAddress address = new InetSocketAddress(bindHost, 0).getAddress();
    return address != null
        && (address.isAnyLocalAddress() || address.getHostAddress().equals("127.0.0.1"));
  }

  private <T> Optional<T> findValue(String key, Function<String, T> converter) {
    try {
      return Optional.ofNullable(values.getProperty(key)).map(String::strip).map(converter);
    } catch (TypeConversionException e) {
      throw new UsageException("Invalid '%s' in %s: %s".formatted(key, file, e.getMessage()));
    }
  }
}
