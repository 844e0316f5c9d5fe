package dev.waybill.sql.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.plan.bucket.BucketLayout;
import dev.waybill.plan.bucket.FileGroup;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Scan;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.plan.stage.StageOutput;
import dev.waybill.sql.QueryPlanner;
import dev.waybill.sql.TestPlanner;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.rewrite.Lists;
import dev.waybill.storage.table.TableSnapshot;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Plans that differ because rows would cross a network, or because buckets exist. */
class NetworkPlanningTest {
  private static final ClusterShape FOUR_HOSTS = new ClusterShape(4, 16, 2L << 30, 1L << 40, 4);

  @Test
  void computesWideStatesBeforeTheShuffleOfAJoinOnlyOnSeveralHosts() {
    String sql = "SELECT clerk, avg(amount) FROM sales JOIN orders USING (order_id) GROUP BY clerk";

    assertThat(
            TestPlanner.getScanStage(TestPlanner.planQuery(sql), "sales")
                .findNodes(Aggregate.class))
        .isEmpty();
    assertThat(TestPlanner.getScanStage(planQuery(sql), "sales").findNodes(Aggregate.class))
        .hasSize(1);
  }

  @Test
  void joinsOnTheKeyOfTheBucketsFirst() {
    // Without buckets, joining the 50 million orders first is cheaper than the 60 million sales.
    String sql =
        "SELECT s.amount, a.priority, b.priority FROM sales s JOIN orders a ON a.order_id = s.order_id JOIN orders b ON b.order_id = a.customer_id WHERE store_id <= 150";

    assertThat(TestPlanner.findNodes(planQuery(sql, "sales", "orders"), Scan.class))
        .filteredOn(scan -> scan.buckets() != null)
        .hasSize(3);
  }

  @Test
  void readsBucketsBelowAPartialAggregateByTheirKey() {
    String sql =
        "SELECT a.clerk, sum(amount) FROM sales s JOIN orders a ON a.order_id = s.order_id JOIN orders b ON b.order_id = a.customer_id GROUP BY a.clerk";

    assertThat(
            TestPlanner.getScanStage(planQuery(sql, "sales", "orders"), "sales")
                .findNodes(Scan.class))
        .allMatch(scan -> scan.buckets() != null);
  }

  /** Offers cached buckets by order_id of each of {@code tableNames}. */
  private static QueryPlan planQuery(String sql, String... tableNames) {
    AnalyzedStatement.Query query = TestPlanner.analyzeQuery(sql);
    return QueryPlanner.planQuery(
        query,
        new StageOutput.Result(query.fields()),
        QuerySettings.DEFAULTS,
        FOUR_HOSTS,
        Lists.map(List.of(tableNames), name -> createOffer(query.tables().get(name))));
  }

  private static BucketOffer createOffer(TableSnapshot table) {
    var layout =
        new BucketLayout(
            "",
            table.uri(),
            Lists.union(List.of(new Field("order_id", Type.BIGINT)), table.getFields()),
            1,
            64,
            16,
            1 << 20,
            /* dropsNullKeys= */ false);
    return new BucketOffer(
        LayoutSelector.withId(layout, QuerySettings.DEFAULTS),
        Set.copyOf(Lists.map(FileGroups.divideFiles(table, layout.groupRowCount()), FileGroup::id)),
        List.of());
  }
}
