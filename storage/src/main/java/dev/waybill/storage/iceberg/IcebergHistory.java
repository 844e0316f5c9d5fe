package dev.waybill.storage.iceberg;

import com.google.common.collect.Maps;
import dev.waybill.storage.table.TableHistory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * Converts table metadata to a {@link TableHistory}. The parent of an alteration's snapshot stands
 * for it.
 */
record IcebergHistory(TableMetadata metadata) {
  static TableHistory describeTable(TableMetadata metadata) {
    var history = new IcebergHistory(metadata);
    List<NestedField> columns = metadata.schema().columns();
    return new TableHistory(
        new TreeMap<>(
            Maps.filterKeys(
                metadata.properties(), key -> !key.equals(TableProperties.DEFAULT_NAME_MAPPING))),
        columns.stream()
            .collect(Collectors.toMap(NestedField::name, ColumnComments::getUserComment)),
        columns.stream().filter(NestedField::isRequired).map(NestedField::name).toList(),
        metadata.spec().fields().stream()
            .filter(field -> !field.transform().isVoid())
            .map(history::formatField)
            .toList(),
        history.listSnapshots(),
        history.listLogEntries(),
        new TreeMap<>(metadata.refs())
            .entrySet().stream()
                .map(entry ->
                    new TableHistory.Reference(
                        entry.getKey(),
                        entry.getValue().isBranch(),
                        history.skipAlterations(entry.getValue().snapshotId()),
                        entry.getValue().maxRefAgeMs()))
                .toList());
  }

  private String formatField(org.apache.iceberg.PartitionField field) {
    String column = metadata.schema().findColumnName(field.sourceId());
    String name = column.matches("\\w+") ? column : "`" + column.replace("`", "``") + "`";
    String transform = field.transform().toString();
    return field.transform().isIdentity()
        ? name
        : (transform.contains("[")
                ? transform.replace("[", "(").replace("]", ", ")
                : transform + "(")
            + name
            + ")";
  }

  private List<TableHistory.Commit> listSnapshots() {
    return metadata.snapshots().stream()
        .filter(snapshot -> skipAlterations(snapshot.snapshotId()) == snapshot.snapshotId())
        .map(snapshot ->
            new TableHistory.Commit(
                Instant.ofEpochMilli(snapshot.timestampMillis()),
                snapshot.snapshotId(),
                findParentId(snapshot.snapshotId()),
                Objects.toString(snapshot.operation(), ""),
                Objects.toString(snapshot.manifestListLocation(), ""),
                Objects.requireNonNullElse(snapshot.summary(), Map.of())))
        .toList();
  }

  private List<TableHistory.LogEntry> listLogEntries() {
    Set<Long> ancestorIds =
        Set.copyOf(SnapshotUtil.ancestorIds(metadata.currentSnapshot(), metadata::snapshot));
    List<TableHistory.LogEntry> entries = new ArrayList<>();
    for (HistoryEntry entry : metadata.snapshotLog()) {
      long id = skipAlterations(entry.snapshotId());
      if (entries.isEmpty() || entries.getLast().snapshotId() != id) {
        entries.add(
            new TableHistory.LogEntry(
                Instant.ofEpochMilli(entry.timestampMillis()),
                id,
                findParentId(id),
                ancestorIds.contains(id)));
      }
    }
    return entries;
  }

  private @Nullable Long findParentId(long snapshotId) {
    Snapshot snapshot = metadata.snapshot(snapshotId);
    return snapshot == null || snapshot.parentId() == null
        ? null
        : skipAlterations(snapshot.parentId());
  }

  /**
   * Returns the latest ancestor that is no alteration, or the earliest one that has not expired.
   */
  private long skipAlterations(long snapshotId) {
    if (metadata.snapshot(snapshotId) == null) {
      return snapshotId;
    }
    long id = snapshotId;
    for (Snapshot snapshot : SnapshotUtil.ancestorsOf(snapshotId, metadata::snapshot)) {
      id = snapshot.snapshotId();
      if (snapshot.summary() == null
          || !snapshot.summary().containsKey(TableHistory.ALTERATION_PROPERTY)) {
        break;
      }
    }
    return id;
  }
}
