package dev.waybill.sql.stage;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.plan.estimate.TableEstimate;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.rewrite.ColumnAllocator;
import dev.waybill.sql.rewrite.Lists;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Divides a logical plan into stages, initially and again when true sizes are known. */
public final class StagePlanner {
  private final List<TableEstimate> tables;
  private final QuerySettings settings;
  private final CostModel costModel;

  public StagePlanner(List<TableEstimate> tables, QuerySettings settings, CostModel costModel) {
    this.tables = tables;
    this.settings = settings;
    this.costModel = costModel;
  }

  public QueryPlan planStages(PlanNode root, List<Field> fields) {
    return createPlan(
        root, new StageOutput.Result(fields), choosePartitionCount(root), List.of(), Map.of());
  }

  /** Returns a plan with the same started stages as {@code plan}, whose result has not started. */
  public QueryPlan replanStages(
      QueryPlan plan, Set<Integer> startedStageIds, Map<Integer, StageStatistics> sealedStages) {
    return createPlan(
        StageInliner.inlineStages(plan, startedStageIds),
        plan.stages().getLast().output(),
        plan.partitionCount(),
        Lists.filter(plan.stages(), stage -> startedStageIds.contains(stage.id())),
        sealedStages);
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
    double largestByteCount =
        root.findNodes(PlanNode.class).stream()
            .mapToDouble(node -> estimator.estimateNode(node).getByteCount())
            .max()
            .orElseThrow();
    return costModel.choosePartitionCount(largestByteCount);
  }

  private QueryPlan createPlan(
      PlanNode root,
      StageOutput result,
      int partitionCount,
      List<Stage> startedStages,
      Map<Integer, StageStatistics> sealedStages) {
    var graph = new StageGraph(startedStages, settings.get(QuerySettings.STAGE_REUSE));
    var estimator = new Estimator(tables, costModel, graph.getStages(), sealedStages);
    var allocator = new ColumnAllocator(root);
    int singleTaskRowCount = settings.get(QuerySettings.SINGLE_TASK_ROWS);
    var exchanges = new Exchanges(graph, estimator, partitionCount, singleTaskRowCount);
    int resultStageId =
        graph.addStage(
            new FragmentPlanner(exchanges, estimator, costModel, allocator, settings)
                .planRoot(root),
            result);
    if (settings.get(QuerySettings.RUNTIME_FILTERS)) {
      new RuntimeFilterPlanner(graph, estimator, costModel, allocator).addFilters();
    }
    if (settings.get(QuerySettings.REPLANNING)) {
      new ReplanMarker(graph, estimator, costModel, singleTaskRowCount).markStages();
    }
    if (settings.get(QuerySettings.SKEW_SPLITTING)) {
      SkewSplitMarker.markSplittableReads(graph);
    }
    return new QueryPlan(graph.listInDependencyOrder(resultStageId), tables, partitionCount);
  }
}
