package dev.waybill.storage.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waybill.storage.DuckDbFixture;
import dev.waybill.storage.FooterEditor;
import dev.waybill.storage.ScanFixture;
import dev.waybill.storage.table.TableSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values and statistics are converted from each file's own type to the table's. */
class TypeConversionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -12.34     | DECIMAL(10,2) | DECIMAL(20,4)  | DECIMAL(20,4)
          -12.34     | DECIMAL(4,2)  | DECIMAL(12,5)  | DECIMAL(12,5)
          -7         | DECIMAL(2,0)  | DECIMAL(30,28) | DECIMAL(30,28)
          -1e20      | DECIMAL(22,0) | DECIMAL(38,10) | DECIMAL(38,10)
          -7         | BIGINT        | DECIMAL(4,2)   | DECIMAL(21,2)
          -7         | TINYINT       | BIGINT         | BIGINT
          4000000000 | UINTEGER      | UBIGINT        | DECIMAL(20,0)
          -7         | INTEGER       | REAL           | DOUBLE
          -1.5       | REAL          | DOUBLE         | DOUBLE
          1960-02-03 | DATE          | TIMESTAMP_MS   | TIMESTAMP
          """)
  void widensValuesAndBoundsAlike(
      String text, String firstType, String secondType, String expectedType) {
    Path tableDirectory = directory.resolve("table");
    DuckDbFixture.writeFile(
        tableDirectory.resolve("1"), "SELECT '%s'::%s AS a".formatted(text, firstType));
    DuckDbFixture.writeFile(
        tableDirectory.resolve("2"), "SELECT '%s'::%s AS a".formatted(text, secondType));
    Path reference =
        DuckDbFixture.writeFile(
            directory.resolve("reference"), "SELECT '%s'::%s AS a".formatted(text, expectedType));
    TableSnapshot table = ScanFixture.loadTable(tableDirectory);
    List<Object> expectedRow = DuckDbFixture.readRows(reference, table.getFields()).getFirst();

    assertThat(table.getFields().getFirst().type()).hasToString(expectedType);
    assertThat(
            ScanFixture.readRows(
                table, new ColumnRange(0, expectedRow.getFirst(), expectedRow.getFirst())))
        .containsExactly(expectedRow, expectedRow);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "America/Los_Angeles", "Asia/Kathmandu"})
  void readsEveryTimestampUnitAlikeInAnyTimeZone(String zone) throws IOException {
    for (String type : List.of("TIMESTAMP_MS", "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMPTZ")) {
      DuckDbFixture.writeFile(
          directory.resolve(type), "SELECT '1969-12-31 23:59:58.5+00'::%s AS a".formatted(type));
    }
    Files.write(directory.resolve("INT96"), encodeInt96(2_440_587, 86_398_500_000_000L));
    Instant expected = Instant.parse("1969-12-31T23:59:58.500Z");
    TimeZone originalZone = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    try {
      assertThat(ScanFixture.readRows(directory, new ColumnRange(0, expected, expected)))
          .hasSize(5)
          .containsOnly(List.of(expected));
      // INT96 has no usable statistics.
      assertThat(
              ScanFixture.readRows(directory, new ColumnRange(0, expected.plusNanos(1000), null)))
          .hasSize(1);
    } finally {
      TimeZone.setDefault(originalZone);
    }
  }

  private byte[] encodeInt96(int julianDay, long nanosOfDay) throws IOException {
    // An INTERVAL is also three 32-bit words.
    String words =
        "SELECT INTERVAL '%d months %d days %d ms' AS a"
            .formatted((int) nanosOfDay, nanosOfDay >>> 32, julianDay);
    return FooterEditor.editFooter(
        Files.readAllBytes(DuckDbFixture.writeFile(directory.resolve("INT96"), words)),
        footer -> {
          footer
              .getSchema()
              .get(1)
              .setType(org.apache.parquet.format.Type.INT96)
              .unsetConverted_type();
          FooterEditor.getFirstChunk(footer).setType(org.apache.parquet.format.Type.INT96);
        });
  }
}
