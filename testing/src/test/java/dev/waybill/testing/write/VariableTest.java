package dev.waybill.testing.write;

import static dev.waybill.testing.TestRuns.describeOutcomes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.RunId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.coordinator.query.RunRequest;
import dev.waybill.testing.TestRuns;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Variables, IDENTIFIER and the optional keywords of Spark's scripts. */
class VariableTest extends WriteFixture {
  @Test
  void substitutesDefinitionsAndAssignmentsInOrder() {
    String script =
        """
        SET parquet.compression = SNAPPY; -- ${unused} has no value
        SET hivevar:day = date_sub(DATE '${day}', 1);
        SET job.suffix = 'x';
        SET day = ${day} - 1;
        CREATE TABLE ${table} WITH days (SELECT ${hivevar:day} AS d) SELECT * FROM days;
        CACHE LAZY TABLE cached OPTIONS ('storageLevel' 'DISK_ONLY') AS SELECT * FROM IDENTIFIER('default.' || :table);
        SELECT IDENTIFIER('d'), concat('${table}', ${job.suffix}) FROM cached
        """;

    assertThat(readRows(runScript(script, "2026-03-03"))).isEqualTo("[[2026-03-01, tx]]");
  }

  @Test
  void treatsAChangedValueAsChangedText() {
    runSql("CREATE TABLE t (d DATE)");
    String script = "INSERT INTO t SELECT DATE '${day}'";

    assertThat(describeOutcomes(runScript(script, "2026-03-01"))).containsExactly("a executed");
    assertThat(describeOutcomes(runScript(script, "2026-03-01"))).containsExactly("a reused");
    assertThat(describeOutcomes(runScript(script, "2026-03-02")))
        .containsExactly("a WRITE_ALREADY_COMMITTED");
  }

  @Test
  void namesAVariableWithoutAValue() {
    for (String sql :
        List.of("SELECT '${other}'", "SELECT * FROM ${other}.t", "SET a = ${other}; SELECT ${a}")) {
      assertThat(runScript(sql, "").statements().getLast().error().message())
          .contains("${other} has no value");
    }
  }

  @Test
  void limitsValuesThatDouble() {
    String script = "SET day = ${day}${day};".repeat(40) + "SELECT 1";

    assertThatThrownBy(() -> runScript(script, "x"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  private RunInfo runScript(String script, String day) {
    return TestRuns.executeRun(
        cluster.getService(),
        new RunRequest(
            UUID.randomUUID().toString(),
            new RunId("night"),
            List.of(new RunRequest.Statement("a", script, null)),
            1,
            ParameterValue.ofUntyped(Map.of("table", "t")),
            new QuerySettings(Map.of("sql.dialect", "spark")),
            Map.of(),
            RunRequest.Repetition.DEFAULT,
            Map.of("day", day, "table", "t")));
  }

  private String readRows(RunInfo run) {
    assertThat(run.statements()).allSatisfy(statement -> assertThat(statement.error()).isNull());
    return awaitRows(run.statements().getLast().queryId());
  }
}
