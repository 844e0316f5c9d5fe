package dev.waybill.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Distinguishes an unmounted directory store from an empty one, by the object that identifies it.
 *
 * <p>While a guard is open and that object is missing or different, writes, deletions, listings and
 * reads of absent objects below the root fail with STORE_UNAVAILABLE. Guards apply to the whole
 * process, because subdirectories of a store are opened by their own URIs.
 */
public final class MountGuard implements AutoCloseable {
  private static final List<MountGuard> OPEN_GUARDS = new CopyOnWriteArrayList<>();

  private final Path root;
  private final Path idFile;
  private final byte[] expectedId;

  private MountGuard(ObjectStore store, String idKey, String id) {
    root = Path.of(store.getUri());
    idFile = root.resolve(idKey);
    expectedId = id.getBytes(UTF_8);
  }

  /** Requires the object {@code idKey} to hold {@code id}. Has no effect on a remote store. */
  public static MountGuard open(ObjectStore store, String idKey, String id) {
    var guard = new MountGuard(store, idKey, id);
    OPEN_GUARDS.add(guard);
    return guard;
  }

  /** Returns when the object {@code idKey} was written. Empty if absent or in a remote store. */
  public static Optional<Instant> findCreationTime(ObjectStore store, String idKey) {
    return ObjectStores.isRemote(store.getUri())
        ? Optional.empty()
        : store.findObject(idKey).map(id -> FileVersions.parseModificationTime(id.version()));
  }

  /** Returns whether a guard covers {@code path}, and throws if its store is not mounted. */
  static boolean verifyMount(Path path) {
    for (MountGuard guard : OPEN_GUARDS) {
      if (path.startsWith(guard.root)) {
        guard.verifyId();
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    OPEN_GUARDS.remove(this);
  }

  private void verifyId() {
    byte[] actualId;
    try {
      actualId = Files.readAllBytes(idFile);
    } catch (IOException e) {
      throw new WaybillException(
          ErrorCode.STORE_UNAVAILABLE,
          "The store %s is not mounted or not readable: %s".formatted(root, e),
          e);
    }
    if (!Arrays.equals(actualId, expectedId)) {
      throw new WaybillException(
          ErrorCode.STORE_UNAVAILABLE,
          "%s holds the store of another cluster; mount the original store, or restart this process"
              .formatted(root));
    }
  }
}
