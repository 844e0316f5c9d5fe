package dev.waybill.storage.writer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.io.ByteOutput;
import dev.waybill.common.io.LittleEndian;
import dev.waybill.common.type.Field;
import dev.waybill.common.type.Interval;
import dev.waybill.common.type.IntervalType;
import dev.waybill.common.type.ListType;
import dev.waybill.common.type.StructType;
import dev.waybill.common.type.Type;
import dev.waybill.common.vector.Batch;
import dev.waybill.common.vector.Values;
import dev.waybill.storage.DuckDbFixture;
import dev.waybill.storage.SampleQueries;
import dev.waybill.storage.ScanFixture;
import dev.waybill.storage.parquet.ParquetFile;
import dev.waybill.storage.parquet.ValueLayout;
import dev.waybill.storage.scan.ParquetFiles;
import dev.waybill.storage.store.ObjectInfo;
import dev.waybill.storage.store.ObjectStore;
import dev.waybill.storage.store.ObjectStores;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.format.Encoding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetWriterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 32 << 20})
  void writesEveryTypeSoThatDuckDbReadsIt(long rowGroupBytes) throws IOException {
    Path source =
        DuckDbFixture.writeFile(directory.resolve("source"), SampleQueries.selectAllTypes(7000));
    List<Field> fields = ParquetFiles.readFields(source.toString());
    Path copy = directory.resolve("copy");
    try (OutputStream output = Files.newOutputStream(copy)) {
      var writer = new ParquetWriter(fields, output, rowGroupBytes);
      ParquetFiles.readBatches(List.of(source.toString()), writer);
      assertThat(writer.finishFile()).isEqualTo(Files.size(copy));
    }

    List<List<Object>> expectedRows = DuckDbFixture.readRows(source, fields);
    assertThat(ParquetFiles.readFields(copy.toString())).isEqualTo(fields);
    ScanFixture.assertSameRows(DuckDbFixture.readRows(copy, fields), expectedRows);
    ScanFixture.assertSameRows(ScanFixture.readRows(copy), expectedRows);
  }

  @Test
  void parsedFooterRetainsOnlyItsOwnBytes() {
    Path file =
        DuckDbFixture.writeFile(directory.resolve("data"), "SELECT random() AS x FROM range(9000)");

    try (ParquetFile parquet = ParquetFile.open(ObjectStores.open(file.toString()), "")) {
      var chunk = parquet.getFooter().getRowGroups().getFirst().getColumns().getFirst();
      assertThat((long) chunk.getMeta_data().getStatistics().min_value.array().length)
          .isEqualTo(parquet.getFooter().serializedSize());
    }
  }

  @Test
  void fallsBackFromDictionaryToPlainInsideAReadBatch() throws IOException {
    List<Field> fields = List.of(new Field("text", Type.VARCHAR));
    List<String> values =
        IntStream.range(0, 70_000)
            .mapToObj(index -> index % 11 == 0 ? null : "v" + (index < 40_000 ? index % 5 : index))
            .toList();
    Path file = directory.resolve("data");
    try (OutputStream output = Files.newOutputStream(file)) {
      var writer = new ParquetWriter(fields, output);
      for (int start = 0; start < values.size(); start += 1000) {
        writer.addBatch(
            new Batch(
                1000, Values.createVector(Type.VARCHAR, values.subList(start, start + 1000))));
      }
      writer.finishFile();
    }

    try (ParquetFile parquet = ParquetFile.open(ObjectStores.open(file.toString()), "")) {
      assertThat(
              parquet
                  .getFooter()
                  .getRowGroups()
                  .getFirst()
                  .getColumns()
                  .getFirst()
                  .getMeta_data()
                  .getEncodings())
          .contains(Encoding.RLE_DICTIONARY);
    }
    List<List<Object>> expectedRows =
        values.stream().map(Collections::<Object>singletonList).toList();
    ScanFixture.assertSameRows(DuckDbFixture.readRows(file, fields), expectedRows);
    ScanFixture.assertSameRows(ScanFixture.readRows(file), expectedRows);
  }

  /** The number of distinct values changes at the middle row, and with it the pages' encoding. */
  @ParameterizedTest
  @CsvSource({"3, 3", "2000, 2000", "5, 100000", "100000, 5"})
  void boundsStringsInEveryEncoding(int firstDistinctCount, int laterDistinctCount)
      throws IOException {
    var random = new Random(firstDistinctCount);
    List<String> pool =
        Stream.generate(() ->
                random
                    .ints(random.nextInt(1, 25), 0, 3)
                    .mapToObj(List.of("a", "b", "é")::get)
                    .collect(Collectors.joining()))
            .limit(100_000)
            .toList();
    List<String> values =
        IntStream.range(0, 80_000)
            .map(row -> random.nextInt(row < 40_000 ? firstDistinctCount : laterDistinctCount))
            .mapToObj(pool::get)
            .toList();
    List<Field> fields = List.of(new Field("text", Type.VARCHAR));
    Path file = directory.resolve("data");
    try (OutputStream output = Files.newOutputStream(file)) {
      var writer = new ParquetWriter(fields, output, 32 << 20);
      for (List<String> batch : Lists.partition(values, 1000)) {
        writer.addBatch(new Batch(batch.size(), Values.createVector(Type.VARCHAR, batch)));
      }
      writer.finishFile();
    }

    try (ParquetFile parquet = ParquetFile.open(ObjectStores.open(file.toString()), "")) {
      var chunk = parquet.getFooter().getRowGroups().getFirst().getColumns().getFirst();
      var statistics = chunk.getMeta_data().getStatistics();
      assertThat(statistics.getMin_value()).asString(UTF_8).isEqualTo(Collections.min(values));
      assertThat(statistics.getMax_value()).asString(UTF_8).isEqualTo(Collections.max(values));
    }
    ScanFixture.assertSameRows(
        DuckDbFixture.readRows(file, fields),
        values.stream().map(Collections::<Object>singletonList).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void separatesDictionaryEntriesWithEqualKeys(int wordCount) {
    int size = wordCount * Long.BYTES;
    var values = new ByteOutput();
    for (int index = 0; index < 2; index++) {
      values.writeInt(size - Integer.BYTES);
      values.writeInt(index);
      values.writeBytes(new byte[size], 0, size - Long.BYTES);
    }
    byte[] data = values.getArray();
    LittleEndian.putLong(
        data,
        2 * size - Long.BYTES,
        DictionaryEncoder.computeKey(data, 0, size)
            ^ DictionaryEncoder.computeKey(data, size, 2 * size));
    assertThat(DictionaryEncoder.computeKey(data, size, 2 * size))
        .isEqualTo(DictionaryEncoder.computeKey(data, 0, size));
    int[] ids = new int[2];

    var _ = new DictionaryEncoder(0).tryEncodeValues(values, 2, ids);

    assertThat(ids).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void concatenatesFilesInOrder(int fileCount) throws IOException {
    List<Field> fields = List.of(new Field("id", Type.BIGINT), new Field("ID", Type.VARCHAR));
    ObjectStore store = ObjectStores.open(directory.toString());
    List<List<Object>> expectedRows = new ArrayList<>();
    var output = new ByteArrayOutputStream();
    var concatenator = new ParquetConcatenator(fields, output);
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      String key = "part" + fileIndex;
      List<List<Object>> rows =
          LongStream.range(0, 1500L * fileIndex)
              .mapToObj(id -> ScanFixture.createRow(id, key))
              .toList();
      store.putObject(key, ScanFixture.encodeRows(fields, rows, 1));
      appendFile(concatenator, store, key);
      expectedRows.addAll(rows);
    }
    concatenator.finishFile();
    Path result = Files.write(directory.resolve("result"), output.toByteArray());

    List<Field> resultFields = ParquetFiles.readFields(result.toString());
    assertThat(resultFields).extracting(Field::name).containsExactly("id", "ID_1");
    ScanFixture.assertSameRows(DuckDbFixture.readRows(result, resultFields), expectedRows);
    ScanFixture.assertSameRows(ScanFixture.readRows(result), expectedRows);
  }

  @Test
  void concatenatesFilesWhoseFootersExceedTheBuffer() throws IOException {
    int fileCount = 12_000;
    ObjectStore store = ObjectStores.open(directory.toString());
    store.putObject("part", ScanFixture.encodeColumn("a", Type.BIGINT, 7L));
    Path result = directory.resolve("result");
    try (OutputStream output = Files.newOutputStream(result);
        var concatenator = new ParquetConcatenator(List.of(new Field("a", Type.BIGINT)), output)) {
      for (int index = 0; index < fileCount; index++) {
        appendFile(concatenator, store, "part");
      }
      concatenator.finishFile();
    }

    assertThat(ScanFixture.readRows(result)).isEqualTo(Collections.nCopies(fileCount, List.of(7L)));
  }

  @Test
  void refusesToConcatenateAnotherSchema() {
    ObjectStore store = ObjectStores.open(directory.toString());
    store.putObject("part", ScanFixture.encodeColumn("a", Type.INTEGER, 1L));
    var concatenator =
        new ParquetConcatenator(List.of(new Field("a", Type.DATE)), new ByteArrayOutputStream());

    assertThatThrownBy(() -> appendFile(concatenator, store, "part"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SCHEMA_CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"2, 5000, true", "-2, 5000, false", "0, -1000, false", "0, 1500, false"})
  void keepsNestedIntervalsExact(int days, long micros, boolean isStandardExpected)
      throws IOException {
    var interval = new Interval(0, days, micros);
    var valuesByType =
        Map.of(
            new ListType(Type.INTERVAL), List.of(interval),
            new ListType(new StructType(List.of(new Field("a", Type.INTERVAL)))),
                List.of(List.of(interval)));
    for (var nested : valuesByType.entrySet()) {
      List<Field> fields =
          List.of(new Field("top", Type.INTERVAL), new Field("nested", nested.getKey()));
      List<Object> row = List.of(new Interval(0, 1, 0), nested.getValue());
      Path part =
          Files.write(
              Files.createTempFile(directory, "part", ".parquet"),
              ScanFixture.encodeRows(fields, List.of(row), 1 << 20));
      List<String> uris = List.of(part.toUri().toString());

      assertThat(ParquetConcatenator.requiresRewriting(fields, uris)).isEqualTo(isStandardExpected);
      Path result = Files.createTempFile(directory, "result", ".parquet");
      try (OutputStream output = Files.newOutputStream(result)) {
        if (isStandardExpected) {
          ParquetConcatenator.rewriteIntervals(fields, uris, output);
        } else {
          Files.copy(part, output);
        }
      }
      assertThat(ScanFixture.readRows(result)).containsExactly(row);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2, 5000, INTERVAL",
    "-2, 5000, INTERVAL_TEXT",
    "0, -1000, INTERVAL_TEXT",
    "0, 1, INTERVAL_TEXT",
    "0, 4294967296000, INTERVAL_TEXT"
  })
  void keepsIntervalsExactAndPrefersStandardType(int days, long micros, ValueLayout expectedLayout)
      throws IOException {
    var interval = new Interval(1, days, micros);
    Files.write(
        directory.resolve("part"),
        ScanFixture.encodeColumn("elapsed", Type.INTERVAL, interval, null));
    ObjectStore store = ObjectStores.open(directory.toString());
    try (OutputStream output = Files.newOutputStream(directory.resolve("result"))) {
      List<Field> fields = List.of(new Field("elapsed", Type.INTERVAL));
      List<String> uris = List.of(store.resolveUri("part"));
      if (ParquetConcatenator.requiresRewriting(fields, uris)) {
        ParquetConcatenator.rewriteIntervals(fields, uris, output);
      } else {
        Files.copy(directory.resolve("part"), output);
      }
    }

    assertThat(ScanFixture.readRows(directory))
        .map(List::getFirst)
        .containsExactly(interval, null, interval, null);
    try (ParquetFile result = ParquetFile.open(store, "result")) {
      assertThat(result.getFooter().schema().columns().getFirst().layout())
          .isEqualTo(expectedLayout);
    }
  }

  /** Spark 4.1.2 writes these types and this footer entry. */
  @Test
  void storesYearMonthAndDayTimeIntervalsLikeSpark() throws IOException {
    List<Field> fields =
        List.of(
            new Field("a", IntervalType.DAY_TO_SECOND),
            new Field("a", new ListType(IntervalType.YEAR_TO_MONTH)));
    List<Object> row = List.of(new Interval(0, -2, -1), List.of(new Interval(-13, 0, 0)));
    Path part =
        Files.write(
            directory.resolve("part"), ScanFixture.encodeRows(fields, List.of(row), 1 << 20));
    List<String> uris = List.of(part.toUri().toString());

    assertThat(ParquetConcatenator.requiresRewriting(fields, uris)).isTrue();
    try (OutputStream output = Files.newOutputStream(directory.resolve("result"))) {
      ParquetConcatenator.rewriteIntervals(fields, uris, output);
    }

    assertThat(ScanFixture.readRows(directory.resolve("result"))).containsExactly(row);
    try (ParquetFile result = ParquetFile.open(ObjectStores.open(directory.toString()), "result")) {
      assertThat(result.getFooter().metadata().getSchema())
          .filteredOn(element -> element.isSetType())
          .map(element -> element.getType().name())
          .containsExactly("INT64", "INT32");
      assertThat(result.getFooter().metadata().getKey_value_metadata().getFirst().getValue())
          .isEqualTo(
              """
              {"type":"struct","fields":[{"name":"a","type":"interval day to second","nullable":true,"metadata":{}},\
              {"name":"a_1","type":{"type":"array","elementType":"interval year to month","containsNull":true},"nullable":true,"metadata":{}}]}\
              """);
    }
  }

  private static void appendFile(ParquetConcatenator concatenator, ObjectStore store, String key)
      throws IOException {
    ObjectInfo file = store.getObjectInfo(key);
    try (var parts = new ParquetPartStream(store, List.of(file), 0)) {
      concatenator.appendFile(parts, file.size());
    }
  }
}
