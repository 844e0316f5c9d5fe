package dev.waybill.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.support.LocalFiles;
import dev.waybill.testing.TestShard;
import dev.waybill.testing.differential.DifferentialSession.Outcome;
import dev.waybill.testing.differential.DifferentialSession.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Compares generated queries with DuckDB. {@code waybill.differential.queries} sets their count and
 * {@code waybill.differential.seed} the first seed, so one query reproduces with a count of 1.
 * {@code waybill.differential.rows} sets the size of the largest table.
 */
abstract class DifferentialFixture {
  static final long FIRST_SEED = Long.getLong("waybill.differential.seed", 0);
  static final int QUERY_COUNT = Integer.getInteger("waybill.differential.queries", 300);
  static final int SEEDS_PER_SESSION = 250;

  final Map<Verdict, Integer> verdictCounts = new EnumMap<>(Verdict.class);
  final List<String> mismatches = new ArrayList<>();

  void compareQueries(boolean usesLargestTables, TestShard shard, Path directory)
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
            .filter(shard::containsCase)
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
        .isLessThanOrEqualTo(Math.ceilDiv(queryCount, 50 * shard.count()));
  }

  void recordOutcome(Outcome outcome) {
    verdictCounts.merge(outcome.verdict(), 1, Integer::sum);
    if (outcome.verdict().compareTo(Verdict.EQUAL_AND_EMPTY) > 0) {
      System.out.println(outcome.details());
    }
    if (outcome.verdict().isMismatch()) {
      mismatches.add(outcome.details());
    }
  }
}
