package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.sql.rewrite.ColumnRenamer;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The input of a window, with its large partitions divided into segments of adjacent rows.
 *
 * @param rows the input columns and {@code segment}, partitioned by {@link #getKeys}
 * @param segment ascends within a partition, and is {@link RangeIndex#UNDIVIDED} in a small one
 */
record WindowSegments(
    Window window, DefinitionRead rows, Column segment, int rangeCount, OptimizerContext context) {
  /** Returns the columns that are equal within a segment. */
  List<Column> getKeys() {
    return Lists.union(window.partitionBy(), List.of(segment));
  }

  /** Returns the rows of {@code input} that belong to divided partitions. */
  PlanNode selectDividedRows(PlanNode input) {
    return window.partitionBy().isEmpty()
        ? input
        : new Filter(
            input,
            Expressions.createComparison(
                ComparisonOperator.NOT_EQUAL,
                segment,
                Literal.of(Type.BIGINT, RangeIndex.UNDIVIDED)));
  }

  /** Appends {@code partitionId}, which is equal for the segments of one partition. */
  PlanNode appendPartitionId(PlanNode input, Column partitionId) {
    Expression quotient =
        resolveCall(
            CoreFunction.INTEGER_DIVIDE, segment, Literal.of(Type.BIGINT, (long) rangeCount));
    return PlanNodes.appendColumns(
        input, Map.of(partitionId, new SpecialForm(Form.IN_RANGE, List.of(quotient), Type.BIGINT)));
  }

  /**
   * Appends {@code columns} of {@code summaries}, which has at most one row per segment, to the
   * rows of that segment in {@code input}. They are NULL for other rows.
   */
  PlanNode joinSummaries(PlanNode input, PlanNode summaries, List<Column> columns) {
    Map<Column, Column> copies = new HashMap<>();
    PlanNode copy =
        ColumnRenamer.renameColumns(
            PlanNodes.selectColumns(summaries, Lists.union(List.of(segment), columns)),
            column ->
                columns.contains(column)
                    ? column
                    : copies.computeIfAbsent(column, _ -> createColumn(column.type())));
    var key =
        new Join.Key(segment, Objects.requireNonNull(copies.get(segment)), /* isNullSafe= */ false);
    return new Join(
        JoinType.LEFT,
        input,
        copy,
        List.of(key),
        null,
        null,
        Lists.union(input.outputs(), columns));
  }

  /**
   * Returns {@code calls} within each segment of {@code input}, which has the outputs of {@code
   * rows}, and may have more.
   */
  Window evaluateCalls(PlanNode input, List<WindowCall> calls) {
    boolean needsTieBreakers = calls.stream().anyMatch(PlanNodes::dependsOnPeerOrder);
    // The added columns follow all others, and so only order rows that are otherwise equal.
    List<Column> addedColumns =
        Lists.filter(input.outputs(), column -> !rows.outputs().contains(column));
    return new Window(
        input,
        getKeys(),
        window.orderBy(),
        needsTieBreakers ? Lists.union(window.tieBreakers(), addedColumns) : List.of(),
        calls);
  }

  Column createColumn(Type type) {
    return context.allocator().createColumn(type);
  }
}
