package dev.waybill.storage.listing;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.store.PagedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Recognizes the tables whose live rows only a log or a catalog identifies. Their files include
 * deleted and uncommitted rows, so they must not be read as a plain directory.
 */
public final class LogBasedFormats {
  private static final String UUID_PATTERN = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /**
   * A path that identifies a format.
   *
   * @param prefix its literal start
   * @param pattern matches at the start of a path segment
   */
  private record Marker(String description, String prefix, Pattern pattern) {
    Marker(String description, String prefix, String remainderPattern) {
      this(
          description,
          prefix,
          Pattern.compile("(?<![^/])" + Pattern.quote(prefix) + remainderPattern));
    }
  }

  private static final String HIVE_ACID = "a Hive transactional (ACID) table";
  private static final String HUDI = "an Apache Hudi table";
  private static final String ICEBERG = "an Apache Iceberg table";
  private static final String ICEBERG_ADVICE =
      ". Its current version is unknown: name a directory with metadata/version-hint.text, use --table NAME=FILE.metadata.json, or use --catalog";
  private static final String PAIMON = "an Apache Paimon table";

  private static final List<Marker> MARKERS =
      List.of(
          new Marker("a Delta Lake table", "_delta_log/", ""),
          new Marker("the output of a Spark streaming query", "_spark_metadata/", ""),
          new Marker(HUDI, ".hoodie/", ""),
          new Marker(HUDI, ".hoodie_partition_metadata", ""),
          new Marker(
              ICEBERG,
              "metadata/",
              "(v?\\d[^/]*\\.metadata\\.json(\\.gz)?|version-hint\\.text|%s-m\\d+\\.avro)$"
                  .formatted(UUID_PATTERN)),
          new Marker(PAIMON, "snapshot/", "snapshot-\\d+$"),
          new Marker(PAIMON, "bucket-", "\\d+/(data|changelog)-%s-\\d+\\.".formatted(UUID_PATTERN)),
          new Marker("a DuckLake table", "ducklake-", UUID_PATTERN),
          new Marker(HIVE_ACID, "base_", "\\d{7}(_v\\d+)?/"),
          new Marker(HIVE_ACID, "delta_", "\\d{7}_\\d{7}(_\\d{4})?(_v\\d+)?/"),
          new Marker(HIVE_ACID, "delete_delta_", "\\d{7}"),
          new Marker(HIVE_ACID, "_orc_acid_version", ""));

  private LogBasedFormats() {}

  /** Fails if {@code key}, a path below {@code store}, identifies a format. */
  public static void verifyKey(ObjectStore store, String key) {
    int segmentStart = 0;
    do {
      for (Marker marker : MARKERS) {
        if (key.startsWith(marker.prefix(), segmentStart) && marker.pattern().matcher(key).find()) {
          throw new WaybillException(
              ErrorCode.UNSUPPORTED_FEATURE,
              "%s belongs to %s (see %s) and cannot be read as a directory of Parquet files: that would return deleted or uncommitted rows%s"
                  .formatted(
                      store.getUri(),
                      marker.description(),
                      key,
                      marker.description().equals(ICEBERG) ? ICEBERG_ADVICE : ""));
        }
      }
      segmentStart = key.indexOf('/', segmentStart) + 1;
    } while (segmentStart > 0);
  }

  /**
   * Fails if {@code directory}, whose files have {@code keys}, is inside a table of such a format,
   * or contains one.
   */
  public static void verifyWritable(ObjectStore directory, List<String> keys) {
    try {
      startAncestorChecks(directory).forEach(BackgroundReads::awaitResult);
      keys.forEach(key -> verifyKey(directory, key));
    } catch (WaybillException e) {
      throw e.getCode() == ErrorCode.UNSUPPORTED_FEATURE
          ? new WaybillException(
              ErrorCode.PERMISSION_DENIED,
              "Cannot write the directory: "
                  + e.getMessage().replaceFirst(" and cannot be read .*", ""),
              e)
          : e;
    }
  }

  /** Starts the checks that fail if {@code table} lies inside a table of such a format. */
  static List<CompletableFuture<?>> startAncestorChecks(ObjectStore table) {
    String uri = table instanceof PagedStore ? table.getUri() : resolveLinks(table.getUri());
    verifyKey(table, uri + "/");
    List<CompletableFuture<?>> checks = new ArrayList<>();
    int rootLength = table instanceof PagedStore ? uri.indexOf("//") + 2 : 0;
    for (int end = uri.lastIndexOf('/'); end > rootLength; end = uri.lastIndexOf('/', end - 1)) {
      ObjectStore ancestor = ObjectStores.open(uri.substring(0, end));
      for (Marker marker : MARKERS) {
        if (marker.prefix().endsWith("/")) {
          checks.add(
              BackgroundReads.startRead(() -> listFirstKeys(ancestor, marker.prefix(), uri))
                  .thenAccept(
                      keys -> keys.forEach(key -> verifyKey(table, ancestor.resolveUri(key)))));
        }
      }
    }
    return checks;
  }

  private static List<String> listFirstKeys(ObjectStore store, String directory, String tableUri) {
    try {
      return store instanceof PagedStore pagedStore
          ? pagedStore.listPage(directory, "").objects().stream()
              .map(ObjectInfo::key)
              // A deeper key could belong to another table.
              .map(key -> directory + key.substring(directory.length()).split("/", 2)[0])
              .toList()
          : store.listChildren(directory).stream().map(directory::concat).toList();
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.IO_ERROR) {
        throw e;
      }
      if (!hasDirectory(store, directory)) {
        return List.of();
      }
      // Unlike the other markers, this name is also common outside tables.
      if (directory.equals("metadata/") && (tableUri + "/").startsWith(store.resolveUri("data/"))) {
        throw new WaybillException(
            ErrorCode.UNSUPPORTED_FEATURE,
            "%s may belong to %s, because %s exists and cannot be listed"
                .formatted(tableUri, ICEBERG, store.resolveUri(directory)),
            e);
      }
      return List.of(directory);
    }
  }

  private static boolean hasDirectory(ObjectStore store, String directory) {
    try {
      return store instanceof PagedStore
          ? store.listChildren("").contains(directory)
          : Files.exists(Path.of(store.resolveUri(directory)), LinkOption.NOFOLLOW_LINKS);
    } catch (WaybillException e) {
      if (e.getCode() != ErrorCode.IO_ERROR) {
        throw e;
      }
      // Credentials are often limited to the table's own prefix.
      return false;
    }
  }

  private static String resolveLinks(String path) {
    try {
      return Path.of(path).toRealPath().toString();
    } catch (IOException _) {
      // The listing reports a missing or inaccessible table.
      return path;
    }
  }
}
