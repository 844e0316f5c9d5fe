package dev.waybill.benchmark.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DuckDbReferenceTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | FROM range(5)                                 | FROM range(5) ORDER BY 1 DESC
          false | SELECT range FROM range(5) ORDER BY range     | FROM range(5) ORDER BY 1 DESC
          false | SELECT -range FROM range(5) ORDER BY -range   | SELECT -range FROM range(5)
          false | FROM range(5)                                 | FROM range(4)
          false | VALUES (1), (1), (2)                          | VALUES (1), (2), (2)
          false | SELECT 1                                      | SELECT NULL::INT
          false | SELECT 1e0                                    | SELECT NULL::DOUBLE
          false | SELECT 1e0                                    | SELECT 1e0 / 0
          true  | SELECT 1e0                                    | SELECT 1e0 + 1e-12
          false | SELECT 1e0                                    | SELECT 1e0 + 1e-8
          true  | SELECT range % 2, range FROM range(9) ORDER BY 1 LIMIT 1 | SELECT 0, 4
          false | SELECT range % 2, range FROM range(9) ORDER BY 1 LIMIT 1 | SELECT 0, 5
          false | SELECT range % 2, range FROM range(9) ORDER BY 1 LIMIT 1 | SELECT 1, 5
          """)
  void acceptsOnlyCorrectResults(
      boolean isCorrect, String sql, String resultSql, @TempDir Path directory) {
    try (var reference = new DuckDbReference(1)) {
      Path file = directory.resolve("result.parquet");
      reference.getDatabase().writeParquet(resultSql, file);

      assertThat(reference.findDifference(sql, List.of(file)).isEmpty()).isEqualTo(isCorrect);
    }
  }
}
