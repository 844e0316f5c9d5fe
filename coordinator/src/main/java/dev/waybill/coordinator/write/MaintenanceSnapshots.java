package dev.waybill.coordinator.write;

import dev.waybill.storage.table.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;

/** Recognizes the snapshots of OPTIMIZE and ADD COLUMN, which add and remove no row. */
public final class MaintenanceSnapshots {
  private MaintenanceSnapshots() {}

  /**
   * Returns the ancestors of {@code snapshotId} that are known to have its rows, and its columns
   * unless {@code allowsNewColumns}.
   */
  public static List<Long> listEquivalentAncestors(
      TargetTable table, long snapshotId, boolean allowsNewColumns) {
    List<Long> ancestorIds = new ArrayList<>();
    Snapshot snapshot = table.metadata().snapshot(snapshotId);
    while (snapshot != null
        && snapshot.parentId() != null
        && (allowsNewColumns ? keepsRows(snapshot) : isCompaction(table, snapshot))
        && !ancestorIds.contains(snapshot.parentId())) {
      ancestorIds.add(snapshot.parentId());
      snapshot = table.metadata().snapshot(snapshot.parentId());
    }
    return ancestorIds;
  }

  /**
   * Other engines change the schema without a snapshot, so the parent must have the current one.
   */
  private static boolean isCompaction(TargetTable table, Snapshot snapshot) {
    Snapshot parent = table.metadata().snapshot(snapshot.parentId());
    return DataOperations.REPLACE.equals(snapshot.operation())
        && parent != null
        && Objects.equals(parent.schemaId(), table.metadata().currentSchemaId());
  }

  /** Other engines may omit the counts from the summary of an append. */
  static boolean keepsRows(Snapshot snapshot) {
    return DataOperations.REPLACE.equals(snapshot.operation())
        || (DataOperations.APPEND.equals(snapshot.operation())
            && LaterWrites.getSummary(snapshot).containsKey(SnapshotSummary.TOTAL_DATA_FILES_PROP)
            && !LaterWrites.getSummary(snapshot).containsKey(SnapshotSummary.ADDED_FILES_PROP)
            && !TableHistory.HIDES_VALUES.equals(
                LaterWrites.getSummary(snapshot).get(TableHistory.ALTERATION_PROPERTY)));
  }
}
