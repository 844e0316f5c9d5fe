package dev.waybill.testing.lake;

import static dev.waybill.testing.lake.IcebergFixture.ID;
import static dev.waybill.testing.lake.IcebergFixture.loadSnapshot;
import static dev.waybill.testing.lake.IcebergFixture.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.storage.table.ColumnBounds;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.FileSelection;
import io.delta.kernel.internal.deletionvectors.Base85Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Covers the logs that Spark does not write. */
class DeltaReadTest {
  private static final String METADATA =
      """
      {"metaData": {"id": "1", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {},
       "schemaString": "{'type': 'struct', 'fields': [{'name': 'id', 'type': 'integer', 'nullable': true, 'metadata': {}}]}"}}
      """
          .replace("'", "\\\"");

  @TempDir Path directory;

  @Test
  void readsAnInlineDeletionVectorAndAFileWithoutStatisticsOutsideTheTable() throws IOException {
    Path file = IcebergFixture.writeFile(directory.resolve("a b+.parquet"), ID, 10, 11, 12);
    RoaringBitmap bitmap = RoaringBitmap.bitmapOf(1);
    ByteBuffer vector =
        ByteBuffer.allocate(16 + bitmap.serializedSizeInBytes()).order(ByteOrder.LITTLE_ENDIAN);
    bitmap.serialize(vector.putInt(1681511377).putLong(1).putInt(0));
    writeCommit(
        0,
        createProtocol("deletionVectors")
            + METADATA
            + """
            {"add": {"path": "%s", "partitionValues": {}, "size": %d, "modificationTime": 0, "dataChange": true,
             "deletionVector": {"storageType": "i", "pathOrInlineDv": "%s", "sizeInBytes": %d, "cardinality": 1}}}
            """
                .formatted(
                    file.toUri(),
                    Files.size(file),
                    Base85Codec.encodeBytes(vector.array()),
                    vector.capacity()));

    assertThat(readRows(loadSnapshot(directory.resolve("t")))).containsExactly("[10]", "[12]");
    assertThatThrownBy(() -> loadSnapshot(directory.resolve("t"), true))
        .hasMessageContaining("--external-files");
  }

  @Test
  void readsBoundsFromACheckpointWithoutJsonStatistics() throws IOException, SQLException {
    Path checkpoint =
        Files.createDirectories(directory.resolve("t/_delta_log"))
            .resolve("%020d.checkpoint.parquet".formatted(0));
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT {path: 'a.parquet', size: 1, modificationTime: 0, stats_parsed: {numRecords: 5,
            minValues: {id: 3}, maxValues: {id: 7}, nullCount: {id: 0}}} AS "add") TO '%s'
          """
              .formatted(checkpoint));
    }
    writeCommit(0, "");
    writeCommit(1, createProtocol("deletionVectors") + METADATA);
    FileSelection files = loadSnapshot(directory.resolve("t")).selectFiles(FileFilter.ALL_FILES);

    assertThat(files.getRowCount()).isEqualTo(5);
    assertThat(files.computeBounds(0)).isEqualTo(ColumnBounds.ofRange(3L, 7L, false, false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"futureFeature", "catalogManaged"})
  void refusesAReaderFeatureByName(String feature) throws IOException {
    writeCommit(0, createProtocol(feature) + METADATA);

    assertThatThrownBy(() -> loadSnapshot(directory.resolve("t")))
        .hasMessageContainingAll(feature, directory.toString())
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED_FEATURE);
  }

  @Test
  void refusesALogWithAGapOrATruncatedCommit() throws IOException {
    writeCommit(0, createProtocol("deletionVectors") + METADATA);
    writeCommit(2, METADATA);
    assertThatThrownBy(() -> loadSnapshot(directory.resolve("t")))
        .hasMessageContaining("contiguous");

    writeCommit(1, "{\"add\": {\"path\":");
    assertThatThrownBy(() -> loadSnapshot(directory.resolve("t")))
        .hasMessageContaining("01.json")
        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_FILE);
  }

  @Test
  void rereadsAVersionWhoseCommitWasReplaced() throws IOException {
    var catalog = new FileCatalog(List.of());
    for (int id : List.of(1, 22)) {
      Path file = IcebergFixture.writeFile(directory.resolve(id + ".parquet"), ID, id);
      writeCommit(
          0,
          createProtocol("deletionVectors")
              + METADATA
              + "{\"add\": {\"path\": \"%s\", \"partitionValues\": {}, \"size\": %d, \"modificationTime\": 0, \"dataChange\": true}}"
                  .formatted(file.toUri(), Files.size(file)));

      assertThat(
              IcebergFixture.readRows(
                  catalog
                      .openSnapshotSet(Map.of("t", directory.resolve("t").toString()))
                      .findTable("t")
                      .orElseThrow()))
          .containsExactly("[" + id + "]");
    }
  }

  private static String createProtocol(String feature) {
    return """
    {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": ["%s"], "writerFeatures": ["%<s"]}}
    """
        .formatted(feature);
  }

  private void writeCommit(int version, String actions) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("t/_delta_log"))
            .resolve("%020d.json".formatted(version)),
        actions);
  }
}
