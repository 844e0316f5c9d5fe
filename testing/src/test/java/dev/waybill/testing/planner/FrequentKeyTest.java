package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.plan.PlanPrinter;
import dev.waybill.plan.stage.QueryPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows whose most frequent keys are large, but have less than 1% of the rows each. */
class FrequentKeyTest {
  private static final Map<String, String> SMALL_TASKS =
      Map.of("optimizer.max_group_rows", "2", "shuffle.partitions", "7");
  private static PlannerFixture fixture;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    fixture = new PlannerFixture(directory);
    fixture.setUsesTrueTables(true);
    fixture.createTable(
        "scans",
        4000,
        """
        i id, CASE WHEN i % 500 > 0 THEN 'D' || if(i % 71 = 0, i % 2, 2 + i % 2500) END device,
        (hash(i, 1) % 20)::INT seen, (hash(i, 2) % 9)::INT site\
        """);
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | SELECT id, lag(site) OVER (PARTITION BY device ORDER BY seen, id) previous FROM scans",
        "true | SELECT device, visit, count(*) n FROM (SELECT device, sum(gap) OVER (PARTITION BY device ORDER BY seen, id) visit FROM (SELECT *, (seen - lag(seen) OVER (PARTITION BY device ORDER BY seen, id) > 1)::INT gap FROM scans WHERE site > 0)) GROUP BY ALL",
        "true | SELECT site, max(n) n FROM (SELECT site, rank() OVER (PARTITION BY device ORDER BY seen) n FROM scans) GROUP BY 1",
        "false | SELECT id FROM scans QUALIFY row_number() OVER (PARTITION BY device ORDER BY seen, id) = 1",
      })
  void scansTheFrequentKeysSeparately(boolean isSeparated, String sql) throws IOException {
    QueryPlan plan =
        fixture.planQuery(fixture.analyzeQuery(sql), new QuerySettings(SMALL_TASKS), 0);

    assertThat(PlanPrinter.formatPlan(plan).contains("not(IN(")).isEqualTo(isSeparated);
    fixture.assertPlansEqualReference(sql, 3, SMALL_TASKS);
  }
}
