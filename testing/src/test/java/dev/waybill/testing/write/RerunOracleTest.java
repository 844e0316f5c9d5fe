package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.TestRuns;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rerun of a file has the effect of executing it without a run id. */
class RerunOracleTest extends WriteFixture {
  private static final String TABLE = "CREATE TABLE t (v BIGINT, p INTEGER) PARTITIONED BY (p)";
  private static final String DELETION = "DELETE FROM $t WHERE p = 1; ";
  private static final String TOTALS = "(SELECT sum(v) AS v, 1 AS p FROM feed)";

  @Test
  void executesARemovalAndTheAppendsThatRelyOnIt() {
    verifyReruns(
        DELETION + "INSERT INTO $t FROM feed",
        "TRUNCATE $t; INSERT INTO $t FROM feed",
        "INSERT OVERWRITE $t FROM feed; INSERT INTO $t VALUES (9, 1)",
        "INSERT INTO $t FROM feed; CREATE OR REPLACE TABLE $t AS SELECT DISTINCT * FROM $t",
        "INSERT INTO $t FROM feed; INSERT OVERWRITE $t SELECT DISTINCT * FROM $t",
        DELETION + "INSERT INTO $t FROM feed; UPDATE $t SET p = 2",
        DELETION + "CREATE OR REPLACE TABLE $t AS FROM $t WHERE v % 10 <> 0 UNION ALL FROM feed",
        "CREATE OR REPLACE TABLE $t AS FROM $t WHERE p <> 1; INSERT INTO $t FROM feed",
        "INSERT INTO $t VALUES (7, 1); UPDATE $t SET v = 0; UPDATE $t SET v = v + (SELECT max(v) FROM feed)",
        "DELETE FROM $t WHERE v = epoch_us(now()); INSERT INTO $t FROM feed");
  }

  @Test
  void executesARemovalAndTheMergeThatReliesOnIt() {
    String insertion = " WHEN NOT MATCHED THEN INSERT *";
    verifyReruns(
        DELETION
            + "MERGE INTO $t t USING (SELECT v, day AS p FROM feed) s ON nullif(t.v, 1) = nullif(s.v, 1)"
            + insertion,
        DELETION
            + "MERGE INTO $t USING (SELECT v, day AS p FROM feed) s USING (v) WHEN MATCHED THEN DELETE"
            + insertion,
        DELETION
            + "MERGE INTO $t t USING "
            + TOTALS
            + " s ON t.p = s.p WHEN MATCHED THEN UPDATE SET v = t.v + s.v"
            + insertion,
        DELETION
            + "CREATE OR REPLACE TABLE $t_new AS FROM "
            + TOTALS
            + "; MERGE INTO $t USING $t_new USING (p)"
            + insertion);
  }

  @Test
  void executesTheStatementsThatCreateDropAndRenameTables() {
    String kept = "CREATE OR REPLACE TABLE $t_new AS FROM $t WHERE p <> 1; ";
    String load = "TABLE $t (v BIGINT, p INTEGER); INSERT INTO $t FROM feed";
    verifyReruns(
        "DROP TABLE IF EXISTS $t; CREATE " + load,
        "DROP TABLE $t; CREATE TABLE IF NOT EXISTS $t (v BIGINT, p INTEGER); INSERT INTO $t FROM feed",
        "CREATE OR REPLACE " + load,
        kept + "CREATE OR REPLACE TABLE $t AS FROM $t_new; INSERT INTO $t FROM feed",
        kept + "DROP TABLE $t; ALTER TABLE $t_new RENAME TO $t; INSERT INTO $t FROM feed",
        "INSERT INTO $t FROM feed; CREATE TABLE $t_new AS SELECT DISTINCT * FROM $t; DROP TABLE $t; ALTER TABLE $t_new RENAME TO $t",
        "CREATE TABLE $t_new AS FROM feed ANTI JOIN $t USING (v); INSERT INTO $t FROM $t_new; DROP TABLE $t_new",
        "INSERT INTO $t FROM feed; CREATE OR REPLACE TABLE $t_new AS SELECT sum(v), 2 FROM $t; INSERT INTO $t FROM $t_new");
  }

  /**
   * Runs each of {@code scripts} on its own table, and reruns it twice after each of two late rows.
   * The oracle executes the script once per late row, without a run id.
   */
  private void verifyReruns(String... scripts) {
    List<String> names = IntStream.range(0, scripts.length).mapToObj(index -> "t" + index).toList();
    String[] files = new String[scripts.length];
    String[] oracleFiles = new String[scripts.length];
    for (int index = 0; index < scripts.length; index++) {
      String name = names.get(index);
      runSql(
          TABLE.replace(" t ", " " + name + " "), TABLE.replace(" t ", " expected_" + name + " "));
      files[index] = ("$t: " + scripts[index]).replace("$t", name);
      oracleFiles[index] = ("$t: " + scripts[index]).replace("$t", "expected_" + name);
    }
    for (int value = 1; value <= 3; value++) {
      writeFeed(1, value);
      List<String> options = value == 1 ? List.of() : names;
      RunInfo oracle =
          TestRuns.executeRun(
              cluster.getService(), addExtraTables(TestRuns.createRequest(null, oracleFiles)));
      assertThat(describeOutcomes(oracle)).allMatch(outcome -> outcome.endsWith("executed"));

      assertThat(describeOutcomes(runNight(1, options, files)))
          .allMatch(outcome -> outcome.endsWith("executed"));
      assertThat(runNight(1, options, files).statements())
          .allMatch(statement -> statement.error() == null);

      assertSoftly(softly ->
          IntStream.range(0, files.length)
              .forEach(index ->
                  softly
                      .assertThat(runSql("FROM t%d ORDER BY ALL".formatted(index)))
                      .as(files[index])
                      .isEqualTo(runSql("FROM expected_t%d ORDER BY ALL".formatted(index)))));
    }
  }
}
