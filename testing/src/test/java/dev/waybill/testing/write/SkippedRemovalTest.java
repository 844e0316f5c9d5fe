package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.waybill.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reruns of a write whose file begins with a removal that does not repeat. */
class SkippedRemovalTest extends WriteFixture {
  private static final String DELETION = "DELETE FROM $t WHERE p = 1; ";
  private static final String RESET = "INSERT INTO $t VALUES (7, 1); UPDATE $t SET v = 0; ";
  private static final String NULL_KEY_SOURCE = "(SELECT nullif(v, 1) AS v, day AS p FROM feed)";
  private static final String TOTALS = "(SELECT sum(v) AS v, 1 AS p FROM feed)";
  private static final String CREATION = "CREATE OR REPLACE TABLE $t AS ";
  private static final String OVERWRITE = "INSERT OVERWRITE $t ";
  private static final String REFUSED = "WRITE_ALREADY_COMMITTED [[1]]";
  private static final String REPAIRED = "executed [[1], [2]]";

  @Test
  void refusesARewriteThatReadsItsEarlierRows() {
    verifyReruns(
        DELETION,
        REFUSED,
        CREATION + "FROM $t WHERE v % 10 <> 0 UNION ALL FROM feed",
        CREATION + "FROM $t WHERE p <> 2 UNION ALL FROM feed",
        CREATION + "FROM $t WHERE p <> 1 OR v > 0 UNION ALL FROM feed",
        CREATION + "FROM $t WHERE p <> 1 UNION ALL FROM $t WHERE p = 1 UNION ALL FROM feed",
        CREATION + "SELECT $t.* FROM $t JOIN (SELECT 1 AS p) USING (p) UNION ALL FROM feed",
        CREATION + "FROM $t WHERE v NOT IN (SELECT v FROM feed WHERE v > 1) UNION ALL FROM feed",
        CREATION + "FROM $t WHERE v NOT IN (SELECT v + 5 FROM feed) UNION ALL FROM feed",
        CREATION + "FROM $t WHERE v IN (SELECT v FROM feed) UNION ALL FROM feed",
        CREATION + "SELECT sum(v)::BIGINT AS v, p FROM (FROM $t UNION ALL FROM feed) GROUP BY p",
        CREATION + "FROM $t UNION SELECT v, day + (year(now()) < 0)::INTEGER FROM feed",
        CREATION + "SELECT v + 1 AS v, p FROM (FROM $t UNION SELECT v - 1, day FROM feed)",
        CREATION
            + "SELECT coalesce(o.v, 0) + feed.v AS v, day AS p FROM $t o FULL JOIN feed ON p = day",
        CREATION + "FROM $t ANTI JOIN feed ON nullif(p, 1) = nullif(day, 1) UNION ALL FROM feed",
        CREATION + "FROM $t UNION SELECT max(v), day FROM feed GROUP BY day",
        CREATION
            + "SELECT DISTINCT ON (p) * FROM (FROM $t UNION ALL SELECT max(v), day FROM feed GROUP BY day)",
        OVERWRITE + "FROM $t WHERE v < 10 UNION ALL FROM feed",
        OVERWRITE + "FROM feed WHERE v NOT IN (SELECT v FROM $t)");
  }

  @Test
  void repeatsARewriteThatReplacesItsEarlierRows() {
    verifyReruns(
        DELETION,
        REPAIRED,
        CREATION + "FROM $t WHERE p <> 1 UNION ALL FROM feed",
        CREATION + "FROM $t WHERE p > 1 UNION ALL FROM feed",
        CREATION + "FROM $t WHERE p <> :day OR p IS NULL UNION ALL FROM feed WHERE day = :day",
        CREATION + "FROM $t WHERE p IS DISTINCT FROM :day UNION ALL SELECT v, :day FROM feed",
        CREATION
            + "FROM $t WHERE p NOT BETWEEN 0 AND 3 UNION ALL FROM feed WHERE day BETWEEN 0 AND 3",
        CREATION + "FROM $t WHERE p NOT IN (1, 5) UNION ALL FROM feed WHERE day IN (1, 5)",
        CREATION + "SELECT v, day AS p FROM feed UNION ALL FROM $t WHERE p <> 1",
        CREATION + "FROM $t WHERE v NOT IN (SELECT v FROM feed) UNION ALL FROM feed",
        CREATION + "FROM $t WHERE p NOT IN (SELECT DISTINCT day FROM feed) UNION ALL FROM feed",
        CREATION + "FROM $t WHERE NOT EXISTS (FROM feed WHERE feed.v = $t.v) UNION ALL FROM feed",
        CREATION + "FROM $t ANTI JOIN feed USING (v) UNION ALL FROM feed",
        CREATION
            + "SELECT $t.* FROM $t LEFT JOIN feed f ON f.v = $t.v WHERE f.v IS NULL UNION ALL FROM feed",
        CREATION
            + "WITH s AS (FROM feed WHERE day = :day) FROM $t WHERE v NOT IN (SELECT v FROM s) UNION ALL FROM s",
        CREATION
            + "FROM $t WHERE v % 10 < 1 OR v >= 9 UNION ALL FROM feed WHERE v::BIGINT % 10 >= 1",
        "CREATE TEMPORARY TABLE $t_new AS FROM feed; "
            + CREATION
            + "FROM $t WHERE p <> 1 UNION ALL FROM $t_new",
        CREATION + "FROM $t UNION FROM feed",
        CREATION + "SELECT DISTINCT ON (v) * FROM (FROM $t UNION ALL FROM feed)",
        CREATION
            + "FROM (FROM $t UNION ALL FROM feed) QUALIFY row_number() OVER (PARTITION BY v ORDER BY p) = 1",
        CREATION + "SELECT DISTINCT ON (abs(v)) * FROM (FROM $t UNION ALL FROM feed)",
        OVERWRITE + "FROM $t UNION FROM feed",
        OVERWRITE + "FROM $t WHERE p <> 1 UNION ALL FROM feed",
        OVERWRITE + "FROM $t WHERE p <> :day UNION ALL FROM feed WHERE day = :day",
        OVERWRITE
            + "PARTITION (p = 1) SELECT v FROM feed WHERE v NOT IN (SELECT v FROM $t WHERE p < 1)",
        OVERWRITE
            + "PARTITION (p = 1) SELECT v FROM (FROM $t WHERE p = 0) FULL JOIN feed USING (v)");
  }

  @Test
  void repeatsAWriteAfterARemovalThatSelectsNoRow() {
    verifyReruns(
        "DELETE FROM $t WHERE p < :day - 30; UPDATE $t SET v = 0 WHERE v < 0; ",
        REPAIRED,
        "INSERT INTO $t FROM feed WHERE v NOT IN (SELECT v FROM $t)",
        CREATION + "SELECT v, coalesce(day, p) AS p FROM $t FULL JOIN feed USING (v)");
  }

  @Test
  void refusesAnAppendWithoutTheReplacementOfItsTable() {
    String load = "TABLE $t (v BIGINT, p INTEGER); INSERT INTO $t FROM feed";
    verifyReruns(
        "", REFUSED, "DROP TABLE IF EXISTS $t; CREATE " + load, "CREATE OR REPLACE " + load);
  }

  @Test
  void repeatsAMergeThatMatchesItsEarlierRows() {
    String source = "MERGE INTO $t t USING (SELECT v, day AS p FROM feed) s ";
    String insertion = " WHEN NOT MATCHED THEN INSERT *";
    verifyReruns(
        DELETION,
        REPAIRED,
        source + "USING (v)" + insertion,
        "MERGE INTO $t USING (SELECT nullif(v, 9) AS v, day AS p FROM feed) s USING (v, p)"
            + insertion,
        "CREATE TEMPORARY TABLE $t_new AS SELECT v, day AS p FROM feed; MERGE INTO $t t USING $t_new s ON t.v = s.v AND t.p = :day"
            + insertion,
        source + "ON t.v = s.v AND s.p = t.p WHEN MATCHED THEN UPDATE SET *" + insertion,
        source + "ON t.v = s.v WHEN MATCHED THEN UPDATE SET p = coalesce(s.p, t.p)" + insertion,
        source + "ON t.v = s.v AND t.p = :day" + insertion,
        source + "ON (t.v, t.p) = (s.v, s.p)" + insertion,
        source + "ON t.v IS NOT DISTINCT FROM s.v AND t.p >= :day - 7" + insertion,
        source + "ON t.v = s.v OR (t.v IS NULL AND s.v IS NULL)" + insertion,
        source + "ON t.v = s.v" + insertion + " WHEN NOT MATCHED BY SOURCE THEN DELETE");
  }

  @Test
  void refusesAMergeThatAccumulatesValues() {
    String merge =
        "MERGE INTO $t t USING (SELECT max(v) AS v, 1 AS p FROM feed) s ON t.p = s.p WHEN MATCHED THEN UPDATE SET v = ";
    String insertion = " WHEN NOT MATCHED THEN INSERT *";
    verifyReruns(
        DELETION,
        REFUSED,
        merge + "t.v + s.v" + insertion,
        merge + "coalesce(t.v + s.v, s.v)" + insertion,
        merge + "(SELECT t.v + s.v)" + insertion);
  }

  @Test
  void refusesAnIncrementWithoutItsReset() {
    verifyReruns(
        RESET,
        REFUSED,
        "UPDATE $t SET v = v + (SELECT max(v) FROM feed)",
        "UPDATE $t t SET v = t.v + s.v FROM (SELECT max(v) AS v FROM feed) s",
        "UPDATE $t t SET v = (SELECT t.v + max(feed.v) FROM feed)",
        "UPDATE $t SET v = (SELECT max(o.v + feed.v) FROM $t o, feed)",
        "MERGE INTO $t USING (SELECT sum(v) AS v, p FROM (FROM $t UNION ALL FROM feed) GROUP BY p) s USING (p) WHEN MATCHED THEN UPDATE SET v = s.v",
        OVERWRITE + "SELECT v + 1, p FROM $t WHERE p IN (SELECT day FROM feed)",
        CREATION
            + "SELECT CASE WHEN p IN (SELECT day FROM feed) THEN v + 1 ELSE v END AS v, p FROM $t");
  }

  @Test
  void repeatsAnAssignmentThatDoesNotAccumulate() {
    verifyReruns(
        RESET,
        "executed [[2]]",
        "UPDATE $t SET v = (SELECT max(v) FROM feed WHERE day = p)",
        "UPDATE $t t SET v = coalesce(s.v * p, t.v) FROM (SELECT max(v) AS v FROM feed) s",
        "CREATE TEMPORARY TABLE $t_new AS SELECT max(v) AS v FROM feed; UPDATE $t SET v = s.v FROM $t_new s WHERE p <= s.v",
        "UPDATE $t SET v = list_transform([(SELECT max(v) FROM feed)], x -> x * p)[1]",
        "MERGE INTO $t USING (SELECT max(v) AS v, 1 AS p FROM feed EXCEPT FROM $t) s USING (p) WHEN MATCHED THEN UPDATE SET *",
        OVERWRITE + "SELECT CASE WHEN p + 1 IN (SELECT v FROM feed) THEN 2 ELSE v END, p FROM $t");
  }

  @Test
  void refusesAMergeThatOnlyInsertsAnAggregate() {
    String merge =
        "MERGE INTO $t USING (SELECT %s AS v, 1 AS p FROM feed) s USING (p) WHEN NOT MATCHED THEN INSERT *";
    verifyReruns(
        DELETION, REFUSED, merge.formatted("sum(v)"), merge.formatted("DISTINCT count(*) OVER ()"));
  }

  @Test
  void refusesAMergeThatDeletesItsEarlierRows() {
    String merge =
        "MERGE INTO $t USING (SELECT v, day AS p FROM feed) s USING (v) WHEN NOT MATCHED THEN INSERT * WHEN MATCHED ";
    verifyReruns(
        DELETION,
        REFUSED,
        merge + "THEN DELETE",
        merge + "AND s.v = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET *");
  }

  @Test
  void refusesAMergeThatMayNotUpdateAnAggregate() {
    verifyReruns(
        DELETION,
        REFUSED,
        createUpsert(TOTALS, "AND t.v IS NULL THEN UPDATE SET v = s.v"),
        createUpsert(TOTALS, "THEN UPDATE SET v = coalesce(t.v, s.v)"),
        createUpsert(TOTALS, "THEN UPDATE SET p = s.p"),
        createUpsert(TOTALS, "AND t.v > 0 THEN UPDATE SET p = s.p WHEN MATCHED THEN UPDATE SET *"),
        createUpsert(
            "(FROM " + TOTALS + " WHERE p > (SELECT coalesce(max(p), 0) FROM $t))",
            "THEN UPDATE SET v = s.v"));
  }

  @Test
  void repeatsAMergeThatUpdatesAnAggregate() {
    verifyReruns(
        DELETION,
        "executed [[3]]",
        createUpsert(TOTALS, "THEN UPDATE SET *"),
        createUpsert(TOTALS, "THEN UPDATE SET v = coalesce(s.v, t.v)"),
        "MERGE INTO $t t USING (SELECT day, sum(v) AS v FROM feed GROUP BY day) s ON t.p = s.day WHEN MATCHED THEN UPDATE SET v = abs(s.v) WHEN NOT MATCHED THEN INSERT VALUES (abs(s.v), s.day)");
  }

  @Test
  void refusesAMergeThatMayNotUpdateAStagedAggregate() {
    runSql("CREATE TABLE totals (v BIGINT, p INTEGER) PARTITIONED BY (p)");
    String merge = createUpsert("staged", "AND t.v IS NULL THEN UPDATE SET v = s.v");
    String file =
        ("$t: CREATE TABLE staged AS FROM " + TOTALS + "; " + DELETION + merge)
            .replace("$t", "totals");
    writeFeed(1, 1);
    runNight(1, file);
    writeFeed(1, 2);

    String outcome = describeOutcomes(runNight(1, List.of("totals"), file)).getLast();

    ExpectedFailure.verifyOutcome(
        outcome + " " + runSql("SELECT v FROM totals"),
        "totals " + REFUSED,
        "totals executed [[1]]");
  }

  @Test
  void refusesAMergeThatInsertedANullKey() {
    String insertion = " s USING (v) WHEN NOT MATCHED THEN INSERT *";
    verifyReruns(
        DELETION,
        "WRITE_ALREADY_COMMITTED [[null]]",
        "MERGE INTO $t USING " + NULL_KEY_SOURCE + insertion,
        "CREATE TABLE $t_new AS FROM "
            + NULL_KEY_SOURCE
            + "; MERGE INTO $t USING $t_new"
            + insertion,
        "CREATE TEMPORARY TABLE $t_new AS FROM "
            + NULL_KEY_SOURCE
            + "; MERGE INTO $t USING $t_new"
            + insertion);
  }

  @Test
  void repeatsAMergeThatDuplicatesNoNullKey() {
    String source = "MERGE INTO $t t USING " + NULL_KEY_SOURCE + " s ON ";
    String insertion = " WHEN NOT MATCHED THEN INSERT *";
    verifyReruns(
        DELETION,
        "executed [[2], [null]]",
        source + "t.v IS NOT DISTINCT FROM s.v" + insertion,
        source + "t.v = s.v OR (t.v IS NULL AND s.v IS NULL)" + insertion,
        "INSERT INTO $t VALUES (NULL, 0); MERGE INTO $t USING (SELECT v, day AS p FROM feed WHERE v > 1) s USING (v)"
            + insertion);
  }

  @Test
  void refusesAnAppendIfAnyRemovalMaySelectItsRows() {
    verifyReruns(
        "DELETE FROM $t WHERE p < 0; ",
        REFUSED,
        DELETION + "INSERT INTO $t FROM feed",
        "DELETE FROM $t WHERE v % 2 = 1; INSERT INTO $t FROM feed",
        "DELETE FROM $t; INSERT INTO $t FROM feed",
        "DELETE FROM $t WHERE v = epoch_us(now()); INSERT INTO $t FROM feed");
  }

  private static String createUpsert(String source, String matchedClause) {
    return "MERGE INTO $t t USING %s s ON t.p = s.p WHEN NOT MATCHED THEN INSERT * WHEN MATCHED %s"
        .formatted(source, matchedClause);
  }

  /**
   * Runs each of {@code scripts} after {@code prefix} on its own table, and reruns it with a late
   * row.
   */
  private void verifyReruns(String prefix, String expected, String... scripts) {
    List<String> names = IntStream.range(0, scripts.length).mapToObj(index -> "t" + index).toList();
    String[] files = new String[scripts.length];
    for (int index = 0; index < scripts.length; index++) {
      String name = names.get(index);
      runSql("CREATE TABLE %s (v BIGINT, p INTEGER) PARTITIONED BY (p)".formatted(name));
      files[index] = ("$t: " + prefix + scripts[index]).replace("$t", name);
    }
    writeFeed(1, 1);
    runNight(1, files);
    writeFeed(1, 2);

    List<String> outcomes = describeOutcomes(runNight(1, names, files));

    assertSoftly(softly -> {
      List<String> lastOutcomes = outcomes.stream().filter(text -> !text.contains("#")).toList();
      for (int index = 0; index < scripts.length; index++) {
        String rows = runSql("SELECT v FROM %s ORDER BY v".formatted(names.get(index)));
        softly
            .assertThat(lastOutcomes.get(index) + " " + rows)
            .as(files[index])
            .isEqualTo(names.get(index) + " " + expected);
      }
    });
  }
}
