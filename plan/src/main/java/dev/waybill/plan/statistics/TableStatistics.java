package dev.waybill.plan.statistics;

import java.util.List;

/** Estimates for a table. {@code columns} corresponds to {@code columnNames} by index. */
public record TableStatistics(
    String tableName,
    long rowCount,
    int fileCount,
    List<String> columnNames,
    List<ColumnStatistics> columns) {}
