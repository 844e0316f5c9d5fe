package dev.waybill.sql.stage;

import static dev.waybill.sql.TestPlanner.findNodes;
import static dev.waybill.sql.TestPlanner.getScanStage;
import static dev.waybill.sql.TestPlanner.planQuery;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Type;
import dev.waybill.plan.estimate.ColumnEstimate;
import dev.waybill.plan.expression.Column;
import dev.waybill.plan.expression.ComparisonOperator;
import dev.waybill.plan.expression.Expressions;
import dev.waybill.plan.node.Aggregate;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.JoinType;
import dev.waybill.plan.node.RuntimeFilter;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.sql.cost.Estimate;
import dev.waybill.sql.cost.JoinEstimator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Choices that reduce the shuffled rows or columns. */
class ShuffleReductionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"sum(amount) | 1", "avg(amount) | 0"})
  void triesNarrowStatesBeforeAJoinAlthoughTheKeysSeemUnique(String call, int expectedCount) {
    QueryPlan plan =
        planQuery(
            "SELECT clerk, sold_on, %s FROM sales JOIN orders USING (order_id) GROUP BY ALL"
                .formatted(call));

    assertThat(getScanStage(plan, "sales").findNodes(Aggregate.class)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"stddev | note | 0", "stddev | store_id | 1", "avg | note | 1"})
  void shufflesTheArgumentsOfWideStatesWithManyGroups(
      String function, String key, int expectedCount) {
    QueryPlan plan = planQuery("SELECT %s(amount) FROM sales GROUP BY %s".formatted(function, key));

    assertThat(getScanStage(plan, "sales").findNodes(Aggregate.class)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"note, order_id, store_id, sold_on | 0", "note, order_id | 1"})
  void shufflesBeforeExpandingManyLargeGroupingSets(String keys, int expectedCount) {
    QueryPlan plan = planQuery("SELECT sum(amount) FROM sales GROUP BY ROLLUP (" + keys + ")");

    assertThat(getScanStage(plan, "sales").findNodes(Expand.class)).hasSize(expectedCount);
  }

  @Test
  void shufflesAFilteredProbeInsteadOfBuildingALargeBroadcast() {
    String sql = "SELECT id, clerk FROM sales JOIN orders USING (order_id) WHERE priority <= 60";
    QueryPlan plan = planQuery(sql, "join.broadcast_limit=1g");

    assertThat(findNodes(plan, RuntimeFilter.class)).hasSize(1);
    assertThat(getScanStage(plan, "sales").output().partitionCount()).isGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({"365, 0.2", "1820, 1", "36500, 0.5"})
  void assumesThatFewSelectedDaysLieInTheRangeOfWeeklySnapshots(
      double dayCount, double expectedFraction) {
    var week = new Column(0, Type.BIGINT);
    var day = new Column(1, Type.BIGINT);
    var snapshots =
        new Estimate(1e6, 1e6, Map.of(week, new ColumnEstimate(1, 1820, 0, 260, 260, 1e6, 8, 0)));
    var days =
        new Estimate(
            dayCount,
            73_000,
            Map.of(day, new ColumnEstimate(1, 73_000, 0, dayCount, 73_000, 73_000, 8, 0)));

    Estimate join =
        JoinEstimator.estimateJoin(
            JoinType.INNER,
            snapshots,
            days,
            List.of(Expressions.createComparison(ComparisonOperator.EQUAL, week, day)),
            null);

    assertThat(join.rowCount() / 1e6).isBetween(0.99 * expectedFraction, 1.01 * expectedFraction);
  }
}
