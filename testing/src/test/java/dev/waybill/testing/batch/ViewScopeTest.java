package dev.waybill.testing.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.coordinator.query.RunInfo;
import dev.waybill.testing.ResultFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What the names in a view's query, and the name of a view, refer to. */
class ViewScopeTest extends RunFixture {
  private static final Map<String, String> SPARK = Map.of("sql.dialect", "spark");

  @Test
  void laterTemporaryObjectDoesNotChangeAnEarlierView() {
    RunInfo run =
        runForDay(
            "night",
            1,
            """
            script: CREATE TEMP VIEW totals AS SELECT max(v) AS total FROM history;
            CREATE TEMP VIEW history AS SELECT 9 AS v;
            SELECT total || ' ' || v FROM totals, history\
            """);
    assertThat(readValue(run, "script")).isEqualTo("0 9");
  }

  @Test
  void viewFollowsTheReplacementOfATemporaryView() {
    RunInfo run =
        runForDay(
            "night",
            1,
            """
            script: CREATE TEMP VIEW "a b" AS SELECT 1 AS v; CREATE TEMP VIEW copy AS FROM "a b";
            CREATE OR REPLACE TEMP VIEW "a b" AS SELECT 2 AS v; SELECT v::VARCHAR FROM copy\
            """);
    assertThat(readValue(run, "script")).isEqualTo("2");
  }

  @Test
  void temporaryViewReadsTheTableThatItHides() {
    String report = "report: SELECT v::VARCHAR FROM history";
    RunInfo run =
        runForDay(
            "night", 1, "view: CREATE TEMP VIEW history AS SELECT v + 1 AS v FROM history", report);
    assertThat(readValue(run, "report")).isEqualTo("1");
    assertThat(readValue(runForDay("night", 1, "later_" + report), "later_report")).isEqualTo("1");
  }

  @Test
  void addedTableHidesAView() {
    writeValue("../corrected/rates", 7);
    cluster.runQuery("CREATE VIEW rates AS SELECT 42 AS v", Map.of());
    QueryId queryId =
        service
            .submitQuery(
                new QueryRequest(
                    "request",
                    "",
                    "FROM rates",
                    Map.of(),
                    new QuerySettings(Map.of()),
                    Map.of("Rates", directory.resolve("corrected").toString()),
                    ""))
            .queryId();
    assertThat(
            ResultFiles.readRows(
                cluster.getResultFiles(service.awaitQuery(queryId, Duration.ofMinutes(5)))))
        .hasToString("[[7]]");
  }

  @Test
  void columnListSurvivesAnAddedColumn() {
    cluster.runQuery(
        "CREATE TABLE orders (id INT, region STRING) USING parquet PARTITIONED BY (region)", SPARK);
    cluster.runQuery(
        "CREATE VIEW spark_view (order_id, `sales region`) AS SELECT * FROM orders", SPARK);
    cluster.runQuery("CREATE VIEW default_view (order_id, sales_region) AS FROM orders", Map.of());
    cluster.runQuery(
        "CREATE VIEW documents (body) AS SELECT to_json(struct(*)) FROM (SELECT * FROM orders)",
        SPARK);
    cluster.runQuery("ALTER TABLE orders ADD COLUMNS (note STRING)", SPARK);
    cluster.runQuery("INSERT INTO orders VALUES (2, 'fragile', 'south')", SPARK);
    assertThat(
            cluster.queryRows(
                "SELECT `sales region`, sales_region FROM spark_view, default_view", SPARK))
        .hasToString("[[south, south]]");
    assertThat(cluster.queryRows("SELECT get_json_object(body, '$.note') FROM documents", SPARK))
        .hasToString("[[fragile]]");
  }

  @Test
  void columnListHidesAddedColumnsOnlyFromItsOwnStar() {
    List.of(
            "CREATE TABLE scans AS SELECT 1 AS id",
            "CREATE VIEW counted (n) AS SELECT count(*) FROM (SELECT DISTINCT * FROM scans)",
            "CREATE VIEW wrapped (n) AS WITH a AS (SELECT DISTINCT * FROM scans), b AS (SELECT count(*) FROM a) FROM b",
            """
            CREATE VIEW mixed (scan, n) AS WITH a AS (FROM scans)
            SELECT *, (SELECT count(*) FROM (TABLE scans UNION TABLE scans)) AS id FROM a\
            """,
            "CREATE VIEW qualified (scan) AS SELECT s.* FROM (SELECT 1) s, (SELECT DISTINCT * FROM scans) d",
            "CREATE VIEW correlated (scan) AS FROM scans s WHERE EXISTS (TABLE scans EXCEPT SELECT s.*)",
            "CREATE VIEW shared (scan) AS WITH a AS (FROM scans) FROM a WHERE (SELECT count(*) FROM (SELECT DISTINCT * FROM a)) = 2",
            "CREATE VIEW listed (scan) AS SELECT b FROM (FROM scans, (SELECT 1)) q(a, b)",
            "CREATE VIEW deduplicated (scan) AS FROM (SELECT DISTINCT * FROM scans UNION ALL SELECT 1)",
            "CREATE VIEW unpivoted (k) AS SELECT min(k) FROM (FROM scans) UNPIVOT (v FOR k IN (COLUMNS(*)))",
            "ALTER TABLE scans ADD COLUMN dock INTEGER",
            "INSERT INTO scans VALUES (1, 7)")
        .forEach(sql -> cluster.runQuery(sql, Map.of()));

    assertThat(cluster.queryRows("FROM counted, wrapped", Map.of())).hasToString("[[2, 2]]");
    for (String view : List.of("qualified", "correlated", "shared", "listed", "deduplicated")) {
      assertThat(cluster.queryRows("FROM " + view, Map.of())).as(view).hasToString("[[1], [1]]");
    }
    assertThat(cluster.queryRows("FROM unpivoted", Map.of())).hasToString("[[dock]]");
    assertThat(cluster.queryRows("FROM mixed", Map.of())).hasToString("[[1, 2], [1, 2]]");
  }

  @Test
  void errorShowsTheDeclaredNameOfAnAddedColumn() {
    List.of(
            "CREATE TABLE scans AS SELECT 1 AS id",
            "CREATE VIEW grouped (n) AS SELECT count(*) FROM (SELECT * FROM scans GROUP BY id)",
            "CREATE VIEW joined (n) AS SELECT count(*) FROM (SELECT * FROM (SELECT 1 AS k) d CROSS JOIN scans a CROSS JOIN scans b NATURAL JOIN (SELECT 'x' AS note, 1 AS k) c)",
            "ALTER TABLE scans ADD COLUMN note VARCHAR")
        .forEach(sql -> cluster.runQuery(sql, Map.of()));

    Map.of(
            "grouped", "Column \"note\" must appear in GROUP BY",
            "joined", "Column \"note\" is ambiguous: it matches a.note and b.note")
        .forEach((view, message) ->
            assertThatThrownBy(() -> cluster.runQuery("FROM " + view, Map.of()))
                .hasMessageContaining(message));
  }

  @Test
  void addedColumnShiftsNoPositionInASharedCommonTable() {
    String view =
        "CREATE VIEW %s (a, b, c) AS WITH w AS (%s) FROM w WHERE id >= (SELECT min(id) FROM w)";
    List.of(
            "CREATE TABLE scans AS FROM (VALUES (1, 10), (2, 20)) t(id, weight)",
            view.formatted("united", "SELECT *, 0 FROM scans UNION ALL SELECT 9, * FROM scans"),
            view.formatted("ordered", "SELECT *, -id FROM scans ORDER BY 3 LIMIT 1"),
            "ALTER TABLE scans ADD COLUMN dock INTEGER")
        .forEach(sql -> cluster.runQuery(sql, Map.of()));

    assertThat(cluster.queryRows("FROM united WHERE a = 9 ORDER BY b", Map.of()))
        .hasToString("[[9, 1, 10], [9, 2, 20]]");
    assertThat(cluster.queryRows("FROM ordered", Map.of())).hasToString("[[2, 20, -2]]");
  }

  @Test
  void naturalJoinBelowAColumnListComparesAnAddedColumn() {
    cluster.runQuery("CREATE TABLE parcels AS FROM (VALUES (1), (2)) t(id)", Map.of());
    cluster.runQuery(
        "CREATE TABLE docks AS FROM (VALUES (1, 7, 'north'), (2, 8, 'south')) t(id, dock, area)",
        Map.of());
    Map<String, String> rowsByJoin =
        new TreeMap<>(
            Map.of(
                "parcels NATURAL JOIN docks",
                "[[1, 7, north]]",
                "(SELECT * FROM parcels) p NATURAL JOIN docks",
                "[[1, 7, north]]",
                "(SELECT * FROM parcels) p(id) NATURAL JOIN docks",
                "[[1, 7, north]]",
                "docks NATURAL JOIN parcels",
                "[[1, 7, north]]",
                "parcels NATURAL LEFT JOIN docks",
                "[[1, 7, north], [2, null, north]]",
                "docks NATURAL FULL JOIN parcels",
                "[[1, 7, north], [2, 8, south], [2, null, north]]"));
    Map<String, String> rowsByView = new TreeMap<>();
    for (String dialect : List.of("default", "spark")) {
      rowsByJoin.forEach((join, rows) -> {
        String view = dialect + "_" + join.replaceAll("\\W", "_");
        cluster.runQuery(
            "CREATE VIEW %s (a, b, c) AS SELECT * FROM %s".formatted(view, join),
            Map.of("sql.dialect", dialect));
        rowsByView.put(view, rows);
      });
    }
    cluster.runQuery("ALTER TABLE parcels ADD COLUMN area VARCHAR", Map.of());
    cluster.runQuery("UPDATE parcels SET area = 'north'", Map.of());

    rowsByView.forEach((view, rows) ->
        assertThat(cluster.queryRows("FROM %s ORDER BY ALL".formatted(view), Map.of()))
            .as(view)
            .hasToString(rows));
  }

  @Test
  void columnListOverAJoinSurvivesAddedColumns() {
    List.of(
            "CREATE TABLE parcels AS SELECT 1 AS id",
            "CREATE TABLE docks AS SELECT 2 AS id, 'north' AS \"dock zone\"",
            "CREATE VIEW zones AS SELECT \"dock zone\" FROM docks",
            "CREATE VIEW repeated (parcel, dock) AS SELECT * FROM parcels, docks",
            "CREATE VIEW captured (parcel, zone) AS SELECT * FROM parcels, zones",
            "ALTER TABLE parcels ADD COLUMN \"dock zone\" VARCHAR")
        .forEach(sql -> cluster.runQuery(sql, Map.of()));

    assertThat(cluster.queryRows("FROM repeated", Map.of())).hasToString("[[1, 2, north]]");
    assertThat(cluster.queryRows("FROM captured", Map.of())).hasToString("[[1, north]]");
  }
}
