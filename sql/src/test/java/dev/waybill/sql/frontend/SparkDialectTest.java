package dev.waybill.sql.frontend;

import static dev.waybill.sql.frontend.FrontendFixture.analyzeInDialect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.WaybillException;
import dev.waybill.common.setting.DialectOptions;
import dev.waybill.plan.node.PlanNode;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SparkDialectTest {
  private static final Map<String, String> SPARK = Map.of("sql.dialect", "spark");

  /** Equal plans have equal pruning, runtime filters, kernels and content keys. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM orders WHERE amount BETWEEN 1 AND 5 AND name IN ('a', 'b') AND id <> 3",
        "SELECT id + amount, amount * 2, amount / 4, amount % 7 FROM orders",
        "SELECT CAST(amount AS INT), CAST(id AS DECIMAL(12, 2)), CAST(id AS STRING) FROM orders WHERE amount > 1.5",
        "SELECT CASE WHEN id > 0 THEN amount ELSE 0 END, coalesce(amount, id) FROM orders",
        "SELECT a.name FROM orders a JOIN events b ON a.id = b.amount"
      })
  void bindsEqualSemanticsToTheDefaultPlan(String sql) {
    assertThat(bindPlan(sql, SPARK, Map.of())).isEqualTo(bindPlan(sql, Map.of(), Map.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sql.dialect                | default    | CAST(amount * 0.7 AS INT)
          sql.ansi                   | false      | amount + 1
          sql.time_zone              | Asia/Tokyo | CAST(name AS TIMESTAMP)
          sql.decimal_precision_loss | false      | CAST(id AS DECIMAL(38, 18)) * 1.5
          """)
  void retainsSettingInPlansAndViews(String key, String value, String expression) {
    Map<String, String> changed = new HashMap<>(SPARK);
    changed.put(key, value);
    String creation = "CREATE VIEW v AS SELECT %s AS x FROM orders".formatted(expression);
    var view = (AnalyzedStatement.CreateView) analyzeInDialect(creation, SPARK, Map.of());
    var changedView = (AnalyzedStatement.CreateView) analyzeInDialect(creation, changed, Map.of());

    assertThat(bindPlan("TABLE v", SPARK, Map.of("v", changedView.queryText())))
        .isEqualTo(bindPlan("TABLE v", changed, Map.of("v", changedView.queryText())))
        .isNotEqualTo(bindPlan("TABLE v", SPARK, Map.of("v", view.queryText())));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/spark/column-names.txt", delimiter = '|')
  void namesColumnAsSparkDoes(String expression, String expectedName) {
    var query =
        (AnalyzedStatement.Query)
            analyzeInDialect("SELECT " + expression + " FROM orders", SPARK, Map.of());

    assertThat(query.fields().getFirst().name()).isEqualTo(expectedName);
  }

  @Test
  void splitsScriptOutsideEscapedQuotes() {
    assertThat(
            SqlFrontend.splitStatements(
                "SELECT 'a\\';' AS `;`; SELECT r'\\'", DialectOptions.of(SPARK)))
        .containsExactly("SELECT 'a\\';' AS `;`", "SELECT r'\\'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rand(1, 2)",
        "transform(array(1), x -> rand())",
        "strftime(now(), '%Y')",
        "[1, 2]",
        "7 // 2",
        "1_000",
        "1 = 1 IN (true)",
        "1::HUGEINT"
      })
  void refusesExpressionWithoutSparkSemantics(String expression) {
    assertThatThrownBy(() -> analyzeInDialect("SELECT " + expression, SPARK, Map.of()))
        .isInstanceOf(WaybillException.class)
        .hasMessageStartingWith("line 1, column ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CHAR(3)", "CHAR(3)", "ARRAY<CHAR (3)>"})
  void refusesColumnWithLengthLimit(String type) {
    assertThatThrownBy(() ->
            analyzeInDialect(
                "CREATE TABLE t (a %s) USING iceberg".formatted(type), SPARK, Map.of()))
        .hasMessageContaining("CHAR(n)");
  }

  @Test
  void refusesTimeZoneInDefaultDialect() {
    assertThatThrownBy(() -> DialectOptions.of(Map.of("sql.time_zone", "Asia/Tokyo")))
        .hasMessageContaining("requires sql.dialect=spark");
  }

  private static PlanNode bindPlan(
      String sql, Map<String, String> settings, Map<String, String> views) {
    return ((AnalyzedStatement.Query) analyzeInDialect(sql, settings, views)).root();
  }
}
