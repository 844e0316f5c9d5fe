package dev.waybill.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.testing.CommandProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlCheckTest {
  @Test
  void listsEveryInvalidFileWithPositionAndCause(@TempDir Path data, @TempDir Path queries)
      throws IOException {
    try (var database = new DuckDb(1)) {
      database.writeParquet("SELECT 1 AS amount", data.resolve("t.parquet"));
    }
    Files.writeString(
        queries.resolve("valid.sql"), "\uFEFF-- total\r\nSELECT sum(amount) FROM t;\r\n");
    Files.writeString(queries.resolve("misspelled.sql"), "\uFEFFSELECT amuont FROM t");
    Files.writeString(queries.resolve("sampled.sql"), "/* a\r\nb */\r\nFROM t TABLESAMPLE (1)");

    CommandProcess.Result result = CommandProcess.run("check", "--data", data, queries);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output() + result.errorOutput())
        .containsPattern("misspelled.*line 1, column 8: Column \"amuont\" does not exist")
        .containsPattern("sampled.*line 3, column 8: TABLESAMPLE is not supported")
        .doesNotContainPattern("\\bvalid.*line \\d");
  }

  @Test
  void countsUnsupportedFeaturesWithoutData(@TempDir Path queries) throws IOException {
    Files.writeString(
        queries.resolve("a.sql"),
        "SELECT own_a(x), own_b(x), sum(y) FROM t; DECLARE v INT; SELECT abs(x) FROM t");
    Files.writeString(queries.resolve("b.sql"), "SELECT OWN_B(CAST(x AS geography)) FROM u");
    Files.writeString(queries.resolve("c.sql"), "SELECT 1");

    CommandProcess.Result result =
        CommandProcess.run("check", "--set", "sql.dialect=spark", queries);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.output())
        .containsSubsequence(
            "a.sql#2: UNSUPPORTED_FEATURE",
            "2  The function own_b",
            "1  The DECLARE statement",
            "1  The function own_a",
            "1  The type GEOGRAPHY",
            "1 of 5 queries are valid",
            "1 more");
  }

  @Test
  void searchesSubdirectories(@TempDir Path queries) throws IOException {
    for (String name : List.of("finance", "sales/daily", ".hidden")) {
      Files.writeString(
          Files.createDirectories(queries.resolve(name)).resolve("load.sql"),
          "SELECT 1; SELECT missing");
    }

    CommandProcess.Result result = CommandProcess.run("check", queries);

    assertThat(result.output())
        .containsSubsequence(
            "finance/load.sql: ", "sales/daily/load.sql: ", "2 of 4 queries are valid");
  }

  @Test
  void countsFindingsOfFilesThatCreateOneTable(@TempDir Path queries) throws IOException {
    Files.writeString(queries.resolve("a.sql"), "CREATE TABLE t AS SELECT 1 AS v");
    Files.writeString(queries.resolve("b.sql"), "CREATE TABLE t AS SELECT own_a(1) AS v");

    CommandProcess.Result result = CommandProcess.run("check", queries);

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(result.output())
        .containsSubsequence("a and b both create t", "own_a", "1 of 2 queries are valid");
  }
}
