package dev.waybill.sql.cost;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.PhysicalType;
import dev.waybill.common.type.Type;
import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.estimate.TableEstimate;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.lake.RowLineage;
import dev.waybill.storage.table.ColumnStatistics;
import dev.waybill.storage.table.TableSnapshot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Derives the estimates of scanned tables from their statistics. */
public final class TableEstimator {
  /**
   * Sampling a column reads several of its chunks, which a query on a wide table cannot wait for.
   */
  private static final int MAX_SAMPLED_COLUMN_COUNT = 64;

  private TableEstimator() {}

  /** Estimates the columns that {@code root} scans and the filters directly above its scans. */
  public static List<TableEstimate> estimateTables(
      PlanNode root, Map<String, TableSnapshot> snapshots) {
    Map<String, Map<String, Type>> columnTypesByTable = findScannedColumns(root);
    Map<String, Set<String>> sampledNamesByTable = new HashMap<>();
    columnTypesByTable.forEach((tableName, columnTypes) -> {
      Set<String> names = selectSampledColumns(root, tableName, columnTypes.keySet());
      sampledNamesByTable.put(tableName, names);
      Objects.requireNonNull(snapshots.get(tableName)).statistics().prefetchColumns(names);
    });
    List<Filter> filters = root.findNodes(Filter.class);
    var foreignKeys = new ForeignKeyEstimator(root, snapshots, sampledNamesByTable);
    return Lists.map(
        columnTypesByTable.entrySet(),
        entry ->
            estimateTable(
                entry.getKey(),
                Objects.requireNonNull(snapshots.get(entry.getKey())),
                entry.getValue(),
                Objects.requireNonNull(sampledNamesByTable.get(entry.getKey())),
                filters,
                name -> foreignKeys.estimateDistinctCount(entry.getKey(), name)));
  }

  /** Numbers the columns of {@code condition} by their index in {@code columnNames}. */
  static Expression canonicalizeCondition(
      Expression condition, Scan scan, List<String> columnNames) {
    return Expressions.mapColumns(
        condition,
        column ->
            new Column(
                columnNames.indexOf(scan.columnNames().get(scan.outputs().indexOf(column))),
                column.type()));
  }

  private static Map<String, Map<String, Type>> findScannedColumns(PlanNode root) {
    Map<String, Map<String, Type>> columnTypesByTable = new TreeMap<>();
    for (Scan scan : root.findNodes(Scan.class)) {
      columnTypesByTable
          .computeIfAbsent(scan.tableName(), _ -> new TreeMap<>())
          .putAll(Lists.zipToMap(scan.columnNames(), Column.getTypes(scan.outputs())));
    }
    return columnTypesByTable;
  }

  /**
   * Of many columns, selects only those that an operator reads, not those that the query only
   * returns.
   */
  private static Set<String> selectSampledColumns(
      PlanNode root, String tableName, Set<String> scannedNames) {
    Set<String> names =
        scannedNames.size() <= MAX_SAMPLED_COLUMN_COUNT
            ? scannedNames
            : findScannedColumns(ColumnPruner.pruneColumns(root, List.of()))
                .getOrDefault(tableName, Map.of())
                .keySet();
    return names.stream()
        .filter(
            name -> !name.equals(Scan.ROW_POSITION_COLUMN) && !name.equals(Scan.FILE_PATH_COLUMN))
        .filter(Predicate.not(RowLineage.listColumnNames()::contains))
        .limit(MAX_SAMPLED_COLUMN_COUNT)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static TableEstimate estimateTable(
      String tableName,
      TableSnapshot snapshot,
      Map<String, Type> columnTypes,
      Set<String> sampledNames,
      List<Filter> filters,
      ToDoubleFunction<String> distinctCountOfName) {
    List<String> columnNames = List.copyOf(columnTypes.keySet());
    double rowCount = (double) snapshot.getRowCount();
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    columnTypes.forEach((name, type) ->
        columns.put(
            new Column(columns.size(), type),
            sampledNames.contains(name) && rowCount > 0
                ? estimateColumn(snapshot, name, type, distinctCountOfName.applyAsDouble(name))
                : estimateUnsampledColumn(snapshot, name, type)));
    var filterEstimator =
        new ScanFilterEstimator(
            snapshot, columnNames, new Estimate(rowCount, rowCount, columns), sampledNames);
    Set<Expression> conditions = new LinkedHashSet<>();
    for (Filter filter : filters) {
      if (filter.input() instanceof Scan scan && scan.tableName().equals(tableName)) {
        conditions.add(canonicalizeCondition(filter.condition(), scan, columnNames));
      }
    }
    return new TableEstimate(
        tableName,
        snapshot.getRowCount(),
        snapshot.files().getFileCount(),
        columnNames,
        List.copyOf(columns.values()),
        Lists.map(conditions, filterEstimator::estimateFilter),
        Lists.map(snapshot.schema().getPartitionFields(), Field::name));
  }

  private static ColumnEstimate estimateUnsampledColumn(
      TableSnapshot snapshot, String name, Type type) {
    ColumnEstimate unknown =
        ExpressionEstimator.createUnknown(type, (double) snapshot.getRowCount());
    double fileCount = snapshot.files().getFileCount();
    return switch (name) {
      case Scan.FILE_PATH_COLUMN ->
          unknown
              .limitDomainSize(fileCount)
              .withAverageWidth(snapshot.uri().length() + unknown.averageWidth())
              .withTopValueFraction(0);
      case Scan.ROW_POSITION_COLUMN ->
          unknown.withRange(0, Math.scalb(fileCount, Scan.ROW_INDEX_BITS)).withTopValueFraction(0);
      default -> unknown;
    };
  }

  private static ColumnEstimate estimateColumn(
      TableSnapshot snapshot, String name, Type type, double distinctCount) {
    ColumnStatistics statistics = snapshot.statistics().getColumnStatistics(name);
    double width =
        type.getPhysicalType() == PhysicalType.BYTES
            ? statistics.averageLength() + ExpressionEstimator.STRING_OVERHEAD_BYTES
            : ExpressionEstimator.getDefaultWidth(type);
    return ExpressionEstimator.limitToRange(
        new ColumnEstimate(
            ExpressionEstimator.convertToNumber(statistics.minimum()),
            ExpressionEstimator.convertToNumber(statistics.maximum()),
            statistics.nullFraction(),
            distinctCount,
            /* domainSize= */ distinctCount,
            (double) snapshot.getRowCount(),
            width,
            statistics.topValueFraction()),
        type);
  }
}
