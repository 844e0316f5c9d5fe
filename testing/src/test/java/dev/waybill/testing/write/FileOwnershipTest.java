package dev.waybill.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import dev.waybill.common.id.Principal;
import dev.waybill.common.id.QueryId;
import dev.waybill.common.setting.QuerySettings;
import dev.waybill.coordinator.UserService;
import dev.waybill.coordinator.access.Grant;
import dev.waybill.coordinator.access.Privilege;
import dev.waybill.coordinator.query.QueryRequest;
import dev.waybill.storage.iceberg.CatalogTable;
import dev.waybill.storage.iceberg.IcebergCatalogs;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.ExpectedFailure;
import dev.waybill.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files VACUUM deletes, and which ones the metadata of a REST catalog gives access to. */
class FileOwnershipTest extends CommitFixture {
  private static final String CREATE = "CREATE TABLE lake.db.t AS SELECT 1 AS v";
  private static final String OVERWRITE = "INSERT OVERWRITE lake.db.t VALUES (2)";
  private static final String VACUUM = "VACUUM lake.db.t RETAIN 0 DAYS";
  private static final String SELECT = "FROM lake.db.t ORDER BY v";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheFilesThatAConcurrentRollbackRestores(boolean appends) throws IOException {
    runSql(CREATE);
    long snapshotId = loadTable("t").currentSnapshot().snapshotId();
    runSql(OVERWRITE);
    server.interceptNextCommit(commit -> {
      loadTable("t").manageSnapshots().rollbackTo(snapshotId).commit();
      if (appends) {
        loadTable("t").newFastAppend().commit();
      }
      return commit.get();
    });

    vacuumTable();

    assertFilesExist("lake.db.t");
    assertThat(runSql(SELECT)).isEqualTo("[[1]]");
  }

  @Test
  void keepsAnOldSnapshotThatWasReplacedRecently() {
    runSql(CREATE);
    Snapshot first = loadTable("t").currentSnapshot();
    TableOperations operations =
        ((HasTableOperations) server.catalog.createTable(TableIdentifier.of("db", "old"), SCHEMA))
            .operations();
    Snapshot old =
        SnapshotParser.fromJson(
            SnapshotParser.toJson(first).replace(Long.toString(first.timestampMillis()), "1000"));
    operations.commit(
        operations.current(),
        TableMetadata.buildFrom(operations.current()).setBranchSnapshot(old, "main").build());

    runSql("CREATE OR REPLACE TABLE lake.db.old AS SELECT 2 AS v", "VACUUM lake.db.old");

    assertThat(loadTable("old").snapshots()).hasSize(2);
  }

  @Test
  void followsTheRetentionPolicyOfTheTable() {
    runSql(CREATE, OVERWRITE, OVERWRITE, OVERWRITE);
    loadTable("t").updateProperties().set("history.expire.min-snapshots-to-keep", "3").commit();
    runSql(VACUUM);
    assertThat(loadTable("t").snapshots()).hasSize(3);

    loadTable("t")
        .updateProperties()
        .set("history.expire.min-snapshots-to-keep", "2")
        .set("history.expire.max-snapshot-age-ms", "0")
        .commit();
    runSql("VACUUM lake.db.t");
    assertThat(loadTable("t").snapshots()).hasSize(2);
  }

  @Test
  void removesAnExpiredTagOfARetainedSnapshot() {
    runSql(CREATE);
    Table table = loadTable("t");
    table
        .manageSnapshots()
        .createTag("old", table.currentSnapshot().snapshotId())
        .setMaxRefAgeMs("old", 1)
        .commit();

    runSql(VACUUM);

    assertThat(loadTable("t").refs()).containsOnlyKeys("main");
  }

  @Test
  void retainsLongerThanTheMainBranchRequires() {
    runSql(CREATE, OVERWRITE);
    loadTable("t")
        .manageSnapshots()
        .setMaxSnapshotAgeMs("main", 1)
        .setMinSnapshotsToKeep("main", 1)
        .commit();

    runSql("VACUUM lake.db.t RETAIN 30 DAYS");

    assertThat(loadTable("t").snapshots()).hasSize(2);
  }

  @Test
  void keepsALiveFileThatAnExpiredSnapshotSpellsDifferently() throws IOException {
    runSql(CREATE);
    Path file = directory.resolve(listTableFiles().getFirst());
    runSql("TRUNCATE lake.db.t");
    addFile("file://", file);

    vacuumTable();

    assertThat(runSql(SELECT)).isEqualTo("[[1]]");
  }

  @Test
  void deletesOnlyTheFilesOfTheTableItself() throws IOException {
    writeFeed(1, 5);
    runSql("CREATE TABLE b AS SELECT 6 AS v", "CREATE TABLE lake.db.u AS SELECT 7 AS v");
    List<String> foreignFiles = listTableFiles();
    runSql(CREATE);
    addFile("", getFeedFile());
    for (String file : foreignFiles) {
      addFile("", directory.resolve(file));
    }
    runSql("TRUNCATE lake.db.t");

    vacuumTable();

    assertThat(listTableFiles()).isEqualTo(foreignFiles);
    assertThat(getFeedFile()).exists();
  }

  @Test
  void protectsTheStoreAndSourceTablesFromTheLocationsOfATable() throws IOException {
    writeFeed(1, 5);
    runSql(CREATE);
    loadTable("t").updateProperties().set("write.data.path", directory.toString()).commit();
    addFile("", getFeedFile());
    runSql("TRUNCATE lake.db.t");
    vacuumTable();
    assertThat(getFeedFile()).exists();

    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("data/feed"));
    for (String path : List.of("data/feed", "store/log", "link")) {
      loadTable("t")
          .updateProperties()
          .set("write.data.path", directory.resolve(path).toString())
          .commit();
      assertError(OVERWRITE, ErrorCode.PERMISSION_DENIED, "in the store or in a source table");
    }
  }

  @Test
  void requiresAGrantForFilesOutsideTheTable() throws IOException {
    writeFeed(1, 5);
    UserService users = cluster.getService().getAccess().getUsers();
    users.putUser("analyst", List.of());
    users.addGrant("analyst", new Grant(Privilege.WRITE, "lake.db.*"));
    runAsAnalyst(CREATE);
    assertThat(runAsAnalyst(SELECT)).isEqualTo("[[1]]");
    addFile("", getFeedFile());
    long snapshotId = loadTable("t").currentSnapshot().snapshotId();
    assertThat(runSql(SELECT)).isEqualTo("[[1], [5]]");

    assertDenied(
        SELECT,
        "SELECT max(v) FROM lake.db.t",
        "OPTIMIZE lake.db.t",
        "UPDATE lake.db.t SET v = v + 1");
    runSql(OVERWRITE);
    assertDenied("FROM lake.db.t AT (VERSION => %d)".formatted(snapshotId));
    loadTable("t")
        .updateProperties()
        .set("write.data.path", directory.resolve("warehouse/db/u").toString())
        .commit();
    assertDenied(OVERWRITE, VACUUM);
    loadTable("t").manageSnapshots().rollbackTo(snapshotId).commit();
    loadTable("t").updateLocation().setLocation(directory.toString()).commit();
    assertDenied(SELECT);

    users.addGrant("analyst", new Grant(Privilege.READ, directory.toString()));
    assertThat(runAsAnalyst(SELECT)).isEqualTo("[[1], [5]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"db", "db/u", "db/u/data"})
  void protectsATableFromAnotherOneWithItsLocation(String location) throws IOException {
    runSql("CREATE TABLE lake.db.u AS SELECT 7 AS v");
    Path file = directory.resolve(listTableFiles().getFirst());
    runSql(CREATE);
    loadTable("t")
        .updateLocation()
        .setLocation(directory.resolve("warehouse/" + location).toString())
        .commit();
    runSql("CREATE OR REPLACE TABLE lake.db.t AS SELECT 2 AS v");
    addFile("", file);
    UserService users = cluster.getService().getAccess().getUsers();
    users.putUser("analyst", List.of());
    users.addGrant("analyst", new Grant(Privilege.WRITE, "lake.db.t"));

    assertDenied(SELECT, OVERWRITE, VACUUM);
    users.addGrant("analyst", new Grant(Privilege.READ, "lake.db.u"));
    assertThat(runAsAnalyst(SELECT)).isEqualTo("[[2], [7]]");
    assertDenied(VACUUM);

    runSql("TRUNCATE lake.db.t");
    vacuumTable();
    assertThat(file).exists();
  }

  @Test
  void protectsARenamedTableFromANewOneWithItsFormerName() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 7 AS v");
    Path file = directory.resolve(listTableFiles().getFirst());
    server.catalog.renameTable(TableIdentifier.of("db", "t"), TableIdentifier.of("db", "u"));
    runSql(CREATE);
    UserService users = cluster.getService().getAccess().getUsers();
    users.putUser("analyst", List.of());
    users.addGrant("analyst", new Grant(Privilege.WRITE, "lake.db.t"));
    assertThat(runAsAnalyst(SELECT)).isEqualTo("[[1]]");
    server.catalog.renameTable(TableIdentifier.of("db", "u"), TableIdentifier.of("db", "w"));
    addFile("", file);
    long snapshotId = loadTable("t").currentSnapshot().snapshotId();

    assertDenied(SELECT);
    runSql("TRUNCATE lake.db.t");
    assertDenied("FROM lake.db.t AT (VERSION => %d)".formatted(snapshotId));
    vacuumTable();

    assertThat(listTableFiles()).map(directory::resolve).containsExactly(file);
    assertThat(runAsAnalyst(SELECT)).isEqualTo("[]");
  }

  @Test
  void protectsATableFromTheWritePathOfAnotherOne() throws IOException {
    runSql("CREATE TABLE lake.db.u AS SELECT 7 AS v");
    Path file = directory.resolve(listTableFiles().getFirst());
    runSql(CREATE);
    loadTable("t")
        .updateProperties()
        .set("write.data.path", directory.resolve("warehouse/db/u/data").toString())
        .commit();
    addFile("", file);
    runSql("TRUNCATE lake.db.t");

    vacuumTable();

    assertThat(listTableFiles()).map(directory::resolve).containsExactly(file);
  }

  @Test
  void separatesTheResultOfACreateFromItsTable() {
    QueryId droppedId = submitStatement("CREATE TABLE a AS FROM range(3)");
    QueryId deletedId = submitStatement("CREATE TABLE b AS SELECT TIME '01:00' AS v");
    String report = awaitRows(droppedId);
    assertThat(report).matches("\\[\\[3, \\d+]]");
    assertThat(awaitRows(deletedId)).matches("\\[\\[1, \\d+]]");

    runSql("TRUNCATE a", "VACUUM a RETAIN 0 DAYS");
    Polling.waitUntil("only b has a file", () -> listTableFiles().size() == 1);
    runSql("DROP TABLE a");
    Polling.waitUntil(
        "a is deleted",
        () -> Files.notExists(directory.resolve("store/results/" + droppedId + "/metadata")));
    cluster.getService().deleteQuery(deletedId);

    assertThat(awaitRows(droppedId)).isEqualTo(report);
    assertThat(runSql("FROM b")).isEqualTo("[[01:00]]");
    runSql("DROP TABLE b");
    Polling.waitUntil(
        "b is deleted", () -> Files.notExists(directory.resolve("store/results/" + deletedId)));
  }

  @Test
  void deletesTheFilesOfAnExecutionWhoseTableWasReplaced() throws IOException {
    runSql("CREATE TABLE t (v INTEGER)");
    // The task fails until the deletion of the replaced table removes this link.
    Files.createSymbolicLink(
        Path.of(loadMetadata("t").location(), "data"), directory.resolve("missing"));
    QueryId queryId = submitStatement("INSERT INTO t VALUES (1)");
    waitUntilTaskFails(queryId);

    runSql("CREATE OR REPLACE TABLE t (v INTEGER)");
    awaitRows(queryId);

    Polling.waitUntil("only the committed file remains", () -> listTableFiles().size() == 1);
    assertThat(runSql("FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void deletesOnlyTheSelectedRowsOfAFileThatWasAddedTwice() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT v::INTEGER AS v FROM range(4) r(v)");
    addFile("", directory.resolve(listTableFiles().getFirst()));
    var request =
        new QueryRequest(
            "delete",
            "",
            "DELETE FROM lake.db.t WHERE v % 2 = 0",
            Map.of(),
            new QuerySettings(
                Map.of(
                    "scan.coalesce",
                    "false",
                    "shuffle.partitions",
                    "4",
                    "shuffle.coalesce",
                    "false")),
            getExtraTables(),
            "");

    awaitRows(cluster.getService().submitQuery(request).queryId());

    assertThat(runSql(SELECT)).isEqualTo("[[1], [1], [3], [3]]");
  }

  @Test
  void deletesAllRowsOfAFileThatWasAddedTwice() throws IOException {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    addLastFileAgain();

    assertThat(runSql("DELETE FROM lake.db.t WHERE v < 9")).startsWith("[[2,");
    assertThat(runSql(SELECT)).isEqualTo("[]");
  }

  @ParameterizedTest
  @CsvSource({"2, 1, 1", "2, 2, 11", "3, 1, 1", "3, 2, 11"})
  void updatesBothCopiesOfAFileThatWasAddedTwice(int formatVersion, int limit, int secondValue) {
    runSql(
        "CREATE TABLE lake.db.t WITH ('format-version' = %d) AS FROM range(2) r(v)"
            .formatted(formatVersion));
    addLastFileAgain();

    assertThat(runSql("UPDATE lake.db.t SET v = v + 10 WHERE v < " + limit))
        .startsWith("[[" + 2 * limit + ",");
    assertThat(runSql(SELECT))
        .isEqualTo(
            Stream.of(10, 10, secondValue, secondValue).sorted().map(List::of).toList().toString());
  }

  @Test
  void mergesIntoAFileThatWasAddedTwice() {
    runSql("CREATE TABLE lake.db.t AS SELECT 1 AS v");
    addLastFileAgain();

    try {
      runSql(
          "MERGE INTO lake.db.t USING range(2) r(i) ON v = i WHEN MATCHED THEN UPDATE SET v = 2");
    } catch (WaybillException e) {
      assertThat(e).hasFieldOrPropertyWithValue("code", ErrorCode.CARDINALITY_VIOLATION);
    }

    ExpectedFailure.verifyOutcome(runSql(SELECT), "[[2], [2]]", "[[1], [1]]");
  }

  private void addLastFileAgain() {
    Table table = loadTable("t");
    DataFile file = SnapshotChanges.builderFor(table).build().addedDataFiles().iterator().next();
    table.newFastAppend().appendFile(file).commit();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void loadsTheLocationsOfATableWithoutItsSnapshots(int formatVersion) {
    runSql(
        "CREATE TABLE lake.db.t WITH ('format-version' = %d, 'snapshots' = 'kept') AS SELECT 1 AS v"
            .formatted(formatVersion));
    CatalogTable table =
        new IcebergCatalogs(Map.of("lake", server.getUrl())).findTable("lake.db.t").orElseThrow();

    TableMetadata reduced = table.loadMetadataWithoutSnapshots().orElseThrow();

    TableMetadata complete = table.loadMetadata().orElseThrow();
    assertThat(reduced.snapshots()).isEmpty();
    assertThat(complete.snapshots()).hasSize(1);
    assertThat(reduced.location()).isEqualTo(complete.location());
    assertThat(reduced.properties()).isEqualTo(complete.properties());
  }

  private void assertDenied(String... statements) {
    for (String sql : statements) {
      assertThatThrownBy(() -> runAsAnalyst(sql), sql)
          .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    }
  }

  private String runAsAnalyst(String sql) {
    return awaitRows(
        cluster
            .getService()
            .forPrincipal(new Principal("analyst"))
            .submitQuery(createRequest(UUID.randomUUID().toString(), sql))
            .queryId());
  }

  private Path getFeedFile() {
    return directory.resolve("data/feed/day=1/5.parquet");
  }

  private void addFile(String scheme, Path file) throws IOException {
    loadTable("t")
        .updateProperties()
        .set(
            TableProperties.DEFAULT_NAME_MAPPING,
            NameMappingParser.toJson(MappingUtil.create(SCHEMA)))
        .commit();
    loadTable("t")
        .newFastAppend()
        .appendFile(
            DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(scheme + file)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
  }

  /** The list of obsolete files is deleted after those files. */
  private void vacuumTable() {
    runSql(VACUUM);
    Polling.waitUntil(
        "the cleanup has ended",
        () ->
            ObjectStores.open(directory.toString()).listObjects("").stream()
                .noneMatch(object -> object.key().contains("obsolete-files")));
  }
}
