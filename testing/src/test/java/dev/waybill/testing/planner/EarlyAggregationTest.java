package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.expression.Literal;
import dev.waybill.plan.node.Expand;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.node.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DISTINCT and holistic aggregates that reduce their rows before a join or a shuffle. */
class EarlyAggregationTest {
  private static final int PLAN_COUNT = Integer.getInteger("waybill.planner.plans", 2);
  private static final Map<String, String> SHUFFLED = Map.of("join.broadcast", "false");
  private static PlannerFixture fixture;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    fixture = new PlannerFixture(directory);
    fixture.setUsesTrueTables(true);
    fixture.createTable(
        "parcels",
        3000,
        "nullif(i % 2900, 5) parcel_id, CASE WHEN i % 3 = 0 THEN 0 ELSE nullif(hash(i, 1) % 40, 7) END::INT shop");
    fixture.createTable(
        "scans",
        110_000,
        """
        CASE WHEN i % 9 = 0 THEN 1 ELSE nullif(hash(i, 2) % 3100, 7) END::BIGINT parcel_id,
        nullif(hash(i, 3) % 12, 3)::INT site, nullif(hash(i, 4) % 300, 8)::INT - 50 delay,
        CASE WHEN hash(i, 2) % 3100 % 5 > 0 THEN (hash(i, 5) % 1000)::DOUBLE / 7 END gauge\
        """);
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT shop, count(DISTINCT s.parcel_id), avg(gauge), count(*), min(delay) FROM scans s JOIN parcels p ON p.parcel_id = s.parcel_id GROUP BY 1",
        "SELECT shop, count(DISTINCT s.parcel_id), sum(DISTINCT shop), stddev_samp(gauge) FILTER (delay > 240), count(*) FILTER (site IS NULL) FROM scans s LEFT JOIN parcels p ON p.parcel_id = s.parcel_id GROUP BY 1",
        "SELECT count(DISTINCT shop), avg(delay), count(*) FROM scans s JOIN parcels p ON p.parcel_id = s.parcel_id WHERE delay % 1000 = 999 OR gauge > 1",
        "SELECT site, count(DISTINCT delay), avg(gauge), count(gauge) FROM scans WHERE parcel_id IN (SELECT parcel_id FROM parcels) GROUP BY 1"
      })
  void aggregatesThePlainCallsBelowTheExpansionForADistinctCall(String sql) throws IOException {
    // The expansion passes state instead of the filter that selects the rows of those calls.
    assertThat(findNodes(sql, Expand.class))
        .singleElement()
        .matches(expand -> !expand.projections().getFirst().contains(Literal.FALSE));
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, SHUFFLED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT repeat(shop::VARCHAR, 9) a, repeat(p.parcel_id::VARCHAR, 9) b, delay FROM scans s JOIN parcels p USING (parcel_id)",
        "SELECT parcel_id, delay, site, sum(delay), avg(gauge) FROM scans GROUP BY ROLLUP (parcel_id, delay, site, gauge::INT, gauge::INT % 7) HAVING count(*) > 2",
        "SELECT parcel_id, delay, stddev_pop(site), corr(site, gauge) FILTER (site > 9) FROM scans GROUP BY ALL HAVING count(*) > 1"
      })
  void aggregatesNearlyUniqueKeys(String sql) throws IOException {
    fixture.assertPlansEqualReference(sql, 1, SHUFFLED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT site, median(delay), quantile_cont(delay, 0.99), count(*) FROM scans GROUP BY 1",
        "SELECT site, quantile_disc(delay, 0.3) FILTER (gauge > 9), median(gauge), avg(gauge) FROM scans GROUP BY 1"
      })
  void countsTheFewValuesOfSmallGroups(String sql) throws IOException {
    assertThat(findNodes(sql, Window.class)).isNotEmpty();
    fixture.assertPlansEqualReference(sql, PLAN_COUNT, SHUFFLED);
  }

  @Test
  void sortsGroupsWithManyValues() {
    assertThat(
            findNodes("SELECT site, delay, median(gauge) FROM scans GROUP BY 1, 2", Window.class))
        .isEmpty();
  }

  private static <T extends PlanNode> List<T> findNodes(String sql, Class<T> nodeClass) {
    return fixture
        .planQuery(fixture.analyzeQuery(sql), new QuerySettings(SHUFFLED), 0)
        .stages()
        .stream()
        .flatMap(stage -> stage.findNodes(nodeClass).stream())
        .toList();
  }
}
