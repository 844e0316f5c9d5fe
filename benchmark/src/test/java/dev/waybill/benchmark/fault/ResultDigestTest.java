package dev.waybill.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultDigestTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [0.0, 0.1, 0.1]                 | true  | true
          [0.1, 0.0, 0.1]                 | true  | false
          [0.0, 0.1]                      | false | false
          [0.0, 0.0, 0.1]                 | false | false
          [0.0, 0.2, 0.2]                 | false | false
          [-0.0, 0.1, 0.1]                | false | false
          [NULL, 0.1, 0.1]                | false | false
          [0.0, 0.1, 0.10000000000000002] | false | false
          []                              | false | false
          """)
  void distinguishesValuesMultiplicitiesAndOrder(
      String values, boolean isSameMultiset, boolean isSameSequence) {
    ResultDigest expected = computeDigest("[0.0, 0.1, 0.1]");
    ResultDigest actual = computeDigest(values);

    assertThat(actual.hasSameRows(expected, false)).isEqualTo(isSameMultiset);
    assertThat(actual.hasSameRows(expected, true)).isEqualTo(isSameSequence);
  }

  private ResultDigest computeDigest(String values) {
    Path file = directory.resolve("result.parquet");
    try (var database = new DuckDb(1)) {
      database.writeParquet("SELECT unnest('%s'::DOUBLE[]) AS value".formatted(values), file);
      return ResultDigest.compute(database, file);
    }
  }
}
