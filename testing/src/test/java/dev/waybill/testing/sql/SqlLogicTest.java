package dev.waybill.testing.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the queries of SQLite's sql-logic-test, with DuckDB's answers as the expected values. By
 * default it runs an evenly spaced sample; {@code -Dwaybill.sqllogic.full=true} runs all of select1
 * to select5 and of the first three files of each random suite.
 */
class SqlLogicTest {
  private static final boolean IS_FULL_RUN = Boolean.getBoolean("waybill.sqllogic.full");
  private static final int SAMPLE_SIZE = 60;

  /** Matches the records that apply to PostgreSQL. */
  private static final Pattern RECORD =
      Pattern.compile(
          "(?:(?:#|skipif (?!postgresql)|onlyif postgresql).*\n)*(statement ok|query).*\n((?s:.*?))(?:\n----(?s:.*))?");

  static Stream<String> listScripts() {
    return Stream.concat(
        IntStream.rangeClosed(1, 5).mapToObj(number -> "select" + number),
        Stream.of("aggregates", "expr", "groupby", "select")
            .flatMap(suite ->
                IntStream.range(0, IS_FULL_RUN ? 3 : 1)
                    .mapToObj(number -> "random/%s/slt_good_%d".formatted(suite, number))));
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void equalsDuckDb(String scriptName, @TempDir Path directory) throws IOException {
    List<String> statements = new ArrayList<>();
    List<String> queries = new ArrayList<>();
    try (InputStream input = getClass().getResourceAsStream("/test/" + scriptName + ".test")) {
      Pattern.compile("\n\n+")
          .splitAsStream(new String(input.readAllBytes(), UTF_8).replace("\r\n", "\n"))
          .map(RECORD::matcher)
          .filter(Matcher::matches)
          .forEach(record ->
              (record.group(1).equals("query") ? queries : statements).add(record.group(2)));
    }

    try (var run = new DifferentialRun(directory, statements)) {
      int stride = IS_FULL_RUN ? 1 : queries.size() / SAMPLE_SIZE;
      run.compareQueries(
          IntStream.range(0, queries.size() / stride)
              .mapToObj(index -> queries.get(index * stride)),
          Map.of());
      run.assertAllEqual();
    }
  }
}
