package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs statements near the documented limits through the planner, the protocol and the workers. */
class LargeStatementTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    try (var database = new DuckDb(1)) {
      database.writeParquet("FROM range(10) r(id)", directory.resolve("data/t.parquet"));
    }
    cluster = new EmbeddedCluster(directory.resolve("cluster"), directory.resolve("data"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Arguments> createQueries() {
    return Stream.of(
        arguments(
            named("IN list", "FROM t WHERE id IN (" + repeatTemplate("@", ",", 100_000) + ")"), 9),
        arguments(
            named(
                "row IN list",
                "FROM t WHERE (id, id + 1) IN (" + repeatTemplate("(#, @)", ",", 5000) + ")"),
            10),
        arguments(
            named(
                "OR chain",
                "FROM t WHERE " + repeatTemplate("id = # AND id * 2 > #", " OR ", 5000)),
            9),
        arguments(
            named("AND chain", "FROM t WHERE " + repeatTemplate("id <> @", " AND ", 5000)), 1),
        arguments(
            named(
                "CASE",
                "FROM t WHERE CASE id " + repeatTemplate("WHEN @ THEN true", " ", 5000) + " END"),
            9),
        arguments(
            named(
                "VALUES",
                "FROM t JOIN (VALUES " + repeatTemplate("(@)", ",", 20_000) + ") v(id) USING (id)"),
            9),
        arguments(
            named("UNION of constants", repeatTemplate("SELECT #", " UNION ALL ", 5000)), 5000),
        arguments(
            named("UNION of scans", repeatTemplate("SELECT id + # FROM t", " UNION ", 500)), 509),
        arguments(
            named("parentheses", "SELECT " + "abs(".repeat(99) + "id" + ")".repeat(99) + " FROM t"),
            10),
        arguments(named("derived tables", "FROM (".repeat(80) + "FROM t" + ")".repeat(80)), 10),
        arguments(named("sum", "FROM t WHERE 500 = " + repeatTemplate("id", " + ", 500)), 1),
        arguments(
            named(
                "select list",
                "SELECT DISTINCT " + repeatTemplate("id + #", ",", 2000) + " FROM t"),
            10),
        arguments(
            named("joins", "FROM t " + repeatTemplate("LEFT JOIN t t# USING (id)", " ", 200)), 10),
        arguments(
            named(
                "WITH chain",
                "WITH c0 AS (FROM t), "
                    + repeatTemplate(
                        "c@ AS (SELECT (id + id) // 2 AS id FROM c# WHERE id > 0)", ",", 90)
                    + " FROM c90"),
            9),
        arguments(
            named(
                "subqueries",
                "FROM t o WHERE 0 < "
                    + repeatTemplate("(SELECT count(*) FROM t WHERE id < o.id - #)", " + ", 50)),
            9));
  }

  @ParameterizedTest
  @MethodSource("createQueries")
  void returnsExpectedRowCount(String sql, long expectedRowCount) {
    assertThat(cluster.queryRows("SELECT count(*) FROM (" + sql + ")", Map.of()))
        .containsExactly(List.of(expectedRowCount));
  }

  /** Replaces {@code #} with the index of each copy, and {@code @} with the next index. */
  private static String repeatTemplate(String template, String separator, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> template.replace("#", "" + index).replace("@", "" + (index + 1)))
        .collect(Collectors.joining(separator));
  }
}
