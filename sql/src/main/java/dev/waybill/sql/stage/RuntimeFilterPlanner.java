package dev.waybill.sql.stage;

import dev.waybill.common.type.Type;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.SpecialForm;
import dev.waybill.plan.expression.SpecialForm.Form;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Project;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.Stage;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.cost.JoinEstimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ColumnPruner;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanNodes;
import dev.waybill.sql.rewrite.PlanningBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Filters scans by the keys that the other side of a join has written. The filters with the largest
 * gain are placed first, because a filter makes its target wait for its source, and so excludes
 * those in the opposite direction.
 *
 * <p>If both sides are partitioned in one stage, the keys of each slice filter the rows that an
 * aggregate or a window of the other side would process. No worker then needs all keys.
 */
final class RuntimeFilterPlanner {
  static final double MAX_PASS_FRACTION = 0.6;

  /** A filter per slice reads its source twice, and saves no shuffle. */
  private static final double MAX_SLICE_PASS_FRACTION = 0.4;

  /** Below this gain in nanoseconds, waiting for the source costs more than the filter saves. */
  private static final double MIN_GAIN = 200_000;

  /**
   * How often a table is sorted by a key, so that a filter skips row groups before any other runs.
   */
  private static final double CLUSTERING_PROBABILITY = 0.1;

  private final StageGraph graph;
  private final Estimator estimator;
  private final CostModel costModel;
  private final ColumnAllocator allocator;

  /** {@code sourceFactory} includes the filters that its rows have received so far. */
  private record Candidate(
      Supplier<PlanNode> sourceFactory, KeyTracer.Target target, boolean isPerSlice) {
    PlanNode createSource() {
      return sourceFactory.get();
    }
  }

  private record RankedCandidate(Candidate candidate, double gain) {}

  RuntimeFilterPlanner(
      StageGraph graph, Estimator estimator, CostModel costModel, ColumnAllocator allocator) {
    this.graph = graph;
    this.estimator = estimator;
    this.costModel = costModel;
    this.allocator = allocator;
  }

  void addFilters() {
    List<Candidate> candidates = findCandidates();
    // A filter makes its stage a more selective source, which can justify more filters.
    boolean hasAddedFilter = true;
    while (hasAddedFilter) {
      hasAddedFilter = addBeneficialFilters(candidates);
    }
  }

  /** Removes the beneficial filters from {@code candidates}, and returns whether it added any. */
  private boolean addBeneficialFilters(List<Candidate> candidates) {
    Queue<RankedCandidate> queue =
        new PriorityQueue<>(Comparator.comparingDouble(RankedCandidate::gain).reversed());
    candidates.forEach(
        candidate -> queue.add(new RankedCandidate(candidate, estimateGain(candidate))));
    candidates.clear();
    boolean hasAddedFilter = false;
    while (!queue.isEmpty()) {
      RankedCandidate ranked = queue.remove();
      Candidate candidate = ranked.candidate();
      double gain = ranked.gain() < MIN_GAIN ? 0 : estimateGain(candidate);
      if (gain < MIN_GAIN) {
        candidates.add(candidate);
      } else if (gain < ranked.gain()) {
        queue.add(new RankedCandidate(candidate, gain));
      } else if (!createsCycle(candidate)) {
        addFilter(candidate);
        hasAddedFilter = true;
      }
    }
    return hasAddedFilter;
  }

  private boolean createsCycle(Candidate candidate) {
    return candidate.createSource().findNodes(ShuffleRead.class).stream()
        .anyMatch(read -> graph.dependsOn(read.stageId(), candidate.target().stageId()));
  }

  private List<Candidate> findCandidates() {
    var tracer = new KeyTracer(graph);
    List<Candidate> candidates = new ArrayList<>();
    for (Stage stage : graph.listUnstartedStages()) {
      for (Join join : stage.findNodes(Join.class)) {
        for (Join.Key key : Lists.filter(join.keys(), key -> !key.isNullSafe())) {
          if (Joins.dropsUnmatchedLeft(join.type())) {
            addCandidates(
                tracer,
                stage,
                join.right(),
                key.right(),
                tracer.findTargets(stage.id(), join.left(), key.left()),
                candidates);
          }
          if (Joins.dropsUnmatchedRight(join.type())) {
            addCandidates(
                tracer,
                stage,
                join.left(),
                key.left(),
                tracer.findTargets(stage.id(), join.right(), key.right()),
                candidates);
          }
        }
      }
    }
    return candidates;
  }

  private void addCandidates(
      KeyTracer tracer,
      Stage stage,
      PlanNode input,
      Column key,
      List<KeyTracer.Target> targets,
      List<Candidate> candidates) {
    List<PlanNode> sources = tracer.findSources(input, key);
    for (KeyTracer.Target target : targets) {
      Type type = target.column().type();
      // A join rejects rows as fast as a filter of the same slice does.
      if (target.groupingCount() > 0
          && !target.precedesShuffle()
          && canFilterSlices(stage, target)) {
        for (KeyTracer.Target source : tracer.findSliceSources(stage.id(), input, key)) {
          candidates.add(
              new Candidate(
                  () -> convertSource(copySliceSource(source), type),
                  target,
                  /* isPerSlice= */ true));
        }
      }
      boolean savesWork =
          switch (getOperator(target)) {
            case Scan _ -> true;
            case ShuffleRead read when read.mode() == ShuffleRead.Mode.BROADCAST -> false;
            default -> target.precedesShuffle();
          };
      if (savesWork) {
        sources.forEach(source -> {
          PlanNode converted = convertSource(source, type);
          candidates.add(new Candidate(() -> converted, target, /* isPerSlice= */ false));
        });
      }
    }
  }

  /** A broadcast subplan has no slices, and a split partition is only a part of a slice. */
  private boolean canFilterSlices(Stage stage, KeyTracer.Target target) {
    return SkewSplitMarker.findSplittableReads(stage.root()).isEmpty()
        && ShuffleReads.readsSlices(getOperator(target));
  }

  /** Returns the key of {@code source}, after those filters that cost little and cannot fail. */
  private PlanNode copySliceSource(KeyTracer.Target source) {
    PlanNode rows = findFilteredLeaf(source);
    while (PlanFailures.canTreeFail(rows)
        || rows.findNodes(RuntimeFilter.class).stream()
            .anyMatch(filter -> ShuffleReads.readsSlices(filter.source()))) {
      rows = rows.inputs().getFirst();
    }
    List<Column> key = List.of(source.column());
    List<Column> bucketKeys =
        getOperator(source) instanceof Scan scan && scan.buckets() != null
            ? Lists.map(scan.buckets().layout().getKeys(), scan::getOutput)
            : List.of();
    return allocator.copyPlan(
        PlanNodes.selectColumns(
            ColumnPruner.pruneColumns(rows, Lists.union(key, bucketKeys)), key));
  }

  private PlanNode convertSource(PlanNode source, Type type) {
    Column column = source.outputs().getFirst();
    return column.type().equals(type)
        ? source
        : new Project(
            source,
            List.of(new SpecialForm(Form.TRY_CAST, List.of(column), type)),
            List.of(allocator.createColumn(type)));
  }

  private double estimateGain(Candidate candidate) {
    KeyTracer.Target target = candidate.target();
    PlanNode filtered = findFilteredLeaf(target);
    Estimate input = estimator.estimateNode(filtered);
    PlanNode sourceNode = candidate.createSource();
    Estimate source = estimator.estimateNode(sourceNode);
    ColumnEstimate sourceKey = source.getColumn(sourceNode.outputs().getFirst());
    double passFraction =
        JoinEstimator.estimateCoverage(input.getColumn(target.column()), sourceKey);
    boolean isFirstOnColumn =
        filtered.findNodes(RuntimeFilter.class).stream()
            .noneMatch(filter -> filter.key().equals(target.column()));
    if (isFirstOnColumn) {
      // Containment is too pessimistic if the source's domain is much larger, as a calendar's is.
      passFraction =
          Math.min(passFraction, Math.sqrt(sourceKey.distinctCount() / sourceKey.domainSize()));
    }
    if (passFraction > (candidate.isPerSlice() ? MAX_SLICE_PASS_FRACTION : MAX_PASS_FRACTION)) {
      return 0;
    }
    double droppedRowCount = input.rowCount() * (1 - passFraction);
    double savedCost =
        CostModel.getProbeCost(droppedRowCount, input.getRowWidth())
            + target.groupingCount()
                * CostModel.getAggregationCost(droppedRowCount, input.getRowWidth(), 1);
    if (candidate.isPerSlice()) {
      return savedCost
          - getReadCost(sourceNode)
          - CostModel.getSliceFilterCost(source.rowCount(), input.rowCount());
    }
    if (target.precedesShuffle()) {
      savedCost += costModel.getExchangeCost(droppedRowCount, input.getRowWidth());
    }
    if (isFirstOnColumn && getOperator(target) instanceof Scan scan && sourceKey.hasRange()) {
      double prunedRowCount =
          CLUSTERING_PROBABILITY * estimator.estimateRowCount(scan) * (1 - passFraction);
      savedCost += CostModel.getCopyCost(prunedRowCount, Long.BYTES);
    }
    return savedCost
        - costModel.getRuntimeFilterCost(
            source.rowCount(),
            sourceNode.findNodes(ShuffleRead.class).stream()
                .mapToDouble(this::getWrittenWidth)
                .max()
                .orElse(0),
            input.rowCount());
  }

  /** A reader fetches all columns of a shuffle, even if it decodes one. */
  private double getWrittenWidth(ShuffleRead read) {
    return estimator.estimateNode(graph.getStage(read.stageId()).root()).getRowWidth();
  }

  /** Returns the cost of reading the buckets or the partitions of {@code source} once more. */
  private double getReadCost(PlanNode source) {
    if (source instanceof ShuffleRead read) {
      return costModel.getExchangeCost(estimator.estimateRowCount(read), getWrittenWidth(read));
    }
    if (source.inputs().isEmpty() || source instanceof Filter(Scan _, _)) {
      Estimate scanned = estimator.estimateNode(source);
      return CostModel.getCachedScanCost(scanned.maxRowCount(), scanned.getRowWidth());
    }
    return getReadCost(source.inputs().getFirst());
  }

  private PlanNode getOperator(KeyTracer.Target target) {
    return KeyTracer.listOperators(graph.getStage(target.stageId()).root())
        .get(target.operatorIndex());
  }

  /** Returns the operator of {@code target} together with the filters directly above it. */
  @SuppressWarnings("ReferenceEquality") // A stage can contain equal reads.
  private PlanNode findFilteredLeaf(KeyTracer.Target target) {
    PlanNode operator = getOperator(target);
    for (PlanNode node : graph.getStage(target.stageId()).findNodes(PlanNode.class)) {
      PlanningBudget.chargeSteps(1);
      PlanNode leaf = node;
      while (leaf != operator && (leaf instanceof Filter || leaf instanceof RuntimeFilter)) {
        leaf = leaf.inputs().getFirst();
      }
      if (leaf == operator) {
        return node;
      }
    }
    throw new IllegalStateException("Stage " + target.stageId() + " does not contain " + operator);
  }

  private void addFilter(Candidate candidate) {
    PlanNode filtered = findFilteredLeaf(candidate.target());
    Stage stage = graph.getStage(candidate.target().stageId());
    var filter = new RuntimeFilter(filtered, candidate.target().column(), candidate.createSource());
    graph.replaceStage(stage.withRoot(PlanNodes.replaceNode(stage.root(), filtered, filter)));
    estimator.invalidateStages();
  }
}
