package dev.waybill.sql.optimizer;

import static dev.waybill.function.FunctionRegistry.resolveCall;

import dev.waybill.common.type.Type;
import dev.waybill.plan.expression.AggregateHandle;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.CoreFunction;
import dev.waybill.plan.expression.Expression;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.expression.WindowHandle;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.AggregateCall;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.Aggregates;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Computes the calls of an oversized window that {@link WindowSplitter} could not divide well,
 * because many rows share each result. They are computed once per group, and joined to its rows.
 *
 * <ul>
 *   <li>A holistic or DISTINCT aggregate of the whole partition becomes a grouped aggregate.
 *   <li>Ranks and RANGE frames with large peer groups run over one row per peer group.
 * </ul>
 */
final class PeerGroupAggregator {
  private static final double MIN_PEER_COUNT = 16;
  private static final Set<WindowHandle> RANK_FUNCTIONS =
      Set.of(
          WindowFunctionKind.RANK,
          WindowFunctionKind.DENSE_RANK,
          WindowFunctionKind.PERCENT_RANK,
          WindowFunctionKind.CUME_DIST);

  private final Window window;
  private final OptimizerContext context;
  private final ColumnAllocator allocator;
  private final Map<Column, Expression> literals = new LinkedHashMap<>();
  private final List<AggregateCall> groupCalls = new ArrayList<>();
  private final List<WindowCall> windowCalls = new ArrayList<>();

  private PeerGroupAggregator(Window window, OptimizerContext context) {
    this.window = window;
    this.context = context;
    allocator = context.allocator();
  }

  static PlanNode aggregateGroups(PlanNode root, OptimizerContext context) {
    return PlanNodes.rewriteBottomUp(
        root,
        node ->
            node instanceof Window window
                    && !WorkingTable.isReadBy(window)
                    && context.hasOversizedGroup(window.input(), window.partitionBy())
                ? new PeerGroupAggregator(window, context).rewriteWindow()
                : node);
  }

  private PlanNode rewriteWindow() {
    List<WindowCall> holisticCalls = Lists.filter(window.calls(), this::isHolisticTotal);
    if (!holisticCalls.isEmpty()) {
      return joinTotals(holisticCalls);
    }
    List<Column> keys =
        new ArrayList<>(
            Lists.union(window.partitionBy(), PlanNodes.getSortColumns(window.orderBy())));
    Estimate estimate = context.estimator().estimateNode(window.input());
    boolean hasManyPeers =
        estimate.rowCount() > MIN_PEER_COUNT * estimate.getGroupCount(keys)
            || context.costModel().hasOversizedGroup(estimate, keys);
    if (window.orderBy().isEmpty()
        || !hasManyPeers
        || !window.calls().stream().allMatch(this::readsOnlyPeerGroups)) {
      return window;
    }
    window.calls().stream()
        .flatMap(call -> Stream.of(call.frame().start().value(), call.frame().end().value()))
        .filter(Objects::nonNull)
        .forEach(keys::add);
    return joinPeerGroups(Lists.union(keys, List.of()));
  }

  private boolean isHolisticTotal(WindowCall call) {
    return call.function() instanceof AggregateHandle function
        && !function.hasTrait(AggregateHandle.Trait.ORDER_SENSITIVE)
        && WindowAggregateSplitter.coversPartition(call.frame(), window)
        && !Aggregates.isDecomposable(List.of(convertCall(call)));
  }

  private boolean readsOnlyPeerGroups(WindowCall call) {
    return RANK_FUNCTIONS.contains(call.function())
        || (call.function() instanceof AggregateHandle function
            && !function.hasTrait(AggregateHandle.Trait.ORDER_SENSITIVE)
            && !call.isDistinct()
            && call.frame().unit() == WindowFrame.Unit.RANGE
            && Set.of(WindowFrame.Exclusion.NO_OTHERS, WindowFrame.Exclusion.GROUP)
                .contains(call.frame().exclusion())
            && DistinctAggregateSplitter.getMergeFunction(convertCall(call)) != null);
  }

  private AggregateCall convertCall(WindowCall call) {
    return Aggregates.convertWindowCall(call, literals, allocator);
  }

  private PlanNode joinTotals(List<WindowCall> calls) {
    PlanNode input = context.definitions().sharePlan(window.input());
    List<Column> keys = Lists.union(window.partitionBy(), List.of());
    List<AggregateCall> totals = Lists.map(calls, this::convertCall);
    var groups =
        new Aggregate(
            PlanNodes.appendColumns(input, literals), Aggregate.Step.SINGLE, keys, totals);
    List<WindowCall> otherCalls = Lists.filter(window.calls(), call -> !calls.contains(call));
    PlanNode rows =
        otherCalls.isEmpty()
            ? input
            : new Window(
                input, window.partitionBy(), window.orderBy(), window.tieBreakers(), otherCalls);
    return PlanNodes.selectColumns(
        Joins.appendGroupResults(rows, groups, keys, allocator), window.outputs());
  }

  private PlanNode joinPeerGroups(List<Column> keys) {
    PlanNode input = context.definitions().sharePlan(window.input());
    Column peerCount = allocator.createColumn(Type.BIGINT);
    groupCalls.add(Aggregates.createCall(AggregateHandle.COUNT, List.of(), null, peerCount));
    Map<Column, Expression> results =
        Lists.zipToMap(
            Lists.map(window.calls(), WindowCall::output),
            Lists.map(window.calls(), call -> computeResult(call, peerCount)));
    var groups =
        new Aggregate(
            PlanNodes.appendColumns(input, literals),
            Aggregate.Step.SINGLE,
            keys,
            List.copyOf(groupCalls));
    var evaluated =
        new Window(
            groups, window.partitionBy(), window.orderBy(), List.of(), List.copyOf(windowCalls));
    return Joins.appendGroupResults(
        input,
        PlanNodes.createProject(evaluated, Lists.union(keys, results.keySet()), results),
        keys,
        allocator);
  }

  private Expression computeResult(WindowCall call, Column peerCount) {
    return switch (call.function()) {
      case WindowFunctionKind.DENSE_RANK ->
          addWindowCall(call.function(), List.of(), WindowFrame.DEFAULT).output();
      case WindowFunctionKind.RANK -> computeRank(peerCount);
      case WindowFunctionKind.PERCENT_RANK ->
          Windows.computePercentRank(
              computeRank(peerCount), countRows(peerCount, Windows.PARTITION_FRAME));
      case WindowFunctionKind.CUME_DIST ->
          resolveCall(
              CoreFunction.DIVIDE,
              countRows(peerCount, WindowFrame.DEFAULT),
              countRows(peerCount, Windows.PARTITION_FRAME));
      default -> {
        AggregateCall whole = convertCall(call);
        Column part = allocator.createColumn(call.output().type());
        groupCalls.add(Aggregates.replaceOutputs(whole, List.of(part)));
        AggregateHandle merge =
            Objects.requireNonNull(DistinctAggregateSplitter.getMergeFunction(whole));
        yield Aggregates.convertMergedResult(
            whole, addWindowCall(merge, List.of(part), call.frame()).output());
      }
    };
  }

  private Expression computeRank(Column peerCount) {
    Expression rank =
        resolveCall(
            CoreFunction.ADD,
            countRows(peerCount, Windows.EARLIER_PEERS_FRAME),
            Literal.of(Type.BIGINT, 1L));
    return new SpecialForm(Form.IN_RANGE, List.of(rank), Type.BIGINT);
  }

  private Expression countRows(Column peerCount, WindowFrame frame) {
    return Windows.getRowCount(addWindowCall(AggregateHandle.SUM, List.of(peerCount), frame));
  }

  private WindowCall addWindowCall(
      WindowHandle function, List<Column> arguments, WindowFrame frame) {
    windowCalls.add(Windows.createCall(function, arguments, null, frame, allocator));
    return windowCalls.getLast();
  }
}
