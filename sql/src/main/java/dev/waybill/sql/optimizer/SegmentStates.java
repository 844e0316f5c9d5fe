package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives each segment the aggregate state of the other segments that its frames contain. */
final class SegmentStates {
  private SegmentStates() {}

  /** A plan with the columns of {@link WindowCall#outerState}, and the calls that merge them. */
  record Result(PlanNode rows, List<WindowCall> calls) {}

  /**
   * Appends to {@code input} the states that {@code calls}, which all have {@code reach}, merge.
   *
   * @param newFilter if present, the filter of the returned calls
   */
  static Result appendStates(
      WindowSegments segments,
      PlanNode input,
      List<WindowCall> calls,
      WindowReach reach,
      @Nullable Column newFilter) {
    boolean readsPreceding = reach.preceding().kind() == WindowReach.Kind.STATE;
    boolean readsFollowing = reach.following().kind() == WindowReach.Kind.STATE;
    ColumnAllocator allocator = segments.context().allocator();
    Column segment = segments.segment();
    Column partitionId = allocator.createColumn(Type.BIGINT);
    Aggregate states = aggregateSegments(segments, calls);
    PlanNode targets =
        segments
            .context()
            .definitions()
            .definePlan(segments.appendPartitionId(states, partitionId), List.of());
    PlanNode sources = allocator.copyPlan(targets);
    Map<Column, Column> sourceColumns = Lists.zipToMap(targets.outputs(), sources.outputs());
    ComparisonOperator order =
        readsPreceding && readsFollowing
            ? ComparisonOperator.NOT_EQUAL
            : readsPreceding ? ComparisonOperator.LESS : ComparisonOperator.GREATER;
    var pairs =
        new Join(
            JoinType.INNER,
            PlanNodes.selectColumns(targets, List.of(segment, partitionId)),
            sources,
            List.of(
                new Join.Key(partitionId, sources.outputs().getLast(), /* isNullSafe= */ false)),
            Expressions.createComparison(order, sources.outputs().getFirst(), segment),
            null,
            Lists.union(List.of(segment), sources.outputs()));
    List<AggregateCall> merges =
        Lists.map(
            states.calls(),
            call -> createMerge(call, Lists.map(call.outputs(), sourceColumns::get), allocator));
    List<WindowCall> mergingCalls = new ArrayList<>();
    for (WindowCall call : calls) {
      mergingCalls.add(
          new WindowCall(
              call.function(),
              call.arguments(),
              call.isDistinct(),
              call.ignoresNulls(),
              newFilter == null ? call.filter() : newFilter,
              call.frame(),
              call.output(),
              merges.get(mergingCalls.size()).outputs()));
    }
    var outerStates = new Aggregate(pairs, Aggregate.Step.MERGE, List.of(segment), merges);
    return new Result(
        segments.joinSummaries(input, outerStates, Aggregates.getOutputs(merges)),
        List.copyOf(mergingCalls));
  }

  /** Returns the state of each of {@code calls} for each segment. */
  private static Aggregate aggregateSegments(WindowSegments segments, List<WindowCall> calls) {
    ColumnAllocator allocator = segments.context().allocator();
    Map<Column, Expression> literals = new LinkedHashMap<>();
    List<AggregateCall> wholeCalls =
        Lists.map(calls, call -> Aggregates.convertWindowCall(call, literals, allocator));
    List<AggregateCall> partialCalls = Aggregates.splitCalls(wholeCalls, allocator).lower();
    List<Column> keys = List.of(segments.segment());
    var partial =
        new Aggregate(
            PlanNodes.appendColumns(segments.selectDividedRows(segments.rows()), literals),
            Aggregate.Step.PARTIAL,
            keys,
            partialCalls);
    return new Aggregate(
        partial,
        Aggregate.Step.MERGE,
        keys,
        Lists.map(partialCalls, call -> createMerge(call, call.outputs(), allocator)));
  }

  private static AggregateCall createMerge(
      AggregateCall call, List<Column> state, ColumnAllocator allocator) {
    return Aggregates.replaceOutputs(
        Aggregates.createMergeCall(call, state), allocator.createColumns(Column.getTypes(state)));
  }
}
