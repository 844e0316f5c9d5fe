package dev.waybill.cli.cluster;

import dev.waybill.cli.client.WaybillClient;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.OutputLockEpoch;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster that lives as long as this process. Its processes exit when their standard input
 * closes, so they also end if this process is killed. Processes that die earlier are restarted.
 */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;
  private final boolean keepsStore;
  private final ScheduledExecutorService supervisor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("supervisor").daemon().factory());

  private TemporaryCluster(Path directory, ClusterConfig config, boolean keepsStore) {
    this.keepsStore = keepsStore;
    this.directory = directory;
    cluster = LocalCluster.create(directory, config, true);
  }

  public static TemporaryCluster start(
      List<String> dataRoots,
      Map<String, String> catalogUrls,
      @Nullable String storeUri,
      @Nullable OutputLockEpoch outputLock,
      WorkerShape shape) {
    Path directory = LocalFiles.createTemporaryDirectory();
    String store =
        Objects.requireNonNullElse(
            storeUri, directory.resolve("store").toAbsolutePath().toString());
    var temporary =
        new TemporaryCluster(
            directory,
            ClusterConfig.create(directory, dataRoots, catalogUrls, store, 1, shape),
            storeUri != null);
    try {
      if (outputLock != null) {
        outputLock.writeTo(directory);
      }
      if (storeUri != null
          && ObjectStores.open(storeUri).findObject(StoreKeys.CLUSTER_ID).isPresent()) {
        temporary.cluster.startLeader();
        temporary.cancelAbandonedWork();
      }
      temporary.cluster.startMissingProcesses();
      temporary.cluster.waitUntilReady();
      if (storeUri != null) {
        StoreSources.saveSources(temporary.cluster);
      }
      var _ =
          temporary.supervisor.scheduleWithFixedDelay(
              () -> temporary.restartProcesses(outputLock), 1, 1, TimeUnit.SECONDS);
      return temporary;
    } catch (RuntimeException e) {
      temporary.close();
      throw e;
    }
  }

  public WaybillClient createClient(Duration retryTimeout) {
    return cluster.createClient(retryTimeout);
  }

  @Override
  public void close() {
    supervisor.close();
    if (AotCache.isTraining()) {
      cluster.closeProcessInputs();
    } else if (keepsStore) {
      cluster.releaseLease();
    }
    cluster.stopProcesses();
    LocalFiles.deleteRecursively(directory);
  }

  private void restartProcesses(@Nullable OutputLockEpoch outputLock) {
    if (cluster.hasExitedProcess() && (outputLock == null || !outputLock.isSuperseded())) {
      cluster.startMissingProcesses();
    }
  }

  /** Unfinished work in the store has lost its client, and may have had other data roots. */
  private void cancelAbandonedWork() {
    WaybillClient client = createClient(Duration.ofMinutes(1));
    client.listRuns().stream()
        .filter(run -> !run.state().isTerminal())
        .forEach(run -> client.cancelRun(run.submissionId()));
    client.listQueries().stream()
        .filter(query -> !query.state().isTerminal())
        .forEach(query -> client.cancelQuery(query.queryId()));
  }
}
