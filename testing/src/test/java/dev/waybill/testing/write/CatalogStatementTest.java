package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.Polling;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Schemas, renames and information_schema. */
class CatalogStatementTest extends WriteFixture {
  private static final String SCHEMAS =
      "SELECT schema_name FROM information_schema.schemata ORDER BY 1";

  @Test
  void keepsSchemasAndRenamesAcrossARestart() {
    runSql(
        "CREATE SCHEMA empty",
        "CREATE TABLE s.a AS SELECT 1 AS v",
        "ALTER TABLE s.a RENAME TO b",
        "CREATE VIEW v AS FROM information_schema.columns",
        "ALTER VIEW v RENAME TO s.w");
    cluster.close();
    startCluster();

    assertThat(runSql(SCHEMAS)).isEqualTo("[[empty], [main], [s]]");
    assertThat(runSql("INSERT INTO s.b VALUES (2)", "SELECT sum(v) FROM s.b")).isEqualTo("[[3]]");
    assertThat(runSql("FROM information_schema.tables ORDER BY ALL"))
        .isEqualTo("[[waybill, s, b, BASE TABLE], [waybill, s, w, VIEW]]");
    assertThat(runSql("FROM s.w WHERE ordinal_position = 1 ORDER BY ALL"))
        .isEqualTo(
            "[[waybill, s, b, v, 1, INTEGER, null, null], [waybill, s, w, table_catalog, 1, VARCHAR, null, null]]");
    assertError("FROM s.a", ErrorCode.TABLE_NOT_FOUND, "s.a");
    assertThat(
            runSql(
                "DROP SCHEMA empty", "DROP SCHEMA s CASCADE", "DROP SCHEMA IF EXISTS s", SCHEMAS))
        .isEqualTo("[[main]]");
    Polling.waitUntil("the files are deleted", () -> listTableFiles().isEmpty());
  }

  @Test
  void refusesConflictingChanges() {
    writeFeed(1, 1);
    runSql(
        "CREATE SCHEMA s",
        "CREATE SCHEMA IF NOT EXISTS s",
        "CREATE TABLE s.a (v INTEGER)",
        "CREATE VIEW s.b AS SELECT 1");

    assertError("CREATE SCHEMA s", ErrorCode.TABLE_ALREADY_EXISTS, "The schema s already");
    assertError("DROP SCHEMA s", ErrorCode.INVALID_QUERY, "not empty");
    assertError("DROP SCHEMA x", ErrorCode.TABLE_NOT_FOUND, "The schema x");
    assertError("DROP SCHEMA main CASCADE", ErrorCode.UNSUPPORTED_FEATURE, "built-in");
    assertError("DROP TABLE s.\"*\"", ErrorCode.INVALID_QUERY, "named *");
    assertError("ALTER TABLE s.a RENAME TO b", ErrorCode.TABLE_ALREADY_EXISTS, "s.b");
    assertError("ALTER TABLE s.a RENAME TO main.feed", ErrorCode.TABLE_ALREADY_EXISTS, "feed");
    assertError("ALTER TABLE s.b RENAME TO c", ErrorCode.INVALID_QUERY, "is a view");
    assertError("ALTER TABLE x RENAME TO c", ErrorCode.TABLE_NOT_FOUND, "x");
    assertError("ALTER TABLE feed RENAME TO c", ErrorCode.UNSUPPORTED_FEATURE, "source table");
    assertError("ALTER TABLE s.a RENAME v TO w", ErrorCode.UNSUPPORTED_FEATURE, "column");
  }

  @Test
  void swapsTablesOnceInARepeatedRun() {
    runSql("CREATE TABLE a AS SELECT 1 AS v", "CREATE TABLE b AS SELECT 2 AS v");
    String[] night = {
      "add: INSERT INTO a VALUES (10)",
      "r1: ALTER TABLE a RENAME TO x",
      "r2: ALTER TABLE b RENAME TO a",
      "r3: ALTER TABLE x RENAME TO b",
      "read: SELECT (SELECT sum(v) FROM a), (SELECT sum(v) FROM b)"
    };
    for (int submission = 0; submission < 2; submission++) {
      RunInfo run = runNight(1, List.of(), night);
      assertThat(awaitRows(run.statements().getLast().queryId())).isEqualTo("[[2, 11]]");
    }

    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("reused"));
    assertThat(runSql("SELECT sum(v) FROM b")).isEqualTo("[[11]]");
  }

  @Test
  void reportsLateDataForATableThatWasPublishedByARename() {
    String script =
        "load: CREATE TABLE fresh AS FROM feed; DROP TABLE IF EXISTS t; ALTER TABLE fresh RENAME TO t";
    writeFeed(1, 1);
    assertThat(runNight(1, script)).allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(runNight(1, script)).allMatch(outcome -> outcome.endsWith("reused"));
    writeFeed(1, 2);

    assertThat(runNight(1, script)).startsWith("load#1 WRITE_ALREADY_COMMITTED");
    assertThat(runNight(2, script)).allMatch(outcome -> outcome.endsWith("executed"));
    assertThat(runSql("SELECT sum(v) FROM t")).isEqualTo("[[3]]");
  }

  @Test
  void dropsASchemaOnceInARepeatedRun() {
    runSql("CREATE TABLE s.old AS SELECT 1 AS v");
    String[] night = {
      "drop: DROP SCHEMA s CASCADE",
      "schema: CREATE SCHEMA s",
      "table: CREATE TABLE s.t AS SELECT 2 AS v"
    };
    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("executed"));
    runSql("CREATE TABLE s.later AS SELECT 3 AS v");

    assertThat(runNight(1, night)).allMatch(outcome -> outcome.endsWith("reused"));
    assertThat(runSql("SHOW TABLES")).isEqualTo("[[s.later], [s.t]]");
  }
}
