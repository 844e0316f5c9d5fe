package dev.waybill.plan.stage;

import dev.waybill.common.io.DelimitedFormat;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.FileSchema;
import dev.waybill.common.type.TableDefinition;
import dev.waybill.plan.expression.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the commit of a statement does with its table and with the files that its tasks wrote. */
public sealed interface TableChange {
  /** Creates or replaces the table. {@code comments} are those of its columns. */
  record Create(TableDefinition definition, List<Property> properties, List<Property> comments)
      implements TableChange {}

  /** Removes the table from an external catalog. */
  record Drop() implements TableChange {}

  /** Adds the files. */
  record Append() implements TableChange {}

  /** Replaces the rows that have all {@code values}, so without any, the whole table. */
  record Overwrite(List<PartitionValue> values) implements TableChange {}

  /** Replaces the partitions that receive a file. */
  record ReplacePartitions() implements TableChange {}

  /**
   * Adds data files and position delete files. If the statement {@code hasSource}, these may name a
   * row twice, which is an error if it {@code updatesRows}.
   */
  record ChangeRows(boolean hasSource, boolean updatesRows) implements TableChange {}

  /** Changes the definition, the tags or the current snapshot. */
  record Alter(List<Alteration> steps) implements TableChange {}

  /**
   * Replaces small files and files with deletes, in the partitions that have all {@code values}.
   */
  record Compact(List<PartitionValue> values) implements TableChange {}

  /**
   * Removes the snapshots that were replaced at least {@code retentionMillis} ago, except the
   * latest {@code keptCount}.
   */
  record Expire(long retentionMillis, int keptCount) implements TableChange {
    /** The value of {@code retentionMillis} that selects the table's own retention. */
    public static final long TABLE_RETENTION = -1;
  }

  /**
   * Publishes the files in the directory that the table's name encodes.
   *
   * @param partitionFields the keys of the subdirectories, with the types that decide equality
   * @param values for {@code OVERWRITE}, the texts that select the replaced partitions
   * @param textFormat null for Parquet files
   */
  record WriteDirectory(
      DirectoryMode mode,
      FileSchema schema,
      @Nullable DelimitedFormat textFormat,
      List<Field> partitionFields,
      List<PartitionValue> values)
      implements TableChange {}

  /** What happens to the existing files of a directory. */
  enum DirectoryMode {
    APPEND,
    OVERWRITE,
    REPLACE_PARTITIONS,
    FAIL_IF_EXISTS,
    SKIP_IF_EXISTS
  }

  /** A table property. */
  record Property(String key, String value) {}

  /** The value of a partition column. */
  record PartitionValue(String columnName, Literal value) {}
}
