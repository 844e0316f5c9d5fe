package dev.waybill.storage.store;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Durable objects below one root. Every write is atomic, and durable when it returns. Thread-safe.
 *
 * <p>A failed operation throws a {@code WaybillException} with the code STORE_UNAVAILABLE, IO_ERROR
 * or DISK_FULL. The outcome of a failed write is unknown: it may still take effect.
 */
public interface ObjectStore {
  /** Returns the root: an absolute path or {@code s3://bucket/prefix}, never percent-encoded. */
  String getUri();

  /** Returns the absolute URI of {@code key}. The empty key names the root itself. */
  default String resolveUri(String key) {
    return ObjectStores.joinPath(getUri(), key);
  }

  Optional<ObjectInfo> findObject(String key);

  /** Returns the current version of an object that is required to exist. */
  default ObjectInfo getObjectInfo(String key) {
    return findObject(key)
        .orElseThrow(() ->
            new WaybillException(
                ErrorCode.IO_ERROR, "File " + resolveUri(key) + " does not exist"));
  }

  /** Returns the whole content of a small object, or empty if it does not exist. */
  Optional<byte[]> readObject(String key);

  /** Opens one version of an object for ranged reads. */
  ObjectReader openReader(ObjectInfo object);

  /** Creates or replaces an object. */
  void putObject(String key, byte[] content);

  /**
   * Like {@link #putObject}, for an object that is rewritten all the time. In a bucket with
   * versioning, it also deletes the version that the previous call wrote.
   */
  default void rewriteObject(String key, byte[] content) {
    putObject(key, content);
  }

  /**
   * Creates an object, or returns false if {@code key} exists. The existing object may come from an
   * earlier try of the same write, so a caller that receives false compares the content.
   */
  boolean putIfAbsent(String key, byte[] content);

  /** Starts a streaming write that creates or replaces {@code key} when it is committed. */
  ObjectWriter createObject(String key);

  /**
   * Like {@link #createObject}, for replaceable content whose readers verify its own checksums. The
   * store need not verify the transfer.
   */
  default ObjectWriter createUnverifiedObject(String key) {
    return createObject(key);
  }

  /**
   * Visits the objects at any depth below {@code directory} ("" for the root). A file system visits
   * them in the order of the UTF-8 bytes of their keys. A missing directory is empty.
   */
  void visitObjects(String directory, Consumer<ObjectInfo> visitor);

  /**
   * Visits only the objects for which {@code nameFilter} accepts each path segment below {@code
   * directory}. The name of a directory ends with a slash.
   */
  default void visitObjects(
      String directory, Predicate<String> nameFilter, Consumer<ObjectInfo> visitor) {
    visitObjects(
        directory,
        object -> {
          if (acceptsSegments(object.key().substring(directory.length()), nameFilter)) {
            visitor.accept(object);
          }
        });
  }

  /**
   * Returns the objects of {@link #visitObjects} in key order, for a directory that is known to be
   * small.
   */
  default List<ObjectInfo> listObjects(String directory) {
    List<ObjectInfo> objects = new ArrayList<>();
    visitObjects(directory, objects::add);
    objects.sort(ObjectInfo.KEY_ORDER);
    return objects;
  }

  /** Returns the names directly in {@code directory}. Those of directories end with a slash. */
  List<String> listChildren(String directory);

  /**
   * Gives an object the key {@code targetKey}, and returns false if it does not exist. After a
   * failure, it may have both keys.
   */
  default boolean moveObject(String sourceKey, String targetKey) {
    throw new UnsupportedOperationException(getUri() + " cannot move objects");
  }

  /** Deletes an object if it exists. */
  void deleteObject(String key);

  /** Deletes every object and unfinished write below {@code directory}. */
  default void deleteDirectory(String directory) {
    visitObjects(directory, object -> deleteObject(object.key()));
    deleteUnfinishedWrites(directory);
  }

  /** Discards the data of uncommitted writes below {@code directory}, which then cannot commit. */
  default void deleteUnfinishedWrites(String directory) {}

  private static boolean acceptsSegments(String path, Predicate<String> nameFilter) {
    int start = path.startsWith("/") ? 1 : 0;
    for (int slashIndex = path.indexOf('/', start);
        slashIndex >= 0;
        slashIndex = path.indexOf('/', start)) {
      if (!nameFilter.test(path.substring(start, slashIndex + 1))) {
        return false;
      }
      start = slashIndex + 1;
    }
    return nameFilter.test(path.substring(start));
  }
}
