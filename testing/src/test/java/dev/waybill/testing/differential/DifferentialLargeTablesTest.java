package dev.waybill.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.testing.TestShard;
import dev.waybill.testing.differential.DifferentialSession.Outcome;
import dev.waybill.testing.differential.DifferentialSession.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries on the largest tables. */
class DifferentialLargeTablesTest extends DifferentialFixture {
  @Test
  void generatedQueriesEqualReference(@TempDir Path directory) throws IOException {
    compareQueries(/* usesLargestTables= */ true, new TestShard(0, 1), directory);
  }

  @Test
  void onlySelectedRowsCauseErrors(@TempDir Path directory) {
    Map<String, String> validRowFilters =
        Map.of(
            "s::INTEGER", "s = '12'",
            "n + 9223372036854775000", "n BETWEEN 0 AND 800",
            "n::TINYINT", "n BETWEEN 0 AND 100",
            "(g + 126)::TINYINT", "g < 2",
            "d::DECIMAL(2,2)", "d = 0.25",
            "list_transform(ls, lambda x: x::INTEGER)", "len(ls) = 0");
    try (var session = new DifferentialSession(directory, 0)) {
      validRowFilters.forEach((expression, filter) -> {
        String sql = "SELECT " + expression + " FROM large";
        assertThat(session.checkQuery(sql, Map.of()).verdict())
            .as(sql)
            .isEqualTo(Verdict.EQUAL_ERROR);
        assertThat(session.checkQuery(sql + " WHERE " + filter, Map.of()))
            .as(filter)
            .isEqualTo(new Outcome(Verdict.EQUAL, ""));
      });
    }
  }
}
