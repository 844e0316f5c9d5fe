package dev.waybill.sql.frontend;

import static dev.waybill.sql.frontend.FrontendFixture.analyzeQuery;
import static dev.waybill.sql.frontend.FrontendFixture.analyzeStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.setting.DialectOptions;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.plan.node.ConstantRows;
import dev.waybill.plan.node.Project;
import dev.waybill.sql.frontend.AnalyzedStatement.CreateMode;
import dev.waybill.sql.frontend.AnalyzedStatement.Query;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlFrontendTest {
  @Test
  void ignoresByteOrderMarkLineEndingsCommentsAndSemicolon() {
    Query saved =
        analyzeQuery("\uFEFF-- header\r\nselect ID, 'a\r\nb' /* x; */\r\nFROM Orders; -- end\r\n");

    assertThat(saved.root()).isEqualTo(analyzeQuery("SELECT id, 'a\nb' FROM orders").root());
  }

  @Test
  void namesColumnsLikeDuckDb() {
    Query query =
        analyzeQuery(
            "SELECT o.ID, id, 1 AS MixedCase, COUNT(*), SUM(amount*2), count(distinct name), id::int FROM orders o GROUP BY id");

    assertThat(query.fields())
        .extracting(Field::name)
        .containsExactly(
            "Id",
            "Id_1",
            "MixedCase",
            "count_star()",
            "sum((amount * 2))",
            "count(DISTINCT name)",
            "CAST(id AS INTEGER)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id > :p       | 2.5         | id > 2.5
          id IN (1, $P) | 2           | id IN (1, 2)
          id * :p > 1   | 0.5         | id * 0.5 > 1
          name = :p     | 02134       | name = '02134'
          name = :p     | x' OR 1 = 1 | name = 'x'' OR 1 = 1'
          name = ':p'   | x           | name = ':p'
          true LIMIT :p | 3           | true LIMIT 3
          id = ?        | 4           | id = 4
          """)
  void bindsParameterAsValue(String condition, String value, String expectedCondition) {
    String prefix = "SELECT id FROM orders WHERE ";
    var query =
        (Query) analyzeStatement(prefix + condition, Map.of(), Map.of("p", value, "1", value));

    assertThat(query.root()).isEqualTo(analyzeQuery(prefix + expectedCondition).root());
  }

  @Test
  void describesParametersWithoutValues() {
    StatementDescription description =
        FrontendFixture.describeStatement(
            "SELECT ? AS a, amount * ? AS b, :day::DATE AS c FROM orders WHERE id = ? AND name LIKE ? LIMIT ?");

    assertThat(description.resultFields())
        .extracting(Field::type)
        .containsExactly(Type.VARCHAR, Type.BIGINT, Type.DATE);
    assertThat(description.parameters())
        .extracting(field -> field.name() + " " + field.type())
        .containsExactly("1 VARCHAR", "2 BIGINT", "day DATE", "3 INTEGER", "4 VARCHAR", "5 BIGINT");
  }

  @Test
  void fixesCurrentTimeAtSubmission() {
    var result = (Project) analyzeQuery("SELECT current_date, now()").root();

    assertThat(((Project) result.input()).expressions())
        .hasToString("[2026-03-04, 2026-03-04T05:06:07Z]");
  }

  @Test
  void resolvesSchemaQualifiedNames() {
    Query query =
        analyzeQuery(
            "SELECT returns.id, archive.returns.name, orders.amount FROM archive.returns, public.orders");

    assertThat(query.tables()).containsOnlyKeys("archive.returns", "orders");
  }

  @Test
  void acceptsUnsupportedColumnThatIsNeverRead() {
    Query query =
        analyzeQuery(
            "WITH e AS (SELECT * FROM events) SELECT * EXCLUDE (tags) FROM e WHERE EXISTS (SELECT * FROM events)");

    assertThat(query.fields()).hasSize(3);
  }

  @Test
  void expandsViewWithColumnNames() {
    var view =
        (AnalyzedStatement.CreateView)
            analyzeStatement(
                "CREATE OR REPLACE VIEW Large(key) AS SELECT id FROM orders -- all\n;");
    var query =
        (Query)
            analyzeStatement(
                "WITH orders AS (SELECT 'x' AS id) FROM large",
                Map.of(view.name(), view.queryText()),
                Map.of());

    assertThat(view.mode()).isEqualTo(CreateMode.REPLACE);
    assertThat(query.fields()).containsExactly(new Field("key", Type.INTEGER));
    assertThat(query.tables()).containsOnlyKeys("orders");
  }

  @Test
  void refusesCyclicViews() {
    assertThatThrownBy(
            () -> analyzeStatement("FROM a", Map.of("a", "FROM b", "b", "FROM a"), Map.of()))
        .hasMessageContaining("View \"a\" references itself");
  }

  @Test
  void analyzesUtilityStatements() {
    var create =
        (AnalyzedStatement.CreateTable)
            analyzeStatement("CREATE TABLE IF NOT EXISTS s.T AS (SELECT 1)");
    var describe = (AnalyzedStatement.Describe) analyzeStatement("DESCRIBE events");
    var show = (AnalyzedStatement.ShowTables) analyzeStatement("SHOW TABLES");

    assertThat(create.name()).isEqualTo("s.t");
    assertThat(create.mode()).isEqualTo(CreateMode.SKIP_IF_EXISTS);
    assertThat(analyzeStatement("DROP VIEW IF EXISTS V"))
        .isEqualTo(new AnalyzedStatement.Drop("v", true, true));
    assertThat(
            ((AnalyzedStatement.Explain) analyzeStatement("EXPLAIN ANALYZE SELECT 1")).isAnalyze())
        .isTrue();
    assertThat(((ConstantRows) describe.query().root()).rows())
        .hasToString(
            "[['Id', 'INTEGER'], ['amount', 'BIGINT'], ['name', 'VARCHAR'], ['tags', 'UNSUPPORTED']]");
    assertThat(((ConstantRows) show.query().root()).rows())
        .hasToString("[['archive.returns'], ['events'], ['orders']]");
  }

  @Test
  void findsNamesWithoutCommonTableExpressions() {
    StatementNames names =
        SqlFrontend.findNames(
            "CREATE TABLE X AS WITH a AS (FROM a), b AS (FROM a) FROM b WHERE 1 IN (FROM s.C)",
            DialectOptions.DEFAULT);

    assertThat(names)
        .isEqualTo(
            new StatementNames(
                "x", false, false, false, null, null, Set.of("a", "s.c"), Set.of(), Set.of()));
  }

  @Test
  void scansTextWithSyntaxErrors() {
    assertThat(
            SqlFrontend.findCreatedName(
                "\uFEFFcreate table if not exists s.\"My T\" as selec", DialectOptions.DEFAULT))
        .isEqualTo("s.my t");
    assertThat(SqlFrontend.findCreatedName("SELECT 1", DialectOptions.DEFAULT)).isNull();
    assertThat(SqlFrontend.splitStatements("a ';' ;; -- ;\n b /* ; */ c"))
        .containsExactly("a ';'", "b /* ; */ c");
    assertThat(List.of("a;", "a; -- b"))
        .allMatch(text -> SqlFrontend.isTerminated(text, DialectOptions.DEFAULT));
    assertThat(List.of("", "a", "a ';", "a /* ;", "a -- ;", "a $$;"))
        .noneMatch(text -> SqlFrontend.isTerminated(text, DialectOptions.DEFAULT));
  }
}
