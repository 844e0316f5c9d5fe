package dev.waybill.storage.listing;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The files that show whether Waybill is replacing the files of a directory. A writer creates
 * {@link #PENDING} before its first change. After its last, it writes a new {@link #SUCCESS} and
 * then deletes the former. So a listing is complete if both were unchanged around it, and none was
 * pending.
 */
public final class PublicationMarkers {
  public static final String PENDING = "_PUBLISHING";
  public static final String SUCCESS = "_SUCCESS";

  /** Starts the name of the directory in which a write collects its files. */
  public static final String STAGING_PREFIX = "_waybill-";

  private PublicationMarkers() {}

  /**
   * Returns the result of {@code lister}, or throws if the files at {@code uri} changed meanwhile.
   */
  public static <T> T listCompleteDirectory(String uri, Supplier<T> lister) {
    List<Optional<String>> versions = readVersions(uri);
    T result = lister.get();
    if (!versions.equals(readVersions(uri))) {
      throw createPendingError(uri);
    }
    return result;
  }

  static WaybillException createPendingError(String uri) {
    return new WaybillException(
        ErrorCode.INPUT_CHANGED,
        "The directory %s is incomplete: a statement is replacing its files, or failed while doing so. Wait, or overwrite it again"
            .formatted(uri));
  }

  /** A partition is also written through the directory of its table. */
  private static List<Optional<String>> readVersions(String uri) {
    List<Optional<String>> versions = new ArrayList<>();
    for (String directoryUri = uri;
        ;
        directoryUri = directoryUri.substring(0, directoryUri.lastIndexOf('/'))) {
      ObjectStore directory = ObjectStores.open(directoryUri);
      if (directory.findObject(PENDING).isPresent()) {
        throw createPendingError(directoryUri);
      }
      versions.add(directory.findObject(SUCCESS).map(ObjectInfo::version));
      if (directoryUri.lastIndexOf('=') < directoryUri.lastIndexOf('/')
          || directoryUri.lastIndexOf('/') <= 0) {
        return versions;
      }
    }
  }
}
