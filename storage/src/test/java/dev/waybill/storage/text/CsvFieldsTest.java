package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVector;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.Values;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFieldsTest {
  private static final List<String> PIECES =
      List.of(
          ",",
          ",",
          "\n",
          "\r\n",
          "\r",
          "a",
          "é",
          " ",
          "-",
          "longer than a word",
          "\"",
          "\"\"",
          ",\"x,\"\"\r\n\",");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void splitsRandomTextAsFastCsvDoes() {
    for (int iteration = 0; iteration < 20_000; iteration++) {
      String text =
          random
              .ints(random.nextInt(30), 0, PIECES.size())
              .mapToObj(PIECES::get)
              .collect(Collectors.joining());

      assertThat(readRecords(text)).as(text).isEqualTo(readExpectedRecords(text));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100, 3000})
  void retainsRecordsAcrossBuffersAsFastCsvReadsThem(int width) {
    List<String> values =
        List.of(
            "", "a", "é", "5\" pipe", "\"x,\"\"\r\n\"", "\"-\"", "longer than a window ".repeat(4));
    var text = new StringBuilder();
    while (text.length() < 500_000) {
      text.append(
          random
              .ints(width, 0, values.size())
              .mapToObj(values::get)
              .collect(Collectors.joining(",")));
      text.append(List.of("\n", "\r\n", "\r", "\n\n").get(random.nextInt(4)));
    }
    var fields = new CsvFields(new ByteArrayInputStream(text.toString().getBytes(UTF_8)), ',');
    List<String> records = new ArrayList<>();

    while (fields.nextRecord()) {
      do {
        fields.retainRecord(width);
      } while (fields.nextRecord());
      releaseRecords(fields, width, records);
    }

    assertThat(records).isEqualTo(readExpectedRecords(text.toString()));
  }

  @Test
  void readsRecordsLargerThanItsBuffer() {
    String text = "a,\"" + "b\"\"\n".repeat(200_000) + "\"\r\n" + "c,".repeat(100_000) + "\nd";

    assertThat(readRecords(text)).hasSize(3).isEqualTo(readExpectedRecords(text));
  }

  /** Returns the line number and fields of each record that is not blank, and then any error. */
  private List<String> readRecords(String text) {
    int maxReadBytes = random.nextInt(1, 40);
    var input =
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] target, int offset, int length) {
            return super.read(target, offset, Math.min(length, maxReadBytes));
          }
        };
    var fields = new CsvFields(input, ',');
    List<String> records = new ArrayList<>();
    try {
      while (fields.nextRecord()) {
        fields.retainRecord(fields.getFieldCount());
        releaseRecords(fields, fields.getFieldCount(), records);
      }
    } catch (RecordException _) {
      records.add("error");
    }
    return records;
  }

  private static void releaseRecords(CsvFields fields, int width, List<String> records) {
    List<BytesVector> columns = new ArrayList<>();
    for (int index = 0; index < width; index++) {
      var builder = new BytesVectorBuilder();
      fields.appendTexts(index, builder);
      columns.add(builder.build());
    }
    for (int recordIndex = 0; recordIndex < fields.getRetainedCount(); recordIndex++) {
      int row = recordIndex;
      fields.selectRecord(row);
      addRecord(
          fields.getLineNumber(),
          columns.stream()
              .map(column -> Objects.toString(Values.getValue(Type.VARCHAR, column, row), ""))
              .toList(),
          records);
    }
    fields.releaseRecords();
  }

  private static List<String> readExpectedRecords(String text) {
    List<String> records = new ArrayList<>();
    try {
      for (CsvRecord record :
          CsvReader.builder()
              .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
              .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
              .build(CsvRecordHandler.of(handler -> handler.maxFields(1 << 20)), text)) {
        addRecord(record.getStartingLineNumber(), record.getFields(), records);
      }
    } catch (CsvParseException _) {
      records.add("error");
    }
    return records;
  }

  private static void addRecord(long lineNumber, List<String> fields, List<String> records) {
    if (!String.join("", fields).replace(" ", "").isEmpty()) {
      records.add(lineNumber + ":" + String.join("|", fields));
    }
  }
}
