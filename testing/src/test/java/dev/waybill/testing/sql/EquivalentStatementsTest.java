package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Field;
import dev.waybill.coordinator.query.QueryInfo;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.ResultFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that neither a parameter instead of a numeric literal nor another alias changes a result.
 */
class EquivalentStatementsTest {
  private static final long SEED = 27;
  private static final Map<String, Map<String, String>> SETTINGS =
      Map.of(
          "default", Map.of(),
          "spark", Map.of("sql.dialect", "spark"),
          "legacy", Map.of("sql.dialect", "spark", "sql.ansi", "false"));

  /** {@code #} is any number, and {@code @} a small positive integer. */
  private static final String COMMON_EXPRESSIONS =
      """
      quantity + #, # * price, quantity / #, # - #, quantity % #
      quantity = #, # < quantity, price >= #, quantity IS DISTINCT FROM #
      quantity BETWEEN # AND #, # BETWEEN quantity AND 3, quantity IN (#, #), # IN (quantity, 3)
      quantity * coalesce(#, 1), ifnull(quantity, #), nullif(quantity, #), nullif(#, 3)
      greatest(quantity, #), least(#, price), if(id = 1, #, 0)
      CASE WHEN id = 1 THEN # ELSE 0 END, CASE quantity WHEN # THEN 1 ELSE 0 END
      # IN (SELECT quantity FROM items WHERE id < 3), quantity IN (SELECT #)
      round(#, 1), round(price, @), abs(#) + quantity, floor(#), mod(#, 2), substr('abcdef', @, @)
      (SELECT count(*) FROM items WHERE quantity < #), (SELECT count(*) FROM items WHERE quantity < #)
      (SELECT max(id) * # FROM items), (SELECT max(id) * # FROM items)
      (SELECT max(x) FROM (SELECT # AS x UNION ALL SELECT 3))
      (SELECT sum(x) FROM (VALUES (#), (3)) v(x))
      sum(#) OVER (), lag(price, @, #) OVER (ORDER BY id), ntile(@) OVER (ORDER BY id)
      DATE '2026-01-31' + @, (id, quantity) = (@, #)
      quantity >= coalesce(#, #), quantity >= CASE WHEN id > 1 THEN # END, coalesce((SELECT #), 1)
      (WITH p AS (SELECT # AS x) SELECT sum(x * id) FROM p, items WHERE quantity >= x)
      (SELECT max(r) * 2 FROM (SELECT # AS r)), coalesce((SELECT min(#) FROM items), 1), first(#) OVER () + 1
      (SELECT coalesce(max_by(r, i), 1) FROM (VALUES (#, 1), (#, 2)) v(r, i)), 2 * lag(#) OVER (ORDER BY id)
      (SELECT coalesce(r, 1) FROM (SELECT # AS r FROM items) GROUP BY ROLLUP (r) ORDER BY 1 DESC LIMIT 1)
      lag(CAST(id AS BIGINT), 1, #) OVER (ORDER BY id), lead(CAST(quantity AS BIGINT), @, #) OVER (ORDER BY id)
      """;

  private static final String DEFAULT_EXPRESSIONS =
      """
      list_contains([2, 3], #), [quantity, #], list_position([2, 3], #), list_append([quantity], #)
      # > ALL (SELECT id FROM items), quantity = ANY ([#, #]), quantity IN [#, #], MAP {3: 'a'}[#]
      list_reduce([1, 2], (total, x) -> total + x, #)
      """;
  private static final String SPARK_EXPRESSIONS =
      """
      array_contains(array(2, 3), #), array(quantity, #), array_append(array(price), #)
      quantity <=> #, nvl2(quantity, #, 0), try_divide(quantity, #), pmod(#, 2), id & @
      sequence(1, @), element_at(array(5, 6, 7), @), date_add(DATE '2026-01-31', @)
      """;

  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new EmbeddedCluster(
            directory.resolve("cluster"), Files.createDirectory(directory.resolve("data")));
    cluster.runQuery(
        """
        CREATE VIEW items AS FROM (VALUES (1, 2, 2.50, [{'id': 7}]), (2, 3, 10.25, [{'id': 8}]), (3, NULL, NULL, NULL))
          v(id, quantity, price, stops)\
        """,
        Map.of());
    cluster.runQuery("CREATE VIEW sizes AS FROM (VALUES (2), (5)) v(size)", Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "spark", "legacy"})
  void parameterEqualsNumericLiteral(String mode) {
    var random = new Random(SEED);
    var assertions = new SoftAssertions();
    String templates =
        COMMON_EXPRESSIONS + (mode.equals("default") ? DEFAULT_EXPRESSIONS : SPARK_EXPRESSIONS);
    for (String template : templates.repeat(2).lines().toList()) {
      Map<String, String> parameters = new HashMap<>();
      String sql = "SELECT " + template + " FROM items ORDER BY id";
      String literalSql =
          Pattern.compile("[#@]")
              .matcher(sql)
              .replaceAll(marker -> {
                String number =
                    marker.group().equals("@")
                        ? Integer.toString(random.nextInt(1, 4))
                        : generateNumber(random);
                parameters.put(Integer.toString(parameters.size() + 1), number);
                return number;
              });
      List<Object> expected = getTypesAndRows(literalSql, mode, Map.of());
      assertions
          .assertThatCode(() ->
              assertThat(getTypesAndRows(sql.replaceAll("[#@]", "?"), mode, parameters))
                  .isEqualTo(expected))
          .as(literalSql)
          .doesNotThrowAnyException();
    }
    assertions.assertAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "spark", "legacy"})
  void numericParameterIsTextBesideText(String mode) {
    String sql =
        "SELECT :p, coalesce(:p, 'a'), substr(:p, 1, 2), concat(:p, 1), lpad(:p, 5, 'x'), :p = '7.0', CAST(:p AS STRING), upper(:q)";
    assertThat(getTypesAndRows(sql, mode, Map.of("p", "07.0", "q", "1e999")).getLast())
        .hasToString("[[07.0, 07.0, 07, 07.01, x07.0, false, 07.0, 1E999]]");
  }

  @Test
  void sortKeyOfUnionUsesItsOwnParameter() {
    String sql = "SELECT id, id * ? FROM items UNION SELECT 0, 0 ORDER BY id * ? LIMIT 1";
    assertThat(getTypesAndRows(sql, "default", Map.of("1", "1", "2", "-1")).getLast())
        .hasToString("[[3, 3]]");
  }

  /** {@code #} is an alias, and {@code names} are names of the statement that it may shadow. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          spark   | i items id stops     | SELECT transform(i.stops, # -> #.id) FROM items i
          spark   | quantity price size  | SELECT id FROM items WHERE EXISTS (SELECT s.size AS # FROM sizes s WHERE s.size = quantity)
          spark   | quantity id          | SELECT id FROM items WHERE 2 IN (SELECT max(size) AS # FROM sizes WHERE size = quantity)
          spark   | quantity id price    | SELECT quantity * 2 AS #, count(*) FROM items GROUP BY quantity * 2 HAVING quantity * 2 < 7
          spark   | i price              | SELECT id, x FROM items i, LATERAL (SELECT #.id AS x FROM (SELECT named_struct('id', size) AS # FROM sizes))
          default | i items price        | SELECT (SELECT max(#.id) FROM unnest(stops) u(#)) FROM items i
          default | price quantity i     | SELECT (SELECT max(#) FROM unnest([id, 2]) #) FROM items i
          default | id quantity i        | SELECT (SELECT sum(#) FROM generate_series(1, 4) #) FROM items i
          default | i items id           | SELECT list_transform(stops, # -> #.id) FROM items i
          default | i price              | SELECT (SELECT max(# + i.id) FROM sizes s(#)) FROM items i
          default | "-id" price          | SELECT id, id AS # FROM items ORDER BY -id LIMIT 1
          """)
  void renamedAliasChangesNoResult(String mode, String names, String template) {
    String sql = "SELECT * FROM (" + template + ") ORDER BY ALL";
    List<Object> expected = getTypesAndRows(sql.replace("#", "unused_name"), mode, Map.of());
    var random = new Random(SEED);
    for (String name : names.split(" ", -1)) {
      String renamedSql =
          Pattern.compile("#")
              .matcher(sql)
              .replaceAll(_ -> random.nextBoolean() ? name : name.toUpperCase(Locale.ROOT));
      assertThat(getTypesAndRows(renamedSql, mode, Map.of())).as(renamedSql).isEqualTo(expected);
    }
  }

  private static String generateNumber(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> Integer.toString(random.nextInt(1, 12));
      case 1 -> Long.toString(random.nextLong(1L << 32, 1L << 40));
      case 2 -> random.nextInt(15, 35) + "e-1";
      default -> BigDecimal.valueOf(random.nextInt(150, 350), 2).toPlainString();
    };
  }

  private static List<Object> getTypesAndRows(
      String sql, String mode, Map<String, String> parameters) {
    QueryInfo query = cluster.runQuery(sql, SETTINGS.get(mode), parameters);
    return List.of(
        query.result().fields().stream().map(Field::type).toList(),
        ResultFiles.readRows(cluster.getResultFiles(query)));
  }
}
