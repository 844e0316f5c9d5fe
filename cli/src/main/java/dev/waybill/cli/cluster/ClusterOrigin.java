package dev.waybill.cli.cluster;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.cli.support.UsageException;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.storage.store.Locations;
import dev.waybill.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@code cluster.json} was written, by which a moved or copied directory is recognized.
 *
 * @param directory the real path of the cluster directory
 * @param storePath the path of the store relative to it, or null if the store is elsewhere
 */
public record ClusterOrigin(String directory, @Nullable String storePath) {
  static ClusterOrigin of(Path directory, String storeUri) {
    if (!ObjectStores.isRemote(storeUri)) {
      Path store = Path.of(Locations.toAbsolute(storeUri));
      for (Path ancestor = store; ancestor != null; ancestor = ancestor.getParent()) {
        if (isSameDirectory(ancestor, directory)) {
          return new ClusterOrigin(directory.toString(), ancestor.relativize(store).toString());
        }
      }
    }
    return new ClusterOrigin(directory.toString(), null);
  }

  /** Format versions 1 and 2 have only the absolute path of a default store as evidence. */
  static ClusterOrigin inferOrigin(Path directory, String storeUri) {
    Path ownStore = directory.resolve(LocalCluster.DEFAULT_STORE);
    Path store = Path.of(storeUri);
    if (store.isAbsolute() && store.endsWith(LocalCluster.DEFAULT_STORE) && isStore(ownStore)) {
      Path parent = Objects.requireNonNull(store.getParent());
      if (LocalCluster.exists(parent)) {
        return new ClusterOrigin(parent.toString(), LocalCluster.DEFAULT_STORE);
      }
      if (!isStore(store)) {
        throw new UsageException(
            "The store %s of this cluster is missing, but %s is a store. If the cluster directory was moved, set store_uri in its cluster.json to the latter"
                .formatted(store, ownStore));
      }
    }
    return of(directory, storeUri);
  }

  boolean isDirectory(Path other) {
    return isSameDirectory(Path.of(directory), other);
  }

  private static boolean isStore(Path path) {
    return Files.exists(path.resolve(StoreKeys.CLUSTER_ID));
  }

  private static boolean isSameDirectory(Path path, Path existingDirectory) {
    try {
      return Files.exists(path) && Files.isSameFile(path, existingDirectory);
    } catch (IOException e) {
      throw LocalFiles.createError("access", path, e);
    }
  }
}
