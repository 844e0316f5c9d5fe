package dev.waybill.plan.stage;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.PartitionField;
import dev.waybill.common.type.SortColumn;
import dev.waybill.common.type.Type;
import java.util.List;

/**
 * One step of an {@code ALTER TABLE}. A {@code path} is a column and the fields below it, in any
 * letter case.
 */
public sealed interface Alteration {
  /** Adds a nullable column, or a field of the struct at {@code parentPath}. */
  record AddColumn(List<String> parentPath, Field field, String comment) implements Alteration {}

  record DropColumn(List<String> path, boolean ignoresMissing) implements Alteration {}

  record RenameColumn(List<String> path, String newName) implements Alteration {}

  record WidenColumn(List<String> path, Type type) implements Alteration {}

  record SetComment(List<String> path, String comment) implements Alteration {}

  record AllowNulls(List<String> path) implements Alteration {}

  /** Moves a column behind its sibling {@code previousName}, or if that is empty, to the start. */
  record MoveColumn(List<String> path, String previousName) implements Alteration {}

  record SetProperty(String key, String value) implements Alteration {}

  record RemoveProperty(String key) implements Alteration {}

  /** An empty {@code name} selects Iceberg's default. */
  record AddPartitionField(PartitionField field, String name) implements Alteration {}

  /** With the identity transform, {@code field} may also have the name of a partition field. */
  record DropPartitionField(PartitionField field) implements Alteration {}

  record SetSortOrder(List<SortColumn> columns) implements Alteration {}

  /**
   * @param snapshotId -1 for the current snapshot. {@code retentionMillis} is 0 without a limit
   */
  record SetTag(
      String name,
      long snapshotId,
      long retentionMillis,
      boolean mayCreate,
      boolean mayReplace,
      boolean ignoresExisting)
      implements Alteration {}

  record DropTag(String name, boolean ignoresMissing) implements Alteration {}

  /** Makes the rows of a snapshot current. */
  record Restore(long snapshotId) implements Alteration {}
}
