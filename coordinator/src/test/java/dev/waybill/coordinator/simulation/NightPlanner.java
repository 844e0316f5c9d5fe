package dev.waybill.coordinator.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.access.Rights;
import dev.waybill.coordinator.planning.ExecutablePlan;
import dev.waybill.coordinator.planning.InputTable;
import dev.waybill.coordinator.planning.PlannedStage;
import dev.waybill.coordinator.planning.Planner;
import dev.waybill.coordinator.record.Submission;
import dev.waybill.coordinator.state.Catalog;
import dev.waybill.plan.PlanCodec;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.estimate.TableEstimate;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.plan.stage.StageStatistics;
import dev.waybill.sql.QueryPlanner;
import dev.waybill.sql.bucket.BucketCosts;
import dev.waybill.sql.bucket.BucketOffer;
import dev.waybill.sql.bucket.QueryDemands;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import dev.waybill.sql.frontend.AnalysisContext;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.frontend.SqlFrontend;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.SnapshotSet;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** The production planner on a {@link SyntheticLake}. It also invents each stage's true size. */
final class NightPlanner implements Planner {
  /** A true size is its estimate times a factor between this one and {@link #MAX_ERROR_FACTOR}. */
  private static final double MIN_ERROR_FACTOR = 0.1;

  private static final double MAX_ERROR_FACTOR = 30;
  private static final double WAVE_NANOS_PER_ROW = 60;
  private static final double BUCKET_BYTES_PER_VALUE = 2.5;

  /** The totals of all tasks of a stage. */
  record StageSize(double rowCount, double byteCount, double taskNanos) {}

  /** The name of each statement, as often as it was planned. */
  final Multiset<String> plannedNames = HashMultiset.create();

  QuerySettings settings = QuerySettings.DEFAULTS;

  private final SyntheticLake lake;
  private final double maxStageBytes;
  private final long seed;
  private final Map<ByteString, StageSize> sizesByStage = new HashMap<>();

  /** No stage is larger than {@code maxStageBytes}, so that each query fits alone. */
  NightPlanner(SyntheticLake lake, double maxStageBytes, long seed) {
    this.seed = seed;
    this.lake = lake;
    this.maxStageBytes = maxStageBytes;
  }

  static double computeRowBytes(BucketLayout layout) {
    return BUCKET_BYTES_PER_VALUE * layout.columns().size();
  }

  StageSize getSize(Stage stage) {
    return switch (stage.output()) {
      case StageOutput.Buckets(var target) ->
          new StageSize(
              target.estimateRowCount(),
              target.estimateRowCount() * computeRowBytes(target.layout()),
              target.estimateRowCount() * WAVE_NANOS_PER_ROW);
      case StageOutput.Cache target ->
          new StageSize(
              0,
              0,
              stage.getInputIds().isEmpty() ? 0 : target.estimateRowCount() * WAVE_NANOS_PER_ROW);
      default -> sizesByStage.get(ByteString.copyFrom(PlanCodec.encodeStage(stage)));
    };
  }

  @Override
  public SnapshotSet openSnapshotSet(Map<String, String> extraTables, Rights rights) {
    return new FileCatalog(List.of()).openSnapshotSet(extraTables);
  }

  @Override
  public ExecutablePlan planQuery(
      Submission submission,
      SnapshotSet snapshots,
      Catalog catalog,
      ClusterShape shape,
      List<BucketOffer> offers) {
    plannedNames.add(submission.getName());
    return inventSizes(createPlan(submission.getSql(), shape, offers), shape);
  }

  QueryPlan planStages(String sql, ClusterShape shape, List<BucketOffer> offers) {
    var query =
        (AnalyzedStatement.Query)
            SqlFrontend.analyzeStatement(sql, AnalysisContext.of(lake, Instant.EPOCH));
    return QueryPlanner.planQuery(
        query, new StageOutput.Result(query.fields()), QuerySettings.DEFAULTS, shape, offers);
  }

  ExecutablePlan createPlan(String sql, ClusterShape shape, List<BucketOffer> offers) {
    QueryPlan plan = planStages(sql, shape, offers);
    return ExecutablePlan.create(
        plan,
        Maps.toMap(Lists.map(plan.tables(), TableEstimate::tableName), lake.getTables()::get),
        settings,
        shape.slotCount());
  }

  @Override
  public QueryDemands findDemands(ExecutablePlan plan, ClusterShape shape) {
    return QueryDemands.analyzePlan(
        plan.queryPlan(), name -> lake.findTable(name).orElseThrow(), plan.settings(), shape);
  }

  @Override
  public InputTable restoreInput(ByteString content, String digest) {
    return lake.getTables().values().stream()
        .filter(table -> table.digest().equals(digest))
        .findAny()
        .orElseThrow();
  }

  /** The invented sizes say nothing about the rows, so they revise no plan. */
  @Override
  public ExecutablePlan replanQuery(
      ExecutablePlan plan,
      Set<PlanStageId> startedStageIds,
      Map<PlanStageId, StageStatistics> statistics,
      ClusterShape shape) {
    return plan;
  }

  private ExecutablePlan inventSizes(ExecutablePlan plan, ClusterShape shape) {
    Map<PlanStageId, Stage> stages = Maps.uniqueIndex(plan.queryPlan().stages(), Stage::id);
    var estimator =
        new Estimator(
            plan.queryPlan().tables(), new CostModel(plan.settings(), shape), stages, Map.of());
    var costs = new BucketCosts(plan.settings(), shape, /* isForPass= */ true);
    for (PlannedStage planned : plan.stages()) {
      Estimate estimate = estimator.estimateNode(planned.stage().root());
      double estimatedBytes = Math.max(1, estimate.getByteCount() / 4);
      double factor =
          Math.exp(
              new SplittableRandom(seed + planned.encodedStage().hashCode())
                  .nextDouble(Math.log(MIN_ERROR_FACTOR), Math.log(MAX_ERROR_FACTOR)));
      factor = Math.min(factor, maxStageBytes / estimatedBytes);
      sizesByStage.put(
          planned.encodedStage(),
          new StageSize(
              factor * estimate.rowCount(),
              factor * estimatedBytes,
              costs.estimateStageCost(planned.stage(), stages, estimator)));
    }
    return plan;
  }
}
