package dev.waybill.storage.scan;

import static dev.waybill.storage.FooterEditor.editFooter;
import static dev.waybill.storage.FooterEditor.getFirstChunk;
import static dev.waybill.storage.ScanFixture.encodeColumn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Values;
import dev.waybill.storage.DuckDbFixture;
import dev.waybill.storage.FooterEditor;
import dev.waybill.storage.SampleQueries;
import dev.waybill.storage.ScanFixture;
import dev.waybill.storage.table.TableSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statistics never exclude a row group that has a matching row. */
class RowGroupPruningTest {
  @TempDir Path directory;
  private int fileCount;

  @Test
  void skipsOnlyRowGroupsOutsideTheRange() throws IOException {
    byte[] file = encodeColumn("a", Type.INTEGER, 10L, null, 20L);

    assertThat(isRead(file, null, 9L)).isFalse();
    assertThat(isRead(file, null, 10L)).isTrue();
    assertThat(isRead(file, 20L, null)).isTrue();
    assertThat(isRead(file, 21L, null)).isFalse();
  }

  @Test
  void ignoresLegacyStringBoundsInSignedOrder() throws IOException {
    byte[] file = encodeColumn("a", Type.VARCHAR, "kö", "kz", "m");
    byte[] minimum = "kö".getBytes(UTF_8);
    byte[] maximum = "m".getBytes(UTF_8);
    byte[] legacyFile = withStatistics(file, new Statistics().setMin(minimum).setMax(maximum));
    byte[] fileWithoutOrder =
        editFooter(
            withStatistics(file, new Statistics().setMin_value(minimum).setMax_value(maximum)),
            footer -> footer.unsetColumn_orders());

    assertThat(isRead(file, "kz", "kz")).isTrue();
    assertThat(isRead(file, "ky", "ky")).isFalse();
    assertThat(isRead(legacyFile, "kz", "kz")).isTrue();
    assertThat(isRead(fileWithoutOrder, "kz", "kz")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "parquet-cpp version 1.5.1-SNAPSHOT, true",
    "parquet-cpp-arrow version 10.0.1, true",
    "parquet-cpp-arrow version 12.0.0, false"
  })
  void ignoresStringBoundsOfDefectiveArrowVersions(String writer, boolean isDefective)
      throws IOException {
    byte[] bound = {'a'};
    byte[] file =
        withStatistics(
            encodeColumn("a", Type.VARCHAR, "a", "z"),
            new Statistics().setMin_value(bound).setMax_value(bound));

    assertThat(isRead(editFooter(file, footer -> footer.setCreated_by(writer)), "z", "z"))
        .isEqualTo(isDefective);
  }

  @ParameterizedTest
  @CsvSource({
    "parquet-mr, true",
    "parquet-mr version 1.9.0 (build 1), true",
    "parquet-mr version 1.10.0, false"
  })
  void ignoresNullCountsOfDefectiveParquetJavaVersions(String writer, boolean isDefective)
      throws IOException {
    byte[] file =
        withStatistics(encodeColumn("a", Type.BIGINT, 1L, null), new Statistics().setNull_count(2));

    assertThat(isRead(editFooter(file, footer -> footer.setCreated_by(writer)), 1L, 1L))
        .isEqualTo(isDefective);
  }

  @ParameterizedTest
  @CsvSource({"PLAIN_DICTIONARY, true", "RLE_DICTIONARY, true", "PLAIN, false"})
  void ignoresTheBoundsOfCategoriesOfFastparquet(Encoding encoding, boolean isDefective)
      throws IOException {
    byte[] file =
        editFooter(
            encodeColumn("a", Type.BIGINT, 1L, 5L),
            footer -> {
              footer.setCreated_by("fastparquet-python version 2025.12.0 (build 0)");
              FooterEditor.getFirstChunk(footer).setEncodings(List.of(encoding));
            });

    assertThat(isRead(file, 9L, 9L)).isEqualTo(isDefective);
  }

  @Test
  void comparesStringsByCodePoint() throws IOException {
    assertThat(isRead(encodeColumn("a", Type.VARCHAR, "😀"), "ｚ", null)).isTrue();
  }

  @Test
  void ignoresAbsentInvertedAndMalformedBounds() throws IOException {
    byte[] file = encodeColumn("a", Type.INTEGER, 5L);
    byte[] one = {1, 0, 0, 0};
    byte[] nine = {9, 0, 0, 0};

    for (Statistics statistics :
        Arrays.asList(
            null,
            new Statistics(),
            new Statistics().setMin_value(nine),
            new Statistics().setMin_value(nine).setMax_value(one),
            new Statistics().setMin_value(new byte[0]).setMax_value(new byte[0]))) {
      assertThat(isRead(withStatistics(file, statistics), 5L, 5L)).as("%s", statistics).isTrue();
    }
  }

  @Test
  void skipsARowGroupOfOnlyNulls() throws IOException {
    assertThat(isRead(encodeColumn("a", Type.BIGINT, null, null), 0L, null)).isFalse();
  }

  @Test
  void assumesThatBoundsOmitNaNAndEquatesZeros() throws IOException {
    byte[] one = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putDouble(1).array();
    byte[] nan =
        ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putDouble(Double.NaN).array();
    byte[] file = encodeColumn("a", Type.DOUBLE, 1.0, Double.NaN);
    byte[] boundedFile = withStatistics(file, new Statistics().setMin_value(one).setMax_value(one));

    assertThat(isRead(boundedFile, 2.0, null)).isTrue();
    assertThat(isRead(boundedFile, Double.NaN, Double.NaN)).isTrue();
    assertThat(isRead(boundedFile, 2.0, 3.0)).isFalse();
    assertThat(
            isRead(
                withStatistics(file, new Statistics().setMin_value(nan).setMax_value(nan)),
                1.0,
                1.0))
        .isTrue();
    byte[] positiveZeroBounds =
        withStatistics(
            encodeColumn("a", Type.DOUBLE, -0.0),
            new Statistics().setMin_value(new byte[8]).setMax_value(new byte[8]));
    assertThat(isRead(positiveZeroBounds, -0.0, -0.0)).isTrue();
  }

  @Test
  void findsEverySampledValueOfEveryTypeInBothWritersFiles() throws IOException {
    Path source =
        DuckDbFixture.writeFile(directory.resolve("source"), SampleQueries.selectAllTypes(40));
    List<Field> fields = ParquetFiles.readFields(source.toString());
    List<List<Object>> rows = new ArrayList<>();
    ParquetFiles.readBatches(
        List.of(source.toString()),
        batch -> rows.addAll(Values.getRows(fields.stream().map(Field::type).toList(), batch)));
    Path copy =
        Files.write(directory.resolve("copy"), ScanFixture.encodeRows(fields, rows, 1 << 20));

    for (TableSnapshot table :
        List.of(ScanFixture.loadTable(source), ScanFixture.loadTable(copy))) {
      for (List<Object> row : rows) {
        ColumnRange[] ranges =
            IntStream.range(0, row.size())
                .filter(index -> row.get(index) != null)
                .mapToObj(index -> new ColumnRange(index, row.get(index), row.get(index)))
                .toArray(ColumnRange[]::new);
        assertThat(ScanFixture.readRows(table, ranges)).as("%s", row).hasSize(rows.size());
      }
    }
  }

  private boolean isRead(byte[] file, Object minimum, Object maximum) throws IOException {
    Path path = Files.write(directory.resolve("file" + fileCount++), file);
    return !ScanFixture.readRows(path, new ColumnRange(0, minimum, maximum)).isEmpty();
  }

  private static byte[] withStatistics(byte[] file, Statistics statistics) {
    return editFooter(file, footer -> getFirstChunk(footer).setStatistics(statistics));
  }
}
