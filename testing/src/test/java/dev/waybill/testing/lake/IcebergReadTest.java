package dev.waybill.testing.lake;

import static dev.waybill.testing.lake.IcebergFixture.ID;
import static dev.waybill.testing.lake.IcebergFixture.ID_AND_NAME;
import static dev.waybill.testing.lake.IcebergFixture.SCHEMA;
import static dev.waybill.testing.lake.IcebergFixture.loadSnapshot;
import static dev.waybill.testing.lake.IcebergFixture.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waybill.common.error.ErrorCode;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.FileFilter;
import dev.waybill.storage.table.FileSelection;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableSnapshotCodec;
import dev.waybill.testing.EmbeddedCluster;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the features that Spark does not write. */
class IcebergReadTest {
  @TempDir Path directory;
  private IcebergFixture fixture;

  @BeforeEach
  void createTable() {
    fixture =
        new IcebergFixture(
            directory.resolve("t"), PartitionSpec.builderFor(SCHEMA).identity("region"), 3);
  }

  @Test
  void appliesEqualityDeletesToEarlierRowsOfTheirPartition() throws IOException {
    var random = new Random(1);
    List<List<Object>> expectedRows = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      Integer id = Arrays.asList(1, 2, null).get(random.nextInt(3));
      String name = Arrays.asList("a", "", null).get(random.nextInt(3));
      Integer region = Arrays.asList(1, null).get(random.nextInt(2));
      switch (random.nextInt(4)) {
        case 0 -> {
          fixture.deleteKeys(region, ID, id, 99);
          expectedRows.removeIf(
              row -> Objects.equals(row.get(0), id) && Objects.equals(row.get(2), region));
        }
        case 1 -> {
          fixture.deleteKeys(region, ID_AND_NAME, id, name);
          expectedRows.removeIf(Arrays.asList(id, name, region)::equals);
        }
        default -> {
          fixture.appendRows(region, id, name, id, "a");
          expectedRows.addAll(
              List.of(Arrays.asList(id, name, region), Arrays.asList(id, "a", region)));
        }
      }
      assertThat(readRows(fixture.loadSnapshot()))
          .containsExactlyInAnyOrderElementsOf(expectedRows.stream().map(List::toString).toList());
    }
  }

  @Test
  void keepsTheRowsThatAnUpsertAdds() throws IOException {
    DataFile old = fixture.appendRows(1, 1, "old");
    Path file = fixture.writeFile(ID_AND_NAME, 1, "new");
    fixture
        .table
        .newRowDelta()
        .addDeletes(fixture.writeEqualityDeletes(1, ID, 1))
        .addRows(
            DataFiles.builder(fixture.table.spec())
                .copy(old)
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .build())
        .commit();

    assertThat(readRows(fixture.loadSnapshot())).containsExactly("[1, new, 1]");
  }

  @Test
  void appliesGlobalDeletesOnPromotedAndDroppedColumns() throws IOException {
    fixture.appendRows(1, 1, "a", 2, "b");
    fixture.appendRows(2, 1, "a", 1, "c");
    fixture.table.updateSpec().removeField("region").commit();
    fixture.deleteKeys(null, ID_AND_NAME, 1, "a");
    fixture
        .table
        .updateSchema()
        .updateColumn("id", Types.LongType.get())
        .deleteColumn("name")
        .addColumn("state", Types.StringType.get(), Literal.of("old"))
        .commit();

    assertThat(readRows(fixture.loadSnapshot())).containsExactly("[2, 1, old]", "[1, 2, old]");
  }

  @Test
  void changesOnlyTheContentKeysOfFilesWithNewDeletes() throws IOException {
    fixture.appendRows(1, 1, "a");
    fixture.appendRows(2, 1, "a");
    TableSnapshot before = fixture.loadSnapshot();
    fixture.deleteKeys(2, ID, 1);
    TableSnapshot after = fixture.loadSnapshot();

    assertThat(selectFiles(after, 2, 1).computeDigest())
        .isEqualTo(selectFiles(before, 2, 1).computeDigest());
    assertThat(selectFiles(after, 2, 2).computeDigest())
        .isNotEqualTo(selectFiles(before, 2, 2).computeDigest());
    assertThat(after.getContentId()).isNotEqualTo(before.getContentId());
  }

  @Test
  void readsOnlyTheManifestsThatAFilterCanMatch() throws IOException {
    fixture.appendRows(1, 1, "a");
    String firstManifest =
        fixture.table.currentSnapshot().allManifests(fixture.table.io()).getFirst().path();
    fixture.appendRows(2, 2, "b");
    Files.delete(Path.of(firstManifest));
    TableSnapshot snapshot = fixture.loadSnapshot();

    assertThat(selectFiles(snapshot, 2, 2).getFileCount()).isEqualTo(1);
    assertThatThrownBy(() -> selectFiles(snapshot, 2, 1)).hasMessageContaining(firstManifest);
  }

  @Test
  void selectsTheBucketOfAValue() throws IOException {
    var buckets =
        new IcebergFixture(
            directory.resolve("b"), PartitionSpec.builderFor(SCHEMA).bucket("id", 16), 2);
    // The specification gives 34 the hash 2017239379.
    DataFile expected = buckets.appendRows(2017239379 % 16, 34, "a");
    buckets.appendRows(4, 1, "b", 1, "c");

    assertThat(selectFiles(buckets.loadSnapshot(), 0, 34).getRowCount())
        .isEqualTo(expected.recordCount());
  }

  @Test
  void restoresASnapshotAfterLaterCommitsAndWithoutItsMetadataFile() throws IOException {
    fixture.appendRows(1, 1, "a");
    String metadataFile = fixture.table.operations().current().metadataFileLocation();
    byte[] reference = TableSnapshotCodec.encodeSnapshot(loadSnapshot(metadataFile));
    fixture.deleteKeys(1, ID, 1);
    Files.delete(Path.of(metadataFile));

    assertThat(readRows(new FileCatalog(List.of()).restoreSnapshot(reference)))
        .containsExactly("[1, a, 1]");
  }

  @Test
  void followsAStaleHintAndRequiresOne() throws IOException {
    fixture.appendRows(1, 1, "a");
    Path hint = Files.writeString(directory.resolve("t/metadata/version-hint.text"), "1\n");
    assertThat(readRows(fixture.loadSnapshot())).hasSize(1);

    Files.delete(hint);
    assertThatThrownBy(fixture::loadSnapshot)
        .hasMessageContainingAll(
            "current version is unknown", "version-hint.text", ".metadata.json");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t2.parquet", "t/../other.parquet"})
  void readsAFileOutsideTheTableOnlyIfThatIsAllowed(String path) throws IOException {
    DataFile inside = fixture.appendRows(1, 1, "a");
    Path outside = Files.copy(Path.of(inside.location()), directory.resolve(path));
    fixture
        .table
        .newFastAppend()
        .appendFile(
            DataFiles.builder(fixture.table.spec())
                .copy(inside)
                .withPath(outside.toString())
                .build())
        .commit();

    assertThat(readRows(fixture.loadSnapshot())).hasSize(2);
    assertThatThrownBy(() -> readRows(loadSnapshot(directory.resolve("t"), true)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void refusesOtherFileFormatsByName() throws IOException {
    DataFile parquet = fixture.appendRows(1, 1, "a");
    fixture
        .table
        .newFastAppend()
        .appendFile(
            DataFiles.builder(fixture.table.spec())
                .copy(parquet)
                .withPath(directory + "/t/a.orc")
                .withFormat(FileFormat.ORC)
                .build())
        .commit();

    assertThatThrownBy(() -> readRows(fixture.loadSnapshot()))
        .hasMessageContaining("file format ORC")
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED_FEATURE);
  }

  @Test
  void findsExtremaAndPartitionsAmongLiveRowsOnly() throws IOException {
    fixture.appendRows(1, 1, "a");
    fixture.appendRows(1, 2, "b");
    fixture.appendRows(2, 3, "c");
    try (var cluster = new EmbeddedCluster(directory.resolve("_cluster"), directory)) {
      String query =
          "SELECT (SELECT max(region) FROM t), (SELECT sum(region)::BIGINT FROM (SELECT DISTINCT region FROM t)), count(*) FROM t";
      assertThat(cluster.queryRows(query, Map.of())).containsExactly(List.of(2L, 3L, 3L));
      fixture.deleteKeys(1, ID, 1);
      fixture.deleteKeys(2, ID, 3);

      assertThat(cluster.queryRows(query, Map.of())).containsExactly(List.of(1L, 1L, 1L));
    }
  }

  @Test
  void distinguishesLetterCaseInTheNameMapping() throws IOException {
    fixture.appendRows(1, 7, "a");
    fixture.table.updateSchema().renameColumn("name", "label").commit();
    fixture.table.updateSchema().addColumn("NAME", Types.StringType.get()).commit();

    assertThat(readRows(fixture.loadSnapshot())).containsExactly("[7, a, 1, null]");
  }

  @Test
  void readsWiderIntegersWhoseValuesFitTheDeclaredType() throws IOException {
    fixture.table.updateSchema().updateColumnDoc("id", "Waybill type: SMALLINT").commit();
    fixture.appendRows(1, -32768, "a");
    assertThat(readRows(fixture.loadSnapshot())).containsExactly("[-32768, a, 1]");

    fixture.appendRows(1, 32768, "b");
    assertThatThrownBy(() -> readRows(fixture.loadSnapshot()))
        .hasMessageContaining("outside the range of SMALLINT");
  }

  /** PyIceberg 0.11 replaces a minimum of 0 with the sequence number of its commit. */
  @Test
  void appliesDeletesDespiteAnImpossibleMinimumSequenceNumber() throws IOException {
    fixture.appendRows(1, 1, "a", 2, "b");
    fixture.deleteKeys(1, ID, 2);
    fixture.table.rewriteManifests().clusterBy(_ -> 0).commit();
    File manifestList = new File(fixture.table.currentSnapshot().manifestListLocation());
    try (var reader =
            new DataFileStream<GenericRecord>(
                new ByteArrayInputStream(Files.readAllBytes(manifestList.toPath())),
                new GenericDatumReader<>());
        var writer =
            new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())
                .create(reader.getSchema(), manifestList)) {
      for (GenericRecord manifest : reader) {
        manifest.put("min_sequence_number", manifest.get("sequence_number"));
        writer.append(manifest);
      }
    }

    assertThat(readRows(fixture.loadSnapshot())).containsExactly("[1, a, 1]");
  }

  private static FileSelection selectFiles(TableSnapshot snapshot, int fieldIndex, long value) {
    return snapshot.selectFiles(
        new FileFilter(
            List.of(),
            List.of(
                new FileFilter.BoundsCondition(
                    fieldIndex, bounds -> bounds.mayOverlap(value, value), List.of(value)))));
  }
}
