package dev.waybill.testing.lake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.storage.store.ObjectStores;
import dev.waybill.storage.table.FileList;
import dev.waybill.storage.table.FileSegment;
import dev.waybill.testing.EmbeddedCluster;
import dev.waybill.testing.Polling;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinator's memory for the file metadata of Iceberg tables. */
class MetadataMemoryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void weighsAnUnreadManifestWithTheBoundsOfItsColumns(int fileCount) {
    Table table =
        new IcebergFixture(directory, PartitionSpec.builderFor(IcebergFixture.SCHEMA), 2).table;
    var schemaUpdate = table.updateSchema();
    for (int index = 0; index < 60; index++) {
      schemaUpdate.addColumn("c" + index, Types.LongType.get());
    }
    schemaUpdate.commit();
    var random = new Random(1);
    var append = table.newFastAppend();
    for (int index = 0; index < fileCount; index++) {
      Map<Integer, ByteBuffer> bounds = new HashMap<>();
      for (int fieldId = 4; fieldId < 64; fieldId++) {
        bounds.put(fieldId, Conversions.toByteBuffer(Types.LongType.get(), random.nextLong()));
      }
      append.appendFile(
          DataFiles.builder(table.spec())
              .withPath(table.location() + "/" + index + ".parquet")
              .withFileSizeInBytes(1000)
              .withMetrics(new Metrics(1L, Map.of(), Map.of(), Map.of(), Map.of(), bounds, bounds))
              .build());
    }
    append.commit();

    FileList files = IcebergFixture.loadSnapshot(table.location()).files();

    assertThat(files.getRetainedBytes())
        .isGreaterThanOrEqualTo(
            files.getSegments().stream().mapToLong(FileSegment::getRetainedBytes).sum());
  }

  @Test
  void releasesTheSegmentsOfADroppedTable() throws IOException {
    try (var cluster =
        new EmbeddedCluster(directory, Files.createDirectory(directory.resolve("data")))) {
      cluster.runQuery("CREATE TABLE t AS SELECT 1 AS id", Map.of()).requireResult();
      assertThat(cluster.queryRows("FROM t", Map.of())).hasSize(1);
      WeakReference<FileSegment> segment = findCachedSegment();
      System.gc();
      assertThat(segment.refersTo(null)).isFalse();

      cluster.runQuery("DROP TABLE t", Map.of()).requireResult();

      Polling.waitUntil(
          "the segment is collected",
          () -> {
            System.gc();
            return segment.refersTo(null);
          });
    }
  }

  /** All snapshots in this process share the segments of a manifest. */
  private WeakReference<FileSegment> findCachedSegment() {
    // Unlike Files.walk, a listing tolerates the concurrent cleanup of the CREATE.
    Path resultDirectory = directory.resolve("store/results");
    Path metadataFile =
        ObjectStores.open(resultDirectory.toString()).listObjects("").stream()
            .filter(object -> object.key().endsWith(".metadata.json"))
            .map(object -> resultDirectory.resolve(object.key()))
            .findAny()
            .orElseThrow();
    return new WeakReference<>(
        IcebergFixture.loadSnapshot(metadataFile).files().getSegments().getFirst());
  }
}
