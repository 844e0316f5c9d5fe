package dev.waybill.sql.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.sql.QueryPlanner;
import dev.waybill.sql.TestPlanner;
import dev.waybill.sql.cost.ClusterShape;
import dev.waybill.sql.frontend.AnalyzedStatement;
import dev.waybill.sql.rewrite.Lists;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PassPlannerTest {
  private static final ClusterShape SHAPE = new ClusterShape(4, 16, 2L << 30, 1L << 50, 4);
  private static final String SALES_BY_ORDER =
      "SELECT rank() OVER (PARTITION BY order_id ORDER BY amount) FROM sales";
  private static final String ORDERS_BY_CUSTOMER =
      "SELECT rank() OVER (PARTITION BY customer_id ORDER BY priority) FROM orders";
  private static final String JOIN =
      "SELECT amount, clerk FROM sales FULL JOIN orders USING (order_id)";

  private final List<QueryDemands> queries =
      Stream.of(SALES_BY_ORDER, ORDERS_BY_CUSTOMER, ORDERS_BY_CUSTOMER, ORDERS_BY_CUSTOMER, JOIN)
          .flatMap(sql -> Collections.nCopies(10, analyzeQuery(sql)).stream())
          .toList();
  private final LayoutSelection layouts =
      LayoutSelector.selectLayouts(
          LayoutSelection.EMPTY,
          queries.stream().flatMap(query -> query.demands().stream()).toList(),
          List.of(),
          QuerySettings.DEFAULTS,
          SHAPE);

  @Test
  void usesOnePassIfAllLayoutsFit() {
    assertThat(PassPlanner.planPasses(layouts, queries, layouts.sumBucketBytes()))
        .containsExactly(layouts);
  }

  @Test
  void keepsTheLayoutsOfAJoinInOnePass() {
    assertThat(describePasses(layouts.sumBucketBytes() - 1))
        .containsExactly(
            List.of("sales.order_id", "orders.order_id"), List.of("orders.customer_id"));
  }

  @Test
  void givesEachLayoutItsOwnPassIfNoTwoFit() {
    assertThat(describePasses(1)).hasSize(3).allMatch(pass -> pass.size() == 1);
  }

  private List<List<String>> describePasses(double maxBytes) {
    return Lists.map(
        PassPlanner.planPasses(layouts, queries, maxBytes),
        pass ->
            Lists.map(
                pass.listOffers(),
                offer ->
                    offer.layout().tableUri().replaceAll(".*/", "")
                        + "."
                        + offer.layout().getKeys().getFirst().name()));
  }

  private static QueryDemands analyzeQuery(String sql) {
    AnalyzedStatement.Query query = TestPlanner.analyzeQuery(sql);
    return QueryDemands.analyzePlan(
        QueryPlanner.planQuery(query, QuerySettings.DEFAULTS, SHAPE),
        query.tables()::get,
        QuerySettings.DEFAULTS,
        SHAPE);
  }
}
