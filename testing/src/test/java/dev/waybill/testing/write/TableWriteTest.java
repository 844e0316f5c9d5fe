package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.storage.iceberg.ObjectStoreFileIo;
import dev.waybill.testing.Polling;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Conversions;
import org.junit.jupiter.api.Test;

class TableWriteTest extends WriteFixture {
  @Test
  void preservesEveryType() {
    String values =
        """
        SELECT true a, (-128)::TINYINT b, 300::SMALLINT c, 3 d, 4::BIGINT e, 99999999999999999999 f, 'NaN'::REAL g,
          -0.0::DOUBLE h, 1.25 i, -123456789012345678901.25 j, 'Köln' k, 'ab'::BLOB l, DATE '1500-01-01' m,
          TIME '24:00:00' n, TIMESTAMP '1969-12-31 23:59:59.5' o, TIMESTAMPTZ '2027-01-01 01:00:00+01' p,
          '2027-01-01 00:00:00.123456789'::TIMESTAMP_NS q, INTERVAL '1 month -2 days 3 microseconds' r, '{"a":1}'::JSON s,
          [{'at': TIME '01:02:03', 'n': [1::TINYINT]}] t, MAP {'k': INTERVAL 1 DAY} u
        """;
    runSql("CREATE TABLE t AS " + values, "UPDATE t SET a = a", "OPTIMIZE t");

    assertThat(runSql("DESCRIBE t")).isEqualTo(runSql("DESCRIBE " + values));
    assertThat(
            runSql(
                "SELECT * REPLACE (l::VARCHAR AS l) FROM t WHERE n > '23:00:00' AND q > '2027-01-01' AND r > INTERVAL 1 DAY AND j < 0"))
        .isEqualTo(runSql("SELECT * REPLACE (l::VARCHAR AS l) FROM (" + values + ")"));
  }

  @Test
  void computesThePartitionsAndBoundsThatTheLibraryExpects() {
    runSql(
        """
        CREATE TABLE t PARTITIONED BY (year(a), month(b), day(c), hour(d), bucket(7, a), bucket(7, d), bucket(7, e),
          bucket(7, f), bucket(7, g), truncate(10, e), truncate(10, f), truncate(2, g), f, h)
        AS SELECT x::DATE a, x b, x::TIMESTAMPTZ c, x d, i::INTEGER e, (i * 0.07)::DECIMAL(20, 2) f, 'é😀' || i g, i > 0 h
        FROM (SELECT i, make_timestamp(i * 7777777777777) x FROM range(-5, 6) r(i))
        """);
    Table table = loadTable();

    assertThat(listDataFiles())
        .hasSize(11)
        .allSatisfy(file -> {
          for (var field : table.spec().fields()) {
            var type = table.schema().findType(field.sourceId());
            Object value =
                Conversions.fromByteBuffer(type, file.lowerBounds().get(field.sourceId()));
            assertThat(file.partition().get(table.spec().fields().indexOf(field), Object.class))
                .as("%s of %s", field, value)
                .hasToString(applyTransform(field.transform().bind(type), value).toString());
          }
        });
  }

  @Test
  void writesOneFilePerPartitionUpToTheTargetSize() {
    runSql(
        """
        CREATE TABLE t PARTITIONED BY (k) WITH ('write.target-file-size-bytes' = 1000000)
        AS SELECT CASE WHEN i % 100 = 0 THEN i // 100 % 300 END AS k, hash(i) AS v FROM range(1500000) r(i)
        """);

    Map<Boolean, List<DataFile>> filesByIsFrequent =
        listDataFiles().stream()
            .collect(
                Collectors.partitioningBy(file -> file.partition().get(0, Long.class) == null));
    assertThat(filesByIsFrequent.get(false))
        .hasSize(300)
        .allMatch(file -> file.recordCount() == 50);
    assertThat(filesByIsFrequent.get(true)).hasSizeBetween(2, 12);
    assertThat(runSql("SELECT count(*), count(DISTINCT v) FROM t"))
        .isEqualTo("[[1500000, 1500000]]");
  }

  @Test
  void mergesByUsingColumns() {
    runSql(
        "CREATE TABLE t (a, b, v) AS VALUES (1, 1, 10), (1, 2, 20), (NULL, 1, 30)",
        """
        MERGE INTO t USING (VALUES (1, 1, 11), (3, 1, 40), (1, NULL, 50)) s(b, a, v) USING (a, b)
        WHEN MATCHED THEN UPDATE SET *
        WHEN NOT MATCHED THEN INSERT *
        WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = -v
        """);

    assertThat(runSql("SELECT coalesce(a, 0), b, v FROM t ORDER BY v"))
        .isEqualTo("[[0, 1, -30], [1, 2, -20], [1, 1, 11], [1, 3, 40], [0, 1, 50]]");
  }

  @Test
  void compactsAndExpiresFiles() {
    runSql(
        "CREATE TABLE t (k INTEGER, v INTEGER) PARTITIONED BY (k)",
        "INSERT INTO t VALUES (1, 1), (2, 2), (2, 3), (3, 4), (4, 5)");
    long firstSnapshotId = loadTable().currentSnapshot().snapshotId();
    runSql("INSERT INTO t VALUES (1, 6)", "DELETE FROM t WHERE v IN (2, 5)");

    assertThat(runSql("OPTIMIZE t PARTITION (k = 1)")).startsWith("[[2, ");
    assertThat(runSql("OPTIMIZE t")).startsWith("[[1, ");
    assertThat(
            runSql(
                "VACUUM t", "SELECT count(*) FROM t AT (VERSION => %d)".formatted(firstSnapshotId)))
        .isEqualTo("[[5]]");
    assertThat(runSql("VACUUM t RETAIN 0 DAYS", "SELECT v FROM t ORDER BY v"))
        .isEqualTo("[[1], [3], [4], [6]]");
    assertThat(loadTable().snapshots()).hasSize(1);
    Polling.waitUntil("only the live files remain", () -> listTableFiles().size() == 3);
    runSql("DROP TABLE t");
    Polling.waitUntil("no file remains", () -> listTableFiles().isEmpty());
  }

  @Test
  void refusesIntegersThatExceedTheStoredPrecision() {
    String largest = "9".repeat(38);
    String excessive = "1" + "0".repeat(38);
    runSql("CREATE TABLE t AS SELECT %1$s AS v, [-%1$s] AS l".formatted(largest));

    assertError(
        "CREATE TABLE u AS SELECT %s AS v".formatted(excessive),
        ErrorCode.NUMERIC_OVERFLOW,
        "at most 38 digits");
    assertError(
        "INSERT INTO t VALUES (1, [1, -%s])".formatted(excessive),
        ErrorCode.NUMERIC_OVERFLOW,
        "Column \"l\"");
    assertThat(runSql("FROM t")).isEqualTo("[[%1$s, [-%1$s]]]".formatted(largest));
  }

  @Test
  void addsColumns() {
    assertThat(
            runSql(
                "CREATE TABLE t (a INTEGER)",
                "INSERT INTO t VALUES (1)",
                "ALTER TABLE t ADD COLUMN \"b.c\" TINYINT",
                "ALTER TABLE t ADD COLUMNS IF NOT EXISTS (a INTEGER, d DATE)",
                "INSERT INTO t VALUES (2, 3, NULL), (4, NULL, '2027-01-01')",
                "INSERT INTO t BY NAME SELECT 6 AS \"B.C\", 5 AS a",
                "FROM t ORDER BY a"))
        .isEqualTo("[[1, null, null], [2, 3, null], [4, null, 2027-01-01], [5, 6, null]]");
  }

  @Test
  void leavesTheTableUnchangedAfterAnError() {
    writeFeed(1, 1);
    runSql(
        "CREATE TABLE t (k INTEGER, v INTEGER NOT NULL) PARTITIONED BY (k)",
        "INSERT INTO t VALUES (1, 1), (1, 2)",
        "CREATE VIEW w AS FROM t");

    assertError(
        "INSERT INTO t (k) VALUES (1)", ErrorCode.CONSTRAINT_VIOLATION, "\"v\" is NOT NULL");
    assertError("INSERT INTO t VALUES (1)", ErrorCode.INVALID_QUERY, "1 values for 2 columns");
    assertError("INSERT INTO t VALUES (1, 'x')", ErrorCode.INVALID_CAST, "x");
    assertError(
        "INSERT INTO t SELECT 1, current_date", ErrorCode.INVALID_QUERY, "for column \"v\"");
    assertError(
        "INSERT OVERWRITE t PARTITION (k = 1) SELECT 2, 2",
        ErrorCode.USER_ERROR,
        "another value in column k");
    assertError(
        "INSERT OVERWRITE t PARTITION (v = 1) SELECT 2",
        ErrorCode.INVALID_QUERY,
        "not partitioned by");
    assertError("UPDATE t SET v = 1, v = 2", ErrorCode.INVALID_QUERY, "more than one value");
    assertError("UPDATE t SET v = sum(v)", ErrorCode.INVALID_QUERY, "aggregate");
    assertError(
        "MERGE INTO t USING (VALUES (1), (1)) s(x) ON v = x WHEN MATCHED THEN UPDATE SET k = 9",
        ErrorCode.CARDINALITY_VIOLATION,
        "More than one source row");
    assertError("DELETE FROM feed", ErrorCode.INVALID_QUERY, "source table");
    assertError("DELETE FROM w", ErrorCode.INVALID_QUERY, "is a view");
    assertError("DELETE FROM tt", ErrorCode.TABLE_NOT_FOUND, "tt");
    assertError(
        "DELETE FROM t WHERE v = 1 RETURNING v", ErrorCode.UNSUPPORTED_FEATURE, "RETURNING");
    assertError("ALTER TABLE t DROP CONSTRAINT v", ErrorCode.UNSUPPORTED_FEATURE, "DROP");
    assertError("INSERT INTO t VALUES (DEFAULT, 1)", ErrorCode.UNSUPPORTED_FEATURE, "DEFAULT");
    assertError("UPDATE t SET (k, v) = (1, 1)", ErrorCode.UNSUPPORTED_FEATURE, "list of columns");
    assertError(
        "CREATE TABLE lake.db.u AS FROM t",
        ErrorCode.INVALID_QUERY,
        "no --catalog option names lake");
    assertError(
        "CREATE TABLE u WITH ('write.data.path' = '%s') AS FROM t".formatted(directory),
        ErrorCode.UNSUPPORTED_FEATURE,
        "write.data.path");
    assertError("ALTER TABLE t ADD V DATE", ErrorCode.INVALID_QUERY, "already has a column");
    assertError(
        "CREATE TABLE u (a INTEGER PRIMARY KEY)", ErrorCode.UNSUPPORTED_FEATURE, "PRIMARY KEY");
    assertError(
        "CREATE TABLE u (a INTEGER) PARTITIONED BY (month(a))",
        ErrorCode.UNSUPPORTED_FEATURE,
        "month");
    assertError(
        "CREATE TABLE u (a INTEGER) PARTITIONED BY (a, a)",
        ErrorCode.INVALID_QUERY,
        "Invalid table definition");

    assertThat(runSql("FROM t ORDER BY v")).isEqualTo("[[1, 1], [1, 2]]");
    Polling.waitUntil("the files of failed writes are deleted", () -> listTableFiles().size() == 1);
  }

  @Test
  void serializesConcurrentWrites() {
    runSql("CREATE TABLE t PARTITIONED BY (k) AS SELECT i AS k, 0 AS v FROM range(4) r(i)");

    Stream.concat(
            Stream.generate(() -> "UPDATE t SET v = v + 1 WHERE k = 0").limit(6),
            IntStream.rangeClosed(1, 3)
                .mapToObj(
                    "INSERT OVERWRITE t PARTITION (k = %1$d) SELECT v + %1$d FROM t WHERE k = %1$d"
                        ::formatted))
        .map(this::submitStatement)
        .toList()
        .forEach(this::awaitRows);

    assertThat(runSql("FROM t ORDER BY k")).isEqualTo("[[0, 6], [1, 1], [2, 2], [3, 3]]");
  }

  @SuppressWarnings("unchecked")
  private static <T> Object applyTransform(Function<T, ?> transform, Object value) {
    return transform.apply((T) value);
  }

  private Table loadTable() {
    return new BaseTable(
        new StaticTableOperations(
            cluster.getService().loadCreatedTable("t").orElseThrow(),
            new ObjectStoreFileIo(),
            null),
        "t");
  }

  private List<DataFile> listDataFiles() {
    return StreamSupport.stream(
            loadTable().newScan().includeColumnStats().planFiles().spliterator(), false)
        .map(FileScanTask::file)
        .toList();
  }
}
