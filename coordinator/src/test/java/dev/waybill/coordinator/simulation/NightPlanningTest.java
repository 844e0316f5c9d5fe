package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.plan.PlanPrinter;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.BucketSource;
import dev.waybill.plan.node.PlanStageId;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.node.ShuffleRead;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.Stage;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.bucket.LayoutSelection;
import dev.waybill.sql.bucket.LayoutSelector;
import dev.waybill.sql.bucket.PassPlanner;
import dev.waybill.sql.bucket.QueryDemands;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.cost.CostModel;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.Estimator;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plans all queries of the night at full size. */
class NightPlanningTest {
  /** What a run leaves of the disks for the layouts of a pass. */
  private static final double LAYOUT_SHARE = 0.6;

  /** In memory, which is about four times the encoded size. */
  private static final double MAX_TASK_INPUT_BYTES = 10e9;

  /**
   * A partial aggregate reduces such a group to one row per table, as its operator's test shows.
   */
  private static final double MIN_ABSORBED_FRACTION = 0.01;

  /** The share of the events that the generator gives to one device. */
  private static final double TOP_DEVICE_FRACTION = 0.006;

  private static List<RunStatement> statements;

  @BeforeAll
  static void generateStatements(@TempDir Path directory) throws Exception {
    statements = SyntheticLake.generateStatements(directory);
  }

  @ParameterizedTest
  @EnumSource
  void fitsEachPassOnTheDisksAllItsQueriesInTheCoordinatorAndEachInputInATask(FullSizeNight night) {
    SyntheticLake lake = night.createLake(TOP_DEVICE_FRACTION);
    double diskBytes = FullSizeNight.DISK_FACTOR * (double) lake.getSizeBytes();
    int workerCount = FullSizeNight.WORKER_COUNT;
    var shape =
        new ClusterShape(
            workerCount,
            workerCount * night.slotsPerWorker,
            NightWorker.MEMORY_BYTES_PER_SLOT * night.slotsPerWorker,
            (long) diskBytes,
            workerCount);
    var planner = new NightPlanner(lake, diskBytes, 0);
    List<QueryPlan> plainPlans =
        statements.parallelStream()
            .map(statement -> planner.planStages(statement.getSql(), shape, List.of()))
            .toList();
    List<QueryDemands> queries =
        plainPlans.parallelStream()
            .map(plan ->
                QueryDemands.analyzePlan(
                    plan,
                    name -> lake.findTable(name).orElseThrow(),
                    QuerySettings.DEFAULTS,
                    shape))
            .toList();

    LayoutSelection layouts =
        LayoutSelector.selectLayouts(
            LayoutSelection.EMPTY,
            queries.stream().flatMap(query -> query.demands().stream()).toList(),
            List.of(),
            QuerySettings.DEFAULTS,
            shape);
    List<LayoutSelection> passes =
        PassPlanner.planPasses(layouts, queries, LAYOUT_SHARE * diskBytes);

    assertThat(passes).allMatch(pass -> pass.sumBucketBytes() <= LAYOUT_SHARE * diskBytes);
    double saving =
        queries.stream()
            .mapToDouble(query ->
                passes.stream().mapToDouble(pass -> pass.sumSavings(query)).max().orElse(0))
            .sum();
    assertThat(saving).isGreaterThan(0.8 * queries.stream().mapToDouble(layouts::sumSavings).sum());
    // With larger disks, all of these queries are in one pass.
    long metadataBytes =
        IntStream.range(0, queries.size())
            .parallel()
            .filter(index -> layouts.sumSavings(queries.get(index)) > 0)
            .mapToObj(index ->
                planner.createPlan(statements.get(index).getSql(), shape, layouts.listOffers()))
            .mapToLong(plan -> {
              assertBoundedTaskInputs(plan.queryPlan(), shape);
              return plan.estimateMetadataBytes(shape.slotCount());
            })
            .sum();
    assertThat(metadataBytes).isPositive().isLessThan(night.maxMetadataBytes);
    plainPlans.forEach(plan -> assertBoundedTaskInputs(plan, shape));
  }

  /**
   * Assumes that the largest partitions of all shuffles and buckets of a stage meet in one task.
   */
  private static void assertBoundedTaskInputs(QueryPlan plan, ClusterShape shape) {
    Map<PlanStageId, Stage> stages = Maps.uniqueIndex(plan.stages(), Stage::id);
    var estimator =
        new Estimator(
            plan.tables(), new CostModel(QuerySettings.DEFAULTS, shape), stages, Map.of());
    for (Stage stage : plan.stages()) {
      double inputBytes = 0;
      for (ShuffleRead read : stage.findNodes(ShuffleRead.class)) {
        Stage source = Objects.requireNonNull(stages.get(read.stageId()));
        inputBytes +=
            estimator.estimateNode(read).getByteCount()
                * estimateTaskFraction(read, source, estimator.estimateNode(source.root()));
      }
      for (Scan scan : stage.findNodes(Scan.class)) {
        if (scan.buckets() != null) {
          inputBytes += estimateBucketBytes(scan, scan.buckets(), estimator.estimateNode(scan));
        }
      }
      assertThat(inputBytes)
          .as(() -> "Stage %s of%n%s".formatted(stage.id(), PlanPrinter.formatPlan(plan)))
          .isLessThan(MAX_TASK_INPUT_BYTES);
    }
  }

  /** Returns the size of the bucket with the most frequent key, before the scan's filters. */
  private static double estimateBucketBytes(Scan scan, BucketSource source, Estimate table) {
    double keyFraction =
        source.layout().getKeys().stream()
            .map(key -> table.getColumn(scan.getOutput(key)))
            .mapToDouble(key ->
                source.layout().dropsNullKeys()
                    ? key.topValueFraction()
                    : key.getLargestGroupFraction())
            .min()
            .orElseThrow();
    return (double) FileGroup.sumRowCounts(source.groups())
        * table.getRowWidth()
        * (keyFraction + 1.0 / source.layout().bucketCount());
  }

  /** Returns the largest fraction of {@code rows}, the output of {@code source}, in one task. */
  private static double estimateTaskFraction(ShuffleRead read, Stage source, Estimate rows) {
    if (read.mode() == ShuffleRead.Mode.BROADCAST) {
      return 1;
    }
    if (!(source.output() instanceof StageOutput.Hash(var keys, int partitionCount))) {
      return 1.0 / ((StageOutput.Indexed) source.output()).partitionCount();
    }
    double groupFraction = rows.getLargestGroupFraction(keys, /* assumesSkew= */ false);
    boolean isAbsorbed =
        source.root() instanceof Aggregate partial
            && keys.containsAll(partial.keys())
            && groupFraction >= MIN_ABSORBED_FRACTION;
    return Math.max(
        1.0 / partitionCount,
        isAbsorbed || read.mode() == ShuffleRead.Mode.SPLITTABLE ? 0 : groupFraction);
  }
}
