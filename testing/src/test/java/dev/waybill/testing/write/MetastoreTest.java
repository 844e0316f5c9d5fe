package dev.waybill.testing.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.metastore.MetastoreTable;
import dev.waybill.storage.metastore.MetastoreTable.Column;
import dev.waybill.storage.metastore.MetastoreTable.Partition;
import dev.waybill.storage.metastore.MetastoreTable.Storage;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.write.TestGlueServer.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The same tables in AWS Glue, as glue.db, and in a Hive Metastore, as hive.db. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MetastoreTest {
  private static final Map<String, String> CREDENTIALS =
      Map.of(
          "aws.accessKeyId",
          SignatureFilter.ACCESS_KEY,
          "aws.secretAccessKey",
          SignatureFilter.SECRET_KEY);
  private static final String EXTERNAL = "EXTERNAL_TABLE";
  private static final List<Column> COLUMNS =
      List.of(new Column("id", "bigint"), new Column("label", "varchar(9)"));

  private Path directory;
  private TestGlueServer glue;
  private TestHiveMetastore hive;
  private EmbeddedCluster cluster;
  private Properties originalProperties;

  @BeforeAll
  void startServers(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    originalProperties = (Properties) System.getProperties().clone();
    CREDENTIALS.forEach(System::setProperty);
    glue = new TestGlueServer();
    hive = new TestHiveMetastore();
    cluster =
        new EmbeddedCluster(
            directory.resolve("cluster"),
            Files.createDirectory(directory.resolve("data")),
            Map.of("glue", glue.getUrl(), "hive", hive.getUrl()),
            1,
            2,
            512L << 20);
  }

  @AfterAll
  void stopServers() throws IOException {
    cluster.close();
    glue.close();
    hive.close();
    System.setProperties(originalProperties);
  }

  @ParameterizedTest
  @ValueSource(strings = {"glue", "hive"})
  void readsOnlyRegisteredPartitionsAtTheirLocations(String catalog) {
    writeFile("scans/day=2026-03-01/depot=a%3Ab/000000_0", "1|one\n2|\\N\n");
    writeFile("scans/day=2026-03-02/depot=__HIVE_DEFAULT_PARTITION__/000000_0", "3|three\n");
    writeFile("scans/day=2026-03-03/depot=unregistered/000000_0", "-1|no\n");
    writeFile("scans/day=2026-03-04/depot=moved/000000_0", "-2|no\n");
    writeFile("archive/2026/03/04/000000_0", "4|four\n");
    runSql(
        "INSERT OVERWRITE DIRECTORY '%s/scans/day=2026-03-05/depot=c' USING parquet SELECT 5 AS id"
            .formatted(directory));
    addTable(
        "scans",
        Map.of(),
        COLUMNS,
        List.of(new Column("day", "date"), new Column("depot", "string")),
        describeText("scans"),
        new Partition(
            List.of("2026-03-01", "a:b"), describeText("scans/day=2026-03-01/depot=a%3Ab")),
        new Partition(
            List.of("2026-03-02", "__HIVE_DEFAULT_PARTITION__"),
            describeText("scans/day=2026-03-02/depot=__HIVE_DEFAULT_PARTITION__")),
        new Partition(List.of("2026-03-04", "moved"), describeText("archive/2026/03/04")),
        new Partition(List.of("2026-03-05", "c"), describeParquet("scans/day=2026-03-05/depot=c")),
        new Partition(
            List.of("2026-03-06", "empty"), describeText("scans/day=2026-03-06/depot=empty")));

    assertThat(runSql("SELECT * FROM %s.DB.Scans ORDER BY id".formatted(catalog)))
        .isEqualTo(
            "[[1, one, 2026-03-01, a:b], [2, null, 2026-03-01, a:b], [3, three, 2026-03-02, null], [4, four, 2026-03-04, moved], [5, null, 2026-03-05, c]]");
    assertThat(runSql("SELECT id FROM %s.db.scans WHERE day = '2026-03-04'".formatted(catalog)))
        .isEqualTo("[[4]]");
    assertThat(
            cluster.queryRows(
                "SELECT max(upper(label)) FROM scans", Map.of("sql.schema", catalog + ".db")))
        .hasToString("[[THREE]]");
    assertThat(runSql("SHOW SCHEMAS IN " + catalog)).isEqualTo("[[db]]");
    assertThat(runSql("SHOW TABLES IN %s.db LIKE 'sc*'".formatted(catalog))).contains("scans");
    assertThat(runSql("DESCRIBE %s.db.scans".formatted(catalog))).contains("bigint", "depot");
    assertRefusal(
        "INSERT INTO %s.db.scans VALUES (6, 'x', DATE '2026-03-01', 'a')".formatted(catalog),
        "Hive table");
    assertRefusal("DROP TABLE IF EXISTS %s.db.scans".formatted(catalog), "is not supported");
  }

  @ParameterizedTest
  @ValueSource(strings = {"glue", "hive"})
  void readsNestedColumnsAndTablesOfSpark(String catalog) {
    runSql(
        "INSERT OVERWRITE DIRECTORY '%s/nested' USING parquet SELECT array(named_struct('From', 'a', 'b c', 1.5)) AS Stops"
            .formatted(directory));
    addTable(
        "nested",
        Map.of(),
        List.of(new Column("stops", "array<struct<from:char(1),b c:decimal(2,1)>>")),
        List.of(),
        describeParquet("nested"));
    writeFile("export/part-0.csv", "n;at\n7;2026-03-01 08:00:00\n");
    addTable(
        "export",
        Map.of(
            "spark.sql.sources.provider", "CSV",
            "spark.sql.sources.schema.part.0",
                "{\"type\":\"struct\",\"fields\":[{\"name\":\"N\",\"type\":\"lo",
            "spark.sql.sources.schema.part.1",
                "ng\"},{\"name\":\"at\",\"type\":\"timestamp_ntz\"}]}"),
        List.of(new Column("col", "array<string>")),
        List.of(),
        new Storage(
            "file:/placeholder",
            "SequenceFileInputFormat",
            "LazySimpleSerDe",
            Map.of(
                "path",
                "file:" + directory + "/export",
                "header",
                "true",
                "sep",
                ";",
                "serialization.format",
                "1")));

    assertThat(
            runSql(
                "SELECT stops[0].`from`, stops[0].`b c`, n + 1, at FROM %1$s.db.nested, %1$s.db.export"
                    .formatted(catalog)))
        .isEqualTo("[[a, 1.5, 8, 2026-03-01T08:00]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"glue", "hive"})
  void refusesWhatItWouldMisread(String catalog) {
    addTable("acid", Map.of("transactional", "TRUE"), COLUMNS, List.of(), describeParquet("acid"));
    addTable(
        "hudi",
        Map.of(),
        COLUMNS,
        List.of(),
        new Storage(
            directory + "/hudi",
            "org.apache.hudi.hadoop.HoodieParquetInputFormat",
            "ParquetHiveSerDe",
            Map.of()));
    addTable(
        "projected",
        Map.of("projection.enabled", "true"),
        COLUMNS,
        List.of(),
        describeParquet("projected"));

    assertRefusal("SELECT * FROM %s.db.acid".formatted(catalog), "transactional");
    assertRefusal("SELECT * FROM %s.db.hudi".formatted(catalog), "format hudi");
    assertRefusal("SELECT * FROM %s.db.projected".formatted(catalog), "partition projection");
    assertRefusal(
        "CREATE TABLE %s.db.fresh AS SELECT 1 AS v".formatted(catalog), "is not supported");
    assertThatThrownBy(() -> runSql("SELECT * FROM %s.absent.t".formatted(catalog)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TABLE_NOT_FOUND);
  }

  @Test
  void writesAnIcebergTableInGlueAndReadsItThroughHive() {
    glue.addIcebergTable(directory.resolve("orders"));
    for (String sql :
        List.of(
            "INSERT INTO glue.db.orders VALUES (1), (2), (3)",
            "ALTER TABLE glue.db.orders CREATE TAG loaded RETAIN 2 DAYS",
            "DELETE FROM glue.db.orders WHERE v = 2",
            "ALTER TABLE glue.db.orders ADD COLUMN note STRING",
            "UPDATE glue.db.orders SET note = 'n' || v",
            "OPTIMIZE glue.db.orders",
            "VACUUM glue.db.orders RETAIN 0 DAYS")) {
      runSql(sql);
    }
    JsonObject entry = glue.getTable("orders");
    hive.addTable(
        TestGlueServer.describeIcebergTable(
            "orders", entry.getAsJsonObject("Parameters").get("metadata_location").getAsString()),
        List.of());

    assertThat(entry.get("Description").getAsString()).isEqualTo("kept");
    assertThat(
            runSql(
                "SELECT * FROM glue.db.orders UNION ALL SELECT * FROM hive.db.orders ORDER BY v"))
        .isEqualTo("[[1, n1], [1, n1], [3, n3], [3, n3]]");
    assertThat(runSql("SELECT * FROM hive.db.orders VERSION AS OF 'loaded' ORDER BY v"))
        .isEqualTo("[[1], [2], [3]]");
    assertThat(
            runSql(
                "SELECT type, max_reference_age_in_ms FROM glue.db.orders.refs WHERE name = 'loaded'"))
        .isEqualTo("[[TAG, 172800000]]");
    assertRefusal("DELETE FROM hive.db.orders", "Writing to a Hive Metastore");
    assertRefusal("DROP TABLE glue.db.orders", "dropping a table through the API of AWS Glue");
    runSql("CREATE OR REPLACE TABLE glue.db.orders USING iceberg AS SELECT 'x' AS w");
    assertThat(runSql("SELECT * FROM glue.db.orders")).isEqualTo("[[x]]");
  }

  @Test
  void appliesEachAcknowledgedCommitOnce() {
    glue.addIcebergTable(directory.resolve("events"));
    List<List<Fault>> sequences =
        List.of(
            List.of(Fault.LOSE_REQUEST),
            List.of(Fault.LOSE_RESPONSE),
            List.of(Fault.CHANGE_VERSION, Fault.LOSE_REQUEST, Fault.LOSE_RESPONSE));
    for (List<Fault> faults : sequences) {
      glue.faults.addAll(faults);
      runSql("INSERT INTO glue.db.events VALUES (%d)".formatted(sequences.indexOf(faults)));
      assertThat(glue.faults).isEmpty();
    }
    glue.faults.add(Fault.DENY);

    assertThatThrownBy(() -> runSql("INSERT INTO glue.db.events VALUES (9)"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    assertThat(runSql("SELECT * FROM glue.db.events ORDER BY v")).isEqualTo("[[0], [1], [2]]");
    assertThat(glue.getTable("events").getAsJsonObject("Parameters").keySet())
        .contains("other_writer");
  }

  @Test
  void reportsInvalidUrlsAndCredentials() {
    assertThatThrownBy(() ->
            new IcebergCatalogs(
                    Map.of("g", glue.getUrl()),
                    Map.of("WAYBILL_CATALOG_G_CREDENTIAL", "AKIDTEST:mistyped"))
                .listTableNames())
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED)
        .hasMessageNotContaining("mistyped");
    assertThatThrownBy(() -> IcebergCatalogs.validateAddedCatalog("g", glue.getUrl()))
        .hasMessageContaining("coordinator's AWS credentials");
    for (String url :
        List.of("thrift://127.0.0.1", hive.getUrl() + "?a=b", glue.getUrl() + "&secret=x")) {
      assertThatThrownBy(() -> IcebergCatalogs.validateCatalogs(Map.of("c", url)))
          .hasMessageContaining("must have the form");
    }
  }

  private void addTable(
      String name,
      Map<String, String> parameters,
      List<Column> columns,
      List<Column> partitionColumns,
      Storage storage,
      Partition... partitions) {
    var table =
        new MetastoreTable(
            "db", name, EXTERNAL, parameters, columns, partitionColumns, storage, "");
    glue.addTable(table, List.of(partitions));
    hive.addTable(table, List.of(partitions));
  }

  private Storage describeText(String path) {
    return new Storage(
        "file:" + directory + "/" + path,
        "org.apache.hadoop.mapred.TextInputFormat",
        "org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe",
        Map.of("field.delim", "|"));
  }

  private Storage describeParquet(String path) {
    return new Storage(
        directory + "/" + path + "/",
        "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat",
        "org.apache.hadoop.hive.ql.io.parquet.serde.ParquetHiveSerDe",
        Map.of());
  }

  private void writeFile(String path, String text) {
    ObjectStores.open(directory.toString()).putObject(path, text.getBytes(UTF_8));
  }

  private String runSql(String sql) {
    return cluster.queryRows(sql, Map.of("sql.dialect", "spark")).toString();
  }

  private void assertRefusal(String sql, String message) {
    assertThatThrownBy(() -> runSql(sql))
        .as(sql)
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED_FEATURE);
  }
}
