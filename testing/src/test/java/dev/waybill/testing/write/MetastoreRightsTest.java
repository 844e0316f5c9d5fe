package dev.waybill.testing.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.cli.client.LeaderConnection;
import dev.waybill.cli.client.WaybillClient;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.access.Privilege;
import dev.waybill.coordinator.query.QueryError;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.storage.metastore.MetastoreTable;
import dev.waybill.storage.metastore.MetastoreTable.Column;
import dev.waybill.storage.metastore.MetastoreTable.Partition;
import dev.waybill.storage.metastore.MetastoreTable.Storage;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rights of users on the tables of metastores and on ORC files. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MetastoreRightsTest {
  private final Map<String, WaybillClient> clients = new TreeMap<>();
  private Path lake;
  private TestGlueServer glue;
  private TestHiveMetastore hive;
  private ProcessCluster cluster;
  private WaybillClient administrator;

  @BeforeAll
  void startServers(@TempDir Path directory) throws IOException {
    lake = directory.resolve("lake");
    glue = new TestGlueServer();
    hive = new TestHiveMetastore();
    createTables();
    Path clusterDirectory = Files.createDirectory(directory.resolve("cluster"));
    Files.writeString(clusterDirectory.resolve("coordinator.properties"), "table-root=" + lake);
    cluster =
        new ProcessCluster(
            Map.of(
                "AWS_ACCESS_KEY_ID", SignatureFilter.ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY", SignatureFilter.SECRET_KEY,
                "AWS_EC2_METADATA_DISABLED", "true"),
            clusterDirectory,
            Files.createDirectory(directory.resolve("data")),
            1,
            "--catalog=glue=" + glue.getUrl(),
            "--catalog=hive=" + hive.getUrl());
    administrator = cluster.createClient();
    String location = lake.resolve("public").toString();
    addUser("names", Privilege.READ, "glue.*", "hive.*");
    addUser("location", Privilege.READ, location);
    addUser("both", Privilege.READ, "glue.*", "hive.*", location);
    addUser("writer", Privilege.WRITE, "glue.db.orders");
  }

  @AfterAll
  void stopServers() throws IOException {
    cluster.close();
    glue.close();
    hive.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT * FROM glue.db.scans                                 | both
          SELECT count(*) FROM HIVE.db.Scans                          | both
          DESCRIBE hive.db.scans                                      | both
          SHOW CREATE TABLE hive.db.scans                             | both
          SHOW PARTITIONS hive.db.scans                               | both
          SELECT * FROM glue.db.moved                                 | ~~
          SELECT * FROM hive.db.moved                                 | ~~
          SELECT * FROM hive.db.linked                                | ~~
          SELECT * FROM glue.db.orders                                | both names writer
          SELECT * FROM glue.db.orders.snapshots                      | both names writer
          SELECT * FROM hive.db.orders.files                          | both names
          INSERT INTO glue.db.orders VALUES (1)                       | writer
          ALTER TABLE glue.db.orders SET TBLPROPERTIES ('a' = 'b')    | writer
          VACUUM glue.db.orders RETAIN 0 DAYS                         | writer
          SELECT count(*) FROM orc.`%s/public/orc`                    | both location
          SELECT count(*) FROM orc.`%s/private/orc`                   | ~~
          SELECT count(*) FROM orc.`%s/public/../private/orc`         | ~~
          SELECT * FROM orc.`%s/public/link`                          | ~~
          SELECT * FROM orc.`%s/public/links`                         | ~~
          """)
  void permitsAStatementOnlyToUsersWithItsRights(String sql, String expectedUsers) {
    List<String> permittedUsers = new ArrayList<>();
    clients.forEach((name, client) -> {
      QueryError error = findError(client, sql);
      if (error == null) {
        permittedUsers.add(name);
      } else {
        assertThat(error.code()).as(error.message()).isEqualTo(ErrorCode.PERMISSION_DENIED);
      }
    });

    assertThat(String.join(" ", permittedUsers)).isEqualTo(expectedUsers);
    assertThat(findError(administrator, sql)).isNull();
  }

  private QueryError findError(WaybillClient client, String sql) {
    var settings = new QuerySettings(Map.of("sql.dialect", "spark"));
    return client.runQuery(QueryRequest.of(sql.formatted(lake), settings), _ -> {}).error();
  }

  private void createTables() throws IOException {
    var files = ObjectStores.open(lake.toString());
    for (String path : List.of("public/scans/p=1", "private/scans")) {
      files.putObject(path + "/000000_0", "1\n".getBytes(UTF_8));
    }
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("/spark/orc-files.zip"))) {
      while (!archive.getNextEntry().getName().matches("zlib/.*\\.orc")) {
        archive.closeEntry();
      }
      byte[] content = archive.readAllBytes();
      files.putObject("public/orc/a.orc", content);
      files.putObject("private/orc/a.orc", content);
    }
    Files.createSymbolicLink(lake.resolve("public/link"), lake.resolve("private/orc"));
    Files.createSymbolicLink(
        Files.createDirectory(lake.resolve("public/links")).resolve("a.orc"),
        lake.resolve("private/orc/a.orc"));
    Files.createSymbolicLink(lake.resolve("public/linked"), lake.resolve("private/scans"));
    addTable("scans", "public/scans/p=1");
    addTable("moved", "private/scans");
    addTable("linked", "public/linked");
    glue.addIcebergTable(lake.resolve("orders"));
    hive.addTable(
        TestGlueServer.describeIcebergTable(
            "orders", lake + "/orders/metadata/00000-a.metadata.json"),
        List.of());
  }

  /** Adds a table at public/scans, whose only partition is at {@code partitionPath}. */
  private void addTable(String name, String partitionPath) {
    var table =
        new MetastoreTable(
            "db",
            name,
            "EXTERNAL_TABLE",
            Map.of(),
            List.of(new Column("id", "bigint")),
            List.of(new Column("p", "int")),
            describeText("public/scans"),
            "");
    var partitions = List.of(new Partition(List.of("1"), describeText(partitionPath)));
    glue.addTable(table, partitions);
    hive.addTable(table, partitions);
  }

  private Storage describeText(String path) {
    return new Storage(
        lake + "/" + path,
        "org.apache.hadoop.mapred.TextInputFormat",
        "org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe",
        Map.of());
  }

  private void addUser(String name, Privilege privilege, String... targets) {
    administrator.getAccess().putUser(name, List.of());
    for (String target : targets) {
      administrator.getAccess().changeGrant(name, privilege, target);
    }
    clients.put(
        name,
        new WaybillClient(
            new LeaderConnection(
                List.of(URI.create(cluster.getStatus().coordinators().getFirst().url())),
                administrator.getAccess().createToken(name, null).secret(),
                null,
                Duration.ofMinutes(1))));
  }
}
