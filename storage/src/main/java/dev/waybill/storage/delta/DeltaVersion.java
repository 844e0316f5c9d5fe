package dev.waybill.storage.delta;

import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.FileIndex;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableVersion;
import dev.waybill.storage.table.TimeTravel;
import java.util.Objects;

/**
 * One version of a Delta Lake table.
 *
 * @param tableId distinguishes a table from an earlier one at the same location
 * @param commitStamp the size and modification time of the version's commit, which distinguish the
 *     histories of two copies of a table. Empty in a state of log format 3
 */
record DeltaVersion(long version, String tableId, String commitStamp, String uri, FileIndex index)
    implements TableVersion {
  private static final String CONFINED_SUFFIX = " confined";
  private static final String STAMP_SEPARATOR = "\t";

  static DeltaVersion parseState(String state, FileIndex index) {
    String[] lines = state.split("\n", 3);
    String[] identity = (lines[1] + STAMP_SEPARATOR).split(STAMP_SEPARATOR, -1);
    return new DeltaVersion(
        Long.parseLong(lines[0].replace(CONFINED_SUFFIX, "")),
        identity[0],
        identity[1],
        lines[2],
        lines[0].endsWith(CONFINED_SUFFIX) ? index.confineTables(true) : index);
  }

  boolean hasSameCommit(DeltaVersion current) {
    return tableId.equals(current.tableId)
        && (commitStamp.isEmpty() || commitStamp.equals(current.commitStamp));
  }

  @Override
  public long getSnapshotId() {
    return version;
  }

  @Override
  public String getState() {
    return version
        + (index.confinesTables() ? CONFINED_SUFFIX : "")
        + "\n"
        + tableId
        + STAMP_SEPARATOR
        + commitStamp
        + "\n"
        + uri;
  }

  @Override
  public TableSnapshot resolveVersion(String tableName, TimeTravel target) {
    var table = new DeltaTable(tableName, ObjectStores.open(uri), index);
    TableSnapshot snapshot = table.readSnapshot(target);
    // A time in the future must not give the statements of one run different versions.
    return target instanceof TimeTravel.Timestamp
            && Objects.requireNonNull(snapshot.version()).getSnapshotId() > version
        ? table.readSnapshot(new TimeTravel.Version(version))
        : snapshot;
  }
}
