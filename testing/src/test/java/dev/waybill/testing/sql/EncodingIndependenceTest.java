package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Equal rows give equal values and errors in one batch and in many, with and without dictionaries.
 */
class EncodingIndependenceTest {
  private static final long SEED = Long.getLong("waybill.encodings.seed", 1);
  private static final int SPARK_SAMPLING_PERIOD = Boolean.getBoolean("waybill.spark.all") ? 1 : 5;

  private static final String ROWS =
      """
      SELECT i AS id,
        '{"dock": ' || (7 + i % 3 * 50) || ', "late": ' || (i % 2 = 0) || ', "stops": [1, ' || i % 4 * 30 || ']}' AS payload,
        ['a,b', 'Straße', '', NULL, '12'][1 + i % 5] AS s, ['a', ',', '2'][1 + i % 3] AS part,
        ['2024-02-29', '1999-12-31', NULL][1 + i % 3] AS day, ['1.5', '-20', '0', NULL][1 + i % 4] AS number,
        [1, 2, i % 5] AS weights
      FROM range(60) t(i)\
      """;

  private static final List<String> EXPRESSIONS =
      List.of(
          "payload->>'late'",
          "payload->'stops'->>1",
          "json_keys(payload)",
          "json_type(payload, '$.late')",
          "json_array_length(payload, '$.stops')",
          "json_valid(payload || s)",
          "json_extract(s, '$')",
          "from_json(payload, '{\"late\": \"BOOLEAN\", \"stops\": [\"INT\"]}')",
          "upper(s) || lpad(part, 3, 'x')",
          "strpos(s, part) + levenshtein(s, part)",
          "regexp_replace(s, part, '<\\0>')",
          "s LIKE part || '%'",
          "md5(s) || hex(encode(part))",
          "date_part('doy', day::DATE + number::INT)",
          "strftime(strptime(day, '%Y-%m-%d'), '%j')",
          "date_trunc('month', day::TIMESTAMP)",
          "round(number::DECIMAL(9, 2) * 3, 1)",
          "ln(number::DOUBLE)",
          "s::INT",
          "greatest(coalesce(nullif(s, ''), part), number)",
          "list_sort(string_split(s, part))",
          "list_aggregate([s, part], 'max')",
          "map([part], [{'text': s}])['a']");

  private static final List<String> SPARK_EXPRESSIONS =
      List.of(
          "get_json_object(payload, '$.stops[1]')",
          "to_json(from_json(payload, 'late BOOLEAN, stops ARRAY<INT>'))",
          "initcap(s) || lpad(part, 3, 'x') || instr(s, part)",
          "regexp_replace(s, part, '<$0>')",
          "md5(s) || xxhash64(s, part)",
          "date_format(add_months(to_date(day), length(s)), 'yyyy-DDD')",
          "try_to_number(number, 'S99.9')",
          "make_time(length(s), length(part), 0)",
          "bround(CAST(number AS DECIMAL(9, 2)) * 3, 1) + ln(length(s))",
          "length(s) / number",
          "CAST(s AS INT) & length(part)",
          "greatest(nvl(nullif(s, ''), part), number) <=> s",
          "sort_array(split(s, part))",
          "aggregate(array(s, part), 0, (total, text) -> total + length(text))",
          "try_element_at(map(part, named_struct('text', s)), 'a')");

  private static final List<String> SPARK_CONTEXTS =
      List.of(
          "SELECT DISTINCT id, string($VALUE) FROM $TABLE",
          "SELECT DISTINCT id, try_add(hash($VALUE), id) FROM $TABLE",
          "SELECT DISTINCT id, string(transform(weights, w -> string($VALUE) || w)) FROM $TABLE",
          "SELECT DISTINCT id, string($VALUE) FROM $TABLE WHERE get_json_object(payload, '$.late') = 'true'",
          "SELECT DISTINCT id FROM $TABLE WHERE md5(string($VALUE)) > '8'");

  private static final List<String> CONTEXTS =
      List.of(
          "SELECT DISTINCT id, ($VALUE)::VARCHAR FROM $TABLE",
          "SELECT DISTINCT id, TRY(($VALUE)::VARCHAR || id) FROM $TABLE",
          "SELECT DISTINCT id, list_transform(weights, w -> ($VALUE)::VARCHAR || w)::VARCHAR FROM $TABLE",
          "SELECT DISTINCT id, ($VALUE)::VARCHAR FROM $TABLE WHERE (payload->>'late') = 'true'",
          "SELECT DISTINCT id FROM $TABLE WHERE md5(($VALUE)::VARCHAR) > '8'");

  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    try (var database = new DuckDb(1)) {
      writeLayouts(database, directory, "default", ROWS);
      // DuckDB's dictionaries merge -0.0 with 0.0, so the rows have no negative zero.
      writeLayouts(
          database,
          directory,
          "spark",
          "SELECT * REPLACE (if(x = 0, 0, x) AS x) FROM 'src/test/resources/spark/function-inputs.parquet' LIMIT 60");
    }
    cluster = new EmbeddedCluster(directory, directory.resolve("data"), 1, 2, 512L << 20);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void evaluatesDefaultFunctionsEqually() {
    assertEqualOutcomes("default", "default", createStatements(EXPRESSIONS, CONTEXTS));
  }

  @Test
  void evaluatesSparkFamiliesEquallyInEachContext() {
    assertEqualOutcomes("spark", "default", createStatements(SPARK_EXPRESSIONS, SPARK_CONTEXTS));
  }

  @Test
  void evaluatesSparkFunctionsEqually() throws IOException {
    var random = new Random(SEED);
    assertEqualOutcomes(
        "spark",
        "spark",
        Files.readAllLines(Path.of("src/test/resources/spark/functions.txt")).stream()
            .filter(line -> !line.isBlank() && !line.startsWith("--"))
            .filter(_ -> random.nextInt(SPARK_SAMPLING_PERIOD) == 0)
            .map(line -> (line + " WHERE true").split(" WHERE ", -1))
            .map(parts ->
                "SELECT DISTINCT id, CAST(%s AS STRING) FROM $TABLE WHERE %s"
                    .formatted(parts[0], parts[1]))
            .toList());
  }

  private static void writeLayouts(DuckDb database, Path directory, String table, String rowsSql) {
    Path dataDirectory = directory.resolve("data");
    database.writeParquet(rowsSql, dataDirectory.resolve(table + "_small.parquet"));
    Map.of("_plain.parquet", 0, "_dictionary.parquet", 1000)
        .forEach((suffix, entryLimit) ->
            database.execute(
                "COPY (SELECT t.* FROM range(150) r(repetition), (%s) t ORDER BY repetition, id) TO %s (DICTIONARY_SIZE_LIMIT %d)"
                    .formatted(
                        rowsSql,
                        DuckDb.quoteLiteral(dataDirectory.resolve(table + suffix)),
                        entryLimit)));
  }

  private static void assertEqualOutcomes(String dialect, String table, List<String> statements) {
    List<String> differences = new ArrayList<>();
    int successCount = 0;
    for (String sql : statements) {
      String expected = computeOutcome(sql, dialect, table + "_small");
      assertThat(expected).as(sql).isNotIn("SYNTAX_ERROR", "INVALID_QUERY", "INTERNAL_ERROR");
      successCount += expected.startsWith("[") ? 1 : 0;
      for (String layout : List.of("plain", "dictionary")) {
        if (!computeOutcome(sql, dialect, table + "_" + layout).equals(expected)) {
          differences.add(layout + ": " + sql);
        }
      }
    }

    assertThat(differences).isEmpty();
    assertThat(successCount).isGreaterThan(statements.size() / 2);
  }

  private static List<String> createStatements(List<String> expressions, List<String> contexts) {
    return expressions.stream()
        .flatMap(value -> contexts.stream().map(sql -> sql.replace("$VALUE", value)))
        .toList();
  }

  private static String computeOutcome(String sql, String dialect, String table) {
    return QueryOutcomes.computeOutcome(
        cluster, sql.replace("$TABLE", table) + " ORDER BY 1", Map.of("sql.dialect", dialect));
  }
}
