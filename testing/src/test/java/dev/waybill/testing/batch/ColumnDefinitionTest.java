package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.plan.node.Scan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The names and values that the columns of a created table accept. */
class ColumnDefinitionTest extends RunFixture {
  private static final Map<String, String> SPARK = Map.of("sql.dialect", "spark");

  @Test
  void refusesTheNamesOfVirtualColumns() {
    for (String sql :
        List.of(
            "CREATE TABLE t AS SELECT 7 AS \"%s\"".formatted(Scan.ROW_POSITION_COLUMN),
            "ALTER TABLE history ADD COLUMN \"%s\" TEXT".formatted(Scan.FILE_PATH_COLUMN))) {
      assertThatThrownBy(() -> cluster.runQuery(sql, Map.of())).hasMessageContaining("is reserved");
    }
  }

  @Test
  void mergeStoresAnEmptyPartitionValueAsNull() {
    cluster.runQuery(
        "CREATE TABLE t (v INT, region STRING) USING parquet PARTITIONED BY (region)", SPARK);
    cluster.runQuery(
        "MERGE INTO t USING (SELECT 1 AS v, '' AS region) s ON t.v = s.v WHEN NOT MATCHED THEN INSERT *",
        SPARK);
    assertThat(cluster.queryRows("SELECT * FROM t", SPARK)).hasToString("[[1, null]]");
  }

  @Test
  void tableKeepsTheTypeVoid() {
    cluster.runQuery("CREATE TABLE t AS SELECT NULL AS x, array(NULL) AS a", SPARK);
    cluster.runQuery("INSERT INTO t VALUES (NULL, NULL)", Map.of());
    assertThat(
            cluster.queryRows(
                "SELECT DISTINCT coalesce(x, '07'), coalesce(a[0], '07') FROM t", SPARK))
        .hasToString("[[07, 07]]");
    assertThatThrownBy(() -> cluster.runQuery("INSERT INTO t VALUES (2.75, NULL)", SPARK))
        .hasMessageContaining("as void");
    assertThatThrownBy(() -> cluster.runQuery("UPDATE t SET x = 2", Map.of()))
        .hasMessageContaining("to VOID");
  }
}
