package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Computes ranking functions from the ranks within each segment and the rows of the others. */
final class SegmentRanks {
  private static final Literal ZERO = Literal.of(Type.BIGINT, 0L);
  private static final Literal ONE = Literal.of(Type.BIGINT, 1L);

  private final WindowSegments segments;
  private final ColumnAllocator allocator;
  private final Column precedingRowCount;
  private final Column precedingPeerGroupCount;
  private final Column partitionRowCount;
  private final Map<List<Object>, WindowCall> localCalls = new LinkedHashMap<>();

  private SegmentRanks(WindowSegments segments) {
    this.segments = segments;
    allocator = segments.context().allocator();
    precedingRowCount = allocator.createColumn(Type.BIGINT);
    precedingPeerGroupCount = allocator.createColumn(Type.BIGINT);
    partitionRowCount = allocator.createColumn(Type.BIGINT);
  }

  /** Appends the outputs of {@code calls} to {@code input}, which has the rows of the segments. */
  static PlanNode appendRanks(WindowSegments segments, PlanNode input, List<WindowCall> calls) {
    return new SegmentRanks(segments).rankRows(input, calls);
  }

  private PlanNode rankRows(PlanNode input, List<WindowCall> calls) {
    Map<Column, Expression> results =
        Lists.zipToMap(Lists.map(calls, WindowCall::output), Lists.map(calls, this::computeResult));
    Set<Column> usedColumns = Expressions.findColumns(results.values());
    PlanNode ranked = segments.evaluateCalls(input, List.copyOf(localCalls.values()));
    if (usedColumns.contains(precedingRowCount)) {
      ranked =
          joinCounts(
              ranked,
              segments.selectDividedRows(segments.rows()),
              precedingRowCount,
              partitionRowCount);
    }
    if (usedColumns.contains(precedingPeerGroupCount)) {
      List<Column> keys =
          Lists.union(segments.getKeys(), PlanNodes.getSortColumns(segments.window().orderBy()));
      var peerGroups =
          new Aggregate(
              segments.selectDividedRows(segments.rows()), Aggregate.Step.SINGLE, keys, List.of());
      ranked =
          joinCounts(
              ranked, peerGroups, precedingPeerGroupCount, allocator.createColumn(Type.BIGINT));
    }
    return PlanNodes.createProject(ranked, Lists.union(input.outputs(), results.keySet()), results);
  }

  /** Appends how many of {@code countedRows} are in the earlier segments, and in the partition. */
  private PlanNode joinCounts(
      PlanNode input, PlanNode countedRows, Column precedingCount, Column totalCount) {
    Column count = allocator.createColumn(Type.BIGINT);
    Column partitionId = allocator.createColumn(Type.BIGINT);
    var counts =
        new Aggregate(
            countedRows,
            Aggregate.Step.SINGLE,
            List.of(segments.segment()),
            List.of(Aggregates.createCall(AggregateHandle.COUNT, List.of(), null, count)));
    WindowCall preceding =
        Windows.createCall(
            AggregateHandle.SUM, List.of(count), null, Windows.EARLIER_PEERS_FRAME, allocator);
    WindowCall total =
        Windows.createCall(
            AggregateHandle.SUM, List.of(count), null, Windows.PARTITION_FRAME, allocator);
    var sums =
        new Window(
            segments.appendPartitionId(counts, partitionId),
            List.of(partitionId),
            List.of(PlanNodes.createAscendingKey(segments.segment())),
            List.of(),
            List.of(preceding, total));
    List<Column> columns = List.of(precedingCount, totalCount);
    return segments.joinSummaries(
        input,
        PlanNodes.appendColumns(
            sums,
            Lists.zipToMap(
                columns, List.of(Windows.getRowCount(preceding), Windows.getRowCount(total)))),
        columns);
  }

  private Expression computeResult(WindowCall call) {
    return switch (call.function()) {
      case WindowFunctionKind.PERCENT_RANK ->
          Windows.computePercentRank(computePosition(WindowFunctionKind.RANK), computeRowCount());
      case WindowFunctionKind.CUME_DIST ->
          resolveCall(
              CoreFunction.DIVIDE, computePosition(AggregateHandle.COUNT), computeRowCount());
      case WindowFunctionKind.NTILE ->
          computeTile(
              resolveCall(
                  CoreFunction.SUBTRACT, computePosition(WindowFunctionKind.ROW_NUMBER), ONE),
              call.arguments().getFirst());
      default -> computePosition(call.function());
    };
  }

  /** The first {@code rowCount % tileCount} tiles have one row more than the others. */
  private Expression computeTile(Expression rowIndex, Expression tileCount) {
    Expression smallSize = resolveCall(CoreFunction.INTEGER_DIVIDE, computeRowCount(), tileCount);
    Expression largeTileCount = resolveCall(CoreFunction.REMAINDER, computeRowCount(), tileCount);
    Expression indexIfLarge =
        resolveCall(
            CoreFunction.INTEGER_DIVIDE, rowIndex, resolveCall(CoreFunction.ADD, smallSize, ONE));
    Expression indexIfSmall =
        resolveCall(
            CoreFunction.INTEGER_DIVIDE,
            resolveCall(CoreFunction.SUBTRACT, rowIndex, largeTileCount),
            resolveCall(CoreFunction.GREATEST, smallSize, ONE));
    return resolveCall(
        CoreFunction.ADD, resolveCall(CoreFunction.GREATEST, indexIfLarge, indexIfSmall), ONE);
  }

  private Expression computePosition(WindowHandle function) {
    Column offset =
        function == WindowFunctionKind.DENSE_RANK ? precedingPeerGroupCount : precedingRowCount;
    return resolveCall(
        CoreFunction.ADD, replaceNull(offset, ZERO), addLocalCall(function, WindowFrame.DEFAULT));
  }

  /** An undivided partition has no counts, and is its own only segment. */
  private Expression computeRowCount() {
    return segments.window().partitionBy().isEmpty()
        ? partitionRowCount
        : replaceNull(
            partitionRowCount, addLocalCall(AggregateHandle.COUNT, Windows.PARTITION_FRAME));
  }

  private Column addLocalCall(WindowHandle function, WindowFrame frame) {
    return localCalls
        .computeIfAbsent(
            List.of(function, frame),
            _ -> Windows.createCall(function, List.of(), null, frame, allocator))
        .output();
  }

  private static Expression replaceNull(Column count, Expression replacement) {
    return new SpecialForm(Form.COALESCE, List.of(count, replacement), Type.BIGINT);
  }
}
