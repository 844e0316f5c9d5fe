package dev.waybill.sql.optimizer;

import dev.waybill.common.type.Type;
import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.WindowFunctionKind;
import dev.waybill.plan.node.DefinitionRead;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.GroupTopN;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.SortKey;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.WindowCall;
import dev.waybill.plan.node.WindowFrame;
import dev.waybill.plan.node.WorkingTable;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Divides the oversized partitions of windows into segments of adjacent rows, which tasks evaluate
 * separately. Each segment receives what its calls read from the others: row counts ({@link
 * SegmentRanks}), aggregate state ({@link SegmentStates}) or copies of rows ({@link
 * SegmentOverlap}). The results are those of one task, wherever the boundaries lie.
 */
final class WindowSplitter {
  private static final int MIN_RANGE_COUNT = 4;

  /** The segments of a partition whose frames have an unknown width. */
  private static final int DEFAULT_OVERLAPPING_RANGE_COUNT = 32;

  /** One task orders the edges of all segments of a partition. */
  private static final int MAX_EDGE_ROW_COUNT = 1 << 22;

  /** The columns beyond ORDER BY that divide its peers. */
  private static final int MAX_EXTRA_KEY_COUNT = 2;

  private final OptimizerContext context;

  /** For each divided window, one with the same rows whose calls can be pruned. */
  private final IdentityHashMap<PlanNode, Window> prunableWindows = new IdentityHashMap<>();

  WindowSplitter(OptimizerContext context) {
    this.context = context;
  }

  PlanNode splitWindows(PlanNode original) {
    PlanNode node = PlanNodes.mapInputs(original, this::splitWindows);
    if (!(original instanceof Window window) || !shouldSplit(window)) {
      return node;
    }
    Map<WindowCall, WindowReach> reaches = new LinkedHashMap<>();
    for (WindowCall call : window.calls()) {
      WindowReach reach = WindowReach.analyzeCall(call, window);
      if (reach == null) {
        return node;
      }
      reaches.put(call, reach);
    }
    Estimate estimate = context.estimator().estimateNode(window.input());
    List<SortKey> order = chooseOrder(window, estimate);
    int rangeCount = RangeSampler.chooseRangeCount(estimate, context);
    for (WindowReach reach : reaches.values()) {
      rangeCount =
          Math.min(
              rangeCount,
              Math.min(
                  limitRangeCount(reach.preceding(), window, estimate),
                  limitRangeCount(reach.following(), window, estimate)));
    }
    if (order.isEmpty() || rangeCount < MIN_RANGE_COUNT) {
      return node;
    }
    WindowSegments segments = divideRows((Window) node, order, rangeCount, estimate);
    PlanNode result = PlanNodes.selectColumns(evaluateCalls(segments, reaches), window.outputs());
    prunableWindows.put(result, (Window) PlanNodes.replaceInput(window, segments.rows()));
    return result;
  }

  private boolean shouldSplit(Window window) {
    return !(window.input() instanceof GroupTopN)
        && !window.isDistinctMarker()
        && !WorkingTable.isReadBy(window)
        && context.hasOversizedGroup(window.input(), window.partitionBy());
  }

  /** Returns the most ranges for which the copies that {@code side} requires are affordable. */
  private static int limitRangeCount(WindowReach.Side side, Window window, Estimate estimate) {
    if (side.bound() == null) {
      return MAX_EDGE_ROW_COUNT / Math.max(1, side.rowCount());
    }
    // A segment that is as wide as a frame receives as many copies as it has rows.
    ColumnEstimate key = estimate.getColumn(window.orderBy().getFirst().column());
    double frameCount =
        (key.maximum() - key.minimum())
            / Math.abs(estimate.getColumn(side.bound()).minimum() - key.minimum());
    return Double.isNaN(frameCount) ? DEFAULT_OVERLAPPING_RANGE_COUNT : (int) frameCount;
  }

  /** Returns the keys by which a partition is divided. */
  private static List<SortKey> chooseOrder(Window window, Estimate estimate) {
    List<Column> extraKeys = List.of();
    if (window.calls().stream().noneMatch(call -> WindowReach.readsPeers(call, window))) {
      extraKeys =
          window.calls().stream().anyMatch(PlanNodes::dependsOnPeerOrder)
              ? window.tieBreakers()
              : window.input().outputs().stream()
                  .sorted(
                      Comparator.comparingDouble(
                          column -> -estimate.getColumn(column).distinctCount()))
                  .toList();
    }
    List<Column> keys = new ArrayList<>(Lists.union(window.partitionBy(), List.of()));
    List<SortKey> order = new ArrayList<>();
    for (SortKey key : PlanNodes.appendTieBreakers(window.orderBy(), extraKeys)) {
      if (!keys.contains(key.column())
          && order.size() < window.orderBy().size() + MAX_EXTRA_KEY_COUNT) {
        keys.add(key.column());
        order.add(key);
      }
    }
    return order;
  }

  private WindowSegments divideRows(
      Window window, List<SortKey> order, int rangeCount, Estimate estimate) {
    List<SortKey> groupKeys = PlanNodes.appendTieBreakers(List.of(), window.partitionBy());
    List<SortKey> keys = Lists.union(groupKeys, order);
    List<Column> keyColumns = PlanNodes.getSortColumns(keys);
    PlanNode input = window.input();
    PlanNode population = ColumnPruner.pruneColumns(restoreWindows(input), keyColumns);
    if (!Definitions.isCheapToRepeat(population)) {
      input = context.definitions().sharePlan(input);
      population = ColumnPruner.pruneColumns(input, keyColumns);
    }
    ColumnAllocator allocator = context.allocator();
    PlanNode sample = RangeSampler.sampleKeys(population, keys, rangeCount, estimate, allocator);
    Column segment = allocator.createColumn(Type.BIGINT);
    DefinitionRead rows =
        context
            .definitions()
            .definePlan(
                new RangeIndex(input, keys, sample, rangeCount, segment, groupKeys.size()),
                Lists.union(window.partitionBy(), List.of(segment)));
    return new WindowSegments(window, rows, segment, rangeCount, context);
  }

  private PlanNode restoreWindows(PlanNode node) {
    Window window = prunableWindows.get(node);
    return window != null
        ? PlanNodes.selectColumns(window, node.outputs())
        : PlanNodes.mapInputs(node, this::restoreWindows);
  }

  /** Evaluates one window per set of calls that can share their copied rows. */
  private static PlanNode evaluateCalls(
      WindowSegments segments, Map<WindowCall, WindowReach> reaches) {
    Map<WindowReach, List<WindowCall>> callsByReach = new LinkedHashMap<>();
    reaches.forEach((call, reach) ->
        callsByReach.computeIfAbsent(reach.removeRowCounts(), _ -> new ArrayList<>()).add(call));
    List<List<WindowCall>> groups = new ArrayList<>(callsByReach.values());
    mergeGroups(groups, reaches);
    PlanNode rows = segments.rows();
    // The first window numbers identical rows, so that the others pair their results in one order.
    List<WindowCall> numbering =
        Lists.filter(groups, calls -> calls.stream().anyMatch(PlanNodes::dependsOnPeerOrder)).size()
                > 1
            ? List.of(
                Windows.createCall(
                    WindowFunctionKind.ROW_NUMBER,
                    List.of(),
                    null,
                    WindowFrame.DEFAULT,
                    segments.context().allocator()))
            : List.of();
    for (List<WindowCall> calls : groups) {
      rows =
          Objects.requireNonNull(reaches.get(calls.getFirst())).isRanking()
              ? SegmentRanks.appendRanks(segments, rows, Lists.union(numbering, calls))
              : evaluateFrames(segments, rows, numbering, calls, reaches);
      numbering = List.of();
    }
    return rows;
  }

  /** Saves a sort: aggregates that need only state can skip the rows that are copied for others. */
  private static void mergeGroups(
      List<List<WindowCall>> groups, Map<WindowCall, WindowReach> reaches) {
    List<WindowCall> skippingCalls =
        groups.stream()
            .filter(calls ->
                calls.stream()
                    .allMatch(call ->
                        Objects.requireNonNull(reaches.get(call)).needsOnlyState()
                            && call.filter() == null
                            && !WindowReach.canOverflow(call)))
            .findFirst()
            .orElse(List.of());
    for (List<WindowCall> calls : groups) {
      WindowReach reach = combineReaches(calls, reaches);
      if (!skippingCalls.isEmpty() && reach.needsCopies() && !reach.needsState()) {
        calls.addAll(skippingCalls);
        groups.remove(skippingCalls);
        return;
      }
    }
  }

  private static WindowReach combineReaches(
      List<WindowCall> calls, Map<WindowCall, WindowReach> reaches) {
    return calls.stream().map(reaches::get).reduce(WindowReach::extendTo).orElseThrow();
  }

  private static PlanNode evaluateFrames(
      WindowSegments segments,
      PlanNode input,
      List<WindowCall> numbering,
      List<WindowCall> calls,
      Map<WindowCall, WindowReach> reaches) {
    WindowReach reach = combineReaches(calls, reaches);
    Column isOwn = segments.createColumn(Type.BOOLEAN);
    PlanNode rows =
        reach.needsCopies() ? SegmentOverlap.addCopies(segments, input, reach, isOwn) : input;
    List<WindowCall> mergingCalls =
        Lists.filter(calls, call -> Objects.requireNonNull(reaches.get(call)).needsState());
    List<WindowCall> localCalls =
        new ArrayList<>(
            Lists.union(numbering, Lists.filter(calls, call -> !mergingCalls.contains(call))));
    if (!mergingCalls.isEmpty()) {
      boolean skipsCopies = mergingCalls.size() < calls.size();
      SegmentStates.Result states =
          SegmentStates.appendStates(
              segments,
              rows,
              mergingCalls,
              combineReaches(mergingCalls, reaches),
              skipsCopies ? isOwn : null);
      rows = states.rows();
      localCalls.addAll(states.calls());
    }
    Window window = segments.evaluateCalls(rows, List.copyOf(localCalls));
    return PlanNodes.selectColumns(
        reach.needsCopies() ? new Filter(window, isOwn) : window,
        Lists.union(input.outputs(), Lists.map(localCalls, WindowCall::output)));
  }
}
