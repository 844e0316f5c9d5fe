package dev.waybill.storage.table;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import java.util.Map;
import java.util.regex.Pattern;

/** Decides which objects below a table's URI are its data files. */
final class TableFiles {
  private static final Map<String, String> LOG_BASED_FORMATS =
      Map.of(
          "_delta_log/",
          "a Delta Lake table",
          ".hoodie/",
          "an Apache Hudi table",
          "_spark_metadata/",
          "the output of a Spark streaming query");

  private static final Pattern ICEBERG_METADATA =
      Pattern.compile("(^|/)metadata/([^/]*\\.metadata\\.json(\\.gz)?|version-hint\\.text)$");

  /** Hadoop file systems represent a directory in S3 as an empty object with this suffix. */
  private static final String DIRECTORY_MARKER_SUFFIX = "_$folder$";

  private TableFiles() {}

  /** Returns the data files, without row counts or schemas. */
  static FileList listFiles(ObjectStore table) {
    var files = new FileList.Builder();
    table.visitObjects(
        "",
        name -> {
          refuseLogBasedFormat(table, name);
          return !isHidden(name);
        },
        object -> {
          if (object.key().contains("metadata/") && ICEBERG_METADATA.matcher(object.key()).find()) {
            throw createRefusal(table, "an Apache Iceberg table", object.key());
          }
          if (object.size() > 0 || !object.key().endsWith(DIRECTORY_MARKER_SUFFIX)) {
            files.addFile(toDataFile(object));
          }
        });
    FileList listed = files.build();
    return listed.getFileCount() > 0
        ? listed
        : FileList.of(table.findObject("").map(TableFiles::toDataFile).stream().toList());
  }

  static boolean isHidden(String name) {
    return name.startsWith("_") || name.startsWith(".");
  }

  /** Fails if {@code childName} is the log directory of a table format. */
  static void refuseLogBasedFormat(ObjectStore store, String childName) {
    String format = LOG_BASED_FORMATS.get(childName);
    if (format != null) {
      throw createRefusal(store, format, childName);
    }
  }

  private static DataFile toDataFile(ObjectInfo object) {
    return new DataFile(object.key(), object.size(), object.version(), 0, 0);
  }

  private static WaybillException createRefusal(ObjectStore store, String format, String marker) {
    return new WaybillException(
        ErrorCode.UNSUPPORTED_FEATURE,
        "%s is %s (it contains %s), which is not supported: reading its files without its log would return deleted or uncommitted rows"
            .formatted(store.getUri(), format, marker));
  }
}
