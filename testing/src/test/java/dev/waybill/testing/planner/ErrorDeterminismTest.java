package dev.waybill.testing.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.setting.QuerySettings;
import dev.waybill.function.PlanFailures;
import dev.waybill.plan.stage.QueryPlan;
import dev.waybill.sql.QueryPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that no plan decides whether a query fails. Only the key 9 has invalid values. */
class ErrorDeterminismTest {
  private static final int PLAN_COUNT = 12;
  private static PlannerFixture fixture;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    fixture = new PlannerFixture(directory);
    fixture.createTable(
        "facts",
        40,
        """
        i id, i % 10 k, if(i = 39, 2000000000, 5)::INT x, if(i = 39, 'none', '5') s,
        if(i = 39, 'NaN'::DOUBLE, 5) d\
        """);
    fixture.createTable("kinds", 4, "i k, i::INT y");
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          facts JOIN kinds USING (k) WHERE x * x > 0                                     | 16
          facts JOIN kinds USING (k) WHERE x * x > 25                                    | 0
          facts JOIN kinds USING (k) WHERE ln(6 - x) = 0                                 | 16
          facts f, facts g, kinds WHERE f.id = g.id AND f.k = kinds.k AND f.x * g.x > 0  | 16
          facts WHERE k IN (SELECT k FROM kinds) AND x * x > 0                           | 16
          kinds LEFT JOIN facts ON facts.k = kinds.k AND x * x > 0                       | 16
          facts f JOIN kinds USING (k) JOIN facts g ON g.id = f.x * f.x                  | 16
          facts JOIN kinds ON x = y WHERE y * y > 0                                      | 0
          facts WHERE x * x > 0 AND k + 1 < 5                                            | 16
          facts WHERE (x * x > 0 AND k = 1) OR k = 2                                     | 8
          facts WHERE s::INT > 5 AND (2000000000 - x) * 2 > 0                            | 0
          facts WHERE k < 100 OR (x * x > 0 AND 1 = 0)                                   | 40
          """)
  void ignoresErrorsOfRejectedRows(String from, int expectedRowCount) {
    assertThat(countRows(from)).containsOnly("[[" + expectedRowCount + "]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "facts JOIN kinds ON facts.k % 3 = kinds.k WHERE x * x < 0",
        "(SELECT * FROM facts WHERE x * x > 0) JOIN kinds USING (k)",
        "(SELECT * FROM facts WHERE x * x > 0) f JOIN kinds ON nullif(f.k, 9) = kinds.k",
        "(SELECT k, max(x * x) m FROM facts GROUP BY k) JOIN kinds USING (k) WHERE m > y",
        "(SELECT k, stddev(d) m FROM facts GROUP BY k) JOIN kinds USING (k) WHERE m > y",
        "(SELECT k, x * x m FROM facts) JOIN kinds USING (k) WHERE m > y AND y % 7 = 6",
        "facts JOIN kinds ON facts.k = kinds.k AND x * x = y",
        "facts f JOIN facts g ON g.id = f.x * f.x JOIN kinds ON kinds.k = f.k",
        "kinds WHERE EXISTS (SELECT 1 FROM facts WHERE facts.k % 3 = kinds.k AND x * (y + 2) > 0)",
        "(SELECT id FROM facts WHERE x * x > 0 LIMIT 1) WHERE id >= 0",
        "(SELECT 1 FROM facts WHERE x * x > 0 LIMIT 1)"
      })
  void failsUnderEveryPlan(String from) {
    assertThat(countRows(from)).containsOnly("NUMERIC_OVERFLOW");
  }

  @Test
  void rejectsInvalidConstantPatternWithoutAnyRow() {
    assertThat(
            fixture.assertOutcomesAgree(
                "SELECT 1 FROM facts WHERE k > 100 AND regexp_matches(s, '(')", 1))
        .isEqualTo("INVALID_ARGUMENT");
  }

  @ParameterizedTest
  @CsvSource({
    "id * k, false",
    "x + 147483647, true",
    "x + 147000000, false",
    "(id * 3)::TINYINT, false",
    "(id * 4)::TINYINT, true",
    "d::INT, true",
    "(count(*) OVER ()) * 100, false"
  })
  void provesFromFileBoundsThatArithmeticCannotFail(String value, boolean canFail) {
    QueryPlan plan =
        QueryPlanner.planQuery(
            fixture.analyzeQuery("SELECT " + value + " FROM facts"),
            QuerySettings.DEFAULTS,
            PlannerFixture.SHAPE);

    assertThat(PlanFailures.canTreeFail(plan.stages().getLast().root())).isEqualTo(canFail);
  }

  @Test
  void failsOnANarrowingCastInFilesThatItsBoundsExclude(@TempDir Path tableDirectory)
      throws IOException {
    try (var tables = new PlannerFixture(tableDirectory)) {
      tables.setUsesTrueTables(true);
      tables.createTable("wide_ids", 40, "i + (i % 2 << 40) AS id");

      assertThat(
              tables.assertOutcomesAgree(
                  "SELECT count(*) FROM wide_ids WHERE CAST(id AS INTEGER) < 100", 8))
          .isEqualTo("INVALID_CAST");
    }
  }

  /** Returns the outcomes without and with file bounds. */
  private static Stream<String> countRows(String from) {
    return Stream.of(false, true)
        .map(usesTrueTables -> {
          fixture.setUsesTrueTables(usesTrueTables);
          return fixture.assertOutcomesAgree(
              "SELECT count(*) FROM " + from, usesTrueTables ? PLAN_COUNT / 3 : PLAN_COUNT);
        });
  }
}
