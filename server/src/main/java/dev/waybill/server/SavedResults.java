package dev.waybill.server;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.coordinator.query.ResultFile;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks on the files of saved results. */
public final class SavedResults {
  private SavedResults() {}

  /**
   * Fails unless all {@code files} exist. A response that has started can no longer name the cause.
   */
  public static void checkFilesExist(ObjectStore store, QueryInfo query, List<ResultFile> files) {
    if (files.isEmpty()) {
      return;
    }
    String firstKey = files.getFirst().key();
    List<ObjectInfo> objects =
        files.size() == 1
            ? store.findObject(firstKey).stream().toList()
            : store.listObjects(firstKey.substring(0, firstKey.lastIndexOf('/')));
    Set<String> keys = objects.stream().map(ObjectInfo::key).collect(Collectors.toSet());
    String tableName = Objects.requireNonNull(query.result()).createdTable();
    for (ResultFile file : files) {
      if (!keys.contains(file.key())) {
        throw new WaybillException(
            ErrorCode.CORRUPT_FILE,
            "File %s of query %s is missing%s"
                .formatted(
                    store.resolveUri(file.key()),
                    query.queryId(),
                    tableName == null
                        ? ""
                        : "; table " + tableName + " may have been dropped or replaced"));
      }
    }
  }
}
