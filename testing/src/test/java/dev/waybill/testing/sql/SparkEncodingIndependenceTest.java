package dev.waybill.testing.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The functions of the Spark dialect. */
class SparkEncodingIndependenceTest extends EncodingIndependenceFixture {
  private static final long SEED = Long.getLong("waybill.encodings.seed", 1);
  private static final int SPARK_SAMPLING_PERIOD = Boolean.getBoolean("waybill.spark.all") ? 1 : 5;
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
}
