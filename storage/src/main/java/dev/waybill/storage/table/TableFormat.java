package dev.waybill.storage.table;

import dev.waybill.common.io.FileSplit;
import dev.waybill.common.io.TableHandle;
import dev.waybill.common.type.Field;
import dev.waybill.storage.scan.ColumnRange;
import dev.waybill.storage.scan.ScanOptions;
import dev.waybill.storage.scan.TableReader;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Separates the layout of a table in storage from the engine.
 *
 * <p>The coordinator resolves a location to an immutable {@link TableSnapshot}, selects the files
 * that a predicate can match and divides them into splits. A worker receives the snapshot's {@link
 * TableHandle} and some of the splits, and reads their rows. Implementations are thread-safe and
 * are services, which {@link TableFormats} loads.
 */
public interface TableFormat {
  /** Returns the name that handles and stored snapshots use for this format. */
  String getName();

  /**
   * Returns the table name of a file or directory in a data root, if it has this format's suffix.
   */
  default Optional<String> findTableName(String fileName) {
    return Optional.empty();
  }

  /**
   * Returns whether the table at {@code location} can have this format, with at most one request.
   */
  boolean recognizesTable(ObjectStore location);

  /**
   * Returns the current state of a recognized table, or empty if it does not exist. It blocks on
   * the store.
   */
  Optional<TableSnapshot> resolveSnapshot(String tableName, ObjectStore location, FileIndex index);

  /**
   * Like {@link #resolveSnapshot}, for the files that {@code filter} accepts, with the options of
   * {@code path}.
   */
  default Optional<TableSnapshot> resolvePath(
      PathTable path,
      Predicate<ObjectInfo> filter,
      String tableName,
      ObjectStore location,
      FileIndex index) {
    return resolveSnapshot(tableName, location, index);
  }

  /** Returns the files of {@code snapshot} that may contain a row that {@code filter} accepts. */
  default FileSelection selectFiles(TableSnapshot snapshot, FileFilter filter) {
    return FileSelection.ofMatchingFiles(snapshot, filter);
  }

  /**
   * Returns the snapshot whose {@link TableVersion#getState} was {@code state}. It blocks on the
   * store. Only a format whose snapshots have versions implements it.
   */
  default TableSnapshot restoreSnapshot(String tableName, String state, FileIndex index) {
    throw new UnsupportedOperationException("The format " + getName() + " has no versions");
  }

  /** Removes the metadata of the deleted table at {@code tableUri} from this format's caches. */
  default void evictTable(String tableUri) {}

  /**
   * Opens a reader of the live rows of {@code splits}.
   *
   * @param fields the columns to read, with the names and types of the table's schema
   * @param ranges conditions that hold for all rows that the caller requires
   */
  TableReader createReader(
      TableHandle table,
      List<Field> fields,
      List<ColumnRange> ranges,
      List<FileSplit> splits,
      ScanOptions options);
}
