package dev.waybill.sql.frontend;

import static dev.waybill.sql.frontend.FrontendFixture.analyzeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.sql.frontend.parser.SqlLimits;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SqlLimitsTest {

  static Stream<Named<String>> createExcessiveQueries() {
    return Stream.of(
        named("text", "SELECT 1" + " ".repeat(SqlLimits.MAX_TEXT_LENGTH)),
        named("tokens", "SELECT " + "1,".repeat(SqlLimits.MAX_TOKEN_COUNT)),
        named("parentheses", "SELECT " + "(".repeat(100_000)),
        named("NOT", "SELECT " + "NOT ".repeat(100_000) + "true"),
        named("CASE", "SELECT " + "CASE WHEN ".repeat(50_000)),
        named("sum", "SELECT " + repeatTemplate("1", "+", 100_000)),
        named("tables", "SELECT 1 FROM " + repeatTemplate("orders t#", ",", 5000)),
        named(
            "joins",
            "SELECT 1 FROM orders " + repeatTemplate("JOIN orders t# USING (id)", " ", 5000)),
        named("EXCEPT chain", repeatTemplate("SELECT #", " EXCEPT ", 5000)),
        named(
            "CUBE",
            "SELECT 1 FROM orders GROUP BY CUBE (" + repeatTemplate("id + #", ",", 40) + ")"),
        named(
            "alias expansion",
            "SELECT id AS a0, " + repeatTemplate("a# + a# AS a@", ",", 60) + " FROM orders"),
        named(
            "lambda expansion",
            "SELECT [id] AS a0, "
                + repeatTemplate("[x + a#[1] + a#[2] FOR x IN [1]] AS a@", ",", 60)
                + " FROM orders"),
        named("type depth", "SELECT NULL::INT" + "[]".repeat(500)),
        named(
            "WITH expansion",
            "WITH c0 AS (FROM orders), "
                + repeatTemplate("c@ AS (FROM c# UNION ALL FROM c#)", ",", 60)
                + " FROM c60"),
        named(
            "type expansion",
            "WITH c0 AS (SELECT id AS x FROM orders), "
                + repeatTemplate("c@ AS (SELECT {'a': x, 'b': x} AS x FROM c#)", ",", 20)
                + " SELECT 1 FROM c20"),
        named("series", "FROM range(1000000000000000)"));
  }

  @ParameterizedTest
  @MethodSource("createExcessiveQueries")
  void refusesExcessiveQuery(String sql) {
    assertThatThrownBy(() -> analyzeQuery(sql))
        .hasMessageContaining("exceeds the limit of")
        .isInstanceOfSatisfying(
            WaybillException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  /** Replaces {@code #} with the index of each copy, and {@code @} with the next index. */
  private static String repeatTemplate(String template, String separator, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> template.replace("#", "" + index).replace("@", "" + (index + 1)))
        .collect(Collectors.joining(separator));
  }
}
