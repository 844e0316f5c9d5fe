package dev.waybill.cli.session;

import dev.waybill.cli.cluster.ClusterConfig;
import dev.waybill.cli.cluster.LocalCluster;
import dev.waybill.cli.cluster.TemporaryCluster;
import dev.waybill.cli.cluster.WorkerShape;
import dev.waybill.cli.cluster.WorkerShapeOptions;
import dev.waybill.cli.support.CatalogOptions;
import dev.waybill.cli.support.Converters;
import dev.waybill.cli.support.OutputLockEpoch;
import dev.waybill.cli.support.UsageException;
import dev.waybill.storage.store.Locations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select a running cluster or describe a temporary one. */
public final class ConnectionOptions {
  @Option(
      names = "--data",
      paramLabel = "DATA",
      converter = Converters.Location.class,
      description = "Starts a temporary cluster over the tables at this path or s3:// URI")
  List<String> dataRoots = new ArrayList<>();

  @Option(
      names = "--store",
      paramLabel = "URI",
      converter = Converters.Location.class,
      description =
          "Keeps the temporary cluster's tables, results and run ids at this path or s3:// URI")
  @Nullable String storeUri;

  @Mixin CatalogOptions catalogOptions = new CatalogOptions();

  @Mixin RunningClusterOptions runningCluster = new RunningClusterOptions();
  @Mixin WorkerShapeOptions shapeOptions = new WorkerShapeOptions();

  public boolean isTemporary() {
    return !dataRoots.isEmpty()
        || (runningCluster.countTargets() == 0 && !catalogOptions.getUrls().isEmpty());
  }

  /**
   * Returns the catalogs that each submission adds, because the cluster did not start with them.
   */
  Map<String, String> getSubmittedCatalogs() {
    return isTemporary() ? Map.of() : catalogOptions.getUrls();
  }

  /** Returns the data roots that are known without contacting a coordinator. */
  public List<String> getConfiguredDataRoots() {
    validateTarget();
    Path clusterDirectory = runningCluster.clusterDirectory;
    return clusterDirectory == null
        ? dataRoots
        : LocalCluster.open(clusterDirectory).getConfig().dataRoots();
  }

  public ClusterSession openSession() {
    return openSession(null, null);
  }

  /**
   * Connects. A temporary cluster keeps its store at --store, or else in {@code defaultStoreUri},
   * if either is given. It then ends when {@code outputLock} is superseded.
   */
  public ClusterSession openSession(
      @Nullable String defaultStoreUri, @Nullable OutputLockEpoch outputLock) {
    return openSession(defaultStoreUri, outputLock, () -> shapeOptions.resolveShape(1));
  }

  private ClusterSession openSession(
      @Nullable String defaultStoreUri,
      @Nullable OutputLockEpoch outputLock,
      Supplier<WorkerShape> shape) {
    validateTarget();
    if (!isTemporary()) {
      return new ClusterSession(runningCluster.createClient(), null);
    }
    String durableStoreUri = storeUri != null ? storeUri : defaultStoreUri;
    var cluster =
        TemporaryCluster.start(
            dataRoots,
            catalogOptions.getUrls(),
            durableStoreUri,
            durableStoreUri == null ? null : outputLock,
            shape.get());
    return new ClusterSession(cluster.createClient(runningCluster.retryTimeout), cluster);
  }

  public boolean hasTarget() {
    return isTemporary() || runningCluster.countTargets() > 0;
  }

  public void addDataRoot(Path directory) {
    dataRoots.add(directory.toString());
  }

  /** Connects only to plan statements, so a temporary cluster has no workers. */
  public ClusterSession openPlanningSession() {
    return openSession(null, null, () -> new WorkerShape(0, 0, 0));
  }

  private void validateTarget() {
    if (runningCluster.countTargets() + (isTemporary() ? 1 : 0) != 1) {
      throw new UsageException("Specify exactly one of --data, --cluster and --coordinator");
    }
    String store = storeUri;
    if (store != null && !isTemporary()) {
      throw new UsageException("--store requires --data");
    }
    if (store != null && dataRoots.stream().anyMatch(root -> Locations.contains(root, store))) {
      throw new UsageException("The store %s is inside a --data location".formatted(store));
    }
    if (!isTemporary() && shapeOptions.isSpecified()) {
      throw new UsageException("--workers, --worker-threads and --worker-memory require --data");
    }
    ClusterConfig.checkDataRoots(dataRoots);
  }
}
