package dev.waybill.cli.support;

import dev.waybill.common.error.WaybillException;
import dev.waybill.server.api.ApiJson;
import dev.waybill.storage.store.DatedObject;
import dev.waybill.storage.store.FencingStore;
import dev.waybill.storage.store.ObjectStores;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The epoch with which a client has locked an output directory on S3. Its temporary cluster ends
 * when a later epoch exists, which frees the store for the successor of a paused client.
 */
public record OutputLockEpoch(String outputUri, long epoch) {
  /** Has one object for each epoch, relative to the output directory. */
  public static final String LOCK_DIRECTORY = ".waybill-lock-v1";

  private static final String FILE_NAME = "output-lock.json";

  public static NavigableMap<Long, Instant> listRenewalTimes(FencingStore output) {
    NavigableMap<Long, Instant> timesByEpoch = new TreeMap<>();
    for (DatedObject object : output.listDatedObjects(LOCK_DIRECTORY, "")) {
      String name = object.key().substring(LOCK_DIRECTORY.length() + 1);
      if (name.matches("\\d{1,18}")) {
        timesByEpoch.put(Long.valueOf(name), object.modificationTime());
      }
    }
    return timesByEpoch;
  }

  public static Optional<OutputLockEpoch> readFrom(Path clusterDirectory) {
    return Optional.of(clusterDirectory.resolve(FILE_NAME))
        .filter(Files::exists)
        .map(file -> ApiJson.GSON.fromJson(LocalFiles.readText(file), OutputLockEpoch.class));
  }

  public void writeTo(Path clusterDirectory) {
    LocalFiles.writeTextAtomically(clusterDirectory.resolve(FILE_NAME), ApiJson.GSON.toJson(this));
  }

  /** Returns false also while the output directory is unavailable. */
  public boolean isSuperseded() {
    try {
      return listRenewalTimes((FencingStore) ObjectStores.open(outputUri)).higherKey(epoch) != null;
    } catch (WaybillException _) {
      return false;
    }
  }
}
