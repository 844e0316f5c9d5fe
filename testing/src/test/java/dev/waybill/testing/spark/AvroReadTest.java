package dev.waybill.testing.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import dev.waybill.common.error.ErrorCode;
import dev.waybill.common.error.WaybillException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Avro files that the library wrote, against the formulas of their values. */
class AvroReadTest extends SparkScriptFixture {
  private static final String FIELDS =
      """
      {"name": "id", "type": "%s"}, {"name": "label", "type": ["null", "string"]}, {"name": "weight", "type": "float"},
      {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}},
      {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 2}},
      {"name": "stops", "type": {"type": "array", "items": {"type": "record", "name": "stop", "fields": [{"name": "depot", "type": "string"}]}}},
      {"name": "tags", "type": [{"type": "map", "values": "long"}, "null"]}, {"name": "mixed", "type": ["int", "string"]}\
      """;

  @ParameterizedTest
  @CsvSource({"null, 250000", "deflate, 3000", "snappy, 3000", "zstandard, 3000"})
  void readsFilesWithDifferentSchemas(String codec, int rowCount) throws IOException {
    writeRecords("t/day=1/a.avro", FIELDS.formatted("int"), codec, 0, rowCount);
    writeRecords(
        "t/day=2/b.avro",
        FIELDS.formatted("long") + ", {\"name\": \"isLate\", \"type\": \"boolean\"}",
        codec,
        rowCount,
        rowCount + 10);

    assertThat(
            runScripts(
                """
                SELECT count(DISTINCT id), count_if(isLate), count_if(
                  label <=> if(id % 3 = 0, NULL, 'ä' || id) AND weight = id / 2 AND at = timestamp_millis(-id) AND price = id / 100.0
                  AND stops.depot = array('d' || id) AND stops[0].depot = 'd' || id AND map_keys(tags) = array('z', 'a') AND tags['a'] = id
                  AND (day = 2) = (isLate IS NOT NULL))
                FROM avro.`${root}/t`\
                """))
        .isEqualTo("[[%1$d, 10, %1$d]]".formatted(rowCount + 10));
  }

  @Test
  void readsAHiveTableAndNamesWhatItCannotRead() throws IOException {
    writeRecords("t/day=1/000000_0", FIELDS.formatted("int"), "null", 5, 6);

    assertThat(
            runScripts(
                """
                CREATE EXTERNAL TABLE t (ID BIGINT, other STRING) PARTITIONED BY (day STRING)
                ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.avro.AvroSerDe'
                STORED AS INPUTFORMAT 'org.apache.hadoop.hive.ql.io.avro.AvroContainerInputFormat'
                OUTPUTFORMAT 'org.apache.hadoop.hive.ql.io.avro.AvroContainerOutputFormat' LOCATION '${root}/t';
                SELECT * FROM t\
                """))
        .isEqualTo("[[5, null, 1]]");
    assertThatThrownBy(() -> runScripts("SELECT mixed FROM avro.`${root}/t`"))
        .hasMessageContaining("union of several types");
    assertError("INSERT INTO t VALUES (1, 'a', '2')", ErrorCode.UNSUPPORTED_FEATURE, "format avro");
    byte[] content = Files.readAllBytes(root.resolve("t/day=1/000000_0"));
    Files.write(root.resolve("cut.avro"), Arrays.copyOf(content, content.length - 1));
    assertError(
        "SELECT count(*) FROM read_files('${root}/cut.avro')", ErrorCode.CORRUPT_FILE, "truncated");
  }

  /** Without a codec, Avro has no checksums, so a changed byte may also give other rows. */
  @Test
  void reportsCorruptRecords() throws IOException {
    writeRecords("t.avro", FIELDS.formatted("int"), "null", 0, 200);
    byte[] content = Files.readAllBytes(root.resolve("t.avro"));
    var random = new Random(1);
    Set<ErrorCode> codes = new HashSet<>();
    for (int index = 0; index < 30; index++) {
      byte[] changed = content.clone();
      changed[random.nextInt(content.length / 2, content.length)] = (byte) random.nextInt();
      Files.write(root.resolve(index + ".avro"), changed);
      try {
        runScripts(
            "SELECT id, label, weight, at, stops FROM avro.`${root}/%d.avro`".formatted(index));
      } catch (WaybillException e) {
        codes.add(e.getCode());
      }
    }
    assertThat(codes).containsExactly(ErrorCode.CORRUPT_FILE);
  }

  private void writeRecords(String path, String fields, String codec, int firstId, int endId)
      throws IOException {
    Schema schema =
        new Schema.Parser()
            .parse("{\"type\": \"record\", \"name\": \"row\", \"fields\": [%s]}".formatted(fields));
    Files.createDirectories(root.resolve(path).getParent());
    try (var writer = new DataFileWriter<GenericData.Record>(new GenericDatumWriter<>(schema))) {
      writer.setCodec(CodecFactory.fromString(codec)).create(schema, root.resolve(path).toFile());
      for (int id = firstId; id < endId; id++) {
        var stop = new GenericData.Record(schema.getField("stops").schema().getElementType());
        stop.put(0, "d" + id);
        Object[] values = {
          id,
          id % 3 == 0 ? null : "ä" + id,
          id / 2f,
          (long) -id,
          ByteBuffer.wrap(BigInteger.valueOf(id).toByteArray()),
          List.of(stop),
          ImmutableMap.of("z", 0L, "a", (long) id),
          id,
          true
        };
        var record = new GenericData.Record(schema);
        schema.getFields().forEach(field -> record.put(field.pos(), values[field.pos()]));
        writer.append(record);
      }
    }
  }
}
