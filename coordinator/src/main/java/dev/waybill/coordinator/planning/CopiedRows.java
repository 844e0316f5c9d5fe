package dev.waybill.coordinator.planning;

import dev.waybill.common.id.IdDigests;
import dev.waybill.common.type.Type;
import dev.waybill.coordinator.record.WritePlan;
import dev.waybill.coordinator.record.WritePlan.RowCopy;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.Sort;
import dev.waybill.plan.node.Union;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.storage.parquet.TypeWidening;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table that a plan returns unchanged.
 *
 * @param columns the outputs that have the table's columns
 * @param isFiltered whether a condition on those columns removes some rows
 * @param isDistinct whether it removes duplicates
 * @param excludedKey present if the only condition is that a column differs from a constant
 */
record CopiedRows(
    Scan scan,
    List<Column> columns,
    boolean isFiltered,
    boolean isDistinct,
    @Nullable Key excludedKey) {
  /** The text of a value of the table's column at {@code columnIndex}. */
  record Key(int columnIndex, String value) {}

  /**
   * Sets in {@code plan} which rows of {@code tableName} it keeps. {@code query} must not be
   * optimized, so that its scans have every column.
   */
  static void describeCopy(
      AnalyzedStatement.Query query, String tableName, WritePlan.Builder plan) {
    CopiedRows rows = findRows(query.root(), tableName).orElse(null);
    if (rows == null || !rows.keepsColumnNames(query)) {
      plan.setRowCopy(RowCopy.UNKNOWN_ROWS);
      return;
    }
    plan.setRowCopy(
        rows.isFiltered
            ? RowCopy.FILTERED_ROWS
            : rows.isDistinct ? RowCopy.DISTINCT_ROWS : RowCopy.ALL_ROWS);
    plan.setHasDistinctOutput(hasUniqueKey(query.root(), query.root().outputs()));
    Key key = rows.excludedKey;
    if (key == null || rows.isDistinct) {
      return;
    }
    Column column = rows.columns.get(key.columnIndex);
    List<PlanNode> origins =
        KeyValues.listOtherOrigins(
                query.root(),
                column,
                literal -> KeyValues.formatValue(literal).equals(Optional.of(key.value)))
            .stream()
            .filter(origin ->
                origin.node().equals(rows.scan) || !origin.hasOnlyValue(key.value, query.tables()))
            .map(KeyValues.Origin::node)
            .toList();
    if (origins.equals(List.of(rows.scan))) {
      String typeName = (column.type().isInteger() ? Type.BIGINT : column.type()).toString();
      plan.setKeyColumnId(
              IdDigests.deriveId(List.of(rows.scan.columnNames().get(key.columnIndex), typeName)))
          .setKeyValueId(IdDigests.deriveId(List.of(key.value)));
    }
  }

  /** Returns true only if no two rows of {@code node} are equal in all of {@code keys}. */
  private static boolean hasUniqueKey(PlanNode node, List<? extends Expression> keys) {
    return switch (node) {
      case Aggregate aggregate -> keys.containsAll(aggregate.keys());
      case Sort _, Filter _ -> hasUniqueKey(node.inputs().getFirst(), keys);
      case Project project ->
          hasUniqueKey(
              project.input(),
              IntStream.range(0, project.outputs().size())
                  .filter(index -> keys.contains(project.outputs().get(index)))
                  .mapToObj(index -> removeLosslessCast(project.expressions().get(index)))
                  .toList());
      default -> false;
    };
  }

  private boolean keepsColumnNames(AnalyzedStatement.Query query) {
    List<Column> outputs = query.root().outputs();
    return IntStream.range(0, columns.size())
        .allMatch(index -> {
          int outputIndex = outputs.indexOf(columns.get(index));
          return outputIndex < query.fields().size()
              && query
                  .fields()
                  .get(outputIndex)
                  .name()
                  .equalsIgnoreCase(scan.columnNames().get(index));
        });
  }

  private CopiedRows applyFilter(Expression condition) {
    Key key =
        Expressions.findColumns(condition).stream()
            .filter(column -> !isFiltered && columns.contains(column))
            .flatMap(column ->
                KeyValues.findExcludedValue(condition, column)
                    .map(value -> new Key(columns.indexOf(column), value))
                    .stream())
            .findFirst()
            .orElse(null);
    return new CopiedRows(scan, columns, true, isDistinct, key);
  }

  static Optional<CopiedRows> findRows(PlanNode node, String tableName) {
    return switch (node) {
      case Scan scan when scan.tableName().equals(tableName) ->
          Optional.of(new CopiedRows(scan, scan.outputs(), false, false, null));
      case Sort sort -> findRows(sort.input(), tableName);
      case Filter filter ->
          findRows(filter.input(), tableName).map(rows -> rows.applyFilter(filter.condition()));
      case Aggregate aggregate ->
          findRows(aggregate.input(), tableName)
              .filter(rows -> aggregate.keys().containsAll(rows.columns))
              .map(rows -> new CopiedRows(rows.scan, rows.columns, rows.isFiltered, true, null));
      case Project project ->
          findRows(project.input(), tableName)
              .flatMap(rows -> rows.mapColumns(project.expressions(), project.outputs()));
      case Union union ->
          union.inputs().stream()
              .flatMap(input ->
                  findRows(input, tableName)
                      .flatMap(rows -> rows.mapColumns(input.outputs(), union.outputs()))
                      .stream())
              .min(Comparator.comparing(CopiedRows::isFiltered));
      default -> Optional.empty();
    };
  }

  /**
   * Returns nothing unless each column is one of {@code expressions}, apart from a lossless cast.
   */
  private Optional<CopiedRows> mapColumns(
      List<? extends Expression> expressions, List<Column> outputs) {
    List<Expression> sources = expressions.stream().map(CopiedRows::removeLosslessCast).toList();
    return sources.containsAll(columns)
        ? Optional.of(
            new CopiedRows(
                scan,
                columns.stream().map(column -> outputs.get(sources.indexOf(column))).toList(),
                isFiltered,
                isDistinct,
                excludedKey))
        : Optional.empty();
  }

  static Expression removeLosslessCast(Expression expression) {
    if (!(expression instanceof SpecialForm cast) || cast.form() != SpecialForm.Form.CAST) {
      return expression;
    }
    Type source = cast.arguments().getFirst().type();
    boolean isLossless =
        source.equals(cast.type())
            || (!source.isNested()
                && !source.equals(Type.TIMESTAMP_NS)
                && cast.type().equals(TypeWidening.findCommonType(source, cast.type())));
    return isLossless ? cast.arguments().getFirst() : expression;
  }
}
