package dev.waybill.sql;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.frontend.AnalyzedStatement;
import java.util.Map;
import java.util.Set;

/** Optimizes analyzed queries and divides them into stages. Thread-safe. */
public final class QueryPlanner {
  private QueryPlanner() {}

  /** Plans {@code query}. May read table samples, so it can block. */
  public static QueryPlan planQuery(
      AnalyzedStatement.Query query, QuerySettings settings, ClusterShape shape) {
    throw new UnsupportedOperationException("Not implemented yet");
  }

  /** Plans the unstarted part of {@code plan} again. */
  public static QueryPlan replan(
      QueryPlan plan,
      Set<Integer> startedStageIds,
      Map<Integer, StageStatistics> sealedStages,
      QuerySettings settings,
      ClusterShape shape) {
    return plan;
  }
}
