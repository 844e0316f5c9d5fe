package dev.waybill.server;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.ResultFile;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks on the files of saved results. */
public final class SavedResults {
  private SavedResults() {}

  /**
   * Returns the objects of {@code files}, or fails if one is missing. A response that has started
   * can no longer name the cause.
   */
  public static List<ObjectInfo> checkFilesExist(
      ObjectStore store, QueryInfo query, List<ResultFile> files) {
    if (files.isEmpty()) {
      return List.of();
    }
    String firstKey = files.getFirst().key();
    List<ObjectInfo> objects =
        files.size() == 1
            ? store.findObject(firstKey).stream().toList()
            : store.listObjects(firstKey.substring(0, firstKey.lastIndexOf('/')));
    Map<String, ObjectInfo> objectsByKey =
        objects.stream().collect(Collectors.toMap(ObjectInfo::key, Function.identity()));
    List<ObjectInfo> committedObjects = new ArrayList<>();
    for (ResultFile file : files) {
      ObjectInfo object = objectsByKey.get(file.key());
      if (object == null || object.size() != file.sizeBytes()) {
        throw new WaybillException(
            ErrorCode.CORRUPT_FILE,
            "File %s of query %s is missing or has another size"
                .formatted(store.resolveUri(file.key()), query.queryId()));
      }
      committedObjects.add(object);
    }
    return committedObjects;
  }
}
