package dev.waybill.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonParseException;
import dev.waybill.cli.support.UsageException;
import dev.waybill.coordinator.state.LogRepair;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.store.CanonicalUris;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The data roots and catalogs of the local cluster that last led a store. The store's unfinished
 * statements refer to these, so a cluster with other ones must not resume them.
 *
 * @param directory the cluster directory, whose own cluster may change its catalogs
 * @param configuredRoots the data roots with their symbolic links, which that cluster may retarget
 */
record StoreSources(
    String directory,
    List<String> configuredRoots,
    List<String> dataRoots,
    Map<String, String> catalogUrls) {
  private static final String KEY = "local-cluster-v1.json";

  /** Throws if {@code cluster} would resume statements that were submitted with other sources. */
  static void verifySources(LocalCluster cluster) {
    verifySources(cluster, store -> new LogRepair(store).hasUnfinishedStatements());
  }

  static void verifySources(LocalCluster cluster, Predicate<ObjectStore> hasUnfinishedStatements) {
    ObjectStore store = ObjectStores.open(cluster.getConfig().storeUri());
    Optional<StoreSources> other =
        readSources(store).filter(stored -> !stored.matchesSources(describeSources(cluster)));
    if (other.isPresent() && hasUnfinishedStatements.test(store)) {
      throw new UsageException(
          "The store %1$s has unfinished statements of the cluster in %2$s, with data %3$s and catalogs %4$s. Start that cluster, or cancel them with 'waybill sql --data DATA --store %1$s -c \"SELECT 1\"'"
              .formatted(
                  store.getUri(),
                  other.get().directory,
                  other.get().dataRoots,
                  other.get().catalogUrls.keySet()));
    }
  }

  /** Records the sources of {@code cluster}, which must lead its store. */
  static void saveSources(LocalCluster cluster) {
    ObjectStore store = ObjectStores.open(cluster.getConfig().storeUri());
    StoreSources sources = describeSources(cluster);
    if (!readSources(store).equals(Optional.of(sources))) {
      store.putObject(KEY, ApiJson.GSON.toJson(sources).getBytes(UTF_8));
    }
  }

  private boolean matchesSources(StoreSources other) {
    boolean hasSameRoots = dataRoots.equals(other.dataRoots);
    return directory.equals(other.directory)
        ? hasSameRoots || other.configuredRoots.equals(configuredRoots)
        : hasSameRoots && catalogUrls.equals(other.catalogUrls);
  }

  private static StoreSources describeSources(LocalCluster cluster) {
    ClusterConfig config = cluster.getConfig();
    return new StoreSources(
        Objects.requireNonNull(config.origin()).directory(),
        config.dataRoots(),
        config.dataRoots().stream().map(CanonicalUris::toPrefix).toList(),
        config.catalogUrls());
  }

  /** Returns empty for a missing or corrupt object, which the next start replaces. */
  private static Optional<StoreSources> readSources(ObjectStore store) {
    try {
      return store
          .readObject(KEY)
          .map(bytes -> ApiJson.GSON.fromJson(new String(bytes, UTF_8), StoreSources.class));
    } catch (JsonParseException _) {
      return Optional.empty();
    }
  }
}
