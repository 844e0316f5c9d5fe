package dev.waybill.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.BytesVectorBuilder;
import dev.waybill.common.vector.Values;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
        var builder = new BytesVectorBuilder();
        IntStream.range(0, fields.getFieldCount())
            .forEach(index -> fields.appendField(index, builder));
        addRecord(
            fields.getLineNumber(),
            IntStream.range(0, fields.getFieldCount())
                .mapToObj(index -> (String) Values.getValue(Type.VARCHAR, builder.build(), index))
                .toList(),
            records);
      }
    } catch (RecordException _) {
      records.add("error");
    }
    return records;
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
