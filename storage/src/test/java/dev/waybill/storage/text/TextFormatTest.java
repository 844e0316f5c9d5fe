package dev.waybill.storage.text;

import static dev.waybill.storage.ScanFixture.createRow;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.io.FileSplit;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Type;
import dev.waybill.storage.ScanFixture;
import dev.waybill.storage.scan.ScanOptions;
import dev.waybill.storage.table.FileCatalog;
import dev.waybill.storage.table.SnapshotSet;
import dev.waybill.storage.table.TableSnapshot;
import dev.waybill.storage.table.TableSnapshotCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFormatTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,price,day\n1,é,1234.5,2024-01-31\n2,,0.25,2024-02-01\n",
        "\uFEFFid,name,price,day\r\n1,é,1234.5,2024-01-31\r\n2,,0.25,2024-02-01",
        "id,name,price,day\r1,é,1234.5,2024-01-31\r2,,0.25,2024-02-01\r",
        "\n,,,\n id ,name,price,day,,\n 1,é, 1234.5 ,2024/1/31,,\n\n2,\"\",2.5e-1,2024-02-01,\n,,,\n",
        "id;name;price;day\n1;é;1.234,5;31.01.2024\n2;;0,25;1.2.2024\n",
        "sep=|\nid|name|price|day\n1|é|1234.5|31/01/2024\n2||0.25|01/02/2024\n",
        "id\tname\tprice\tday\n1\té\t1234,5\t2024-01-31\n2\t\t0,25\t2024-02-01\n",
        "\"id\",\"name\",\"price\",\"day\"\n\"1\",\"é\",\"1,234.50\",1/31/2024\n2,,0.25,2/1/2024\n"
      })
  void readsFilesAsSpreadsheetsSaveThem(String content) throws IOException {
    TableSnapshot table = loadTable("t.csv", content);

    assertThat(table.getFields())
        .extracting(Field::name)
        .containsExactly("id", "name", "price", "day");
    assertThat(ScanFixture.readRows(table))
        .containsExactly(
            createRow(1L, "é", 1234.5, LocalDate.of(2024, 1, 31)),
            createRow(2L, null, 0.25, LocalDate.of(2024, 2, 1)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true                | FALSE                     | BOOLEAN
          1                   | 007                       | VARCHAR
          1                   | +4915112345               | VARCHAR
          1                   | 99999999999999999999      | HUGEINT
          0.5                 | 9007199254740993          | VARCHAR
          1                   | NaN                       | DOUBLE
          1                   | 1d                        | VARCHAR
          2024-02-29          | 2023-02-29                | VARCHAR
          2024-02-29          | 2024-02-29 01:02:03.5     | TIMESTAMP
          2024-02-29T01:02:03 | 2024-02-29 01:02:03+02:00 | TIMESTAMPTZ
          (7.25)              | 1’234.50                  | DOUBLE
          1-JAN-2024          | 31 Jan 2024               | DATE
          01/01/2024          | 02/02/2024                | DATE
          9:30                | 11:15:00 PM               | TIME
          """)
  void infersATypeThatHoldsEveryValue(String first, String second, String expectedType)
      throws Exception {
    assertThat(loadTable("t.csv", "v\n" + first + "\n" + second).getFields().getFirst().type())
        .isEqualTo(Type.class.getField(expectedType).get(null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          t.csv   | a,b/1,2/3            | line 3 | it has 1 fields
          t.csv   | a,b/"x/y",2/3,4,5    | line 4 | no name for it
          t.csv   | Report//a;b/1;2      | line 3 | title
          t.csv   | a,b/1,2/3,"x/4,5     | line 3 | quote is not closed
          t.csv   | a,b/1,"x"y           | line 2 | closing quote
          t.csv   | a,b/1,2/Total,2      | line 3 | total of the other rows
          t.csv   | a,A/1,2              | line 1 | 'A' twice
          t.csv   | x,1/y,2              | line 1 | add a header
          t.csv   | x,1                  | line 1 | add a header
          t.csv   | a,b;c/1,2;3          | line 1 | delimiter is ambiguous
          t.jsonl | {"a":1}//{"a":}      | line 3 | Unexpected character
          t.jsonl | {"a":1}/{"a":1/{}    | line 2 | complete JSON object
          t.jsonl | {"a":1}/{"a":1,"a":2}| line 2 | Duplicate
          t.jsonl | [{"a":1}]            | line 1 | JSON object
          """)
  void namesTheFileAndLineOfAnError(
      String name, String lines, String expectedLine, String expectedReason) {
    assertThatThrownBy(() -> loadTable(name, lines.replace('/', '\n')))
        .hasMessageContainingAll(name, expectedLine + " of", expectedReason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-01-31T13:02:03.5Z",
        "2024-01-31 13:02:03.500000000 UTC",
        "2024-01-31 08:02:03.50-05",
        "2024/1/31 3:32:03.5 PM +0230"
      })
  void readsTheOffsetAndFractionOfATime(String text) throws IOException {
    assertThat(ScanFixture.readRows(loadTable("t.csv", "v\n" + text)))
        .containsExactly(List.of(Instant.parse("2024-01-31T13:02:03.5Z")));
  }

  @Test
  void refusesOtherEncodings() throws IOException {
    for (Charset charset : List.of(StandardCharsets.ISO_8859_1, StandardCharsets.UTF_16)) {
      Path file = Files.writeString(directory.resolve(charset + ".csv"), "name\né\n", charset);
      assertThatThrownBy(() -> ScanFixture.loadTable(file)).hasMessageContaining("UTF-8 encoding");
    }
  }

  @Test
  void refusesOnlyTheAmbiguousColumns() throws IOException {
    TableSnapshot table = loadTable("t.csv", "id;day;amount\n1;01/02/2024;5\n2;03/04/2024;1.234\n");

    assertThat(table.getFields()).extracting(Field::name).containsExactly("id");
    assertThat(table.schema().unsupportedColumns().get("day"))
        .contains("'01/02/2024' on line 2", "t.csv");
    assertThat(table.schema().unsupportedColumns().get("amount")).contains("'1.234' on line 3");
  }

  @Test
  void dividesALargeFileWhoseQuotedValuesLookLikeRows() throws IOException {
    var random = new Random(1);
    var content = new StringBuilder("id,note\n");
    List<List<Object>> expectedRows = new ArrayList<>();
    while (content.length() < 18 << 20) {
      String note = "5\" pipe\n" + "7,row\r\n".repeat(random.nextInt(4));
      content
          .append(expectedRows.size())
          .append(",\"")
          .append(note.replace("\"", "\"\""))
          .append("\"\n");
      expectedRows.add(List.of(String.valueOf(expectedRows.size()), note));
    }
    expectedRows.add(List.of("last", "6\" pipe"));
    TableSnapshot table = loadTable("t.csv", content.append("last,6\" pipe\n").toString());
    List<FileSplit> splits = ScanFixture.listSplits(table.planSplits(3 << 20, true));

    assertThat(FileLayout.parseLayout(splits.getFirst()).getBlockCount()).isEqualTo(5);
    ScanFixture.assertSameRows(
        ScanFixture.readRows(
            table.getFields(),
            new TextFormat()
                .createReader(
                    table.handle(), table.getFields(), List.of(), splits, new ScanOptions(false))),
        expectedRows);
    assertThatThrownBy(() -> loadTable("t.csv", content + "incomplete"))
        .hasMessageContaining("line " + (content.toString().lines().count() + 1));
  }

  @Test
  void detectsATotalThatCrossesTheLastBlockBoundary() {
    String content = "a,b\n" + "x,\"y\"\n".repeat(((4 << 20) - 5) / 6) + "Total,123456\n";

    assertThatThrownBy(() -> loadTable("t.csv", content))
        .hasMessageContaining("total of the other rows");
  }

  @Test
  void detectsATotalBeforeABlockOfEmptyLines() {
    String content =
        "a,b\n" + "x,\"y\"\n".repeat(((4 << 20) - 20) / 6) + "Total,1" + "\n".repeat(40);

    assertThatThrownBy(() -> loadTable("t.csv", content))
        .hasMessageContaining("total of the other rows");
  }

  @Test
  void acceptsAHeaderWithNumbersThatAnotherFileConfirms() throws IOException {
    loadTable("t/a.csv", "id,2023,2024\n1,5,6");
    Files.writeString(directory.resolve("t/0.csv"), "id,2023,2024\n");

    assertThat(ScanFixture.readRows(ScanFixture.loadTable(directory.resolve("t"))))
        .hasToString("[[1, 5, 6]]");

    Files.writeString(directory.resolve("t/b.csv"), "2,7,8\n");
    assertThatThrownBy(() -> ScanFixture.loadTable(directory.resolve("t")))
        .hasMessageContainingAll("b.csv", "add a header");
  }

  @Test
  void detectsATotalAfterEmptyFields() {
    assertThatThrownBy(() -> loadTable("t.csv", "id,item,amount\n1,a,3\n,Total,3\n"))
        .hasMessageContainingAll("line 3 of", "total of the other rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {",Total Energies,5", "TOTAL SE,x,5", ",Total Wine & More,", "total.com,x,5"})
  void readsALastRowWithANameThatStartsWithTotal(String row) throws IOException {
    assertThat(ScanFixture.readRows(loadTable("t.csv", "id,item,amount\n1,a,3\n2,b,4\n" + row)))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u00a0Total;;9",
        "\u00a0;Total;9",
        " ;Grand\u00a0total;9",
        ";Total incl. tax;9",
        ";Total Amount Due;9",
        ";Total Sales;1.004,5",
        ";TOTAL SALES;1.005 \u20ac",
        ";Total Orders;2"
      })
  void refusesALastLineThatMayBeATotal(String line) {
    assertThatThrownBy(() -> loadTable("t.csv", "id;item;amount\n1;a;1.000,5\n2;b;4\n" + line))
        .hasMessageContainingAll("line 4 of", "may be a total");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,5\nb,-5\nTotal Balance,0",
        "a,10.10\nb,20.20\nc,-30.30\nTotal Balance,0.00",
        "a,1:45\nb,1:45\nTotal Time,3:30",
        "a,100\nTotal North,100\nb,7\nTotal Company,107"
      })
  void refusesATotalOfZeroOfDurationsOrAfterASubtotal(String rows) {
    assertThatThrownBy(() -> loadTable("t.csv", "item,amount\n" + rows))
        .hasMessageContaining("may be a total");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", ""})
  void readsAFileWhoseNamesAllStartWithTotal(String lastAmount) throws IOException {
    String content = "item,amount\nTotal Energies,-1.5\nTotal Energies,0.7\nTotal Energies,";

    assertThat(loadTable("t.csv", content + lastAmount).getRowCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "East,10\nEast,20\nEast Total,30\nWest,40\nWest Total,40\nTotal Revenue,70",
        "Shell,10\nTotal Energies,20\nSubtotal,30\nBP,40\nSubtotal,40\nTotal Spend,70",
        "a,10\nb,20\nEast Totals,30\nc,40\nWest Total:,40\nTotal Revenue,70",
        "a,USD 10\nb,USD 20\nTotal Spend,USD 30",
        "a,+10\nb,+20\nc,-5\nTotal Change,+25",
        "a,0010\nb,-0020\nc,0000.5\nTotal Change,-0009.5",
        "a,0:10:00.5\nb,0:20:00.5\nTotal Time,0:30:01.0"
      })
  void refusesATotalBesideOtherSubtotalsOrOfTextAmounts(String rows) {
    assertThatThrownBy(() -> loadTable("t.csv", "item,amount\n" + rows))
        .hasMessageContaining("may be a total");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,1\nb,\nc,3", "a,1\nb,NULL\nc,\nd,3", "a,\\N\nb,2"})
  void refusesAMissingHeaderBesideNullValues(String content) throws IOException {
    assertThatThrownBy(() -> loadTable("a.csv", content)).hasMessageContaining("add a header");
    assertThat(loadTable("b.csv", "id,2024\n1,\n2,3").getRowCount()).isEqualTo(2);
    assertThat(loadTable("c.csv", "name,2024\na,\nb,good\nc,3").getRowCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total,30\nEnd of report,",
        "Total Sales,30\n\nGenerated on,2024-01-31\nPage 1,",
        "Total,30\nPeriod,January 2024\nConfidential,Page 1\nExported by,jsmith2",
        "Total Due,99",
        "TOTAL PAYABLE,99"
      })
  void refusesATotalAboveAFooterOrOfAnInvoice(String lines) {
    assertThatThrownBy(() -> loadTable("t.csv", "item,amount\na,10\nb,20\n" + lines))
        .hasMessageContainingAll("line 4 of", "may be a total");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total Energies,2\nc,",
        "Total,5\nc,n/a",
        "Total,30\nc,0",
        "\"Total\",30\nc,",
        "c,\nTotal Duel,5"
      })
  void readsARowNamedTotalBesideARowWithoutAnAmount(String lines) throws IOException {
    assertThat(loadTable("t.csv", "item,amount\na,10\nb,20\n" + lines).getRowCount()).isEqualTo(4);
  }

  @Test
  void readsARowNamedTotalWhoseCodeEqualsASum() throws IOException {
    String content = "name,id,spend\nBP,C001,500\nShell,C002,720\nTotal Energies,C003,310";

    assertThat(loadTable("t.csv", content).getRowCount()).isEqualTo(3);
  }

  @Test
  void detectsATotalWhoseFooterIsInTheNextBlock() {
    int rowCount = ((4 << 20) - 5) / 4;
    String content = "a,b\n" + "x,2\n".repeat(rowCount) + "Total," + 2 * rowCount + "\nEnd,\n";

    assertThatThrownBy(() -> loadTable("t.csv", content)).hasMessageContaining("may be a total");
  }

  @Test
  void readsAHeaderOfConsecutiveYearsBesideANullMarker() throws IOException {
    assertThat(loadTable("a.csv", "region,2023,2024,null\nnorth,1,2,3").getRowCount()).isOne();
    assertThat(loadTable("b.csv", "region,null,2023,2024\nnorth,1,2,3").getRowCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,2023,2024,null\nb,2019,2022,3",
        "a,2023,2024,NULL\nb,0,0,5\nc,2021,2024,7",
        "a,1999,null\nb,250,3",
        "a,1999,2024,null\nb,1,2,3"
      })
  void refusesAFirstRowOfYearsBesideANullMarker(String content) {
    assertThatThrownBy(() -> loadTable("t.csv", content)).hasMessageContaining("add a header");
  }

  @Test
  void comparesTheLastLineWithTheSumOfAllBlocks() throws IOException {
    String content = "item,amount\n" + ("x".repeat(1000) + ",3\n").repeat(6000) + "Total Energies,";

    assertThat(loadTable("a.csv", content + 3).getRowCount()).isEqualTo(6001);
    assertThatThrownBy(() -> loadTable("b.csv", content + 18000))
        .hasMessageContaining("may be a total");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(2.500)", "2.500-"})
  void keepsAnAccountingFractionBesideAFileWithADecimalComma(String text) throws IOException {
    loadTable("t/a.tsv", "id\tv\n1\t" + text);
    loadTable("t/b.csv", "id;v\n2;0,5");

    assertThat(ScanFixture.readRows(ScanFixture.loadTable(directory.resolve("t"))))
        .containsExactlyInAnyOrder(createRow(1L, text), createRow(2L, "0,5"));
  }

  @Test
  void decidesADateOnlyByFilesWithItsSeparator() throws IOException {
    loadTable("t/a.csv", "id,day\n1,01/02/2024");
    loadTable("t/b.csv", "id,day\n2,31-01-2024");
    assertThat(ScanFixture.loadTable(directory.resolve("t")).schema().unsupportedColumns())
        .containsOnlyKeys("day");

    loadTable("t/c.csv", "id,day\n3,30/01/2024");
    assertThat(ScanFixture.readRows(ScanFixture.loadTable(directory.resolve("t"))))
        .contains(createRow(1L, LocalDate.of(2024, 2, 1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NULL", "n/a"})
  void refusesAFirstLineWithANullMarkerBesideNumbers(String marker) throws IOException {
    assertThatThrownBy(() -> loadTable("a.csv", "1," + marker + ",6\n2,8,9"))
        .hasMessageContaining("add a header");
    assertThat(loadTable("b.csv", ",0,1\n0,8,9").getRowCount()).isOne();
    assertThat(loadTable("c.csv", "name,NA\nx,8").getRowCount()).isOne();
  }

  @Test
  void refusesAnOnlyLineThatSharesOnlyANumberWithAHeader() throws IOException {
    loadTable("t/a.csv", ",0,1\n0,a,b");
    Files.writeString(directory.resolve("t/b.csv"), ",0,1");
    assertThat(ScanFixture.loadTable(directory.resolve("t")).getRowCount()).isOne();

    Files.writeString(directory.resolve("t/c.csv"), "1,c,d");
    assertThatThrownBy(() -> ScanFixture.loadTable(directory.resolve("t")))
        .hasMessageContainingAll("c.csv", "add a header");
  }

  @Test
  void decidesNoOtherDateByADottedDate() throws IOException {
    loadTable("t/de.csv", "id,day\n1,02.01.2024");
    loadTable("t/us.csv", "id,day\n2,01/02/2024");

    assertThat(
            ScanFixture.loadTable(directory.resolve("t")).schema().unsupportedColumns().get("day"))
        .contains("'01/02/2024' on line 2", "us.csv");

    loadTable("t/later.csv", "id,day\n3,1/31/2024");
    assertThat(ScanFixture.readRows(ScanFixture.loadTable(directory.resolve("t"))))
        .contains(createRow(1L, LocalDate.of(2024, 1, 2)), createRow(2L, LocalDate.of(2024, 1, 2)));
  }

  @Test
  void refusesAGzipFileThatEndsInsideALaterMember() throws IOException {
    var members = new ByteArrayOutputStream();
    int lastMemberOffset = 0;
    for (String text : List.of("v\n1\n", "2\n")) {
      lastMemberOffset = members.size();
      try (var output = new GZIPOutputStream(members)) {
        output.write(text.getBytes(UTF_8));
      }
    }
    Path complete = Files.write(directory.resolve("t.csv.gz"), members.toByteArray());
    assertThat(ScanFixture.readRows(ScanFixture.loadTable(complete))).hasToString("[[1], [2]]");

    for (int size = lastMemberOffset + 1; size < members.size(); size++) {
      Path file =
          Files.write(
              directory.resolve(size + ".csv.gz"), Arrays.copyOf(members.toByteArray(), size));
      assertThatThrownBy(() -> ScanFixture.loadTable(file)).hasMessageContaining(size + ".csv.gz");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 512", "0, 200000", "10, 1"})
  void ignoresPaddingOnlyAfterTheLastGzipMember(byte paddingByte, int paddingLength)
      throws IOException {
    byte[] member = createGzipMember();
    byte[] padding = new byte[paddingLength];
    Arrays.fill(padding, paddingByte);

    Path padded =
        Files.write(directory.resolve("t.jsonl.gz"), Bytes.concat(member, member, padding));
    assertThat(ScanFixture.readRows(ScanFixture.loadTable(padded))).hasToString("[[1], [1]]");

    for (byte[] content :
        List.of(
            Bytes.concat(member, padding, member),
            Bytes.concat(member, Arrays.copyOf(member, 1), padding),
            Bytes.concat(member, Arrays.copyOf(member, 14), padding))) {
      Path file = Files.write(directory.resolve(content.length + ".jsonl.gz"), content);
      assertThatThrownBy(() -> ScanFixture.loadTable(file))
          .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_FILE);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 9, 65535})
  void ignoresAGzipExtraFieldWithoutSubfields(int length) throws IOException {
    byte[] plain = createGzipMember();
    byte[] member =
        Bytes.concat(
            Arrays.copyOf(plain, 10),
            new byte[] {(byte) length, (byte) (length >> 8)},
            "x".repeat(length).getBytes(UTF_8),
            Arrays.copyOfRange(plain, 10, plain.length));
    member[3] = 4; // FEXTRA

    Path file = Files.write(directory.resolve("t.jsonl.gz"), Bytes.concat(member, plain, member));
    assertThat(ScanFixture.readRows(ScanFixture.loadTable(file))).hasToString("[[1], [1], [1]]");
  }

  private static byte[] createGzipMember() throws IOException {
    var output = new ByteArrayOutputStream();
    try (var compressor = new GZIPOutputStream(output)) {
      compressor.write("{\"v\": 1}\n".getBytes(UTF_8));
    }
    return output.toByteArray();
  }

  @Test
  void infersNestedJsonTypes() throws IOException {
    TableSnapshot table =
        loadTable(
            "t.ndjson",
            """
            {"n": 1, "user": {"id": 7}, "items": [{"price": 1}, null], "any": 1.10, "day": "2024-01-31"}
            {"user": {"name": "a"}, "n": 2.5, "items": [], "any": {"k": ["v"]}, "code": "12"}
            """);

    assertThat(ScanFixture.readRows(table))
        .containsExactly(
            createRow(
                1.0,
                createRow(7L, null),
                createRow(List.of(1L), null),
                "1.10",
                LocalDate.of(2024, 1, 31),
                null),
            createRow(2.5, createRow(null, "a"), List.of(), "{\"k\":[\"v\"]}", null, "12"));
  }

  @Test
  void combinesPartitionedFilesByColumnNameAndRestoresThem() throws IOException {
    loadTable("t/day=2024-01-01/a.csv", "id,price\n1,2\n");
    Files.createDirectories(directory.resolve("t/day=2024-01-02"));
    try (var output =
        new GZIPOutputStream(
            Files.newOutputStream(directory.resolve("t/day=2024-01-02/b.tsv.gz")))) {
      output.write("\uFEFFPRICE\tnote\n0.5\tx\n".getBytes(UTF_8));
    }
    byte[] reference =
        TableSnapshotCodec.encodeSnapshot(ScanFixture.loadTable(directory.resolve("t")));

    assertThat(ScanFixture.readRows(new FileCatalog(List.of()).restoreSnapshot(reference)))
        .containsExactly(
            createRow(1L, 2.0, null, LocalDate.of(2024, 1, 1)),
            createRow(null, 0.5, "x", LocalDate.of(2024, 1, 2)));
  }

  @Test
  void yieldsItsNameToAParquetTable() throws IOException {
    for (String name : List.of("a.csv", "a/part.csv", "b.CSV")) {
      loadTable(name, "v\n1\n");
    }
    Files.write(directory.resolve("a.parquet"), ScanFixture.encodeColumn("v", Type.BIGINT, 2L));
    SnapshotSet tables = new FileCatalog(List.of(directory.toString())).openSnapshotSet(Map.of());

    assertThat(ScanFixture.readRows(tables.findTable("a").orElseThrow()))
        .containsExactly(List.of(2L));
    assertThat(ScanFixture.readRows(tables.findTable("b").orElseThrow()))
        .containsExactly(List.of(1L));
  }

  @Test
  void detectsAFileThatChangedAfterItsTypesWereInferred() throws IOException {
    TableSnapshot stale = loadTable("t.csv", "v\n1\n");
    TableSnapshot current = loadTable("t.csv", "v\ntext\n");

    assertThatThrownBy(() -> ScanFixture.readRows(stale))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
    assertThat(ScanFixture.readRows(current)).containsExactly(List.of("text"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1/31/2024,Austin\n2/28/2024,Boston",
        "sep=;\nBerlin;12,5\nBonn;13,5",
        "007,a\n008,b",
        "31 Jan 2024,a\n1 Feb 2024,b",
        "1,x\n2,true"
      })
  void refusesAFirstLineWithValuesOfAnyFormat(String content) {
    assertThatThrownBy(() -> loadTable("t.csv", content)).hasMessageContaining("add a header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total amount", "TOTAL (EUR)", "Subtotal", "  Total"})
  void refusesALastLineThatStartsWithTotal(String label) {
    assertThatThrownBy(() -> loadTable("t.csv", "item,amount\na,1\n" + label + ",1"))
        .hasMessageContaining("may be a total");
  }

  @Test
  void neverGuessesTheMeaningOfASeparator() throws IOException {
    assertThat(loadTable("a.tsv", "id\tweight\n1\t1.234\n2\t12,500").schema().unsupportedColumns())
        .containsOnlyKeys("weight");
    assertThat(ScanFixture.readRows(loadTable("b.tsv", "v\n1.234\n2.500")))
        .hasToString("[[1.234], [2.5]]");
    assertThat(ScanFixture.readRows(loadTable("c.tsv", "v\n1.234\n2,5")))
        .hasToString("[[1234.0], [2.5]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b.csv=id;v\n2;0,5", "b.tsv=id\tv\n2\t0,5", "b.csv=id|v\n2|0,5"})
  void keepsAFractionBesideAFileWithADecimalComma(String file) throws IOException {
    String[] nameAndContent = file.split("=", -1);
    loadTable("t/a.tsv", "id\tv\n1\t1.234");
    loadTable("t/" + nameAndContent[0], nameAndContent[1]);

    assertThat(ScanFixture.readRows(ScanFixture.loadTable(directory.resolve("t"))))
        .containsExactlyInAnyOrder(createRow(1L, "1.234"), createRow(2L, "0,5"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.5", "7"})
  void decidesASeparatorOnlyByFilesWithTheSameDelimiter(String otherValue) throws IOException {
    loadTable("t/a.csv", "id,v\n1," + otherValue);
    loadTable("t/b.csv", "id;v\n2;1,234");

    assertThat(ScanFixture.loadTable(directory.resolve("t")).schema().unsupportedColumns().get("v"))
        .contains("'1,234' on line 2", "b.csv");

    loadTable("t/c.csv", "id;v\n3;1,234.5");
    assertThat(ScanFixture.readRows(ScanFixture.loadTable(directory.resolve("t"))))
        .contains(createRow(2L, 1234.0), createRow(3L, 1234.5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|"})
  void keepsValuesWithSeveralDotsAsText(String delimiter) throws IOException {
    String content = "part,address\n1.234,192.168.100.200\n1.234.567,10.100.200.250";

    assertThat(ScanFixture.readRows(loadTable("t.csv", content.replace(",", delimiter))))
        .containsExactly(
            createRow("1.234", "192.168.100.200"), createRow("1.234.567", "10.100.200.250"));
  }

  @Test
  void distinguishesAFractionFromSpacesBetweenThousands() throws IOException {
    assertThat(loadTable("a.csv", "v,w\n\"1\u202f234,567\",1").getFields().getFirst().type())
        .isEqualTo(Type.VARCHAR);
    assertThat(ScanFixture.readRows(loadTable("b.csv", "v;w\n1\u202f234,567;1\u202f234.567")))
        .hasToString("[[1234.567, 1234.567]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\300\257", "\355\240\200", "\\ud800"})
  void refusesJsonStringsThatAreNotUnicode(String text) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("t.jsonl"), "{\"v\": \"a\"}\n{\"v\": \"" + text + "\"}", ISO_8859_1);

    assertThatThrownBy(() -> ScanFixture.readRows(ScanFixture.loadTable(file)))
        .hasMessageContaining("t.jsonl")
        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_FILE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.csv.tmp", "0.csv.3fA9c01B", "0001_part_00.csv"})
  void skipsUncommittedTextFiles(String name) throws IOException {
    Files.writeString(
        directory.resolve("manifest"), "{\"entries\": [{\"url\": \"s3://b/u/0000_part_00.csv\"}]}");
    Files.writeString(directory.resolve("0000_part_00.csv"), "id\n1");
    Files.writeString(directory.resolve(name), "id\n2");

    assertThat(ScanFixture.readRows(ScanFixture.loadTable(directory))).hasToString("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tmp_a.csv", "a.parquet.73920418"})
  void refusesAFileThatMayBeTemporary(String name) throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id\n1");
    Files.writeString(directory.resolve(name), "id\n2");

    assertThatThrownBy(() -> ScanFixture.loadTable(directory))
        .hasMessageContaining(name + " is either a data file or");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void readsTheLargestColumnAsJsonBeyondTheLimitOfNestedMembers(int fileCount) throws IOException {
    String bins =
        IntStream.range(0, 40).mapToObj("\"b%d\": 1"::formatted).collect(Collectors.joining(","));
    for (int row = 0; row < 1600; row++) {
      Files.writeString(
          directory.resolve(row % fileCount + ".jsonl"),
          "{\"item\": {\"id\": 1}, \"stock\": {\"w%d\": {\"a%d\": {%s}}}}\n"
              .formatted(row % 40, row / 40, bins),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
    TableSnapshot table = ScanFixture.loadTable(directory);
    assertThat(table.getFields())
        .extracting(field -> field.type().isNested())
        .containsExactly(true, false);
    assertThat(ScanFixture.readRows(table)).hasSize(1600);
  }

  private TableSnapshot loadTable(String name, String content) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return ScanFixture.loadTable(Files.writeString(directory.resolve(name), content));
  }
}
