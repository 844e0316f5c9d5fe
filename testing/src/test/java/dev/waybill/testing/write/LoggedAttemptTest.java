package dev.waybill.testing.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.id.QueryId;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import dev.waybill.testing.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The fixture is a store of log format 3 whose leader was killed after it sent request.json, an
 * INSERT into the REST table with the metadata table.json. That snapshot has no commit id.
 */
class LoggedAttemptTest extends CommitFixture {
  private static final Path FIXTURE = Path.of("src/test/resources/stores/version-3-attempt");

  /** The fixture's metadata has this relative path. */
  private static final Path WAREHOUSE = Path.of("target/version-3-attempt");

  private static final TableIdentifier TABLE = TableIdentifier.of("db", "t");
  private static final QueryId INSERT_ID = new QueryId("ce2ae13dfcee77d777b5c51b");

  private enum RequestOutcome {
    APPLIED,
    DELAYED,
    CONFLICTING
  }

  @ParameterizedTest
  @EnumSource
  void commitsAnAttemptOfVersion3Once(RequestOutcome outcome) throws IOException {
    Path clusterDirectory = directory.resolve("upgraded");
    ObjectStores.open("target").deleteDirectory(WAREHOUSE.getFileName().toString());
    copyObjects(FIXTURE.resolve("warehouse"), WAREHOUSE);
    copyObjects(FIXTURE.resolve("store"), clusterDirectory.resolve("store"));
    String metadataLocation = directory.resolve("00000-table.metadata.json").toString();
    new InMemoryFileIO()
        .addFile(metadataLocation, Files.readAllBytes(FIXTURE.resolve("table.json")));
    server.catalog.registerTable(TABLE, metadataLocation);
    if (outcome == RequestOutcome.APPLIED) {
      applyRequest();
    } else if (outcome == RequestOutcome.CONFLICTING) {
      loadTable("t").newFastAppend().commit();
    }

    cluster.close();
    cluster =
        new EmbeddedCluster(
            clusterDirectory,
            directory.resolve("data"),
            Map.of("lake", server.getUrl()),
            1,
            2,
            512L << 20);

    assertThat(awaitRows(INSERT_ID)).startsWith("[[1, ");
    assertThatThrownBy(this::applyRequest).isInstanceOf(CommitFailedException.class);
    assertThat(runSql("FROM lake.db.t ORDER BY v")).isEqualTo("[[1], [2]]");
    assertFilesExist("lake.db.t");
  }

  private void applyRequest() throws IOException {
    String json = Files.readString(FIXTURE.resolve("request.json"), UTF_8);
    CatalogHandlers.updateTable(server.catalog, TABLE, UpdateTableRequestParser.fromJson(json));
  }

  private static void copyObjects(Path sourceDirectory, Path targetDirectory) {
    ObjectStore source = ObjectStores.open(sourceDirectory.toString());
    ObjectStore target = ObjectStores.open(targetDirectory.toString());
    source.visitObjects(
        "",
        object -> target.putObject(object.key(), source.readObject(object.key()).orElseThrow()));
  }
}
