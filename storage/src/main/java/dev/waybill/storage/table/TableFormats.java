package dev.waybill.storage.table;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.io.TableHandle;
import dev.waybill.storage.store.BackgroundReads;
import dev.waybill.storage.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The supported table formats. */
public final class TableFormats {
  /** In the order of detection. A plain directory has no marker, so it is last. */
  private static final List<TableFormat> FORMATS =
      Stream.concat(
              ServiceLoader.load(TableFormat.class, TableFormat.class.getClassLoader()).stream()
                  .map(ServiceLoader.Provider::get),
              Stream.of(new DirectoryFormat()))
          .toList();

  private TableFormats() {}

  public static TableFormat getFormat(TableHandle table) {
    return getFormat(table.formatName());
  }

  static TableFormat getFormat(String name) {
    return FORMATS.stream()
        .filter(format -> format.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("Unknown table format: " + name));
  }

  static void evictTable(String tableUri) {
    FORMATS.forEach(format -> format.evictTable(tableUri));
  }

  static Optional<String> findTableName(String fileName) {
    return FORMATS.stream().flatMap(format -> format.findTableName(fileName).stream()).findFirst();
  }

  static boolean hasRowFormat(ObjectStore location) {
    return FORMATS.stream()
            .filter(format -> format.recognizesTable(location))
            .findFirst()
            .orElseThrow()
        instanceof RowFormat;
  }

  /** Resolves the table at {@code location} with the first format that recognizes it. */
  static TableSnapshot resolveSnapshot(String tableName, ObjectStore location, FileIndex index) {
    return findSnapshot(tableName, location, index)
        .orElseThrow(() ->
            new WaybillException(
                ErrorCode.TABLE_NOT_FOUND,
                "Table '%s' has no data files at %s".formatted(tableName, location.getUri())));
  }

  static Optional<TableSnapshot> findSnapshot(
      String tableName, ObjectStore location, FileIndex index) {
    List<CompletableFuture<Boolean>> probes =
        FORMATS.stream()
            .map(format -> BackgroundReads.startRead(() -> format.recognizesTable(location)))
            .toList();
    return FORMATS.stream()
        .filter(format -> BackgroundReads.awaitResult(probes.get(FORMATS.indexOf(format))))
        .flatMap(format -> format.resolveSnapshot(tableName, location, index).stream())
        .findFirst();
  }
}
