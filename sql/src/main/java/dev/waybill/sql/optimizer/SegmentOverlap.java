package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Union;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Copies to each segment the rows of other segments that its calls read. For an offset in rows,
 * only the edge of a segment, its first or last few rows, is copied. A target receives whole edges,
 * nearest or farthest first, until it has enough rows; so they are adjacent in the window's order.
 */
final class SegmentOverlap {
  private final WindowSegments segments;
  private final ColumnAllocator allocator;
  private final WindowReach.Side side;
  private final boolean isPreceding;
  private final Column isCounted;

  private SegmentOverlap(WindowSegments segments, WindowReach.Side side, boolean isPreceding) {
    this.segments = segments;
    this.side = side;
    this.isPreceding = isPreceding;
    allocator = segments.context().allocator();
    isCounted = allocator.createColumn(Type.BOOLEAN);
  }

  /**
   * Returns the rows of {@code input}, and the copies that {@code reach} requires. Copies have NULL
   * in {@code isOwn}, and in the other columns that the rows of the segments lack.
   */
  static PlanNode addCopies(
      WindowSegments segments, PlanNode input, WindowReach reach, Column isOwn) {
    List<Column> outputs = Lists.union(input.outputs(), List.of(isOwn));

    List<PlanNode> branches =
        new ArrayList<>(List.of(PlanNodes.appendColumns(input, Map.of(isOwn, Literal.TRUE))));
    for (boolean isPreceding : List.of(true, false)) {
      WindowReach.Side side = isPreceding ? reach.preceding() : reach.following();
      if (side.needsCopies()) {
        var overlap = new SegmentOverlap(segments, side, isPreceding);
        PlanNode copies =
            segments
                .context()
                .definitions()
                .definePlan(
                    side.bound() == null
                        ? overlap.copyEdges()
                        : overlap.copyKeyRanges(side.bound()),
                    segments.getKeys());
        branches.add(PlanNodes.padWithNulls(copies, outputs));
      }
    }
    return new Union(List.copyOf(branches), outputs);
  }

  /**
   * Returns the rows between the keys of each segment and the farthest {@code bound} of its rows.
   */
  private PlanNode copyKeyRanges(Column bound) {
    SortKey key = segments.window().orderBy().getFirst();
    boolean readsSmallerKeys = isPreceding != key.isDescending();
    List<AggregateCall> extremes =
        Lists.map(
            List.of(bound, key.column()),
            column ->
                Aggregates.createCall(
                    readsSmallerKeys ? AggregateHandle.MIN : AggregateHandle.MAX,
                    List.of(column),
                    null,
                    allocator.createColumn(column.type())));
    PlanNode rows = segments.selectDividedRows(segments.rows());
    Column partitionId = allocator.createColumn(Type.BIGINT);
    PlanNode targets =
        allocator.copyPlan(
            segments.appendPartitionId(
                new Aggregate(rows, Aggregate.Step.SINGLE, List.of(segments.segment()), extremes),
                partitionId));
    ComparisonOperator withinBound =
        readsSmallerKeys ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL;
    return pairWithTargets(
        segments.appendPartitionId(rows, partitionId),
        targets,
        new Join.Key(partitionId, targets.outputs().getLast(), /* isNullSafe= */ false),
        List.of(
            Expressions.createComparison(withinBound, key.column(), targets.outputs().get(1)),
            Expressions.createComparison(
                withinBound.getNegator(), key.column(), targets.outputs().get(2))));
  }

  /** Replaces the segment of each source with the first output of each matching target. */
  private PlanNode pairWithTargets(
      PlanNode sources, PlanNode targets, Join.Key partitionKey, List<Expression> conditions) {
    Column segment = segments.segment();
    Column target = targets.outputs().getFirst();
    var pairs =
        new Join(
            JoinType.INNER,
            sources,
            targets,
            List.of(partitionKey),
            Expressions.createAnd(conditions),
            null,
            Lists.union(
                Lists.filter(sources.outputs(), column -> !column.equals(segment)),
                List.of(target)));
    return PlanNodes.createProject(pairs, segments.rows().outputs(), Map.of(segment, target));
  }

  /** Returns edge rows, each with the segment that receives it. */
  private PlanNode copyEdges() {
    Column segment = segments.segment();
    Column partitionId = allocator.createColumn(Type.BIGINT);
    // These count the edge rows from the far end of the partition.
    WindowCall startCount =
        Windows.createCall(
            AggregateHandle.COUNT, List.of(), isCounted, Windows.EARLIER_PEERS_FRAME, allocator);
    WindowCall endCount =
        Windows.createCall(
            AggregateHandle.COUNT, List.of(), isCounted, WindowFrame.DEFAULT, allocator);
    PlanNode edges =
        segments
            .context()
            .definitions()
            .definePlan(
                new Window(
                    segments.appendPartitionId(selectEdges(), partitionId),
                    List.of(partitionId),
                    List.of(new SortKey(segment, !isPreceding, /* isNullsFirst= */ false)),
                    List.of(),
                    List.of(startCount, endCount)),
                List.of());
    PlanNode targets =
        allocator.copyPlan(
            new Aggregate(
                edges,
                Aggregate.Step.SINGLE,
                List.of(segment, partitionId, startCount.output()),
                List.of()));
    Column targetStart = targets.outputs().getLast();
    Literal rowCount = Literal.of(Type.BIGINT, (long) side.rowCount());
    List<Expression> sourceConditions = new ArrayList<>(List.of(isCounted));
    List<Expression> pairConditions =
        new ArrayList<>(
            List.of(
                Expressions.createComparison(
                    ComparisonOperator.LESS_OR_EQUAL, endCount.output(), targetStart)));
    Column minEndCount = allocator.createColumn(Type.BIGINT);
    if (side.kind() == WindowReach.Kind.NEAREST_ROWS) {
      pairConditions.add(
          Expressions.createComparison(ComparisonOperator.GREATER, endCount.output(), minEndCount));
    } else {
      sourceConditions.add(
          Expressions.createComparison(ComparisonOperator.LESS, startCount.output(), rowCount));
    }
    PlanNode bounds =
        PlanNodes.appendColumns(
            targets,
            Map.of(minEndCount, resolveCall(CoreFunction.SUBTRACT, targetStart, rowCount)));
    return pairWithTargets(
        PlanNodes.createFilter(edges, sourceConditions),
        bounds,
        new Join.Key(partitionId, targets.outputs().get(1), /* isNullSafe= */ false),
        pairConditions);
  }

  /** Also keeps some rows that do not count, so that every segment remains. */
  private PlanNode selectEdges() {
    List<Expression> conditions = new ArrayList<>();
    if (side.nonNullValue() != null) {
      conditions.add(Expressions.createNot(Expressions.createIsNull(side.nonNullValue())));
    }
    if (side.filter() != null) {
      conditions.add(side.filter());
    }
    Window window = segments.window();
    boolean takesLastRows = isPreceding == (side.kind() == WindowReach.Kind.NEAREST_ROWS);
    List<SortKey> totalOrder = PlanNodes.appendTieBreakers(window.orderBy(), window.tieBreakers());
    List<SortKey> order = takesLastRows ? PlanNodes.reverseOrder(totalOrder) : totalOrder;
    PlanNode rows =
        PlanNodes.appendColumns(
            segments.selectDividedRows(segments.rows()),
            Map.of(isCounted, Expressions.createAnd(conditions)));
    List<Column> keys = List.of(segments.segment(), isCounted);
    // The order of equal values with different encodings cannot be reversed, so all are kept.
    boolean isExact = rows.outputs().stream().allMatch(ExpressionProperties::hasExactEquality);
    WindowCall number =
        Windows.createCall(
            isExact ? WindowFunctionKind.ROW_NUMBER : WindowFunctionKind.RANK,
            List.of(),
            null,
            WindowFrame.DEFAULT,
            allocator);
    // The lower top-N runs before the shuffle, whatever the estimates.
    var candidates =
        new GroupTopN(
            new GroupTopN(rows, keys, order, side.rowCount()), keys, order, side.rowCount());
    var numbered = new Window(candidates, keys, order, window.partitionBy(), List.of(number));
    return PlanNodes.selectColumns(
        new Filter(
            numbered,
            Expressions.createComparison(
                ComparisonOperator.LESS_OR_EQUAL,
                number.output(),
                Literal.of(Type.BIGINT, (long) side.rowCount()))),
        rows.outputs());
  }
}
