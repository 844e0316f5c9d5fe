package dev.waybill.sql.frontend.binder;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.function.SpecialForms;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Scan;
import dev.waybill.sql.frontend.algebra.ColumnFactory;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.lake.RowLineage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Binds the row id and the sequence number that a rewritten row keeps, if its table has them. */
final class RowLineageBinder {
  private final Map<RowLineage, Column> columns = new EnumMap<>(RowLineage.class);
  private final Column rowPosition;
  private final Scan scan;

  /** {@code rowPosition} is added to {@code tableScan} unless that has it. */
  RowLineageBinder(Scan tableScan, Column rowPosition, ColumnFactory columnFactory) {
    this.rowPosition = rowPosition;
    if (!RowLineage.isReadable(tableScan.table())) {
      scan = tableScan;
      return;
    }
    List<String> names = new ArrayList<>(List.of(Scan.ROW_POSITION_COLUMN));
    List<Column> outputs = new ArrayList<>(List.of(rowPosition));
    for (RowLineage lineage : RowLineage.values()) {
      names.add(lineage.getColumnName());
      outputs.add(columnFactory.createColumn(Type.BIGINT));
      columns.put(lineage, outputs.getLast());
    }
    scan =
        tableScan.withColumns(
            Lists.union(tableScan.columnNames(), names), Lists.union(tableScan.outputs(), outputs));
  }

  /** Returns the scan with the columns that {@link #bindColumns} uses. */
  Scan getScan() {
    return scan;
  }

  /** Returns no columns or both. An updated row inherits the sequence number of its new file. */
  List<NamedColumn> bindColumns(boolean isUpdated) {
    if (columns.isEmpty()) {
      return List.of();
    }
    Expression rowIndex =
        resolveCall("%", rowPosition, Literal.of(Type.BIGINT, 1L << Scan.ROW_INDEX_BITS));
    return List.of(
        NamedColumn.of(
            RowLineage.ROW_ID.getColumnName(),
            SpecialForms.createCoalesce(
                List.of(
                    getColumn(RowLineage.ROW_ID),
                    resolveCall("+", getColumn(RowLineage.FIRST_ROW_ID), rowIndex)))),
        NamedColumn.of(
            RowLineage.LAST_UPDATED_SEQUENCE_NUMBER.getColumnName(),
            isUpdated
                ? Literal.of(Type.BIGINT, null)
                : SpecialForms.createCoalesce(
                    List.of(
                        getColumn(RowLineage.LAST_UPDATED_SEQUENCE_NUMBER),
                        getColumn(RowLineage.DATA_SEQUENCE_NUMBER)))));
  }

  private Expression getColumn(RowLineage lineage) {
    return Objects.requireNonNull(columns.get(lineage));
  }
}
