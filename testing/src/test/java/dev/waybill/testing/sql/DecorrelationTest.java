package dev.waybill.testing.sql;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares generated correlated subqueries with DuckDB. */
class DecorrelationTest {
  private static final long SEED = Long.getLong("waybill.subqueries.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("waybill.subqueries.count", 300);

  @Test
  void equalsDuckDb(@TempDir Path directory) {
    var generator = new SubqueryGenerator(SEED);
    try (var run = new DifferentialRun(directory, generator.generateTables())) {
      for (Map<String, String> settings : DialectFixture.SETTINGS) {
        run.compareQueries(
            Stream.generate(generator::generateQuery)
                .limit(QUERY_COUNT / DialectFixture.SETTINGS.size()),
            settings);
      }
      run.assertAllEqual();
    }
  }
}
