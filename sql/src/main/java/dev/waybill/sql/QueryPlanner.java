package dev.waybill.sql;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.bucket.BucketCosts;
import dev.waybill.sql.bucket.BucketOffer;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.optimizer.FunctionalDependency;
import dev.waybill.sql.optimizer.LogicalOptimizer;
import dev.waybill.sql.rewrite.PlanningBudget;
import dev.waybill.sql.rewrite.PythonCalls;
import dev.waybill.sql.stage.BucketAssigner;
import dev.waybill.sql.stage.StagePlanner;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Optimizes analyzed queries and divides them into stages. Thread-safe. */
public final class QueryPlanner {
  /** Bounds the planning time, because each assumed dependency plans the query again. */
  private static final int MAX_DEPENDENCY_COUNT = 2;

  /** A smaller gain does not justify the risk that the check fails, and the query starts again. */
  private static final double MAX_CHECKED_COST_RATIO = 0.9;

  private record Alternative(
      StagePlanner.PricedPlan stages, List<FunctionalDependency> candidates) {}

  private QueryPlanner() {}

  /** Plans {@code query}. May read table samples, so it can block. */
  public static QueryPlan planQuery(
      AnalyzedStatement.Query query, QuerySettings settings, ClusterShape shape) {
    return planQuery(query, new StageOutput.Result(query.fields()), settings, shape, List.of());
  }

  /** Plans {@code query} with those of {@code offers} that make it cheaper. */
  public static QueryPlan planQuery(
      AnalyzedStatement.Query query,
      StageOutput.Result output,
      QuerySettings settings,
      ClusterShape shape,
      List<BucketOffer> offers) {
    var costModel = new CostModel(settings, shape);
    var buckets = new BucketAssigner(query.tables(), settings, shape, offers);
    var costs = new BucketCosts(settings, shape, offers.stream().allMatch(BucketOffer::isForPass));
    Function<@Nullable FunctionalDependency, Alternative> planner =
        dependency ->
            PlanningBudget.runWithBudget(() -> {
              LogicalOptimizer.OptimizedPlan optimized =
                  LogicalOptimizer.optimizePlan(
                      query.root(),
                      query.tables(),
                      settings,
                      costModel,
                      buckets::findOfferedKeys,
                      dependency);
              StagePlanner.PricedPlan stages =
                  new StagePlanner(optimized.tables(), settings, costModel)
                      .planStages(optimized.root(), optimized.check(), output, buckets, costs);
              var _ = PythonCalls.verifyNoCopies(stages.plan(), optimized.root());
              return new Alternative(stages, optimized.candidates());
            });
    Alternative plain = planner.apply(null);
    return plain.candidates().stream()
        .limit(MAX_DEPENDENCY_COUNT)
        .map(dependency -> planner.apply(dependency).stages())
        .filter(stages -> stages.cost() < MAX_CHECKED_COST_RATIO * plain.stages().cost())
        .min(Comparator.comparingDouble(StagePlanner.PricedPlan::cost))
        .orElse(plain.stages())
        .plan();
  }

  /**
   * Plans the unstarted part of {@code plan} again, using the true sizes in {@code sealedStages}.
   * Started stages are unchanged; the ids of the others may be reused or disappear. A pure
   * function.
   */
  public static QueryPlan replan(
      QueryPlan plan,
      Set<PlanStageId> startedStageIds,
      Map<PlanStageId, StageStatistics> sealedStages,
      QuerySettings settings,
      ClusterShape shape) {
    if (plan.logicalPlan() == null || startedStageIds.contains(plan.stages().getLast().id())) {
      return plan;
    }
    var planner = new StagePlanner(plan.tables(), settings, new CostModel(settings, shape));
    return PythonCalls.verifyNoCopies(
        PlanningBudget.runWithBudget(
            () -> planner.replanStages(plan, startedStageIds, sealedStages)),
        plan.logicalPlan().root());
  }
}
