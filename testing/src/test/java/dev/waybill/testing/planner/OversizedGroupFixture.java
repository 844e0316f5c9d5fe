package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.node.PlanNode;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.sql.QueryPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Skewed rows with NULL and ties, and the settings that force every rule for large groups. */
abstract class OversizedGroupFixture {
  static final int PLAN_COUNT = Integer.getInteger("waybill.planner.plans", 2);
  static final Map<String, String> FORCED =
      Map.of("optimizer.max_group_rows", "0", "join.broadcast_limit", "0");

  static PlannerFixture fixture;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    fixture = new PlannerFixture(directory);
    fixture.setUsesTrueTables(true);
    fixture.createTable(
        "readings",
        1500,
        """
        i id,
        TIMESTAMP '2026-01-31' + to_seconds((hash(i, 10) % 9000 + i % 2 * 28 * 86400)::BIGINT) seen_at,
        CASE WHEN hash(i, 1) % 10 < 4 THEN 0 WHEN hash(i, 1) % 10 < 8 THEN hash(i, 2) % 400 END::INT site,
        nullif(hash(i, 3) % 700, 7)::BIGINT tick,
        CASE WHEN hash(i, 4) % 9 > 0 THEN (hash(i, 5) % 50)::INT - 10 END amount,
        CASE WHEN hash(i, 6) % 40 = 0 THEN 'note ' || hash(i, 7) % 9 END note,
        CASE WHEN i % 11 > 0 THEN (hash(i, 8) % 1000)::DOUBLE / 7 - 30 END gauge,
        ((hash(i, 9) % 5000) / 100)::DECIMAL(9, 2) price,
        ([0.0, -1.0 * 0.0::DOUBLE, 1.5])[1 + i % 3] zero\
        """);
    fixture.createTable("sites", 300, "i::INT site, 'region ' || i % 4 region, i % 17 AS capacity");
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  static void assertDivided(String sql, Class<? extends PlanNode> nodeClass) {
    assertThat(findNodes(sql, nodeClass)).isNotEmpty();
  }

  static <T extends PlanNode> List<T> findNodes(String sql, Class<T> nodeClass) {
    QueryPlan plan =
        QueryPlanner.planQuery(
            fixture.analyzeQuery(sql), new QuerySettings(FORCED), PlannerFixture.SHAPE);
    return plan.stages().stream().flatMap(stage -> stage.findNodes(nodeClass).stream()).toList();
  }
}
