package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.query.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements affect the table, columns and partition fields that they name. */
class TableIdentityTest extends CommitFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsEverySnapshotReadableWhenAReplacementChangesTypes(int formatVersion) {
    Map<Long, String> rowsBySnapshot = new HashMap<>();
    for (String definition :
        List.of(
            "(hour(c)) %s SELECT 1 AS v, TIMESTAMP '2027-01-05 10:00:00' AS c",
            "(c) %s SELECT 2 AS v, DATE '2027-01-06' AS c",
            "(v) %s SELECT 3 AS v, {'a': 1.5} AS c",
            "(v) %s SELECT 4::BIGINT AS v, {'a': 'x'} AS c",
            "(c) %s SELECT 5 AS v, '2027-01-07' AS c",
            "(day(c), v) %s SELECT 6 AS v, DATE '2027-01-08' AS c")) {
      runSql(
          "CREATE OR REPLACE TABLE lake.db.t PARTITIONED BY "
              + definition.formatted("WITH ('format-version' = " + formatVersion + ") AS"));
      rowsBySnapshot.put(
          loadTable("t").currentSnapshot().snapshotId(),
          runSql(definition.substring(definition.indexOf("SELECT"))));
    }

    rowsBySnapshot.forEach((snapshotId, rows) ->
        assertThat(runSql("FROM lake.db.t AT (VERSION => %d)".formatted(snapshotId)))
            .isEqualTo(rows));
    assertThat(
            runSql(
                "INSERT INTO lake.db.t VALUES (7, '2027-01-09')",
                "OPTIMIZE lake.db.t",
                "VACUUM lake.db.t RETAIN 0 DAYS",
                "FROM lake.db.t WHERE c > '2027-01-01' ORDER BY v"))
        .isEqualTo("[[6, 2027-01-08], [7, 2027-01-09]]");
  }

  @Test
  void keepsTheValuesWhenAReplacementRepartitionsFormatVersion1() {
    runSql(
        "CREATE TABLE lake.db.t PARTITIONED BY (a) WITH ('format-version' = 1) AS SELECT 1 AS v, 'x' AS a, 'y' AS b");

    for (String fields : List.of("b, a", "b", "a, v", "bucket(4, v), a")) {
      runSql(
          "CREATE OR REPLACE TABLE lake.db.t PARTITIONED BY (%s) AS FROM lake.db.t LIMIT 1"
              .formatted(fields),
          "INSERT INTO lake.db.t FROM lake.db.t");
      assertThat(runSql("FROM lake.db.t WHERE v = 1 AND a = 'x' AND b = 'y'"))
          .as(fields)
          .isEqualTo("[[1, x, y], [1, x, y]]");
    }
  }

  @Test
  void filtersABranchAfterAReplacementWithAnotherDecimalScale() {
    runSql("CREATE TABLE lake.db.t AS SELECT 1.50::DECIMAL(9, 2) AS d");
    long snapshotId = loadTable("t").currentSnapshot().snapshotId();
    loadTable("t").manageSnapshots().createBranch("earlier").commit();
    runSql("CREATE OR REPLACE TABLE lake.db.t AS SELECT 2.5::DECIMAL(9, 4) AS d");

    for (Object version : List.of(snapshotId, "'earlier'")) {
      String source = "FROM lake.db.t AT (VERSION => %s)".formatted(version);
      assertThat(runSql("SELECT count(*) %s WHERE d = 1.5".formatted(source)))
          .isEqualTo(runSql("SELECT count(d + 1) " + source));
    }
  }

  @Test
  void keepsTheRetentionOfTheMainBranchInAReplacement() {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    loadTable("t").manageSnapshots().setMinSnapshotsToKeep("main", 5).commit();

    runSql("CREATE OR REPLACE TABLE lake.db.t AS SELECT 2 AS v");

    assertThat(loadTable("t").refs().get("main").minSnapshotsToKeep()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "lake.db.t"})
  void keepsTheLineageOfRewrittenRows(String name) throws IOException {
    runSql(
        Stream.of(
                "CREATE TABLE @ PARTITIONED BY (truncate(100, k)) WITH ('format-version' = 3) AS SELECT k, 0 AS v FROM range(3) r(k) ORDER BY k",
                "INSERT INTO @ SELECT k, 0 FROM range(3, 6) r(k) ORDER BY k",
                "UPDATE @ SET v = 1 WHERE k IN (1, 4)",
                "MERGE INTO @ USING (VALUES (4), (50)) s(k) USING (k) WHEN MATCHED THEN UPDATE SET v = 2 WHEN NOT MATCHED THEN INSERT VALUES (s.k, 3)",
                "DELETE FROM @ WHERE k = 0",
                "OPTIMIZE @")
            .map(sql -> sql.replace("@", name))
            .toArray(String[]::new));

    // The row 50 is either row of the file of the MERGE.
    assertThat(readLatestFiles(name).replaceFirst("50, 3, ([6-9]|\\d\\d),", "50, 3, new,"))
        .isEqualTo(
            "[[1, 1, 1, 3], [2, 0, 2, 1], [3, 0, 3, 2], [4, 2, 4, 4], [5, 0, 5, 2], [50, 3, new, 4]]");
  }

  @Test
  void keepsTheLineageBesideColumnsWithItsNames() throws IOException {
    runSql(
        "CREATE TABLE t WITH ('format-version' = 3) AS SELECT k, 'a' AS _row_id, 8 AS __ROW_ID, 9 AS _last_updated_sequence_number FROM range(3) r(k) ORDER BY k",
        "UPDATE t SET _row_id = 'b' WHERE k = 1",
        "OPTIMIZE t");

    assertThat(runSql("FROM t WHERE _row_id = 'b'")).isEqualTo("[[1, b, 8, 9]]");
    assertThat(readLatestFiles("t"))
        .isEqualTo("[[0, a, 8, 9, 0, 1], [1, b, 8, 9, 1, 2], [2, a, 8, 9, 2, 1]]");
  }

  /** Moves the data files of the current snapshot's statement, and returns all their columns. */
  private String readLatestFiles(String name) throws IOException {
    TableMetadata table = loadMetadata(name);
    Path writeId =
        Path.of(table.currentSnapshot().manifestListLocation()).getParent().getFileName();
    var request =
        new QueryRequest(
            "read",
            "",
            "FROM files ORDER BY k",
            Map.of(),
            QuerySettings.DEFAULTS,
            Map.of(
                "files",
                Files.move(
                        Path.of(table.location(), "data").resolve(writeId),
                        directory.resolve("files"))
                    .toString()),
            "");
    return awaitRows(cluster.getService().submitQuery(request).queryId());
  }

  @Test
  void refusesNamesThatDifferOnlyInLetterCase() {
    List.of("Orders", "orders")
        .forEach(name -> server.catalog.createTable(TableIdentifier.of("db", name), SCHEMA));

    assertError("FROM lake.db.\"Orders\"", ErrorCode.SCHEMA_CONFLICT, "ambiguous");
    assertError("DROP TABLE lake.db.\"Orders\"", ErrorCode.SCHEMA_CONFLICT, "ambiguous");
  }

  @Test
  void findsATableInACatalogThatRefusesListings() {
    server.refusesListings = true;

    assertThat(runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v", "FROM lake.db.t"))
        .isEqualTo("[[1]]");
  }

  @Test
  void createsATableInANamespaceWithUpperCaseLetters() {
    server.catalog.createNamespace(Namespace.of("Sales"));

    assertThat(runSql("CREATE TABLE lake.sales.t AS SELECT 1 AS v", "FROM lake.sales.t"))
        .isEqualTo("[[1]]");
  }

  @Test
  void refusesAWriteWithoutTheOptionForItsCatalog() {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");

    for (String sql :
        List.of(
            "CREATE OR REPLACE TABLE lake.db.t AS SELECT 2 AS v",
            "DROP TABLE lake.db.t",
            "DROP TABLE IF EXISTS lake.db.u")) {
      assertThatThrownBy(() -> cluster.runQuery(sql, Map.of())).hasMessageContaining("--catalog");
    }
    assertThat(runSql("FROM lake.db.t")).isEqualTo("[[1]]");
  }

  @Test
  void replacesAnUnqualifiedTableThatTheRunHasModified() {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");

    runNight(
        1,
        "load: USE lake.db; INSERT INTO t VALUES (2); CREATE OR REPLACE TABLE t AS SELECT v + 10 AS v FROM t");

    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[11], [12]]");
  }

  @Test
  void modifiesATableWhoseLastWriterHadALaterClock() throws IOException {
    runSql("CREATE TABLE t AS SELECT 1 AS v", "INSERT INTO t VALUES (2)");
    Path file = Path.of(loadMetadata("t").metadataFileLocation());
    cluster.close();
    Files.writeString(
        file,
        Pattern.compile("(?<=-ms\":)\\d+")
            .matcher(Files.readString(file))
            .replaceAll(time -> Long.toString(Long.parseLong(time.group()) + 3_600_000)));
    startCluster();

    runSql("INSERT INTO t VALUES (3)", "DELETE FROM t WHERE v = 1", "ALTER TABLE t ADD w INTEGER");

    assertThat(loadMetadata("t").snapshots()).map(Snapshot::timestampMillis).hasSize(5).isSorted();
    assertThat(runSql("VACUUM t RETAIN 0 DAYS", "SELECT v FROM t ORDER BY v"))
        .isEqualTo("[[2], [3]]");
  }
}
