package dev.waybill.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.record.RunStatement;
import dev.waybill.sql.bucket.LayoutSelection;
import dev.waybill.sql.bucket.LayoutSelector;
import dev.waybill.sql.bucket.PassPlanner;
import dev.waybill.sql.bucket.QueryDemands;
import dev.waybill.sql.cost.ClusterShape;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plans all queries of the night at full size. */
class NightPlanningTest {
  /** What a run leaves of the disks for the layouts of a pass. */
  private static final double LAYOUT_SHARE = 0.6;

  private static List<RunStatement> statements;

  @BeforeAll
  static void generateStatements(@TempDir Path directory) throws Exception {
    statements = SyntheticLake.generateStatements(directory);
  }

  @ParameterizedTest
  @EnumSource
  void fitsEachPassOnTheDisksAndAllItsQueriesInTheCoordinator(FullSizeNight night) {
    SyntheticLake lake = night.createLake();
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
    List<QueryDemands> queries =
        statements.parallelStream()
            .map(statement ->
                QueryDemands.analyzePlan(
                    planner.planStages(statement.getSql(), shape, List.of()),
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
            .mapToLong(plan -> plan.estimateMetadataBytes(shape.slotCount()))
            .sum();
    assertThat(metadataBytes).isPositive().isLessThan(night.maxMetadataBytes);
  }
}
