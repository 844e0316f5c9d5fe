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
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ExpressionProperties;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Copies to each segment the rows of other segments that its calls read. Only the edge of a
 * segment, its first or last few rows, is ever copied. A target receives whole edges, nearest or
 * farthest first, until it has enough rows; so they are adjacent in the window's order.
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
      if (side.rowCount() > 0) {
        PlanNode copies =
            segments
                .context()
                .definitions()
                .definePlan(
                    new SegmentOverlap(segments, side, isPreceding).copyEdges(),
                    segments.getKeys());
        branches.add(PlanNodes.padWithNulls(copies, outputs));
      }
    }
    return new Union(List.copyOf(branches), outputs);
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
    var pairs =
        new Join(
            JoinType.INNER,
            PlanNodes.createFilter(edges, sourceConditions),
            bounds,
            List.of(new Join.Key(partitionId, targets.outputs().get(1), /* isNullSafe= */ false)),
            Expressions.createAnd(pairConditions),
            null,
            Lists.union(
                Lists.filter(edges.outputs(), column -> !column.equals(segment)),
                targets.outputs()));
    return PlanNodes.createProject(
        pairs, segments.rows().outputs(), Map.of(segment, targets.outputs().getFirst()));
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
    List<SortKey> order =
        Lists.map(
            PlanNodes.appendTieBreakers(window.orderBy(), window.tieBreakers()),
            key ->
                new SortKey(
                    key.column(),
                    key.isDescending() != takesLastRows,
                    key.isNullsFirst() != takesLastRows));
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
