package dev.waybill.testing.sql;

import java.nio.file.Path;
import java.util.Map;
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
      for (int index = 0; index < QUERY_COUNT; index++) {
        run.compareQuery(
            generator.generateQuery(),
            index % 4 == 0
                ? Map.of("join.broadcast", "false", "shuffle.partitions", "3")
                : Map.of());
      }
      run.assertAllEqual();
    }
  }
}
