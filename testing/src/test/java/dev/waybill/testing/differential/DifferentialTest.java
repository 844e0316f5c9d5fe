package dev.waybill.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.differential.DifferentialSession.Outcome;
import dev.waybill.testing.differential.DifferentialSession.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares generated queries with DuckDB. {@code waybill.differential.queries} sets their count and
 * {@code waybill.differential.seed} the first seed, so one query reproduces with a count of 1.
 * {@code waybill.differential.rows} sets the size of the largest table.
 */
class DifferentialTest {
  private static final long FIRST_SEED = Long.getLong("waybill.differential.seed", 0);
  private static final int QUERY_COUNT = Integer.getInteger("waybill.differential.queries", 300);
  private static final int SEEDS_PER_SESSION = 250;

  private final Map<Verdict, Integer> verdictCounts = new EnumMap<>(Verdict.class);
  private final List<String> mismatches = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void generatedQueriesEqualReference(boolean usesLargestTables, @TempDir Path directory)
      throws IOException {
    int queryCount = usesLargestTables ? Math.ceilDiv(QUERY_COUNT, 4) : QUERY_COUNT;
    int spilledQueryCount = 0;
    int recomputedQueryCount = 0;
    long endSeed = FIRST_SEED + queryCount;
    for (long dataSeed = FIRST_SEED / SEEDS_PER_SESSION;
        dataSeed * SEEDS_PER_SESSION < endSeed;
        dataSeed++) {
      Path sessionDirectory = directory.resolve("session-" + dataSeed);
      try (var session = new DifferentialSession(sessionDirectory, dataSeed)) {
        if (usesLargestTables) {
          session.selectLargestTables();
        }
        LongStream.range(
                Math.max(FIRST_SEED, dataSeed * SEEDS_PER_SESSION),
                Math.min(endSeed, (dataSeed + 1) * SEEDS_PER_SESSION))
            .forEach(seed -> recordOutcome(session.checkSeed(seed)));
        session.waitUntilMemoryIsReleased();
        spilledQueryCount += session.getSpilledQueryCount();
        recomputedQueryCount += session.getRecomputedQueryCount();
      }
      LocalFiles.deleteRecursively(sessionDirectory);
      System.out.println(
          "Verdicts: "
              + verdictCounts
              + ", spilled="
              + spilledQueryCount
              + ", recomputed="
              + recomputedQueryCount);
    }

    assertThat(mismatches).isEmpty();
    assertThat(verdictCounts.getOrDefault(Verdict.SKIPPED, 0))
        .isLessThanOrEqualTo(Math.ceilDiv(queryCount, 50));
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

  private void recordOutcome(Outcome outcome) {
    verdictCounts.merge(outcome.verdict(), 1, Integer::sum);
    if (outcome.verdict().compareTo(Verdict.EQUAL_AND_EMPTY) > 0) {
      System.out.println(outcome.details());
    }
    if (outcome.verdict().isMismatch()) {
      mismatches.add(outcome.details());
    }
  }
}
