package dev.waybill.testing.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.ResultFiles;
import dev.waybill.testing.TestRuns;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The answers and shuffled rows of runs whose queries read buckets. */
class SharedShuffleTest extends EventLakeFixture {
  static final String JOIN = "SELECT count(*), sum(v), max(name) FROM events JOIN keys USING (k)";
  static final String WINDOW =
      "SELECT sum(n * v) FROM (SELECT v, row_number() OVER (PARTITION BY k ORDER BY id) n FROM events)";
  static final String AGGREGATE =
      "SELECT count(*), sum(n), max(total) FROM (SELECT k, count(DISTINCT note) n, sum(amount) total FROM events WHERE day > 1 GROUP BY k)";
  static final int EVENT_COUNT = 20_000;
  static final int KEY_COUNT = 900;

  @Test
  void shufflesEachTableOnceForMoreQueriesThanTheConcurrency() {
    assertThat(
            countShuffledRows(
                runQueries(
                    JOIN,
                    WINDOW,
                    AGGREGATE,
                    JOIN + " WHERE label = '3'",
                    JOIN + " WHERE ratio > 0")))
        .isEqualTo(EVENT_COUNT + KEY_COUNT);
  }

  @Test
  void appliesRangeConditionsAtTheBoundsOfTheStoredValues() {
    var random = new Random(5);
    List<String> operators = List.of("<", "<=", "=", "<>", ">=", ">");
    Map<String, List<Integer>> constants =
        new TreeMap<>(
            Map.of(
                "day",
                List.of(0, 1, 2, 4, 5),
                "id",
                List.of(9999, 10000, 14999, 44999, 45000),
                "k",
                List.of(-1, 0, 500, 999, 1000),
                "v",
                List.of(-1, 0, 50, 99, 100)));
    List<String> queries = new ArrayList<>();
    constants.forEach((column, values) -> {
      for (int index = 0; index < 8; index++) {
        String condition =
            "%s %s %d"
                .formatted(column, operators.get(random.nextInt(6)), values.get(random.nextInt(5)));
        String second =
            List.of("", " AND %s IS NOT NULL", " AND %s <> 3", " OR %s = 99")
                .get(index % 4)
                .replace("%s", column);
        queries.add(WINDOW.replace("events", "events WHERE " + condition + second));
      }
    });
    queries.add(WINDOW.replace("events", "events WHERE k IS NOT NULL"));

    assertThat(countShuffledRows(runQueries(queries.toArray(String[]::new)))).isPositive();
  }

  @Test
  void shufflesNothingInTheNextRun() {
    runQueries(JOIN, WINDOW, AGGREGATE);

    assertThat(countShuffledRows(runQueries(WINDOW, JOIN + " WHERE v < 50"))).isZero();
  }

  @Test
  void analyzesAQueryThatReadsSomeColumnsOfTheBuckets() {
    runQueries(JOIN, WINDOW, AGGREGATE);

    RunInfo run =
        TestRuns.awaitRun(
            cluster.getService(), submitQueries(Map.of(), "EXPLAIN ANALYZE " + WINDOW));

    assertThat(TestRuns.describeOutcomes(run)).containsExactly("q0 executed");
    assertThat(ResultFiles.readRows(getResultFiles(run.statements().getFirst())).toString())
        .contains("from buckets by [k]", "actual_rows=" + EVENT_COUNT);
  }

  @Test
  void readsAddedDeletedAndRewrittenFiles() throws IOException {
    runQueries(JOIN, WINDOW);

    writeEvents(5, "i");
    assertThat(countShuffledRows(runQueries(JOIN, WINDOW))).isPositive();
    Files.delete(getEventFile(2));
    countShuffledRows(runQueries(JOIN, WINDOW));
    rewriteKeepingSizeAndTime(3);
    assertThat(countShuffledRows(runQueries(JOIN, WINDOW))).isPositive();
  }

  @Test
  void readsChangedPartitionValues() throws IOException {
    String sql = WINDOW.replace("SELECT v,", "SELECT v * day v,");
    runQueries(sql);
    Files.move(getEventFile(4).getParent(), getEventFile(9).getParent());

    assertThat(countShuffledRows(runQueries(sql))).isPositive();
  }

  @Test
  void readsAColumnThatANewFileWidens() {
    for (int day = 1; day <= 4; day++) {
      writeEvents(day, "(i % 100)::INTEGER");
    }
    runQueries(WINDOW);
    writeEvents(0, "i + 10000000000");

    assertThat(countShuffledRows(runQueries(WINDOW))).isEqualTo(EVENT_COUNT / 4 * 5);
  }

  @Test
  void omitsRowsThatWereDeletedFromACachedTable() {
    String sql = WINDOW.replace("events", "copied");
    cluster.runQuery("CREATE TABLE copied AS SELECT * FROM events", Map.of());
    countShuffledRows(awaitAndCompare(submitQueries(Map.of(), sql), WINDOW));
    cluster.runQuery("DELETE FROM copied WHERE id % 97 = 0", Map.of());

    assertThat(
            countShuffledRows(
                awaitAndCompare(
                    submitQueries(Map.of(), sql),
                    WINDOW.replace("events", "events WHERE id % 97 <> 0"))))
        .isPositive();
  }

  @Test
  void joinsKeysOfDifferentTypes() {
    List<String> types =
        List.of("SMALLINT", "INTEGER", "DECIMAL(9, 2)", "DECIMAL(30, 0)", "DOUBLE");
    String[] queries = new String[types.size()];
    for (int index = 0; index < queries.length; index++) {
      reference
          .getDatabase()
          .writeParquet(
              "SELECT (i - 5)::%s k, 'key ' || i AS name FROM range(900) t(i)"
                  .formatted(types.get(index)),
              directory.resolve("data/keys" + index + "/0.parquet"));
      queries[index] =
          "SELECT count(*), sum(v), max(name) FROM events e JOIN keys%d o ON e.k = o.k"
              .formatted(index);
    }

    assertThat(countShuffledRows(runQueries(queries))).isPositive();
  }

  @Test
  void keepsNullAndFrequentKeysForTheQueriesThatRequireThem() {
    reference
        .getDatabase()
        .writeParquet(
            "SELECT i id, CASE i % 3 WHEN 0 THEN NULL WHEN 1 THEN 5 ELSE i END k, i % 7 v FROM range(9000) t(i)",
            directory.resolve("data/skewed/0.parquet"));
    String join = JOIN.replace("events", "skewed");

    assertThat(countShuffledRows(runQueries(join, join + " WHERE v > 1")))
        .isEqualTo(6000 + KEY_COUNT);
    countShuffledRows(
        runQueries(
            join,
            join.replace("JOIN", "LEFT JOIN"),
            join.replace("JOIN", "FULL JOIN"),
            WINDOW.replace("events", "skewed"),
            "SELECT count(*) FROM keys WHERE k NOT IN (SELECT k FROM skewed)",
            "SELECT count(*) FROM skewed s WHERE NOT EXISTS (SELECT 1 FROM keys WHERE keys.k = s.k)",
            "SELECT count(*) FROM skewed s JOIN events e ON s.k IS NOT DISTINCT FROM e.k"));
  }

  @Test
  void omitsNullKeysForAJoinAboveAnAggregate() {
    reference
        .getDatabase()
        .writeParquet(
            "SELECT if(i % 3 = 0, NULL, i // 2) k, i % 7 v FROM range(9000) t(i)",
            directory.resolve("data/skewed/0.parquet"));
    String sql =
        "SELECT sum(n), max(name) FROM (SELECT k, max(v) n FROM skewed GROUP BY k) JOIN keys USING (k)";

    assertThat(countShuffledRows(runQueries(sql, sql.replace("max(v)", "min(v)"))))
        .isEqualTo(6000 + KEY_COUNT);
  }

  @Test
  void breaksTiesAsAQueryWithoutBuckets() {
    String sql =
        "SELECT sum(n * id), sum(previous * id) FROM (SELECT id, row_number() OVER w n, lag(id) OVER w previous FROM events WINDOW w AS (PARTITION BY k ORDER BY v))";

    RunInfo run = TestRuns.awaitRun(cluster.getService(), submitQueries(Map.of(), sql, AGGREGATE));

    assertThat(countShuffledRows(run)).isEqualTo(EVENT_COUNT);
    assertThat(ResultFiles.readRows(getResultFiles(run.statements().getFirst())))
        .isEqualTo(
            cluster.queryRows(sql, Map.of("reuse.enabled", "false", "shuffle.partitions", "1")));
  }

  @Test
  void failsOnlyTheQueryThatEvaluatesAnInvalidRow() {
    String sql = JOIN.replace("sum(v)", "sum(label::INTEGER)");

    assertThat(TestRuns.describeOutcomes(runQueries(sql, sql + " WHERE label <> 'none'", WINDOW)))
        .containsExactly("q0 INVALID_CAST", "q1 executed", "q2 executed");
  }
}
