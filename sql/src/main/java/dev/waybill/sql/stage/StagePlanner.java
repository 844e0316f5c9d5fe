package dev.waybill.sql.stage;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.estimate.TableEstimate;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.Filter;
import dev.waybill.plan.node.Join;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.RangeIndex;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.node.Window;
import dev.waybill.plan.node.With;
import dev.waybill.plan.stage.LogicalPlan;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.bucket.BucketCosts;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.ColumnRenamer;
import dev.waybill.sql.rewrite.Joins;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.sql.rewrite.PlanValidator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides a logical plan into stages, initially and again when true sizes are known. */
public final class StagePlanner {
  private final List<TableEstimate> tables;
  private final QuerySettings settings;
  private final CostModel costModel;

  /** The logical plan to distribute, whose shuffle reads refer to {@code startedStages}. */
  private record Request(
      PlanNode root,
      StageOutput result,
      int partitionCount,
      List<Stage> startedStages,
      Set<PlanStageId> releasedStageIds,
      Map<PlanStageId, StageStatistics> sealedStages) {
    /** No stage reads the output of {@code checkStages}. */
    Request(PlanNode root, StageOutput result, int partitionCount, List<Stage> checkStages) {
      this(
          root,
          result,
          partitionCount,
          checkStages,
          Set.copyOf(Lists.map(checkStages, Stage::id)),
          Map.of());
    }
  }

  /** A plan and its cost in the units of {@link CostModel}. */
  public record PricedPlan(QueryPlan plan, double cost) {}

  private record Candidate(
      QueryPlan plan, Estimator estimator, double cost, boolean sharesLargeStage) {}

  public StagePlanner(List<TableEstimate> tables, QuerySettings settings, CostModel costModel) {
    this.tables = tables;
    this.settings = settings;
    this.costModel = costModel;
  }

  /** Every stage of {@code root} awaits those of {@code check}, in all revisions. */
  public PricedPlan planStages(
      PlanNode root,
      @Nullable PlanNode check,
      StageOutput.Result result,
      BucketAssigner buckets,
      BucketCosts costs) {
    List<PlanNode> checks = Stream.ofNullable(check).toList();
    // Substitutions identify nodes by identity, so no instance may occur twice.
    PlanNode tree =
        ColumnRenamer.renameColumns(
            new With(checks, Lists.map(checks, _ -> List.of()), root), UnaryOperator.identity());
    int partitionCount = choosePartitionCount(root);
    Function<PlanNode, Candidate> planner =
        plan -> planWithChecks((With) plan, result, alignWithBuckets(partitionCount, plan));
    Candidate best =
        planner.apply(
            buckets.assignBuckets(tree, plan -> sumStageCosts(planner.apply(plan), costs)));
    return new PricedPlan(best.plan(), sumStageCosts(best, costs));
  }

  /** The stages of the check, the only definition of {@code tree}, are fixed like started ones. */
  private Candidate planWithChecks(With tree, StageOutput.Result result, int partitionCount) {
    List<Stage> checkStages =
        tree.definitions().stream()
            .map(check ->
                new Request(check, new StageOutput.Hash(List.of(), 1), partitionCount, List.of()))
            .flatMap(request -> choosePlan(request).plan().stages().stream())
            .toList();
    return choosePlan(new Request(tree.body(), result, partitionCount, checkStages));
  }

  /** Returns the nearest count for which each partition consists of slices of one bucket. */
  private static int alignWithBuckets(int partitionCount, PlanNode root) {
    int alignedCount = partitionCount;
    for (BucketSource source : Scan.findBucketSources(root)) {
      BucketLayout layout = source.layout();
      alignedCount =
          layout.bucketCount()
              * Math.clamp(
                  Integer.highestOneBit(alignedCount / layout.bucketCount()),
                  1,
                  layout.sliceCount());
    }
    return alignedCount;
  }

  private double sumStageCosts(Candidate candidate, BucketCosts costs) {
    List<Stage> stages = candidate.plan().stages();
    Map<PlanStageId, Stage> stagesById = Lists.zipToMap(Lists.map(stages, Stage::id), stages);
    return stages.stream()
        .mapToDouble(stage ->
            preventsSkewSplit(stage, stagesById, candidate.estimator())
                ? Double.POSITIVE_INFINITY
                : costs.estimateStageCost(stage, stagesById, candidate.estimator()))
        .sum();
  }

  /**
   * Returns whether the buckets of {@code stage} keep an oversized key of a shuffle in one task.
   */
  private boolean preventsSkewSplit(
      Stage stage, Map<PlanStageId, Stage> stages, Estimator estimator) {
    return !Scan.findBucketSources(stage.root()).isEmpty()
        && ShuffleRead.findPartitionedReads(stage.root()).stream()
            .map(read -> Objects.requireNonNull(stages.get(read.stageId())))
            .anyMatch(source ->
                source.output() instanceof StageOutput.Hash hash
                    && costModel.hasOversizedGroup(
                        estimator.estimateNode(source.root()), hash.keys()));
  }

  /** Returns a plan with the same started stages as {@code plan}, whose result has not started. */
  public QueryPlan replanStages(
      QueryPlan plan,
      Set<PlanStageId> startedStageIds,
      Map<PlanStageId, StageStatistics> sealedStages) {
    Set<PlanStageId> fixedStageIds = findFixedStageIds(plan, startedStageIds);
    Set<PlanStageId> releasedStageIds = new HashSet<>(fixedStageIds);
    for (Stage stage : Lists.filter(plan.stages(), stage -> !fixedStageIds.contains(stage.id()))) {
      stage.findNodes(ShuffleRead.class).forEach(read -> releasedStageIds.remove(read.stageId()));
    }
    return choosePlan(
            new Request(
                StageSubstituter.substituteStages(
                    Objects.requireNonNull(plan.logicalPlan()), fixedStageIds),
                plan.stages().getLast().output(),
                plan.partitionCount(),
                Lists.filter(plan.stages(), stage -> fixedStageIds.contains(stage.id())),
                releasedStageIds,
                sealedStages))
        .plan();
  }

  /**
   * Returns the started stages, a check, those that an earlier revision substituted, and their
   * dependencies. A substituted stage no longer counts as started if a failover occurred before it
   * was sealed.
   */
  private static Set<PlanStageId> findFixedStageIds(
      QueryPlan plan, Set<PlanStageId> startedStageIds) {
    Set<PlanStageId> stageIds = new HashSet<>(startedStageIds);
    Objects.requireNonNull(plan.logicalPlan())
        .root()
        .findNodes(ShuffleRead.class)
        .forEach(read -> stageIds.add(read.stageId()));
    for (Stage stage : plan.stages().reversed()) {
      if (stage.findCheckId() != null) {
        stageIds.add(stage.id());
      }
      if (stageIds.contains(stage.id())) {
        stageIds.addAll(stage.getDependencyIds());
      }
    }
    return stageIds;
  }

  /**
   * All shuffles of a query have one partition count, so any two can be joined after replanning. It
   * is sized for the largest input of a hash table or a sort; the scheduler coalesces the others.
   */
  private int choosePartitionCount(PlanNode root) {
    int forcedCount = settings.get(QuerySettings.SHUFFLE_PARTITIONS);
    if (forcedCount > 0) {
      return forcedCount;
    }
    var estimator = new Estimator(tables, costModel);
    int count = costModel.choosePartitionCount(findLargestByteCount(root, estimator));
    for (Window window : root.findNodes(Window.class)) {
      double byteCount = estimator.estimateNode(window.input()).getByteCount();
      count = Math.max(count, costModel.chooseWindowPartitionCount(byteCount));
    }
    for (Join join : root.findNodes(Join.class)) {
      if (!join.keys().isEmpty() && Joins.hasInequality(join)) {
        count =
            Math.max(
                count,
                costModel.chooseInequalityPartitionCount(
                    estimator.estimateNode(join.left()), estimator.estimateNode(join.right())));
      }
    }
    for (RangeIndex range : root.findNodes(RangeIndex.class)) {
      double byteCount = estimator.estimateNode(range).getByteCount();
      count =
          Math.max(
              count,
              Math.min(range.rangeCount(), costModel.chooseSegmentPartitionCount(byteCount)));
    }
    return count;
  }

  private static double findLargestByteCount(PlanNode node, Estimator estimator) {
    Estimate estimate = estimator.estimateNode(node);
    if (node instanceof Filter filter && filter.input() instanceof Scan) {
      return estimate.maxRowCount() * estimate.getRowWidth();
    }
    return node.inputs().stream()
        .mapToDouble(input -> findLargestByteCount(input, estimator))
        .reduce(estimate.getByteCount(), Math::max);
  }

  /**
   * A stage with several readers cannot apply the runtime filters of one of them. A plan that
   * shares a large stage therefore competes with one that shares only small stages.
   */
  private Candidate choosePlan(Request request) {
    PlanValidator.validatePlan(request.root(), "The input of the stage planner");
    Candidate shared =
        createCandidate(
            request, settings.get(QuerySettings.STAGE_REUSE) ? Double.POSITIVE_INFINITY : 0);
    if (!shared.sharesLargeStage()) {
      return shared;
    }
    Candidate separate = createCandidate(request, CostModel.SINGLE_TASK_ROW_COUNT);
    return separate.cost() < shared.cost() ? separate : shared;
  }

  private Candidate createCandidate(Request request, double maxSharedRowCount) {
    var graph = new StageGraph(request.startedStages(), request.releasedStageIds());
    var estimator = new Estimator(tables, costModel, graph.getStages(), request.sealedStages());
    var allocator = new ColumnAllocator(request.root());
    request.startedStages().forEach(stage -> allocator.reserveColumns(stage.root()));
    int singleTaskRowCount = settings.get(QuerySettings.SINGLE_TASK_ROWS);
    var exchanges =
        new Exchanges(
            graph,
            estimator,
            costModel,
            allocator,
            request.partitionCount(),
            singleTaskRowCount,
            maxSharedRowCount);
    var fragments = new FragmentPlanner(exchanges, estimator, costModel, allocator, settings);
    Pipeline resultPipeline =
        request.result() instanceof StageOutput.Result result
            ? fragments.planRoot(request.root(), result.table())
            : fragments.planCheck(request.root());
    PlanStageId resultStageId = graph.addStage(resultPipeline, request.result());
    boolean sharesLargeStage =
        graph.findSharedStageIds().stream()
            .anyMatch(stageId ->
                !graph.isStarted(stageId)
                    && estimator.estimateRowCount(graph.getStage(stageId).root())
                        > CostModel.SINGLE_TASK_ROW_COUNT);
    if (settings.get(QuerySettings.RUNTIME_FILTERS)) {
      new RuntimeFilterPlanner(graph, estimator, costModel, allocator).addFilters();
    }
    double cost =
        graph.listUnstartedStages().stream()
            .mapToDouble(stage -> estimateCost(stage, estimator))
            .sum();
    if (settings.get(QuerySettings.REPLANNING) && request.result() instanceof StageOutput.Result) {
      new ReplanMarker(graph, estimator, costModel, singleTaskRowCount).markStages();
    }

    if (settings.get(QuerySettings.SKEW_SPLITTING)) {
      SkewSplitMarker.markSplittableReads(graph, estimator);
    }
    for (Stage check :
        Lists.filter(request.startedStages(), stage -> stage.findCheckId() != null)) {
      graph
          .listUnstartedStages()
          .forEach(stage -> graph.replaceStage(stage.withAwaitedStage(check.id())));
    }
    List<Stage> stages = graph.listInDependencyOrder(resultStageId);
    StageValidator.validateStages(graph);
    LogicalPlan logicalPlan =
        stages.stream().anyMatch(Stage::triggersReplan)
            ? exchanges.createLogicalPlan(request.root())
            : null;
    return new Candidate(
        new QueryPlan(stages, tables, request.partitionCount(), logicalPlan),
        estimator,
        cost,
        sharesLargeStage);
  }

  /** Prices the rows that each operator of {@code stage} produces, and their shuffle. */
  private static double estimateCost(Stage stage, Estimator estimator) {
    Estimate output = estimator.estimateNode(stage.root());
    return CostModel.getShuffleCost(output.rowCount(), output.getRowWidth())
        + stage.findNodes(PlanNode.class).stream()
            .map(estimator::estimateNode)
            .mapToDouble(
                estimate -> CostModel.getProbeCost(estimate.rowCount(), estimate.getRowWidth()))
            .sum();
  }
}
