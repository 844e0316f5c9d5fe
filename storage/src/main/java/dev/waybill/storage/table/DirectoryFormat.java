package dev.waybill.storage.table;

import dev.waybill.common.io.TableHandle;
import dev.waybill.storage.listing.TableFiles;
import dev.waybill.storage.scan.FileInterpreter;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/** A Parquet file, or a directory of them with optional {@code key=value} partitions. */
final class DirectoryFormat implements ParquetTableFormat {
  private static final String FILE_SUFFIX = ".parquet";

  @Override
  public String getName() {
    return TableHandle.DIRECTORY_FORMAT;
  }

  @Override
  public Optional<String> findTableName(String fileName) {
    return Optional.of(fileName)
        .filter(name -> name.toLowerCase(Locale.ROOT).endsWith(FILE_SUFFIX))
        .map(name -> name.substring(0, name.length() - FILE_SUFFIX.length()));
  }

  @Override
  public boolean recognizesTable(ObjectStore location) {
    return true;
  }

  @Override
  public Optional<TableSnapshot> resolveSnapshot(
      String tableName, ObjectStore location, FileIndex index) {
    return index.createSnapshot(
        tableName,
        location,
        (counter, visitor) ->
            index.setSkippedFileCount(
                location.getUri(), TableFiles.visitDataFiles(location, counter, visitor)));
  }

  @Override
  public Optional<TableSnapshot> resolvePath(
      PathTable path,
      Predicate<ObjectInfo> filter,
      String tableName,
      ObjectStore location,
      FileIndex index) {
    return index.createSnapshot(
        tableName,
        location,
        (counter, visitor) -> TableFiles.visitDataFiles(location, counter, filter, visitor));
  }

  @Override
  public FileInterpreter createInterpreter(TableHandle table) {
    return FileInterpreter.ofDirectory(table.uri());
  }
}
