package dev.waybill.cli.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.gson.JsonParseException;
import dev.waybill.cli.support.LocalFiles;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.math.ContentDigest;
import dev.waybill.protocol.StoreKeys;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.StoreLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This host's record of the mount point that holds a directory store. It distinguishes a store that
 * is not mounted yet from one that was deleted or restored.
 *
 * @param mountTable a file in the format of {@code /proc/self/mountinfo}
 */
record StoreMountRecord(Path store, Path file, Path mountTable) {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMountRecord.class);
  private static final int MOUNT_POINT_FIELD_INDEX = 4;

  private record Content(String store, String mountPoint) {}

  static StoreMountRecord forStore(Path store) {
    Path stateDirectory =
        findDirectory("XDG_STATE_HOME")
            .orElseGet(() ->
                findDirectory("HOME")
                    .orElse(Path.of(System.getProperty("user.home")))
                    .resolve(".local/state"));
    return new StoreMountRecord(
        store,
        stateDirectory.resolve(
            "waybill/store-mounts-v1", ContentDigest.computeId(store.toString()) + ".json"),
        Path.of("/proc/self/mountinfo"));
  }

  /**
   * Returns a message if the recorded mount is absent, or the store is renamed. A store below it
   * may be a stale copy.
   */
  Optional<String> describeMissingMount() {
    try {
      Content content =
          Files.exists(file) ? ApiJson.GSON.fromJson(Files.readString(file), Content.class) : null;
      // This access triggers an automount.
      boolean _ = Files.exists(store.resolve(StoreKeys.CLUSTER_ID));
      if (content == null || listMountPoints().contains(content.mountPoint())) {
        return openLink().describeRenamedStore();
      }
      return Optional.of(
          "The store %s was on %s, which is not mounted. Mount it, or delete %s to use another store at this path"
              .formatted(content.store(), content.mountPoint(), file));
    } catch (IOException | JsonParseException e) {
      return Optional.of(
          "Cannot compare the mount of the store %s with its record %s: %s"
              .formatted(store, file, e));
    }
  }

  /** Records the mount of the initialized store. A host without a writable home has no record. */
  void saveMount() {
    openLink().saveLink();
    try {
      Path realStore = store.toRealPath();
      Optional<String> mountPoint =
          listMountPoints().stream()
              .filter(path -> !path.equals("/") && realStore.startsWith(path))
              .max(Comparator.comparingInt(String::length));
      if (mountPoint.isPresent()) {
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        LocalFiles.writeTextAtomically(
            file, ApiJson.GSON.toJson(new Content(store.toString(), mountPoint.get())));
      } else if (Files.exists(file)) {
        Files.delete(file);
      }
    } catch (IOException | WaybillException e) {
      LOGGER.warn(
          "Cannot write {}, so a start before {} is mounted would create a new cluster: {}",
          file,
          store,
          e.toString());
    }
  }

  private StoreLink openLink() {
    return new StoreLink(ObjectStores.open(store.toString()), StoreKeys.CLUSTER_ID);
  }

  private List<String> listMountPoints() throws IOException {
    // Other mount points need not be valid UTF-8. The kernel writes a space as an octal escape.
    return new String(Files.readAllBytes(mountTable), UTF_8)
        .lines()
        .map(line ->
            Splitter.on(' ').splitToList(line).get(MOUNT_POINT_FIELD_INDEX).translateEscapes())
        .toList();
  }

  private static Optional<Path> findDirectory(String variableName) {
    return Optional.ofNullable(System.getenv(variableName)).map(Path::of).filter(Path::isAbsolute);
  }
}
