package dev.waybill.coordinator.query;

/**
 * What a query read from one table or view. It is stored as its components with slashes between
 * them. Before format version 4, all but the first are absent.
 *
 * @param selectionId covers the selected files, or the writes that produced a table of the run
 * @param tableId covers the whole table, so it can be compared without planning
 * @param portableId covers the selected files without the attributes that differ between the copies
 *     of a table on several hosts
 * @param observerId covers the hosts and devices that reported those attributes
 * @param filteredId for a write, covers the files that its own filters select, whatever the
 *     optimizer skips besides
 * @param changeMillis if the optimizer may skip some of those files, their latest change time. It
 *     is 0 for the input of a join whose files have none
 * @param snapshotId the version of a table with a history, since format version 6
 */
public record InputIdentity(
    String selectionId,
    String tableId,
    String portableId,
    String observerId,
    String filteredId,
    String changeMillis,
    String snapshotId) {
  public static InputIdentity parseText(String text) {
    String[] parts = (text + "//////").split("/", -1);
    return new InputIdentity(parts[0], parts[1], parts[2], parts[3], parts[4], parts[5], parts[6]);
  }

  public String formatText() {
    return String.join(
        "/", selectionId, tableId, portableId, observerId, filteredId, changeMillis, snapshotId);
  }

  public InputIdentity withSelectionId(String id) {
    return new InputIdentity(
        id, tableId, portableId, observerId, filteredId, changeMillis, snapshotId);
  }

  public boolean coversWholeTable() {
    return selectionId.equals(tableId);
  }

  /** Returns whether the table that now has the id {@code currentId} is unchanged. */
  public boolean hasTableId(String currentId) {
    return !currentId.isEmpty() && (currentId.equals(tableId) || currentId.equals(selectionId));
  }

  /** Returns whether a statement reads the same rows from the inputs with these stored ids. */
  public static boolean areEquivalent(String leftText, String rightText) {
    InputIdentity left = parseText(leftText);
    InputIdentity right = parseText(rightText);
    // The optimizer may skip a late file by the current bounds of another table.
    boolean hasSameFiles =
        left.filteredId.isEmpty() || right.filteredId.isEmpty()
            ? left.selectionId.equals(right.selectionId)
            : left.filteredId.equals(right.filteredId);
    return hasSameFiles
        || left.hasTableId(right.tableId)
        || (!left.observerId.equals(right.observerId) && left.portableId.equals(right.portableId));
  }
}
