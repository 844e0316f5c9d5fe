package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.benchmark.reference.DuckDb;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.common.type.ParameterValue;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.storage.iceberg.ObjectStoreFileIo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The properties of a column that its Iceberg type does not imply: zero padding and SQL types. */
class StoredColumnTypeTest extends WriteFixture {
  private static final TableIdentifier TABLE_ID = TableIdentifier.of("db", "t");

  private TestRestCatalog server;

  @BeforeEach
  void startCatalog() throws IOException {
    server = new TestRestCatalog(directory.resolve("warehouse"));
    try (var database = new DuckDb(1)) {
      for (int month : List.of(3, 8, 9, 10, 12)) {
        database.writeParquet(
            "SELECT %d AS id".formatted(month),
            directory.resolve("data/events/month=%02d/0.parquet".formatted(month)));
      }
    }
  }

  @AfterEach
  void stopCatalog() {
    server.close();
  }

  @Override
  QueryId submitStatement(String sql) {
    var request =
        new QueryRequest(
            UUID.randomUUID().toString(),
            "",
            sql,
            sql.contains(":month") ? Map.of("month", ParameterValue.ofUntyped("9")) : Map.of(),
            QuerySettings.DEFAULTS,
            Map.of("lake.*", server.getUrl()),
            "");
    return cluster.getService().submitQuery(request).queryId();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "lake.db.t"})
  void comparesPaddedCopyByValue(String name) {
    runSql(
        "CREATE TABLE %s PARTITIONED BY (month) AS FROM events".formatted(name),
        "DELETE FROM %s WHERE month <= :month".formatted(name));

    // The test catalog has no metadata files, which time travel reads.
    String source = name.equals("t") ? "t AT (TIMESTAMP => now())" : name;
    assertThat(runSql("SELECT id FROM %s WHERE month > :month ORDER BY id".formatted(source)))
        .isEqualTo("[[10], [12]]");
    assertThat(
            runSql(
                "INSERT INTO %s VALUES (13, 'unknown')".formatted(name),
                "SELECT id FROM %s WHERE month <> :month ORDER BY id".formatted(name)))
        .isEqualTo("[[10], [12], [13]]");
    assertThat(
            runSql(
                "CREATE OR REPLACE TABLE %s AS SELECT '10' AS month".formatted(name),
                "FROM %s WHERE month > :month".formatted(name)))
        .isEqualTo("[]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "lake.db.t"})
  void padsNumbersInPartitionClauses(String name) {
    runSql(
        "CREATE TABLE first_copy AS FROM events",
        "CREATE TABLE %s PARTITIONED BY (month) AS FROM first_copy".formatted(name),
        "INSERT OVERWRITE %s PARTITION (month = :month) SELECT 90".formatted(name),
        "ALTER TABLE %s DROP PARTITION (month = 3)".formatted(name),
        "TRUNCATE %s PARTITION (month = 12)".formatted(name),
        "INSERT INTO %s PARTITION (month = 1) VALUES (1)".formatted(name));

    assertThat(runSql("FROM %s ORDER BY month".formatted(name)))
        .isEqualTo("[[1, 01], [8, 08], [90, 09], [10, 10]]");
  }

  @Test
  void convertsParenthesizedValuesIndividually() {
    runSql("CREATE TABLE codes (code VARCHAR)");

    runSql("INSERT INTO codes ((VALUES (3), (4.50)))");

    assertThat(runSql("FROM codes ORDER BY code")).isEqualTo("[[3], [4.50]]");
  }

  @Test
  void refusesPartitionNumberOfUnknownWidth() {
    runSql("CREATE TABLE t PARTITIONED BY (month) AS FROM events UNION ALL SELECT 7, '007'");

    assertError("TRUNCATE t PARTITION (month = 7)", ErrorCode.INVALID_QUERY, "different widths");
    assertThat(runSql("SELECT id FROM t WHERE month > :month ORDER BY id"))
        .isEqualTo("[[10], [12]]");
  }

  @Test
  void tracesPaddedColumnThroughRecursionAndNestedValues() {
    List<String> statements =
        List.of(
            "WITH RECURSIVE r(id, month, depth) AS (SELECT id, month, 0 FROM events UNION ALL SELECT id, month, depth + 1 FROM r WHERE depth < 1 AND month >= :month) SELECT id FROM r WHERE depth = 1 AND month <= :month",
            "WITH RECURSIVE r(id, month) AS (SELECT 7, NULL::VARCHAR UNION ALL SELECT e.id, e.month FROM r JOIN events e ON e.id = r.id + 1) SELECT id FROM r WHERE month = :month",
            "SELECT id FROM events WHERE month IN [:month]",
            "SELECT id FROM events WHERE month IN (SELECT :month)",
            "SELECT id FROM events WHERE (month, id) = (:month, 9)",
            "SELECT id FROM events WHERE list_position(['x', month], :month) = 2",
            "SELECT id FROM events, unnest([month]) u(m) WHERE m = :month",
            "SELECT id FROM (SELECT id, {'n': '09', 'm': month} AS s FROM events) WHERE s.m = :month OR s.n = :month",
            "SELECT id FROM events GROUP BY id HAVING list_sort(list(month))[1] = :month",
            "SELECT id FROM events WHERE len(list_filter([month], m -> m = :month)) = 1",
            "SELECT id FROM events WHERE len(list_filter([1], x -> month = :month AND x = 1)) = 1",
            "SELECT id FROM events WHERE nullif(month, '03') = :month");

    assertThat(statements).allSatisfy(sql -> assertThat(runSql(sql)).isEqualTo("[[9]]"));
    assertError(
        "FROM events WHERE list_has_any([month], [:month])",
        ErrorCode.INVALID_QUERY,
        "zero-padded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFieldTypesWhenAnotherEngineChangesTheStruct(boolean hasPositionalComment) {
    if (hasPositionalComment) {
      var struct =
          Types.StructType.of(
              NestedField.optional(2, "cutoff", Types.LongType.get()),
              NestedField.optional(3, "parcel_count", Types.LongType.get()),
              NestedField.optional(4, "opening", Types.LongType.get()));
      server.catalog.createTable(
          TABLE_ID,
          new Schema(
              NestedField.optional(1, "pickup", struct, "Waybill type: TIME; BIGINT; TIME")));
    } else {
      runSql(
          "CREATE TABLE lake.db.t (pickup STRUCT(cutoff TIME, parcel_count BIGINT, opening TIME))");
    }
    runSql("INSERT INTO lake.db.t VALUES (row(TIME '10:00', 7, TIME '08:00'))");
    server.catalog.loadTable(TABLE_ID).updateSchema().deleteColumn("pickup.cutoff").commit();

    assertThat(
            runSql(
                "INSERT INTO lake.db.t VALUES (row(8, TIME '09:00'))",
                "SELECT pickup::VARCHAR FROM lake.db.t ORDER BY 1"))
        .isEqualTo(
            "[[{'parcel_count': 7, 'opening': '08:00:00'}], [{'parcel_count': 8, 'opening': '09:00:00'}]]");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.0, -0.0})
  void recordsTheSignOfAZeroBound(double zero) {
    runSql("CREATE TABLE lake.db.t AS SELECT '%s'::DOUBLE AS amount".formatted(zero));

    DataFile file =
        server
            .catalog
            .loadTable(TABLE_ID)
            .currentSnapshot()
            .dataManifests(new ObjectStoreFileIo())
            .stream()
            .map(manifest ->
                ManifestFiles.read(
                        manifest, new ObjectStoreFileIo(), Map.of(0, PartitionSpec.unpartitioned()))
                    .iterator()
                    .next())
            .findFirst()
            .orElseThrow();
    assertThat(List.of(file.lowerBounds().get(1), file.upperBounds().get(1)))
        .containsOnly(Conversions.toByteBuffer(Types.DoubleType.get(), zero));
  }
}
