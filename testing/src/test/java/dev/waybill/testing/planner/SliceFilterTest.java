package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.node.RuntimeFilter;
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

/** Runtime filters between inputs that are partitioned alike. */
class SliceFilterTest {
  private static final Map<String, String> ON_BUCKETS =
      Map.of("reuse.buckets", "true", "join.broadcast_limit", "0", "join.broadcast", "false");
  private static PlannerFixture fixture;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    fixture = new PlannerFixture(directory);
    fixture.setUsesTrueTables(true);
    fixture.createTable(
        "parcels",
        3000,
        "nullif(i % 2900, 5) parcel_id, 'P' || i % 2900 code, (hash(i, 1) % 100)::INT weight");
    fixture.createTable(
        "scans",
        30_000,
        """
        i scan_id, nullif(hash(i, 2) % 3100, 7)::BIGINT parcel_id, 'P' || hash(i, 2) % 3100 code,
        (hash(i, 3) % 40)::INT site, CASE WHEN hash(i, 2) % 3100 = 3050 THEN 'x' ELSE '1' END AS note\
        """);
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT weight, n FROM parcels JOIN (SELECT parcel_id, count(DISTINCT site) n, sum(site) s FROM scans GROUP BY 1) USING (parcel_id) WHERE weight < 5 AND s > 0",
        "SELECT weight, n FROM parcels LEFT JOIN (SELECT code, max(site) n FROM scans GROUP BY 1) USING (code) WHERE weight < 5",
        "SELECT * FROM (SELECT parcel_id, lag(site) OVER (PARTITION BY parcel_id ORDER BY scan_id) previous FROM scans) WHERE parcel_id IN (SELECT parcel_id FROM parcels WHERE weight < 5)",
        "SELECT weight FROM parcels p WHERE weight < 5 AND NOT EXISTS (SELECT 1 FROM (SELECT parcel_id FROM scans GROUP BY 1 HAVING min(site) < 3) s WHERE s.parcel_id = p.parcel_id)",
      })
  void filtersTheInputOfAnAggregateOrAWindow(String sql) throws IOException {
    assertThat(findFilters(sql)).isNotEmpty();
    fixture.assertPlansEqualReference(sql, 3, ON_BUCKETS);
  }

  @Test
  void keepsThePreservedRowsOfAnOuterJoin() {
    assertThat(
            findFilters(
                "SELECT weight, n FROM (SELECT * FROM parcels WHERE weight < 5) RIGHT JOIN (SELECT parcel_id, max(site) n FROM scans GROUP BY 1) USING (parcel_id)"))
        .isEmpty();
  }

  @Test
  void keepsTheErrorOfARowWithoutAMatch() {
    String sql =
        "SELECT weight, n FROM parcels JOIN (SELECT parcel_id, max(CAST(note AS INT)) n FROM scans GROUP BY 1) USING (parcel_id) WHERE weight < 5";

    assertThatThrownBy(() -> fixture.runQuery(sql, ON_BUCKETS, 1)).hasMessageContaining("'x'");
  }

  private static List<RuntimeFilter> findFilters(String sql) {
    return fixture
        .planQuery(fixture.analyzeQuery(sql), new QuerySettings(ON_BUCKETS), 0)
        .stages()
        .stream()
        .flatMap(stage -> stage.findNodes(RuntimeFilter.class).stream())
        .toList();
  }
}
