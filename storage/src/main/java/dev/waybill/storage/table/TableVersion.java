package dev.waybill.storage.table;

import dev.waybill.common.type.PaddedColumn;
import java.util.List;
import java.util.Optional;

/** The position of a snapshot in the history that its format keeps. */
public interface TableVersion {
  /** The id of an Iceberg table that has no snapshot yet. */
  long NO_SNAPSHOT_ID = -1;

  /** Returns the Iceberg snapshot id or the Delta Lake version. */
  long getSnapshotId();

  /** Returns the argument of {@link TableFormat#restoreSnapshot}, which the log stores. */
  String getState();

  /** Returns the zero-padded columns that the table's own metadata declares. */
  default List<PaddedColumn> paddedColumns() {
    return List.of();
  }

  /** Returns whether scans read only some files of this version, although no filter says so. */
  default boolean isRestricted() {
    return false;
  }

  /** Returns empty unless this is an Iceberg table. It blocks on the store. */
  default Optional<TableHistory> readHistory() {
    return Optional.empty();
  }

  /** Returns empty unless this is an Iceberg table. It blocks on the store. */
  default Optional<FileListing> openFileListing() {
    return Optional.empty();
  }

  /** Returns another version of the same table, named {@code tableName}. It blocks on the store. */
  TableSnapshot resolveVersion(String tableName, TimeTravel target);
}
