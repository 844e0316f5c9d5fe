package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Retries a rerun after random rewrites of its input, which must append again exactly if the rows
 * that it reads differ. The property {@code rewrite.seeds} sets the number of seeds.
 */
class RewrittenInputTest extends SparkScriptFixture {
  private static final int ROW_COUNT = 6000;

  /** The last script of each is the one that the rerun names. */
  private static final List<List<String>> NIGHTS =
      List.of(
          List.of(
              "INSERT INTO history SELECT k, s, a, current_timestamp() FROM feed WHERE day = 1"),
          List.of(
              """
              CREATE OR REPLACE TABLE staged AS SELECT k, s, a FROM feed WHERE day = 1;
              INSERT INTO history SELECT *, NULL FROM staged;
              DROP TABLE staged
              """),
          List.of(
              "CREATE OR REPLACE TABLE staged AS SELECT k, s, a FROM feed WHERE day = 1",
              "INSERT INTO history SELECT *, NULL FROM staged"),
          List.of(
              """
              CREATE TEMPORARY TABLE days AS SELECT 1 AS d;
              INSERT INTO history SELECT k, s, a, NULL FROM feed JOIN days ON d = day WHERE day = 1
              """));

  private static final List<String> FEEDS =
      List.of("USING parquet LOCATION '${root}/feed'", "USING iceberg");

  /** Each keeps the row count of day 1, and the sum of its keys. */
  private static final List<String> CHANGED_COLUMNS =
      List.of(
          "CASE k WHEN 1 THEN 4 WHEN 4 THEN 1 ELSE k END, s, a",
          "k, if(k = 7, if(s IS NULL, '', NULL), s), a",
          "k, s, if(k = 10, reverse(a), a)");

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("rewrite.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void appendsAgainOnlyAfterItsRowsHaveChanged(long seed) {
    var random = new Random(new SplittableRandom(seed).nextLong());
    List<String> night = NIGHTS.get((int) (seed % NIGHTS.size()));
    runScripts(
        """
        CREATE SCHEMA ${schema};
        CREATE TABLE history (k BIGINT, s STRING, a ARRAY<BIGINT>, loaded TIMESTAMP);
        CREATE TABLE feed (k BIGINT, s STRING, a ARRAY<BIGINT>, day BIGINT) %s;
        INSERT INTO feed SELECT id, if(id = 7, NULL, 's' || id %% 50), array(0, NULL), id %% 3 FROM range(%d)
        """
            .formatted(FEEDS.get((int) ((seed + seed / NIGHTS.size()) % FEEDS.size())), ROW_COUNT));
    executeNight(night, List.of());
    List<String> rerunNames = List.of("f" + (night.size() - 1));
    executeNight(night, rerunNames);
    int expectedAppendCount = 2;

    for (int step = 0; step < 3; step++) {
      boolean changesRows = step == 1 || (step > 1 && random.nextBoolean());
      String columns =
          changesRows ? CHANGED_COLUMNS.get(random.nextInt(CHANGED_COLUMNS.size())) : "k, s, a";
      runScripts(
          """
          CREATE OR REPLACE TABLE copy AS SELECT * FROM feed;
          INSERT OVERWRITE feed SELECT %s, day FROM copy WHERE k %% 2 = 0;
          INSERT INTO feed SELECT %1$s, day FROM copy WHERE k %% 2 = 1;
          INSERT INTO feed VALUES (-1, 'another day', NULL, 2)
          """
              .formatted(columns));
      executeNight(night, rerunNames);
      expectedAppendCount += changesRows ? 1 : 0;
      assertThat(runScripts("SELECT count(*) FROM history"))
          .as("step %d with %s", step, columns)
          .isEqualTo("[[" + expectedAppendCount * ROW_COUNT / 3 + "]]");
    }
  }

  private void executeNight(List<String> scripts, List<String> rerunNames) {
    RunInfo run =
        executeRun(
            "night",
            Map.of(),
            new RunRequest.Repetition(false, rerunNames),
            scripts.toArray(String[]::new));
    assertThat(run.statements()).allSatisfy(statement -> assertThat(statement.error()).isNull());
  }
}
