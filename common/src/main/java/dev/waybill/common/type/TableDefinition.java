package dev.waybill.common.type;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What a write needs to know about its table.
 *
 * @param requiredNames the columns that are NOT NULL
 * @param isSparkFileTable whether Spark would store the table as a Parquet directory, whose
 *     partitions follow other rules than those of Iceberg
 * @param isHiveTable whether an overwrite of dynamic partitions always keeps the other partitions
 */
public record TableDefinition(
    List<Field> fields,
    List<String> requiredNames,
    List<PartitionField> partitioning,
    boolean isSparkFileTable,
    List<PaddedColumn> paddedColumns,
    boolean isHiveTable,
    List<SortColumn> sortOrder) {
  /** The table property that stores {@link #isSparkFileTable}. */
  public static final String SPARK_FILE_TABLE_PROPERTY = "waybill.spark-file-table";

  /** The table property that stores {@link #isHiveTable}. */
  public static final String HIVE_TABLE_PROPERTY = "waybill.hive-table";

  public TableDefinition(
      List<Field> fields,
      List<String> requiredNames,
      List<PartitionField> partitioning,
      boolean isSparkFileTable) {
    this(fields, requiredNames, partitioning, isSparkFileTable, List.of(), false, List.of());
  }

  public TableDefinition withPaddedColumns(List<PaddedColumn> columns) {
    return new TableDefinition(
        fields, requiredNames, partitioning, isSparkFileTable, columns, isHiveTable, sortOrder);
  }

  /** Returns the index of the column {@code name}, ignoring letter case, or -1. */
  public int findColumnIndex(String name) {
    return IntStream.range(0, fields.size())
        .filter(index -> fields.get(index).name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(-1);
  }
}
