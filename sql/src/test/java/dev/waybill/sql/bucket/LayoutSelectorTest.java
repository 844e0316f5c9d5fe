package dev.waybill.sql.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.QueryPlanner;
import dev.waybill.sql.TestPlanner;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.storage.table.ColumnStatistics;
import dev.waybill.storage.table.DataFile;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which keys 20 queries share under the default settings. */
class LayoutSelectorTest {
  private static final int SLOTS_PER_WORKER = 8;
  private static final long FILE_ROW_COUNT = 100_000_000;

  @ParameterizedTest
  @CsvSource({
    "16, 0, 0, true",
    "16, 0.03, 0, true",
    "16, 0.05, 0, false",
    "16, 0, 0.03, true",
    "16, 0, 0.05, false",
    "16, 0, 0.5, false",
    "16, 0.5, 0, false",
    "400, 0.001, 0.001, true",
    "400, 0.001, 0.005, false",
    "400, 0.005, 0, false"
  })
  void sharesAKeyUnlessOneValueWouldDominateAPassOrExceedATask(
      int workerCount, double nullFraction, double hotFraction, boolean isShared) {
    ClusterShape shape = createShape(workerCount);
    List<BucketDemand> demands =
        createDemands(shape, createQuery(workerCount, nullFraction, hotFraction));

    LayoutSelection selection =
        LayoutSelector.selectLayouts(
            LayoutSelection.EMPTY, demands, List.of(), QuerySettings.DEFAULTS, shape);

    assertThat(selection.listOffers())
        .hasSize(isShared ? 1 : 0)
        .allMatch(offer -> offer.layout().bucketCount() >= 2 * shape.slotCount());
  }

  @Test
  void sharesALayoutOnlyBetweenSettingsThatReadEqualValues() {
    ClusterShape shape = createShape(16);
    List<BucketDemand> demands = createDemands(shape, createQuery(16, 0, 0));
    BucketLayout layout =
        LayoutSelector.selectLayouts(
                LayoutSelection.EMPTY, demands, List.of(), QuerySettings.DEFAULTS, shape)
            .listOffers()
            .getFirst()
            .layout();
    var timeoutSettings = new QuerySettings(Map.of("query.timeout", "1h"));
    var truncationSettings = new QuerySettings(Map.of("scan.truncate_nanoseconds", "true"));

    assertThat(LayoutSelector.isUsable(layout, timeoutSettings)).isTrue();
    assertThat(LayoutSelector.isUsable(layout, truncationSettings)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2048, 0, true", "20000, 0, false", "2048, 2048, true", "20000, 20000, false"})
  void adoptsACachedBucketCountUnlessItIsExcessive(
      int cachedCount, int forcedCount, boolean isAdopted) {
    ClusterShape shape = createShape(16);
    AnalyzedStatement.Query query = createQuery(16, 0, 0);
    List<BucketDemand> demands = createDemands(shape, query);
    BucketOffer created =
        LayoutSelector.selectLayouts(
                LayoutSelection.EMPTY,
                demands,
                List.of(),
                forcePartitions(cachedCount),
                createShape(256))
            .listOffers()
            .getFirst();
    List<BucketOffer> cached =
        List.of(
            new BucketOffer(
                created.layout(),
                created.shuffledGroups().stream().map(FileGroup::id).collect(Collectors.toSet()),
                List.of()));
    QuerySettings settings = forcePartitions(forcedCount);

    assertThat(LayoutSelector.selectCachedLayouts(demands, cached, settings, shape).listOffers())
        .hasSize(isAdopted ? 1 : 0);
    assertThat(
            LayoutSelector.selectLayouts(LayoutSelection.EMPTY, demands, cached, settings, shape)
                .listOffers())
        .extracting(offer -> offer.layout().bucketCount())
        .isEqualTo(isAdopted ? List.of(cachedCount) : forcedCount == 0 ? List.of(512) : List.of());
    assertThat(readsBuckets(query, settings, shape, List.of(cached.getFirst().withoutPass())))
        .isEqualTo(isAdopted);
    // A member of a pass has no selection after a failover.
    List<BucketOffer> passOffers =
        LayoutSelector.restrictPassOffers(cached, LayoutSelection.EMPTY, shape);
    assertThat(readsBuckets(query, settings, shape, passOffers)).isEqualTo(isAdopted);
    var selection = new LayoutSelection(List.of(new LayoutSelection.Choice(created, 0)));
    assertThat(LayoutSelector.restrictPassOffers(cached, selection, shape)).isEqualTo(cached);
  }

  private static boolean readsBuckets(
      AnalyzedStatement.Query query,
      QuerySettings settings,
      ClusterShape shape,
      List<BucketOffer> offers) {
    QueryPlan plan =
        QueryPlanner.planQuery(
            query, new StageOutput.Result(query.fields()), settings, shape, offers);
    return plan.stages().stream()
        .flatMap(stage -> stage.root().findNodes(Scan.class).stream())
        .anyMatch(scan -> scan.buckets() != null);
  }

  private static QuerySettings forcePartitions(int partitionCount) {
    return partitionCount == 0
        ? QuerySettings.DEFAULTS
        : new QuerySettings(
            Map.of(QuerySettings.SHUFFLE_PARTITIONS.key(), Integer.toString(partitionCount)));
  }

  private static ClusterShape createShape(int workerCount) {
    return new ClusterShape(
        workerCount, SLOTS_PER_WORKER * workerCount, 8L << 30, 1L << 50, workerCount);
  }

  private static AnalyzedStatement.Query createQuery(
      int fileCount, double nullFraction, double hotFraction) {
    AnalyzedStatement.Query query =
        TestPlanner.analyzeQuery(
            "SELECT sum(n) FROM (SELECT rank() OVER (PARTITION BY order_id ORDER BY amount) n FROM sales)");
    TableSnapshot sales = query.tables().get("sales");
    var table =
        new TableSnapshot(
            sales.name(),
            sales.handle(),
            sales.schema(),
            FileList.of(
                IntStream.range(0, fileCount)
                    .mapToObj(index ->
                        new DataFile(
                            "%04d.parquet".formatted(index),
                            10 * FILE_ROW_COUNT,
                            "1",
                            FILE_ROW_COUNT))
                    .toList()),
            _ ->
                new ColumnStatistics(1e8, nullFraction, null, null, Long.BYTES, 0, hotFraction, 1));
    return new AnalyzedStatement.Query(query.root(), query.fields(), Map.of("sales", table));
  }

  private static List<BucketDemand> createDemands(
      ClusterShape shape, AnalyzedStatement.Query query) {
    TableSnapshot table = query.tables().get("sales");
    QueryPlan plan = QueryPlanner.planQuery(query, QuerySettings.DEFAULTS, shape);
    return IntStream.range(0, 20)
        .boxed()
        .flatMap(_ ->
            QueryDemands.analyzePlan(plan, _ -> table, QuerySettings.DEFAULTS, shape)
                .demands()
                .stream())
        .toList();
  }
}
